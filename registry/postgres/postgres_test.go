package postgres_test

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/pgtest"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/registry/postgres"
)

func rowOf(room, id string) recorder.Row {
	return recorder.Row{Room: room, ID: id, Replica: "a", Server: "pod"}
}

func generationOf(t *testing.T, r *postgres.Registry) string {
	generation, _, err := r.List(t.Context(), "r")
	Check(err)
	return generation
}

func idsOf(t *testing.T, r *postgres.Registry, room string) string {
	_, rows, err := r.List(t.Context(), room)
	Check(err)
	var ids []string
	for _, row := range rows {
		ids = append(ids, row.ID)
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}

// expectNoAnswer has both calls fail, where an answer would be no proof.
func expectNoAnswer(t *testing.T, when string, r *postgres.Registry) {
	t.Helper()
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	_, _, err := r.List(briefly(), "r")
	Equal(t, "a list fails "+when, err != nil, true)
	_, err = r.Add(briefly(), rowOf("r", "01"))
	Equal(t, "an add fails "+when, err != nil, true)
}

func TestServersThatStartTogetherShareOneRegistry(t *testing.T) {
	t.Parallel()
	r, generations := postgres.New(pgtest.Start(t).Open()), make([]string, 16)
	var servers sync.WaitGroup
	for i := range generations {
		servers.Go(func() { generations[i] = Must(r.Add(t.Context(), rowOf([]string{"r", "s"}[i%2], fmt.Sprint(i%4)))) })
	}
	servers.Wait()
	Equal(t, "their generations", fmt.Sprint(slices.Compact(generations)), fmt.Sprint([]string{generationOf(t, r)}))
	Equal(t, "a room's rows", idsOf(t, r, "r"), "0 2")
	Check(r.Remove(t.Context(), []recorder.Row{rowOf("r", "0"), rowOf("r", "9")}))
	Equal(t, "all that are left", idsOf(t, r, ""), "1 2 3")

	for i, name := range []string{"\x00'\\x41 é", strings.Repeat("n", history.MaxNameBytes)} {
		row := recorder.Row{Room: name, ID: fmt.Sprint("f", i), Replica: name}
		Must(r.Add(t.Context(), row))
		_, rows, err := r.List(t.Context(), name)
		Check(err)
		Equal(t, "a name stays as it is", slices.Equal(rows, []recorder.Row{row}), true)
	}
}

func TestTheGenerationChangesWheneverRowsMayBeLost(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).Open()
	r := postgres.New(db)
	for _, loss := range []string{postgres.NewGeneration, "DROP TABLE splitpoint_runs", "DROP TABLE splitpoint_runs, splitpoint_registry"} {
		before := generationOf(t, r)
		Must(db.ExecContext(t.Context(), loss))
		Equal(t, loss, generationOf(t, r) != before, true)
	}
}

func TestRowsOutlastAPauseAndACrash(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	db := Must(sql.Open("pgx", server.URL()+"&synchronous_commit=off")) // with which the crash would lose the last row
	defer db.Close()
	r := postgres.New(db)
	generation := Must(r.Add(t.Context(), rowOf("r", "01")))
	server.Pause()
	expectNoAnswer(t, "in a pause", r)
	server.Resume()
	Must(r.Add(t.Context(), rowOf("r", "02")))
	server.Crash()
	expectNoAnswer(t, "after a crash", r)
	server.Restart()
	Equal(t, "the rows", idsOf(t, r, "r"), "01 02")
	Equal(t, "the generation", generationOf(t, r), generation)
}

func TestOnlyAPrimaryThatItsStandbyFollowsAnswers(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	db := primary.Open()
	r := postgres.New(db)
	Must(r.Add(t.Context(), rowOf("r", "01")))
	standby := primary.Standby()
	expectNoAnswer(t, "on a standby", postgres.New(standby.Open()))

	Must(db.ExecContext(t.Context(), "ALTER SYSTEM SET synchronous_standby_names = '*'"))
	primary.Crash()
	primary.Restart()
	r = postgres.New(primary.Open())
	Equal(t, "while the standby follows", idsOf(t, r, "r"), "01")
	standby.Crash()
	expectNoAnswer(t, "once it has left", r)
}

func TestARoleWithTheLeastRightsWillDo(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	Must(server.Open().ExecContext(t.Context(), postgres.Schema+
		"CREATE ROLE product LOGIN; GRANT SELECT ON splitpoint_registry TO product; GRANT SELECT, INSERT, DELETE ON splitpoint_runs TO product"))
	db := Must(sql.Open("pgx", server.URL()+"&user=product"))
	defer db.Close()
	r := postgres.New(db)
	Must(r.Add(t.Context(), rowOf("r", "01")))
	Equal(t, "the rows", idsOf(t, r, "r"), "01")
	Check(r.Remove(t.Context(), []recorder.Row{rowOf("r", "01")}))
}
