package liveness

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster/protocol"
)

func FuzzRollFile(f *testing.F) {
	roll := []protocol.Enrolled{{Session: protocol.Session{1}, Turn: 2, For: time.Second, About: protocol.About{Seat: protocol.Seat{Spool: 3, File: 4, Since: 5}}}}
	f.Add(protocol.Encode(roll), uint(7))
	f.Add([]byte{}, uint(0))
	f.Fuzz(func(t *testing.T, body []byte, bit uint) {
		roll, err := decodeRoll(binary.BigEndian.AppendUint64(slices.Clone(body), xxh3.Hash(body)))
		if err != nil {
			return
		}
		content := encodeRoll(roll)
		if again, err := decodeRoll(content); err != nil || !slices.Equal(again, roll) {
			t.Fatalf("%v is read back as %v: %v", roll, again, err)
		}
		content[bit/8%uint(len(content))] ^= 1 << (bit % 8)
		if _, err := decodeRoll(content); err == nil {
			t.Fatalf("bit %d has changed unnoticed", bit)
		}
	})
}

func TestARollThatKnowsNoHangingUpTakesNobodyForCutOff(t *testing.T) {
	if roll := withTurns([]protocol.FirstEnrolled{{Session: protocol.Session{1}}}); !roll[0].HungUp || roll[0].Turn.Excused() {
		t.Errorf("the entry is %+v", roll[0])
	}
}
