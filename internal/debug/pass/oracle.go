package pass

import "errors"

const (
	// oracleBytes bounds the records that a Bounded oracle holds.
	oracleBytes = 128 << 20
	// oracleSteps bounds those that it hands the judge, who gets a lane's once for each other lane.
	oracleSteps = 1 << 20
)

// ErrTooLong says that the logs can only be judged in rounds.
var ErrTooLong = errors.New("the logs are too long to be judged whole")

// checkHeld fails once a Bounded oracle holds too much.
func (p *Pass) checkHeld() error {
	if !p.opt.Bounded {
		return nil
	}
	bytes := 0
	for _, l := range p.lanes {
		bytes += l.bytes
	}
	if bytes > oracleBytes || p.Pending()*(len(p.lanes)-1) > oracleSteps {
		return ErrTooLong
	}
	return nil
}
