package store

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestADiskIsFullWhenTrafficOutrunsExpiry(t *testing.T) {
	const day, unit = 24 * time.Hour, 86400 // a unit a day is a byte a second
	now := time.Unix(1000*unit, 0)
	for name, c := range map[string]struct {
		days []int64 // the units that came on each, up to now
		left int64
		want time.Duration
	}{
		"empty":                            {nil, 1, 0},
		"a first day, and room for three":  {[]int64{1}, 3, 3 * day},
		"a first day, and room for a week": {[]int64{1}, 8, 0},
		"a steady week":                    {[]int64{1, 1, 1, 1, 1, 1, 1}, 2, 0},
		"traffic has doubled":              {[]int64{1, 1, 1, 1, 1, 1, 2}, 3, 5 * day / 2},
		"traffic has stopped":              {[]int64{9, 9, 0}, 1, 0},
		"no room at all":                   {[]int64{1}, 0, time.Second},
	} {
		var files []blockFile
		for i, units := range c.days {
			end := now.Unix() - int64(len(c.days)-1-i)*unit
			files = append(files, blockFile{id: fileID{period: end}, size: units * unit, earliest: end - unit})
		}
		Equal(t, name, fullIn(files, c.left*unit, now, 7*day), c.want)
	}
}

func TestTheInflowIsKnownAfterAShortRetention(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const retention = 5 * time.Minute
		s := openOn(t, newSmall(1<<30))
		s.SetRetention(retention)
		for minute := range 8 {
			Must(s.Append(t.Context(), noisy(minute, 60_000)))
			time.Sleep(time.Minute)
			if outlook, _ := s.Outlook(retention); minute < 3 && outlook.Inflow != 0 || minute > 5 && (outlook.Inflow < 400 || outlook.Inflow > 2000) {
				t.Errorf("after %d minutes of 1,000 bytes a second, the inflow is %d", minute+1, outlook.Inflow)
			}
		}
	})
}
