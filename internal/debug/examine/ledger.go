package examine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
)

// step is a slot that is amiss, or that follows one.
type step struct {
	*slot
	key string
	pos history.Pos
	w   *window
	by  ref // its last record inside the window
}

// sighting is a key that the sides held equal when a window first touched it.
type sighting struct {
	key int32
	by  ref
}

// Ledger follows the damage of a stretch's findings from window to window. It
// is the only part of the examination that must run in order.
type Ledger struct {
	// Found holds the findings since the caller last emptied it.
	Found []*Finding
	// Changed is told of each finding that changes, if it is set.
	Changed func(*Finding)

	stretch *Stretch
	clock   Clock
	keys    map[string]*wound
	skewed  []*Finding // those with a Skew
	opening *Finding
	twins   map[twin][]*Finding
	doubts  []*doubt
}

// wound is a key on which the sides differ, with the findings that are to blame.
type wound struct {
	mask      Mask // of all its owners
	owners    []*Finding
	tentative bool
	left      uint64 // see Damage.Left
	leftAt    Clock
}

// twin describes a mistake that both sides can make alike, though not at the same cut.
type twin struct {
	side int
	id   history.ID
	skew history.StateHash
}

// NewLedger starts with no findings.
func NewLedger(s *Stretch) *Ledger {
	l := &Ledger{keys: map[string]*wound{}, twins: map[twin][]*Finding{}}
	l.Rebind(s)
	return l
}

// Rebind moves the ledger to a later reading of the same stretch.
func (l *Ledger) Rebind(s *Stretch) { l.stretch, s.ledger = s, l }

// Adopt takes on a finding from earlier work.
func (l *Ledger) Adopt(f *Finding) {
	if f.Kind == Opening {
		l.opening = f
	}
	if f.Healed() {
		return
	}
	l.ownAll(f)
	l.watch(f)
}

func (l *Ledger) ownAll(f *Finding) {
	for _, d := range f.Damage {
		if d.Until == Never {
			l.own(f, d.Key, d.Mask)
			if w := l.keys[d.Key]; d.LeftAt > w.leftAt {
				w.left, w.leftAt = d.Left, d.LeftAt
			}
		}
	}
}

// Add takes on a new finding.
func (l *Ledger) Add(f *Finding) {
	// Its text points into blocks, which a long run must not keep.
	for _, text := range []*string{&f.ID.Origin, &f.With.Origin, &f.After.Origin} {
		*text = strings.Clone(*text)
	}
	for i := range f.Keys {
		f.Keys[i] = strings.Clone(f.Keys[i])
	}
	for i := range f.Witness {
		f.Witness[i].Key = strings.Clone(f.Witness[i].Key)
	}
	if l.Found = append(l.Found, f); f.Kind == Opening {
		l.opening = f
		l.ownAll(f)
	}
	if f.Skew != (history.StateHash{}) {
		l.watch(f)
	}
}

// watch indexes a finding, and pairs it with the same mistake on the other side.
func (l *Ledger) watch(f *Finding) {
	skewed := f.Skew != history.StateHash{}
	if skewed {
		l.skewed = append(l.skewed, f)
	}
	// The twin of a faint repeat may lie past where the examination resumes, and be found again.
	if f.Standing != Firm && (f.Standing != Faint || f.Kind != Duplicate) || f.Kind != Duplicate && (f.Kind != Drift || !skewed) {
		return
	}
	theirs := twin{1 - f.Side, f.ID, f.Skew}
	waiting := slices.DeleteFunc(l.twins[theirs], (*Finding).Healed)
	if len(waiting) == 0 {
		delete(l.twins, theirs)
		mine := twin{f.Side, f.ID, f.Skew}
		l.twins[mine] = append(l.twins[mine], f)
		return
	}
	if f.Standing = Faint; skewed {
		f.Standing = Void
	}
	waiting[0].Standing, l.twins[theirs] = f.Standing, waiting[1:]
	l.changed(waiting[0])
}

// Absorb takes the next window's result.
func (l *Ledger) Absorb(r *Result) error {
	l.clock = r.From.Clock()
	if len(l.keys) > 0 {
		for _, s := range r.quiet {
			if err := l.sight(r.seenIn, s); err != nil {
				return err
			}
		}
	}
	for _, f := range r.Findings {
		l.Add(f)
	}
	for _, s := range r.steps {
		if err := l.take(s); err != nil {
			return err
		}
	}
	for _, f := range r.Findings {
		if f.Skew != (history.StateHash{}) && f.Standing == Firm {
			l.ownAll(f) // only now, since the window may have seen its keys equal before the check
		}
	}
	for _, f := range r.Findings {
		if err := l.merge(f); err != nil {
			return err
		}
	}
	return nil
}

// sight heals a key that is found equal. If it was last seen unequal, a drift may have done that.
func (l *Ledger) sight(in *window, s sighting) error {
	key := in.keys[s.key]
	w := l.keys[key]
	if w == nil {
		return nil
	}
	if w.left != 0 {
		if err := l.raise(in.newDoubt(s.key, w.mask)); err != nil {
			return err
		}
	}
	l.observe(key, 0, in.item(s.by).ID)
	return nil
}

func (l *Ledger) take(s step) error {
	by := s.w.item(s.by).ID
	if s.startSeen {
		l.observe(s.key, s.start, by)
	}
	if s.doubt != nil && (s.doubt.mask&^l.owned(s.key) != 0 || l.keys[s.key].left != digest(s.values)) {
		if err := l.raise(s.doubt); err != nil {
			return err
		}
	}
	l.narrow(s.key, s.survives, by)
	for _, c := range s.causes {
		if c.suspect {
			continue
		}
		if l.wound(c.Finding, s.key, c.mask); len(c.Damage) == 1 && c.Kind == Duplicate {
			l.watch(c.Finding)
		}
	}
	if s.startSeen && s.start == 0 && s.end != 0 && len(s.causes) == 2 && s.causes[0].ID == s.causes[1].ID && s.causes[0].Kind == Duplicate && s.causes[1].Kind == Duplicate {
		s.causes[0].Standing, s.causes[1].Standing = Firm, Firm // both made the repeat, but not to the same effect
	}
	for _, c := range s.causes {
		if c.erased && !c.suspect {
			l.erase(c.Finding, s.key, by)
		}
	}
	var heirs []*Finding
	if s.knot != nil && s.knot.spreads {
		s.knot.heirs = l.inherit(s)
		heirs = s.knot.heirs
	}

	fresh := s.end &^ l.owned(s.key)
	suspect := slices.IndexFunc(s.causes, func(c cause) bool { return c.suspect })
	if w := l.keys[s.key]; w != nil {
		heirs = w.owners
	}
	switch {
	case !sure(s.values[0], s.values[1]) && s.w.afterExpiry() && (fresh != 0 || s.w.opening && (s.end != 0 || len(s.causes) > 0)):
		// A fault may have hidden the key's values at every cut since, not only at the first.
		if err := l.open(l.clock); err != nil {
			return err
		}
		l.wound(l.opening, s.key, cmp.Or(s.end, everything))
	case suspect >= 0 && (fresh&s.causes[suspect].mask != 0 || len(heirs) == 0) && !s.w.adrift:
		c := s.causes[suspect]
		if len(c.Damage) == 0 {
			c.Standing = Tentative
			l.Add(c.Finding)
		}
		l.wound(c.Finding, s.key, c.mask|fresh)
	case fresh != 0 && len(heirs) == 0:
		f, err := s.w.found(Unexplained, s.by)
		if err != nil {
			return err
		}
		if f.Keys = []string{s.key}; s.open {
			f.Standing = Faint
		}
		l.Add(f)
		l.wound(f, s.key, fresh)
	case fresh != 0:
		for _, f := range slices.Clone(heirs) {
			l.wound(f, s.key, fresh)
		}
	}
	if s.endSeen {
		l.observe(s.key, s.end, by)
	} else if w := l.keys[s.key]; w != nil && s.apart() != 0 && w.left == digest([2]replay.Value{s.ends[1], s.ends[0]}) {
		l.observe(s.key, 0, by) // one side alone has gone from its own value to the other's
	} else if s.w.adrift && s.from[0] < s.to[0] && s.from[1] < s.to[1] && len(s.causes) == 0 {
		l.narrow(s.key, s.apart(), by) // unequal values say nothing here, but equal ones do
	}
	// Where one side has no touch here, its value is taken to be what the other's was.
	oneSided := len(s.causes) > 0 && (s.from[0] == s.to[0] || s.from[1] == s.to[1])
	if w := l.keys[s.key]; w != nil && (s.endSeen || oneSided) && w.left != digest(s.ends) {
		newest := w.owners[len(w.owners)-1]
		w.left, w.leftAt = digest(s.ends), l.clock
		d := newest.openDamage(s.key)
		d.Left, d.LeftAt = w.left, w.leftAt
		l.changed(newest)
	}
	return nil
}

func digest(values [2]replay.Value) uint64 {
	return xxh3.HashSeed(values[0].Seen, xxh3.Hash(values[1].Seen))
}

// inherit lists the findings whose damage may have passed through a knot to one of its keys.
func (l *Ledger) inherit(s step) []*Finding {
	heirs := s.knot.heirs
	for _, i := range s.knot.slots {
		other := &s.w.slots[i]
		if w := l.keys[s.w.keys[other.key]]; w != nil && (other.start != 0 || other == s.slot) {
			heirs = append(heirs, w.owners[0])
		}
		for _, c := range other.causes {
			if !c.suspect {
				heirs = append(heirs, c.Finding)
			}
		}
	}
	slices.SortFunc(heirs, (*Finding).Compare)
	return slices.Compact(heirs)
}

func (l *Ledger) owned(key string) Mask {
	if w := l.keys[key]; w != nil {
		return w.mask
	}
	return 0
}

func (l *Ledger) own(f *Finding, key string, mask Mask) {
	w := l.keys[key]
	if w == nil {
		w = &wound{}
		l.keys[key] = w
	}
	w.mask, w.owners, w.tentative = w.mask|mask, append(w.owners, f), w.tentative || f.Standing == Tentative
}

func (f *Finding) openDamage(key string) *Damage {
	for i := range f.Damage {
		if d := &f.Damage[i]; d.Until == Never && d.Key == key {
			return d
		}
	}
	return nil
}

// wound adds to a finding's damage.
func (l *Ledger) wound(f *Finding, key string, mask Mask) {
	l.changed(f)
	if d := f.openDamage(key); d != nil {
		d.Mask, d.Ever = d.Mask|mask, d.Ever|mask
		l.keys[key].mask |= mask
		return
	}
	key = strings.Clone(key)
	f.Damage = append(f.Damage, Damage{Key: key, Mask: mask, Ever: mask, From: l.clock, Until: Never})
	l.own(f, key, mask)
}

// observe takes note of how the sides were seen to differ on a key.
func (l *Ledger) observe(key string, mask Mask, by history.ID) {
	l.narrow(key, mask, by)
	w := l.keys[key]
	if w == nil || !w.tentative {
		return
	}
	suspect := func(f *Finding) bool { return f.Standing == Tentative && f.Kind == Misapplied }
	var explained Mask
	for _, f := range w.owners {
		if !suspect(f) {
			explained |= f.openDamage(key).Mask
		}
	}
	for _, f := range slices.Clone(w.owners) {
		switch {
		case suspect(f) && f.openDamage(key).Mask&^explained == 0:
			l.erase(f, key, by) // as it would have been cleared, had one slot held both
			l.changed(f)
		case f.Standing == Tentative:
			f.Standing = Firm
			l.changed(f)
		}
	}
	w.tentative = false
}

// narrow heals the damage to a key that lies outside a mask.
func (l *Ledger) narrow(key string, mask Mask, by history.ID) {
	w := l.keys[key]
	if w == nil || w.mask&^mask == 0 {
		return
	}
	w.mask &= mask
	w.owners = slices.DeleteFunc(w.owners, func(f *Finding) bool {
		d := f.openDamage(key)
		if d.Mask&^mask == 0 {
			return false
		}
		if l.changed(f); d.Mask&mask == 0 {
			l.close(f, d, by)
		}
		d.Mask &= mask
		return d.Mask == 0
	})
	if len(w.owners) == 0 {
		delete(l.keys, key)
	}
}

// erase heals one finding's damage to a key, whatever other damage is there.
func (l *Ledger) erase(f *Finding, key string, by history.ID) {
	w, d := l.keys[key], f.openDamage(key)
	if d == nil {
		return
	}
	l.close(f, d, by)
	w.owners, w.mask = slices.DeleteFunc(w.owners, func(other *Finding) bool { return other == f }), w.mask&^d.Mask
	// The newest owners are the likeliest to share its fields, and there may be very many.
	for i := len(w.owners) - 1; i >= 0 && d.Mask&^w.mask != 0; i-- {
		w.mask |= w.owners[i].openDamage(key).Mask
	}
	if len(w.owners) == 0 {
		delete(l.keys, key)
	}
}

func (l *Ledger) close(f *Finding, d *Damage, by history.ID) {
	d.Until, f.HealedBy = l.clock, history.ID{Origin: strings.Clone(by.Origin), Seq: by.Seq}
}

func (l *Ledger) changed(f *Finding) {
	if l.Changed != nil {
		l.Changed(f)
	}
}
