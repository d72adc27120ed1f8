package store

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func always(Room) bool { return true }

func listed(all iter.Seq2[string, error]) (names []string) {
	for name, err := range all {
		names = append(names, Must(name, err))
	}
	return names
}

// expiredRoom has two runs of one log, of which 100 and 200 positions have expired.
func expiredRoom(t *testing.T, fs vfs.FS) (*Store, *packtest.Log) {
	s, l := openOn(t, fs), packtest.NewLog("r", "a", 1, 300)
	Check(s.Claim([]Claim{{idOf(l, 1), []byte("first")}, {idOf(l, 2), []byte{1, 100}}}))
	put(t, s, l.Run(1, 1, 100), l.Run(2, 101, 200))
	Check(s.Shrink("r", always))
	Equal(t, "with records, the rooms in use", listed(s.RoomsInUse("")), []string{"r"})
	time.Sleep(70 * time.Minute)
	return s, l
}

func TestAStubReadsAsItsRoomDidAndGoesOn(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s, l := expiredRoom(t, fs)
		shown := func(s *Store) string {
			room := Must(s.Room("r"))
			return fmt.Sprint(room.Run("a", 1).Holding, room.Run("a", 2).Holding, string(room.Run("a", 2).Claim),
				Must(s.Floors("r")), Must(s.Checkpoint(idOf(l, 2), 200)), listed(s.Rooms("")))
		}
		want := shown(s)
		Check(s.Shrink("r", always))
		Equal(t, "the stub", shown(s), want)
		Equal(t, "the rooms in use", len(listed(s.RoomsInUse(""))), 0)

		stub, isStub, err := s.Stub("r")
		Equal(t, "it is a stub", Must(isStub, err), true)
		peer := openOn(t, vfs.NewMem())
		Equal(t, "a peer adopts it", Must(peer.AdoptStub(stub)), true)
		Equal(t, "the peer's", shown(peer), want)
		Equal(t, "it adopts it again", Must(peer.AdoptStub(stub)), false)

		Check(s.SyncMeta())
		put(t, s, l.Run(2, 201, 300))
		for _, s := range []*Store{s, openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))} {
			Check(s.Flush(t.Context()))
			Equal(t, "a later record is read", readable(t, s, l, 2)[300], true)
			Equal(t, "the floors", Must(s.Floors("r")), stub.Floors)
			Equal(t, "the rooms in use again", listed(s.RoomsInUse("")), []string{"r"})
			Equal(t, "it is dropped", Must(s.Drop("r", false, always)), true)
			Equal(t, "what is left", len(listed(s.Rooms("")))+len(Must(s.Floors("r"))), 0)
		}
	})
}

func TestAStubThatIsUnsoundIsNotAdopted(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s, l := expiredRoom(t, vfs.NewMem())
		peer := openOn(t, vfs.NewMem())
		_, err := peer.AdoptStub(Stub{Room: "r", Claims: []Claim{{idOf(l, 1), []byte("first")}}, Floors: Must(s.Floors("r"))})
		Equal(t, "the error", err, errBadStub)
		Equal(t, "the rooms", len(listed(peer.Rooms(""))), 0)
	})
}

func TestEachRoomIsListedOnceWhileOthersAreShrunk(t *testing.T) {
	s, dice := openOn(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	var names []string
	var claims []Claim
	for i := range 3 * namesPerStretch {
		names = append(names, fmt.Sprintf("%05d", i))
		claims = append(claims, Claim{RunID{names[i], "a", 1}, []byte("claim")})
	}
	Check(s.Claim(claims))
	for epoch := range uint64(3) {
		var got []string
		for name, err := range s.Rooms("") {
			got = append(got, Must(name, err))
			if other := names[dice.IntN(len(names))]; dice.IntN(40) > 0 {
				Check(s.Shrink(other, always))
			} else {
				Check(s.Claim([]Claim{{RunID{other, "a", 2 + epoch}, []byte("claim")}}))
			}
		}
		Equal(t, "all are listed", slices.Equal(got, names), true)
	}
}
