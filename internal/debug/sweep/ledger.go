package sweep

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

const (
	// ledgerKey is the mark that holds a storedLedger, in package protocol's encoding.
	ledgerKey    = "announced"
	ledgerFormat = 3
	// maxEntries is far more than a room lists. Past it, the oldest that are no longer listed are forgotten.
	maxEntries = 4096
)

type storedLedger struct {
	Format  int     // absent in the first
	Entries []entry // since format 2; a drift has its logs since format 3
	// Apart says that sweepers of other prefixes keep their own. Without it, any of them may have written this one.
	Apart   bool      `cbor:",omitempty"`
	Webhook string    `cbor:",omitempty"` // the digest of its last writer's
	Saved   time.Time `cbor:",omitzero"`
}

// entry is also the whole of a ledger in the first format.
type entry struct {
	Incident
	Found     time.Time `json:"found"`
	Announced bool      // the webhook has taken it
	Over      bool      `cbor:",omitempty"` // it has healed, or is no longer listed
	Gone      bool      `cbor:",omitempty"` // it is no longer listed
	Suspected bool      `cbor:",omitempty"` // it has never been listed as a split
	Group     string    `cbor:",omitempty"` // when it was found
	// Keyless has, for a drift that only hashes show, where they do in each log, by its digest.
	Keyless map[string]history.Pos `cbor:",omitempty"`
	// Owed is the finding, if it left the list before it was posted.
	Owed *Finding `cbor:",omitempty"`
	// Alert is the finding as it was posted, while that needs repeats. Later records may
	// restate the finding, and a repeat with other labels would page again.
	Alert *Finding  `cbor:",omitempty"`
	Fired time.Time `cbor:",omitzero"` // when that last began to fire

	inherited bool // another sweeper found it
	awaited   bool // it has left a listing that is still put off
	watched   bool // this one has seen it listed, and so would have seen it go
}

// ledger is when each of a room's incidents was found, and whether it was
// posted. It keeps a restart or a takeover from taking old splits for new.
type ledger struct {
	room        string
	prefix      cluster.Prefix // only the sweepers that share rooms share a webhook, and so a ledger
	webhook     string         // its digest
	hasAlerts   bool           // as Delivery.Repeats
	entries     map[Incident]*entry
	version     uint64 // of its mark
	unsaved     bool
	roomDiffers bool         // as enter was last told
	signpost    *source.Mark // as last read or written; nil until then
}

// enter sets Found in each finding, and returns the splits that no sweeper had listed.
// A split may leave the list unhealed, as when its records expire, so its alert goes on while the room differs.
func (l *ledger) enter(ctx context.Context, nodes Cluster, found []Finding, left leavers, roomDiffers bool) (fresh []Finding, err error) {
	if err := l.load(ctx, nodes); err != nil {
		return nil, err
	}
	unlisted := maps.Clone(l.entries)
	for _, f := range found {
		delete(unlisted, f.Incident)
	}
	for _, f := range found {
		isNew := l.entries[f.Incident] == nil && l.add(f, unlisted)
		e := l.entries[f.Incident]
		neverListed := isNew || e.Suspected
		if neverListed && f.Suspect == nil {
			fresh = append(fresh, f)
		}
		l.set(&e.Suspected, neverListed && f.Suspect != nil)
		l.followHealing(e, f)
		l.set(&e.Gone, false)
		e.Owed, e.watched, e.awaited = nil, true, false
	}
	l.noteOwed(left, unlisted)
	l.roomDiffers = roomDiffers
	for _, e := range unlisted {
		e.awaited = left.putOff && (e.awaited || !e.Gone && !roomDiffers)
		l.set(&e.Over, true)
		l.set(&e.Gone, true)
		e.Alert = e.Alert.withoutContent() // its records may have expired
		if !roomDiffers && !e.awaited {
			l.resolveAlert(e)
		}
	}
	if excess := len(l.entries) - maxEntries; excess > 0 {
		oldest := slices.SortedFunc(maps.Values(unlisted), func(a, b *entry) int { return a.Found.Compare(b.Found) })
		for _, e := range oldest[:min(len(oldest), excess)] {
			delete(l.entries, e.Incident)
		}
	}
	err = l.save(ctx, nodes)
	for i := range found {
		e := l.entries[found[i].Incident]
		if found[i].Found = e.Found; e.Group != found[i].Group {
			found[i].FirstGroup = e.Group
		}
	}
	return fresh, err
}

// leavers are the splits that may have just left a room's list.
type leavers struct {
	listed   []Finding // until now
	delisted []Finding // as in file
	putOff   bool      // a later visit may list them again
	madeWay  bool      // the list is full, so their records needn't have expired
}

// noteOwed keeps the post of each split that has left the list without one, unless it is withdrawn.
func (l *ledger) noteOwed(left leavers, unlisted map[Incident]*entry) {
	for _, f := range left.listed {
		if e := unlisted[f.Incident]; e != nil && !e.Announced {
			e.Owed, l.unsaved = &f, true
		}
	}
	for _, e := range unlisted {
		switch {
		case e.Owed == nil:
		case slices.ContainsFunc(left.delisted, func(f Finding) bool { return f.withdrawn && f.restates(e.Incident) }):
			e.Owed, l.unsaved = nil, true
		case !left.madeWay:
			e.Owed = e.Owed.withoutContent()
		}
	}
}

func (l *ledger) set(flag *bool, to bool) { *flag, l.unsaved = to, l.unsaved || *flag != to }

// owed returns the unposted findings that are no longer listed, the oldest first.
func (l *ledger) owed(listed []Finding) (owed []Finding) {
	for _, e := range l.entries {
		if e.Owed != nil && !e.Announced && !slices.ContainsFunc(listed, func(f Finding) bool { return f.Incident == e.Incident }) {
			owed = append(owed, *e.Owed)
		}
	}
	slices.SortFunc(owed, func(a, b Finding) int { return a.Found.Compare(b.Found) })
	return owed
}

func (l *ledger) alerts() (alerts []*Finding) {
	for _, e := range l.entries {
		if e.Alert.needsRepeats() {
			alerts = append(alerts, e.Alert)
		}
	}
	return alerts
}

// add enters a finding, which is new unless it takes the place of one that is no longer listed.
// If another record showed the old one, that must not have left the list before now, or have healed while this one lasts.
func (l *ledger) add(f Finding, unlisted map[Incident]*entry) (isNew bool) {
	added := &entry{Incident: f.Incident, Group: f.Group, Keyless: f.keyless, Found: time.Now().Truncate(time.Second)}
	l.entries[f.Incident], l.unsaved = added, true
	for old, e := range unlisted {
		ended := e.Gone || e.Over && f.Healed != report.Healed
		again := ended && old.Shown != 0 && old.Shown != f.Shown
		sameSplit := f.restates(old) && !again || !e.Over && f.explains(e)
		nextSuspect := f.Suspect != nil && e.Suspected && e.watched && !e.Gone // the room has differed all along
		if sameSplit || nextSuspect {
			added.Suspected, added.Fired, added.Over, added.Gone = e.Suspected, e.Fired, e.Over, e.Gone
			added.Found, added.Announced, added.Alert, added.inherited = e.Found, e.Announced, e.Alert, e.inherited
			added.Group = cmp.Or(e.Group, added.Group)
			delete(unlisted, old)
			delete(l.entries, old)
			return false
		}
	}
	return true
}

// load adds what the mark knows, since two sweepers may own a room for a moment.
// It notes if the mark lacks anything, as when the other wrote it last.
func (l *ledger) load(ctx context.Context, nodes Cluster) error {
	stored, err := l.read(ctx, nodes)
	if err != nil {
		return err
	}
	l.merge(stored.Entries)
	if err := l.adoptPosts(ctx, nodes, stored.Saved); err != nil {
		return err
	}
	lacksPost := func(e entry) bool { return l.entries[e.Incident].Announced && !e.Announced }
	l.unsaved = l.unsaved || len(l.entries) > len(stored.Entries) || slices.ContainsFunc(stored.Entries, lacksPost)
	l.unsaved = l.unsaved || len(stored.Entries) > 0 && stored.Webhook != l.webhook
	return nil
}

func (l *ledger) merge(entries []entry) {
	for _, e := range entries {
		if known := l.entries[e.Incident]; known != nil {
			known.Announced, known.Alert = known.Announced || e.Announced, cmp.Or(known.Alert, e.Alert)
			known.Fired = later(known.Fired, e.Fired)
		} else {
			e.inherited = true
			l.entries[e.Incident] = &e
		}
	}
}

func (l *ledger) key() string {
	if l.prefix == "" {
		return ledgerKey
	}
	return fmt.Sprintf("%s-%d", ledgerKey, len(l.prefix)) // the room's name has the rest
}

// read falls back on a ledger that all prefixes shared, until there is one of this prefix.
func (l *ledger) read(ctx context.Context, nodes Cluster) (storedLedger, error) {
	mark, err := nodes.Mark(ctx, l.room, l.key(), 0)
	if l.version = max(l.version, mark.Version); err != nil || mark.Version > 0 || l.prefix == "" {
		return decodeLedger(mark.Value), err
	}
	mark, err = nodes.Mark(ctx, l.room, ledgerKey, 0)
	if shared := decodeLedger(mark.Value); !shared.Apart {
		return shared, err
	}
	return storedLedger{}, err
}

func decodeLedger(value []byte) (stored storedLedger) {
	if protocol.Decode(value, &stored) == nil && stored.Format == 0 {
		stored.Entries = make([]entry, 1)
		if protocol.Decode(value, &stored.Entries[0]) != nil {
			stored.Entries = nil
		}
	}
	return stored
}

// asStored leaves out the content of findings, since a ledger outlives its room's records.
func (e entry) asStored() entry {
	e.Alert, e.Owed = e.Alert.withoutContent(), e.Owed.withoutContent()
	return e
}

func (f *Finding) withoutContent() *Finding {
	if f == nil {
		return nil
	}
	bare := *f
	bare.Keys, bare.Payload, bare.Paths = []string{}, "", nil
	return &bare
}

// save waits for the nodes' disks if anything was posted, since no later sweep could find that out.
func (l *ledger) save(ctx context.Context, nodes Cluster) (err error) {
	if !l.unsaved {
		return nil
	}
	stored := storedLedger{Format: ledgerFormat, Apart: true, Webhook: l.webhook, Saved: time.Now()}
	for _, e := range l.entries {
		if !e.Alert.needsRepeats() {
			e.Alert = nil
		}
		stored.Entries = append(stored.Entries, e.asStored())
	}
	l.version++
	mark, saved := source.Mark{Key: l.key(), Version: l.version, Value: protocol.Encode(stored)}, true
	if slices.ContainsFunc(stored.Entries, func(e entry) bool { return e.Announced }) {
		saved, err = nodes.SaveMark(ctx, l.room, mark)
	} else {
		err = nodes.PutMarks(ctx, l.room, []source.Mark{mark})
	}
	if err == nil && saved {
		saved, err = l.saveSignpost(ctx, nodes)
	}
	l.unsaved = err != nil || !saved
	return err
}
