package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// simulation is rooms on their way to an output.
type simulation struct {
	rooms    []*sim.Room
	speed    float64
	progress func(events uint64) // optional; called on one goroutine
}

func (s *simulation) open(config sim.Config, rooms int) error {
	configs := []sim.Config{config}
	if rooms > 1 {
		configs = sim.Zipf(config, rooms, 1)
	}
	for _, config := range configs {
		room, err := sim.NewRoom(config)
		if err != nil {
			return err
		}
		s.rooms = append(s.rooms, room)
	}
	return nil
}

// withTruth creates the file before the work, so that a bad path doesn't waste a long run.
func (s *simulation) withTruth(path string, work func() error) error {
	if path == "" {
		return work()
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = work(); err == nil {
		err = render.JSON(file, s.rooms[0].Truth())
	}
	return errors.Join(err, file.Close())
}

func (s *simulation) print(ctx context.Context, w io.Writer) error {
	out := bufio.NewWriterSize(w, 64<<10)
	tracks := make([]sim.Track, len(s.rooms))
	for i, room := range s.rooms {
		if _, err := out.Write(lines.AppendMembers(out.AvailableBuffer(), room.Name(), room.Replicas()[0], room.Replicas())); err != nil {
			return err
		}
		tracks[i] = sim.Track{Room: room, Emit: func(replica int, r *history.Record) error {
			_, err := out.Write(lines.Append(out.AvailableBuffer(), room.Name(), room.Replicas()[replica], r, nil))
			if err == nil && s.speed > 0 {
				err = out.Flush()
			}
			return err
		}}
	}
	return errors.Join(sim.Play(ctx, tracks, s.speed), out.Flush())
}

// record sends the rooms through a recorder, and closes their logs only if they are complete.
func (s *simulation) record(ctx context.Context, to *sourceFlags, spool string) error {
	return recordTo(ctx, to, recorder.Options{Spool: spool, WaitWhenFull: true}, s.recordWith)
}

func (s *simulation) recordWith(ctx context.Context, to uplink.Destination, options recorder.Options) error {
	rec, err := hook.Open(to, options)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = rec.Stop(ctx) })() // frees an Append that waits for room
	if err = s.feed(ctx, rec); err == nil {
		err = rec.Flush(ctx)
	}
	if err != nil {
		_ = rec.Stop(ctx) // it would only repeat the error
		return cmp.Or(ctx.Err(), err)
	}
	return rec.Close(ctx)
}

func (s *simulation) feed(ctx context.Context, rec *recorder.Recorder) error {
	tracks := make([]sim.Track, len(s.rooms))
	var events uint64
	for i, room := range s.rooms {
		logs := make([]*recorder.Log, len(room.Replicas()))
		tracks[i] = sim.Track{Room: room, Emit: func(replica int, r *history.Record) (err error) {
			if logs[replica] == nil {
				if logs[replica], err = rec.Log(room.Name(), room.Replicas()[replica], room.Replicas()...); err != nil {
					return err
				}
			}
			if replica == 0 && s.progress != nil {
				if events++; events%256 == 0 {
					s.progress(events)
				}
			}
			return logs[replica].AppendRecord(r)
		}}
	}
	if len(tracks) == 1 && s.speed == 0 {
		return tracks[0].Room.Run(ctx, tracks[0].Emit)
	}
	return sim.Play(ctx, tracks, s.speed)
}
