// Package recorder captures the events that a server's replicas apply.
package recorder

import (
	"context"
	"errors"
	"net"
	"time"

	"example.com/splitpoint/history"
)

// Options configure a Recorder. Only Cluster is required.
type Options struct {
	Cluster            string        // the path of the cluster file
	Spool              string        // a folder for records that are not saved yet
	SpoolBytes         int64         // the spool's limit
	WaitWhenFull       bool          // Append waits for room instead of recording a gap
	FlushInterval      time.Duration // how long records gather before they are sent
	CheckpointInterval uint64
	OnSaved            func(log *Log, pos history.Pos)
	OnError            func(err error)
	Dial               func(ctx context.Context, network, address string) (net.Conn, error)
	Now                func() time.Time
}

// Recorder captures any number of logs.
type Recorder struct{}

// Log is one replica's history of one room.
type Log struct{ room, replica string }

var errNotYet = errors.New("recorder: not built yet")

// Open starts a recorder. It doesn't wait for the network.
func Open(Options) (*Recorder, error) { return nil, errNotYet }

// Log opens a log. Members, if given, are all the room's replicas.
func (r *Recorder) Log(room, replica string, members ...string) (*Log, error) { return nil, errNotYet }

// Flush waits until everything appended before the call is saved.
func (r *Recorder) Flush(context.Context) error { return errNotYet }

// Close saves everything and closes every log cleanly.
func (r *Recorder) Close(context.Context) error { return errNotYet }

// Stop saves what it can until the context ends, and leaves the logs unclosed.
// With a context that has ended it is as good as a crash.
func (r *Recorder) Stop(context.Context) error { return errNotYet }

// Room names the log's room.
func (l *Log) Room() string { return l.room }

// Replica names the log's replica.
func (l *Log) Replica() string { return l.replica }

// Append copies an event into the spool.
func (l *Log) Append(*Event) error { return errNotYet }

// AppendRecord is Append for any kind of record. Stamped leaves its time to the recorder.
func (l *Log) AppendRecord(*history.Record) error { return errNotYet }

// Restore records that the replica's state was replaced.
func (l *Log) Restore(*State) error { return errNotYet }

// Check records what the replica's whole state really is.
func (l *Log) Check(*State) error { return errNotYet }

// Saved returns the position up to which the log is acknowledged.
func (l *Log) Saved() history.Pos { return 0 }

// Close ends the log cleanly once its records are saved. It doesn't wait.
func (l *Log) Close() error { return errNotYet }
