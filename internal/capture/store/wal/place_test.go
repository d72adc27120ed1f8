package wal

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAnEntryReadsBackFromItsPlaceAlsoAfterARestart(t *testing.T) {
	fs := vfs.NewMem()
	l, _, err := Open(fs, "wal", 0, nil)
	Check(err)
	l.fileBytes = 200
	places := map[string]Place{}
	for commit := range 20 {
		tickets := map[string]Ticket{}
		for i := range 1 + commit%3 {
			entry := fmt.Sprint("entry ", i, " of ", commit)
			tickets[entry] = l.Begin(1, []byte(entry))
		}
		for entry, ticket := range tickets {
			places[entry] = Must(ticket.Wait())
		}
	}
	Check(l.Close())

	replayed := map[string]Place{}
	l, _, err = Open(fs, "wal", 0, func(_ uint64, _ byte, entry []byte, at Place) error {
		replayed[string(entry)] = at
		return nil
	})
	Check(err)
	defer l.Close()
	reader := l.NewReader()
	defer reader.Close()
	for entry, at := range places {
		Equal(t, "the same place", replayed[entry] == at, true)
		Equal(t, "the entry's end", string(Must(reader.Read(at.Plus(2), len(entry)-2))), entry[2:])
	}
}
