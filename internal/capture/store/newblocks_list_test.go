package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheListOfNewBlocksAgreesWithAPlainOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list, random := newlyFiled{life: 7}, rand.New(rand.NewPCG(1, 2))
		var plain []filedBlock
		for range 60 {
			for range random.IntN(sheetBlocks * 3 / 2) {
				b := filedBlock{fmt.Sprint("room-", len(plain)), location{fileID{9, 1}, random.Int64N(1 << 40), random.IntN(9000)}, time.Now()}
				list.add(b.room, b.at)
				plain = append(plain, b)
			}
			lastAdded := time.Now()
			time.Sleep(time.Duration(random.Int64N(int64(sheetTime) << random.IntN(7))))
			since, back := Cursor{uint64(6 + random.IntN(2)), random.Uint64N(uint64(len(plain) + 2))}, time.Duration(random.Int64N(int64(recentFor)))
			blocks, from, continues := list.after(since, back)
			isSame := func(a, b filedBlock) bool { return a.room == b.room && a.at == b.at && a.filed.Equal(b.filed) }
			Equal(t, "the blocks after the cursor", slices.EqualFunc(slices.Collect(blocks), plain[from.Serial:], isSame), true)
			young := slices.IndexFunc(append(plain, filedBlock{filed: time.Now()}), func(b filedBlock) bool { return time.Since(b.filed) <= back })
			if continues {
				Equal(t, "where it goes on", from, since)
			} else {
				Equal(t, "where it begins again", from, Cursor{7, uint64(young)})
			}
			if since.Life == 7 && since.Serial < uint64(len(plain)) {
				if age := lastAdded.Sub(plain[since.Serial].filed); age <= recentFor || age > recentFor+sheetTime {
					Equal(t, fmt.Sprint("it goes on from a block of ", age), continues, age <= recentFor)
				}
			}
		}
	})
}
