package folder

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

var (
	logA    = packtest.NewLog("r", "a", 1, 600)
	idA     = protocol.LogID{Room: "r", Replica: "a"}
	session = protocol.Session{1}
)

func call[Request, Reply any](w *Writer, method protocol.Method[Request, Reply], request Request) (reply Reply) {
	Check(protocol.Decode(Must(w.Call(context.Background(), method.Method, protocol.Encode(request))), &reply))
	return reply
}

func open(w *Writer, epoch uint64) protocol.Opened {
	opened := call(w, protocol.Open, protocol.OpenRequest{Session: session, Logs: []protocol.Opening{{Log: idA, Epoch: epoch, Tag: rand.Uint64(), First: 1}}}).Logs[0]
	if opened.Base.Pos > 0 {
		call(w, protocol.Declare, protocol.DeclareRequest{Logs: []protocol.LogClaim{{Log: idA, Claim: protocol.Claim{Epoch: epoch, Base: opened.Base}}}})
	}
	return opened
}

func send(w *Writer, runs ...pack.Run) []protocol.Refusal {
	var reply protocol.AppendReply
	Check(protocol.Decode(Must(w.Call(context.Background(), protocol.Append, packtest.Pack(runs...))), &reply))
	return reply.Refused
}

func closeLog(w *Writer, epoch uint64, end history.Pos) {
	call(w, protocol.Declare, protocol.DeclareRequest{Logs: []protocol.LogClaim{{Log: idA, Claim: protocol.Claim{Epoch: epoch, End: end, Closed: true}}}})
}

func positions(from, to history.Pos) source.Range {
	return source.Range{Replica: "a", From: from, To: to}
}

func TestLaterWriterContinuesWhileAReaderReads(t *testing.T) {
	dir, ctx := filepath.Join(t.TempDir(), "new"), t.Context()
	w := Must(OpenWriter(ctx, dir))
	open(w, 1)
	Equal(t, "refusals", len(send(w, logA.Run(1, 1, 70), logA.Run(1, 60, 100)))+len(send(w, logA.Run(1, 5, 9))), 0)
	f := Must(Open(dir))
	Equal(t, "end", Must(f.Head(ctx, "r")).Logs[0].End, history.Pos(100))
	if _, err := OpenWriter(ctx, dir); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second writer got %v", err)
	}
	Check(w.Close())

	w = Must(OpenWriter(ctx, dir))
	defer w.Close()
	Equal(t, "tail", open(w, 2).Tail, logA.After[100])
	Equal(t, "an earlier epoch", open(w, 1).Outcome.Later, uint64(2))
	other := packtest.NewLog("r", "a", 2, 110)
	refused := send(w, logA.Run(1, 101, 110), other.Run(2, 101, 110), other.Run(2, 5, 9), logA.Run(2, 101, 600))
	Equal(t, "refusals", []int{len(refused), refused[0].Span, refused[1].Span}, []int{2, 1, 2})
	digests := []protocol.Digest{protocol.DigestOf(logA.Records[100].AppendContent(nil)), {}}
	Equal(t, "compared", call(w, protocol.Compare, protocol.CompareRequest{Log: idA, From: 100, Digests: digests}), protocol.CompareReply{Same: 1})
	closeLog(w, 2, 610)

	head := Must(f.Head(ctx, "r")).Logs
	Equal(t, "the first run's epoch", head[0].Epoch == 1, false)
	Equal(t, "head", head, []source.Log{{
		Replica: "a", Epoch: head[0].Epoch, End: 610, Chain: logA.After[600].Chain, Time: time.Unix(0, logA.Records[600].Time), Tail: source.Closed,
		Missing: []source.Missing{{Range: positions(601, 610), Reason: source.Gap}}, Rounded: history.Between(1, 600), Restores: []history.Pos{500},
	}})
	read := 0
	for _, span := range Must(f.Read(ctx, "r", []source.Range{positions(1, 600)})) {
		Check(logA.Check(&span))
		read += len(span.Records)
	}
	Equal(t, "records", read, 600)
	Equal(t, "checkpoint", Must(f.Checkpoint(ctx, "r", "a", 127)), logA.After[64])
	sought := logA.Records[300].Time
	first := slices.IndexFunc(logA.Records, func(r history.Record) bool { return r.Time >= sought })
	Equal(t, "seek", Must(f.SeekTime(ctx, "r", "a", time.Unix(0, sought))), history.Pos(first))
	_, err := f.Head(ctx, "q")
	Equal(t, "another room", err, source.ErrNoRoom)
}

func TestOnlyALivingWriterVouches(t *testing.T) {
	dir := t.TempDir()
	w := Must(OpenWriter(t.Context(), dir))
	open(w, 1)
	f := Must(Open(dir))
	Equal(t, "before any vouch", Must(f.Head(t.Context(), "r")).Logs[0].Tail, source.Silent)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for request := (protocol.VouchRequest{Session: session}); ; request.Echo = call(w, protocol.Vouch, request).Token {
			select {
			case <-stop:
				return
			default:
			}
		}
	}()
	Equal(t, "idle", Must(f.FreshHead(t.Context(), "r", nil)).Logs[0].Tail, source.Live)
	close(stop)
	<-stopped
	Check(w.Close())
	Equal(t, "gone", Must(f.Head(t.Context(), "r")).Logs[0].Tail, source.Silent)
}

// recorded returns the files of a folder after each of its commits.
func recorded(t *testing.T) (states []map[string][]byte) {
	dir := t.TempDir()
	w := Must(OpenWriter(t.Context(), dir))
	defer w.Close()
	for _, commit := range []func(){
		func() { open(w, 1) },
		func() { send(w, logA.Run(1, 1, 3)) },
		func() { send(w, logA.Run(1, 4, 6)) },
		func() { closeLog(w, 1, 6) },
	} {
		commit()
		files := map[string][]byte{}
		for _, name := range []string{blocksFile, catalogFile, statusFile} {
			files[name] = Must(os.ReadFile(filepath.Join(dir, name)))
		}
		states = append(states, files)
	}
	return states
}

// lay puts files in a folder, with one of them replaced, or deleted if content is nil.
func lay(dir string, files map[string][]byte, changed string, content []byte) {
	for name, original := range files {
		if path := filepath.Join(dir, name); name != changed {
			Check(os.WriteFile(path, original, 0o600))
		} else if content != nil {
			Check(os.WriteFile(path, content, 0o600))
		} else {
			Check(os.RemoveAll(path))
		}
	}
}

func refusal(t *testing.T, dir string) []source.Missing {
	f := Must(Open(dir))
	head, err := f.Head(t.Context(), "r")
	if refused := new(source.MissingError); errors.As(err, &refused) {
		return refused.Missing
	}
	return Must(head, err).Logs[0].Missing
}

func TestAnyDamageIsRefused(t *testing.T) {
	states := recorded(t)
	files, firstBlock := states[3], len(states[1][blocksFile])
	for name, original := range files {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			want := func(content []byte, lost source.Range) {
				t.Helper()
				lay(dir, files, name, content)
				missing := refusal(t, dir)
				if name == blocksFile {
					Equal(t, "missing", missing, []source.Missing{{Range: lost, Reason: source.Chain}})
				} else if len(missing) == 0 || missing[len(missing)-1].Reason != source.Chain {
					t.Fatalf("the log's end is still trusted: %v", missing)
				}
			}
			want(nil, positions(1, 6))
			for at := range original {
				flipped, lost := slices.Clone(original), positions(4, 6)
				if flipped[at] ^= 1; at < firstBlock {
					lost = positions(1, 3)
				}
				want(flipped, lost)
				want(original[:at], positions(lost.From, 6))
			}
		})
	}
}

func TestTornCommitIsNoDamage(t *testing.T) {
	states, dir := recorded(t), t.TempDir()
	before, after := states[1], states[2]
	files := maps.Clone(before)
	files[blocksFile] = after[blocksFile]
	for size := len(before[catalogFile]); size <= len(after[catalogFile]); size += len(after[catalogFile]) / 30 {
		lay(dir, files, catalogFile, after[catalogFile][:size])
		Equal(t, "missing", refusal(t, dir), []source.Missing(nil))
		w := Must(OpenWriter(t.Context(), dir))
		Equal(t, "refusals", len(send(w, logA.Run(2, open(w, 2).Tail.Pos+1, 20))), 0)
		Check(w.Close())
		Equal(t, "missing after more", refusal(t, dir), []source.Missing(nil))
	}
}

func FuzzCommit(f *testing.F) {
	f.Add(appendClaim(nil, idA, protocol.Claim{Epoch: 1, End: 9}))
	f.Add(append(appendItem(nil, spanItem, "r", "a"), append([]byte{2, 4, 0, 9, 0, 0, 0}, make([]byte, 17)...)...))
	f.Fuzz(func(_ *testing.T, commit []byte) {
		f := Folder{catalog: catalog{rooms: map[string]map[string]log{}}}
		if f.catalog.apply(commit) == nil {
			for _, l := range f.resolve("r").logs {
				l.Describe(true, nil)
			}
		}
	})
}
