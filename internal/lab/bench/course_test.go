package bench

import (
	"maps"
	"testing"
	"time"
)

func TestAWaitCountsInTheSecondInWhichItBegan(t *testing.T) {
	const ms = time.Millisecond
	acks := Acks{&ackTimer{saved: []sample{{records: 2, due: 900 * ms, saved: 907*ms - 1}, {records: 3, due: 2100 * ms, saved: 3101 * ms}}}}
	got := acks.BySecond()
	if len(got) != 3 || !maps.Equal(got[0].Waits, map[int64]int64{7: 2}) || len(got[1].Waits) > 0 || !maps.Equal(got[2].Waits, map[int64]int64{1024: 3}) {
		t.Errorf("got %v", got)
	}
}
