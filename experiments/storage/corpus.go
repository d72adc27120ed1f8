package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/lab/sim"
)

// traffic describes a corpus: packs as senders would flush them, made ahead of
// time so that making them isn't measured.
type traffic struct {
	rooms, replicas, senders, keys int
	rate                           float64
	length, flush                  time.Duration
	mixed                          bool
}

const epoch = 1<<40 | 0x5eed5eed5e

// log is what a recorder keeps of one log.
type log struct {
	run      pack.Run
	progress *history.Progress
}

// generate writes the corpus: for each pack, 8 bytes of its time, 4 of its records, 4 of its size, and the pack.
func (t traffic) generate(path string) error {
	base := sim.Config{Room: "room", Seed: 1, Replicas: t.replicas, Keys: t.keys, Rate: t.rate / float64(t.replicas), Sizes: sim.Small}
	if t.mixed {
		base.Sizes = sim.Mixed
	}
	rooms, logs := make([]*sim.Room, t.rooms), make([]log, t.rooms*t.replicas)
	bySender := make([][]*log, t.senders)
	for i, config := range sim.Zipf(base, t.rooms, 0.7) {
		var err error
		if rooms[i], err = sim.NewRoom(config); err != nil {
			return err
		}
		for n, replica := range rooms[i].Replicas() {
			l, sender := &logs[i*t.replicas+n], (i*7+n*(1+t.senders/5))%t.senders
			l.run = pack.Run{Room: rooms[i].Name(), Replica: replica, Epoch: epoch, Chain: history.ChainStart(rooms[i].Name(), replica)}
			l.progress, _ = history.Resume(new(history.Origins), history.Checkpoint{})
			bySender[sender] = append(bySender[sender], l)
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out, packs := bufio.NewWriter(file), make([][]byte, t.senders)
	for now := t.flush; now <= t.length; now += t.flush {
		err := inParallel(t.rooms, func(i int) error {
			var chainer history.Chainer
			return rooms[i].Advance(now, func(replica int, r *history.Record) error { return logs[i*t.replicas+replica].add(&chainer, r) })
		})
		if err != nil {
			return err
		}
		_ = inParallel(t.senders, func(i int) error {
			packs[i] = flush(bySender[i], now-t.flush+t.flush*time.Duration(i)/time.Duration(t.senders))
			return nil
		})
		if _, err := out.Write(slices.Concat(packs...)); err != nil {
			return err
		}
	}
	return cmp.Or(out.Flush(), file.Close())
}

func (l *log) add(chainer *history.Chainer, r *history.Record) error {
	if len(l.run.Contents) == 0 {
		l.run.First, l.run.Prev = r.Pos, l.run.Chain
	}
	content := r.AppendContent(make([]byte, 0, 256))
	l.run.Contents, l.run.Times = append(l.run.Contents, content), append(l.run.Times, r.Time)
	l.run.Chain = chainer.Next(l.run.Chain, r.Pos, content)
	_, err := l.progress.Advance(r)
	if l.progress.CheckpointDue(r, history.DefaultInterval) {
		l.run.Checkpoints = append(l.run.Checkpoints, l.progress.Checkpoint(l.run.Chain))
	}
	return err
}

func flush(logs []*log, at time.Duration) []byte {
	var b pack.Builder
	for _, l := range logs {
		if len(l.run.Contents) > 0 {
			b.Add(&l.run)
			l.run.Contents, l.run.Times, l.run.Checkpoints = l.run.Contents[:0], l.run.Times[:0], nil
		}
	}
	head := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(at)), uint32(b.Records()))
	packed := b.Finish(nil)
	return append(binary.LittleEndian.AppendUint32(head, uint32(len(packed))), packed...)
}

// nextPack reads what flush wrote.
func nextPack(corpus *field.Reader) (at time.Duration, records int, packed []byte) {
	head := corpus.Take(16)
	return time.Duration(binary.LittleEndian.Uint64(head)), int(binary.LittleEndian.Uint32(head[8:])), corpus.Take(int(binary.LittleEndian.Uint32(head[12:])))
}

func inParallel(count int, do func(i int) error) error {
	const workers = 12
	var group errgroup.Group
	for first := range workers {
		group.Go(func() (err error) {
			for i := first; i < count && err == nil; i += workers {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}
