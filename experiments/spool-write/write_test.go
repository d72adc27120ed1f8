// Package spoolwrite compares the recorder's spool with the obvious alternative:
// one write(2) for each entry, which also survives a killed process.
//
//	go test ./experiments/spool-write -bench .
package spoolwrite

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/splitpoint/internal/send/spool"
)

// Both spools drain after every so many entries, as a flush would drain them.
const drainEvery = 1000

var entry = make([]byte, 170)

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func BenchmarkWrite(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "spool"))
	check(b, err)
	defer file.Close()
	for n := 0; b.Loop(); n++ {
		_, err := file.WriteAt(entry, int64(n%drainEvery*len(entry)))
		check(b, err)
	}
}

func BenchmarkMapped(b *testing.B) {
	s, err := spool.Create(b.TempDir(), "nowhere", 1<<20)
	check(b, err)
	defer s.Close()
	queue, err := s.NewQueue([]byte("log"))
	check(b, err)
	for n := 0; b.Loop(); n++ {
		if check(b, queue.Append(entry)); n%drainEvery == 0 {
			queue.Release(queue.End())
		}
	}
}
