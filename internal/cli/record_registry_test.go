package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/pgtest"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/registry/postgres"
)

// useRegistry makes each call of one, as a server does that has been given its URL.
func useRegistry(t *testing.T, url string) {
	t.Helper()
	db := Must(openRegistry(url))
	t.Cleanup(func() { _ = db.Close() })
	r, row := postgres.New(db), recorder.Row{Room: "r\x00\\", ID: "01", Replica: "a"}
	Must(r.Add(t.Context(), row))
	_, rows, err := r.List(t.Context(), row.Room)
	Check(err)
	Equal(t, "the rows", rows, []recorder.Row{row})
	Check(r.Remove(t.Context(), rows))
}

func TestSeveralServersUseTheRegistryThroughAPooler(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).Pooler()
	useRegistry(t, url)
	useRegistry(t, url)
}

func TestTheRegistryIsFoundBehindAStandbyAndAFrozenHost(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.Standby()
	url := standby.URL() + "," + primary.Host()
	useRegistry(t, url)
	standby.Pause()
	useRegistry(t, url)
}
