package examine

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
)

// One change may be found twice: by a check or a restore, and then key by key.

// merge folds a key's drift into the whole-state check that had already caught it.
func (l *Ledger) merge(f *Finding) error {
	if f.Kind != Drift || f.Skew != (history.StateHash{}) {
		return nil
	}
	for _, check := range slices.Backward(l.skewed) {
		at, share := check.At[f.Side], f.Share()
		if check.Kind != Drift || check.Side != f.Side || at < f.Since || at > f.At[f.Side] {
			continue
		}
		if slices.ContainsFunc(check.Witness, func(w Witness) bool { return w.Key == f.Keys[0] }) {
			if again, err := l.driftedAgain(f, at); again || err != nil {
				// No event finds the check's own drift now, so it lasts as long as the new one in its fields.
				i := slices.IndexFunc(check.Damage, func(d Damage) bool { return d.Key == f.Keys[0] })
				if open := f.openDamage(f.Keys[0]); i >= 0 && open != nil && open.Mask&check.Damage[i].Ever != 0 {
					l.wound(check, open.Key, open.Mask&check.Damage[i].Ever)
				}
				return err
			}
			share = history.StateHash{} // the check listed its state, and has counted this key
		} else if slices.ContainsFunc(check.Damage, func(d Damage) bool { return d.Key == f.Keys[0] && d.Share == share }) {
			share = history.StateHash{} // the window before has found it too
		} else if share != check.Residue() {
			continue // it may have drifted after the check
		}
		check.Since = max(check.Since, f.Since)
		l.fold(f, check, share)
		return nil
	}
	return nil
}

// driftedAgain reports whether a drift found another value than a check had
// listed for its key. If so it is a new one, which dates from the check.
func (l *Ledger) driftedAgain(f *Finding, check history.Pos) (bool, error) {
	e, err := l.stretch.Lives[f.Side].Log.At(check)
	if err != nil {
		return false, err
	}
	var listed []byte
	if c := e.Change(f.Keys[0]); c != nil {
		listed = c.After
	}
	if bytes.Equal(listed, f.Witness[1].Value) {
		return false, nil
	}
	f.Since, f.Witness[0].Value = check, bytes.Clone(listed)
	return true, nil
}

// fold hands one finding's damage to another, of which it is a part.
func (l *Ledger) fold(part, whole *Finding, share history.StateHash) {
	if !slices.Contains(whole.Keys, part.Keys[0]) && len(whole.Keys) < maxNamedKeys {
		whole.Keys = append(whole.Keys, part.Keys[0])
		slices.Sort(whole.Keys)
	}
	for _, d := range part.Damage {
		d.Share, share = share, history.StateHash{}
		if d.Until == Never {
			w := l.keys[d.Key]
			w.owners = slices.DeleteFunc(w.owners, func(f *Finding) bool { return f == part })
			if open := whole.openDamage(d.Key); open != nil {
				open.Mask, open.Ever, open.Share = open.Mask|d.Mask, open.Ever|d.Ever, open.Share.Add(d.Share)
				continue
			}
			w.owners = append(w.owners, whole)
		} else {
			whole.HealedBy = part.HealedBy
		}
		whole.Damage = append(whole.Damage, d)
	}
	part.Standing, part.Damage = Void, nil
	l.changed(whole)
}

// dismiss voids a finding, and leaves its keys to their other owners.
func (l *Ledger) dismiss(f *Finding) {
	for _, d := range f.Damage {
		if w := l.keys[d.Key]; d.Until == Never && len(w.owners) > 1 {
			w.owners = slices.DeleteFunc(w.owners, func(other *Finding) bool { return other == f })
			heir := w.owners[len(w.owners)-1]
			kept := heir.openDamage(d.Key)
			kept.Left, kept.LeftAt = w.left, w.leftAt
			l.changed(heir)
		}
	}
	f.Standing = Void
}
