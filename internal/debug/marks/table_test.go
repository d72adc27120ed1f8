package marks

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

func (b *Book) changeLog(state *pass.State, number int, random *rand.Rand) {
	replica, pos := fmt.Sprintf("pod-%x", uint32(number*2654435761)), history.Pos(1+random.IntN(1e6))
	b.Anchors[replica] = Anchor{Pos: pos, Chain: history.ChainStart(replica, fmt.Sprint(pos)), Epoch: random.Uint64()}
	*b.Clock(replica) = timeline.Clock{Through: pos, Latest: -random.Int64()}
	if random.IntN(2) == 0 {
		state.Done[replica] = history.Between(0, pos)
		b.Clocks[replica].Setbacks, b.Clocks[replica].Unseen = []timeline.Setback{{From: 1, To: pos, Earliest: -3, Lag: 4}}, [][2]history.Pos{{5, pos}}
	}
	link := lineage.Link{Begins: history.Place{Replica: replica}, Reach: random.Uint64()}
	at, found := slices.BinarySearchFunc(b.Links, replica, func(l lineage.Link, name string) int { return bytes.Compare([]byte(l.Begins.Replica), []byte(name)) })
	if found {
		b.Links[at] = link
	} else {
		b.Links = slices.Insert(b.Links, at, link)
	}
}

func TestABookOfManyLogsStoresWhatHasChanged(t *testing.T) {
	Equal(t, "the fields that a row has of a clock", reflect.TypeFor[timeline.Clock]().NumField(), 5)
	const logs, saves = 500, 200
	src, random, state := new(memory.Source), rand.New(rand.NewPCG(1, 2)), pass.NewState(new(history.Origins))
	book := New(src, "room")
	for number := range logs {
		book.changeLog(state, number, random)
	}
	bases := map[Ref]bool{}
	for save := range saves {
		for _, number := range []int{logs + save/2, logs + save/2 - 1, logs + save/2 - 2} {
			book.changeLog(state, number, random)
		}
		if save%9 == 0 {
			book.Links = slices.Delete(book.Links, save, save+1)
		}
		before := Must(Load(t.Context(), src, "room", nil))
		Check(book.Take(state))
		Check(book.Save(t.Context(), src))
		if size := len(Must(src.Mark(t.Context(), "room", headKey, 0)).Value); size > mostOwnBytes {
			t.Fatalf("the book has %d bytes", size)
		}
		Check(before.fetchBase(t.Context()))
		if bases[book.Table.Base] = true; save%10 == 0 {
			read := Must(Load(t.Context(), src, "room", nil)).Reopen()
			same := reflect.DeepEqual([]any{read.Anchors, read.Clocks, read.Links, read.Head.State.Done}, []any{book.Anchors, book.Clocks, book.Links, state.Done})
			Equal(t, "the book is as it was saved", same, true)
		}
	}
	Equal(t, "few bases were stored", len(bases) > 1 && len(bases) < saves/20, true)
	src.DropMarks("room", func(mark source.Mark) bool { return mark.Key != headKey })
	Equal(t, "a book whose base is lost is used", Must(Load(t.Context(), src, "room", nil)).Head != nil, false)
}

func FuzzTable(f *testing.F) {
	book, state := New(nil, "room"), pass.NewState(new(history.Origins))
	for number := range 4 {
		base := logs{book.Anchors, book.Clocks, state.Done, book.Links}.rows()
		book.changeLog(state, number, rand.New(rand.NewPCG(uint64(number), 2)))
		edits, _ := editsFor(base, logs{book.Anchors, book.Clocks, state.Done, book.Links}.rows())
		f.Add(base, edits)
	}
	f.Fuzz(func(t *testing.T, base, edits []byte) {
		rows, err := applyEdits(base, edits)
		read, failure := readLogs(rows)
		if err != nil || failure != nil {
			return
		}
		edits, _ = editsFor(base, read.rows())
		Equal(t, "the rows come back", bytes.Equal(Must(applyEdits(base, edits)), read.rows()), true)
	})
}
