package folder

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/frame"
)

func TestARottenBlockStopsNoWriter(t *testing.T) {
	for rotten := range 4 {
		dir := t.TempDir()
		w := Must(OpenWriter(t.Context(), dir))
		for epoch := uint64(1); epoch <= 2; epoch++ {
			open(w, epoch)
			for from := history.Pos(epoch*100 - 99); from < history.Pos(epoch*100); from += 50 {
				send(w, logA.Run(epoch, from, from+49))
			}
			closeLog(w, epoch, history.Pos(epoch*100))
		}
		Check(w.Close())
		var middles []int64
		path := filepath.Join(dir, blocksFile)
		Check(scanFile(path, 0, func(f frame.Frame) error { middles = append(middles, (f.Offset+f.End())/2); return nil }))
		content := Must(os.ReadFile(path))
		content[middles[rotten]] ^= 1
		Check(os.WriteFile(path, content, 0o600))

		w = Must(OpenWriter(t.Context(), dir))
		opened := open(w, 3)
		Equal(t, "it goes on from", []any{opened.Outcome.Done(), opened.Tail.Pos, opened.Tail.Chain}, []any{true, history.Pos(200), logA.After[200].Chain})
		var digests []protocol.Digest
		for pos := 1; pos <= 200; pos++ {
			digests = append(digests, protocol.DigestOf(logA.Records[pos].AppendContent(nil)))
		}
		Equal(t, "compared", call(w, protocol.Compare, protocol.CompareRequest{Log: idA, From: 1, Digests: digests}), protocol.CompareReply{Same: 50 * rotten, InGap: true})
		Equal(t, "refusals, and the writer's failure", []any{len(send(w, logA.Run(3, 201, 210))), context.Cause(w.Failed())}, []any{0, nil})
		Check(w.Close())
	}
}
