package uplink

import "time"

const (
	// A rush begins when a run has taken rushFrom to save, and lasts until
	// rushLingers after the last that took rushWhile.
	rushFrom, rushWhile, rushLingers = 1500 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second
	// maxRush is for a load that never lets up. Repair would never get to make
	// the last copies, so they are sent again, and the cluster pushes back.
	maxRush = 30 * time.Second
)

// rush is a spell in which runs go only to as many homes as it takes to save
// them. The nodes then work off a backlog half as fast again, and repair makes
// the last copies afterwards from finished blocks, which costs far less.
type rush struct{ began, ends time.Time }

// note takes in how long a run took to save.
func (r *rush) note(took time.Duration, now time.Time) {
	if now.After(r.ends) && took > rushFrom {
		r.began = now
	} else if now.After(r.ends) || took <= rushWhile {
		return
	}
	r.ends = now.Add(rushLingers)
}

func (r *rush) on(now time.Time) bool { return now.Before(r.ends) && now.Sub(r.began) < maxRush }
