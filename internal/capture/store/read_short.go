package store

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// To spell a block out costs a reader no more than to decode a whole one, and spares the node all but a copy. So a reader that
// can is given short blocks as they lie, with their grounds: the earlier ones that they may rest on, going by headers alone.
// The chains tell it whether that was enough. If not it asks again with ReadSome, which notes any damage.

// oldestGround is how long before a block its grounds may have arrived, unless a recorder was that far behind.
const oldestGround = pack.LongestBasis + time.Minute

// mostGroundBytes is passed only by large records, whose recorders begin anew far sooner than a header shows.
const mostGroundBytes = 2 << 20

// errNoGrounds says that those are too large, or that some records rest on what only their floor keeps.
var errNoGrounds = errors.New("the grounds can't be sent")

// ReadShort is ReadSome for a block.Parcel. It stops once its short blocks pass a block.Weight, which it returns.
// Of the grounds, a reader may use no more than the values that they leave.
func (s *Store) ReadShort(room string, wants []Want, maxBytes, maxWeight int) (blocks, grounds []Block, weight int, err error) {
	blocks, grounds, weight, err = s.readWithGrounds(room, wants, maxBytes, maxWeight)
	if errors.Is(err, errNoGrounds) {
		blocks, weight, err = s.ReadSome(room, wants, maxBytes, maxWeight/2)
		return blocks, nil, 2 * weight, err
	}
	return blocks, grounds, weight, err
}

func (s *Store) readWithGrounds(room string, wants []Want, maxBytes, maxWeight int) (blocks, grounds []Block, weight int, err error) {
	if err := s.calls.enter(); err != nil {
		return nil, nil, 0, err
	}
	defer s.calls.leave()
	sp := s.spelling(room, new(hand))
	defer sp.hand.close()
	defer sp.release()
	sp.allowance, sp.leavesShort = maxWeight, true
	if blocks, err = s.read(sp, wants, maxBytes); err != nil || !slices.ContainsFunc(blocks, func(b Block) bool { return block.IsShort(b.Data) }) {
		return blocks, nil, 0, err
	}
	g := groundwork{spelling: sp, spans: map[RunID][]laidSpan{}, ends: map[runPos]laidSpan{}, left: min(maxBytes, mostGroundBytes)}
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = g.lay(&blocks[i], true)
	}
	for i := 0; i < len(blocks) && err == nil; i++ {
		for n, b := 0, blocks[i].Opened; n < len(b.Extents) && b.IsShort() && err == nil; n++ {
			err = g.underpin(laidSpan{Extent: &b.Extents[n], arrived: g.arrivalOf(&blocks[i])}, b)
		}
	}
	return blocks, g.grounds, maxWeight - sp.allowance, err
}

// groundwork finds the grounds of one read.
type groundwork struct {
	*spelling
	spans   map[RunID][]laidSpan // of the blocks and the grounds so far
	ends    map[runPos]laidSpan  // the same, by their last positions
	grounds []Block
	left    int // bytes for more of those
}

type runPos struct {
	RunID
	pos history.Pos
}

type laidSpan struct {
	*block.Extent
	arrived    time.Time
	hasGrounds bool // or will have
}

func (g *groundwork) arrivalOf(b *Block) time.Time {
	if b.Arrived.IsZero() {
		return g.store.Now()
	}
	return b.Arrived
}

// lay opens a block, and notes its spans.
func (g *groundwork) lay(b *Block, isWanted bool) (err error) {
	if b.Opened == nil {
		if b.Opened, err = block.Open(b.Data); err != nil {
			return err
		}
	}
	for i := range b.Opened.Extents {
		e := &b.Opened.Extents[i]
		id, s := RunID{g.room, e.Replica, e.Epoch}, laidSpan{e, g.arrivalOf(b), isWanted && b.Opened.IsShort()}
		g.spans[id], g.ends[runPos{id, e.Last}] = append(g.spans[id], s), s
	}
	if isWanted {
		return nil
	} else if g.grounds, g.left = append(g.grounds, *b), g.left-len(b.Data); g.left < 0 {
		return errNoGrounds
	}
	return nil
}

// underpin lays all that one of a block's spans may rest on.
func (g *groundwork) underpin(top laidSpan, of *block.Block) error {
	id, earliest := RunID{g.room, top.Replica, top.Epoch}, short.Earliest(top.First)
	var listed []entry
	for s := top; s.Gap == 0 && s.First > earliest; {
		pos := s.First - 1
		if s = g.laidAt(id, pos); s.Extent == nil {
			if err := g.fetchAt(id, pos, of, &listed); err != nil {
				return err
			} else if s = g.laidAt(id, pos); s.Extent == nil {
				return g.checkFloor(id, pos)
			}
		}
		hasCheckpoint := len(s.Checkpoints) > 0 && s.Checkpoints[0] <= pos
		if s.hasGrounds || hasCheckpoint || top.arrived.Sub(s.arrived) > oldestGround {
			break
		}
	}
	return nil
}

func (g *groundwork) laidAt(id RunID, pos history.Pos) laidSpan {
	if s, ends := g.ends[runPos{id, pos}]; ends {
		return s
	}
	for _, s := range g.spans[id] {
		if s.First <= pos && pos <= s.Last {
			return s
		}
	}
	return laidSpan{}
}

// fetchAt lays the block that holds a record, if there is one.
func (g *groundwork) fetchAt(id RunID, pos history.Pos, top *block.Block, listed *[]entry) error {
	views := g.store.views(g.room, g.wantsBeside(id, pos, top)...)
	defer g.store.drafter.closeViews(views)
	for i, v := range views {
		if !inViews(views[i:i+1], Want{id.Replica, id.Epoch, pos, pos}) {
			continue
		}
		for n := range v.pieces {
			g.narrow(&v.pieces[n])
		}
		data, err := v.encodeWhole(g.spelling)
		if err != nil {
			return err
		}
		return g.lay(&Block{Data: data}, false)
	}
	if len(*listed) == 0 { // a young run mostly begins here, which spares a look at the index
		if held, err := g.store.runOf(id); err != nil || held.extentAt(pos) == nil {
			return err
		}
	}
	e, err := g.store.entryAt(id, pos, listed)
	if err != nil || e.To == 0 {
		return err
	}
	b, err := g.store.fetch(g.hand, id, e)
	if b.Data == nil {
		return err
	}
	return g.lay(&b, false)
}

// wantsBeside asks for a record, and for those that a block's other spans lack before them, since one block of a draft serves them all.
func (g *groundwork) wantsBeside(id RunID, pos history.Pos, top *block.Block) []Want {
	wants := []Want{{id.Replica, id.Epoch, pos, pos}}
	for i := range top.Extents {
		e := &top.Extents[i]
		if other := (RunID{g.room, e.Replica, e.Epoch}); other != id && e.First > short.Earliest(e.First) && g.ends[runPos{other, e.First - 1}].Extent == nil {
			wants = append(wants, Want{e.Replica, e.Epoch, e.First - 1, e.First - 1})
		}
	}
	return wants
}

// narrow leaves, of a piece whose end has been laid, what that may rest on.
func (g *groundwork) narrow(c *cutting) {
	if c.to == 0 {
		return
	}
	for _, s := range g.spans[RunID{g.room, c.replica, c.epoch}] {
		if c.from < s.First && s.First <= c.to {
			c.endBefore(s.First)
		}
	}
	c.startNear(short.Earliest(c.to))
}

// checkFloor is for a position that isn't held. Mostly the run begins after it.
func (g *groundwork) checkFloor(id RunID, pos history.Pos) error {
	held, err := g.store.runOf(id)
	floor := held.Expired
	if err != nil || floor < pos {
		return err
	} else if floor > pos {
		return errNoGrounds
	}
	kept, err := loadFloorValues(g.store.index, id, pos)
	if len(kept) > 0 {
		return errNoGrounds
	}
	return err
}
