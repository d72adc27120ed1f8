// Command spelling-on-arrival is the decisive part of a design that lost: a node keeps each log's last values in a
// bounded cache, spells short records out as they come, and checks their chains before it acknowledges them.
// See journal/sending-short-records.md.
//
// It plays both sides, on the whole packs that BenchmarkAStoreTakesTheDay writes with -day.level 2, and times the node's.
//
//	go run ./experiments/spelling-on-arrival -cache 256 /dev/shm/packs
package main

import (
	"container/list"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

func main() {
	cacheMB := flag.Int("cache", 256, "the node's cache of values, in MB")
	flag.Parse()
	packs, err := mapPacks(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	n := &node{limit: *cacheMB << 20, logs: map[logID]*list.Element{}, hashes: bulk.Table[knownBody](64 << 20)}
	s := &sender{bases: map[logID]*pack.Basis{}}
	for i, packed := range packs {
		if i == len(packs)/2 { // the first half only warms up
			s.tally = tally{}
		}
		if err := s.send(packed, n); err != nil {
			log.Fatal(err)
		}
	}
	per := func(amount int) float64 { return float64(amount) / float64(s.records) }
	fmt.Printf("a record takes %.1f bytes, %.0f ns to expand and %.0f ns to spell and check; %.1f%% are sent again; the cache holds %d MB\n",
		per(s.bytes), per(int(s.expanding)), per(int(s.spelling)), 100*per(s.resent), n.bytes>>20)
}

func mapPacks(path string) (packs [][]byte, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	all, err := syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	for in := field.NewReader(all); len(in.Rest()) > 0; {
		packs = append(packs, in.Bytes())
	}
	return packs, err
}

type logID struct{ room, replica string }

func idOf(r *pack.Run) logID { return logID{r.Room, r.Replica} }

func (id logID) clone() logID { return logID{strings.Clone(id.room), strings.Clone(id.replica)} }

type tally struct {
	records, resent, bytes int
	expanding, spelling    time.Duration
}

// sender is all the recorders.
type sender struct {
	tally
	bases     map[logID]*pack.Basis
	decoder   pack.Decoder
	chainer   history.Chainer
	shortener pack.Shortener
	builder   pack.ShortBuilder
}

// send shortens a pack's runs, and sends again those whose values the node has let go.
func (s *sender) send(whole []byte, to *node) error {
	runs, err := s.decoder.Decode(whole)
	if err != nil {
		return err
	}
	for i := range runs {
		s.records += len(runs[i].Contents)
	}
	missed, err := s.offer(runs, to)
	if err != nil || len(missed) == 0 {
		return err
	}
	for i := range missed {
		s.bases[idOf(&missed[i])].Drop()
		s.resent += len(missed[i].Contents)
	}
	_, err = s.offer(missed, to)
	return err
}

func (s *sender) offer(runs []pack.Run, to *node) (missed []pack.Run, _ error) {
	s.shortener.Reset()
	for i := range runs {
		run, id := &runs[i], idOf(&runs[i])
		if s.bases[id] == nil {
			s.bases[id.clone()] = new(pack.Basis)
		}
		run.Link(&s.chainer, run.Prev)
		shortened := s.shortener.Shorten(run, s.bases[id], time.Unix(0, 0), time.Hour)
		s.builder.Add(&shortened)
	}
	packed := s.builder.Finish(nil, 0)
	s.bytes += len(packed) - len(runs)*len(history.ChainHash{}) // a seal would stand for the closing hashes
	began := time.Now()
	arrived, err := to.decoder.Decode(packed)
	expanded := time.Now()
	for i := 0; i < len(arrived) && err == nil; i++ {
		if err = to.take(&arrived[i]); errors.Is(err, errMissed) {
			missed, err = append(missed, runs[i]), nil
		}
	}
	s.expanding, s.spelling = s.expanding+expanded.Sub(began), s.spelling+time.Since(expanded)
	return missed, err
}

var errMissed = errors.New("the log's values aren't in the cache")

// node keeps the values of the logs that have had records last.
type node struct {
	limit, bytes int
	logs         map[logID]*list.Element
	byUse        list.List
	hashes       []knownBody // so that replicas share a SHA-256, as they do through pack.Memo

	decoder pack.Decoder
	chainer history.Chainer
	record  history.Record
	whole   []byte
}

type cachedLog struct {
	id     logID
	chain  history.ChainHash
	values short.Values
	bytes  int
}

type knownBody struct {
	print xxh3.Uint128
	hash  history.BodyHash
}

// bytesOfKey is about what a value takes besides its own bytes.
const bytesOfKey = 64

func (n *node) take(run *pack.Run) error {
	entry := n.logs[idOf(run)]
	if entry == nil && run.Rests() {
		return errMissed
	} else if entry == nil {
		l := &cachedLog{id: idOf(run).clone(), values: short.Values{}}
		entry = n.byUse.PushFront(l)
		n.logs[l.id] = entry
	}
	l, _ := entry.Value.(*cachedLog)
	if n.byUse.MoveToFront(entry); !run.Rests() {
		clear(l.values)
		n.bytes, l.bytes, l.chain = n.bytes-l.bytes, 0, run.Prev
	}
	for i := range run.Contents {
		if err := n.spell(l, run, i); err != nil {
			return err
		}
	}
	for n.bytes > n.limit {
		oldest, _ := n.byUse.Remove(n.byUse.Back()).(*cachedLog)
		delete(n.logs, oldest.id)
		n.bytes -= oldest.bytes
	}
	if l.chain != run.Chain {
		return pack.ErrChain
	}
	return nil
}

func (n *node) spell(l *cachedLog, run *pack.Run, i int) (err error) {
	keys := len(l.values)
	if n.whole, err = l.values.Spell(n.whole[:0], run.Contents[i]); err != nil {
		return err
	}
	if added := len(l.values) - keys; added > 0 && n.record.ReadContent(n.whole) == nil {
		size := added * (bytesOfKey + len(n.record.Changes[0].After)) // values hardly grow
		l.bytes, n.bytes = l.bytes+size, n.bytes+size
	}
	body, own := history.SplitContent(n.whole)
	for at := range own {
		own[at] = byte(run.Times[i] >> (8 * at))
	}
	fingerprint := xxh3.Hash128(body)
	known := bulk.Slot(n.hashes, fingerprint.Lo)
	if known.print != fingerprint {
		*known = knownBody{fingerprint, history.HashBody(body)}
	}
	l.chain = n.chainer.Link(l.chain, run.First+history.Pos(i), known.hash, own)
	return nil
}
