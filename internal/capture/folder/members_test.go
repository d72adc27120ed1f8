package folder_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestALaterListOfMembersReplacesTheEarlier(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	w := Must(folder.OpenWriter(ctx, dir))
	rec := Must(hook.Open(uplink.Single(w.ID(), w), recorder.Options{Spool: t.TempDir()}))
	for _, members := range [][]string{{"a", "b", "c"}, {"a", "b"}, {"a", "d"}} {
		Must(rec.Log("r", "a", members...))
		Check(rec.Flush(ctx))
		Equal(t, "the members", Must(Must(folder.Open(dir)).Head(ctx, "r")).Members, members)
	}
	Check(rec.Close(ctx))
}
