package postgres_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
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

// continues reports whether the nodes would take one generation to have all of another's rows.
func continues(later, earlier string) bool {
	name, _, _ := strings.Cut(earlier, recorder.Continues)
	return slices.Contains(strings.Split(later, recorder.Continues), name)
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
	for _, loss := range []string{postgres.NewGeneration, "TRUNCATE splitpoint_runs", "DROP TABLE splitpoint_runs", "DROP TABLE splitpoint_runs, splitpoint_registry"} {
		before := generationOf(t, r)
		Must(db.ExecContext(t.Context(), loss))
		Equal(t, loss, continues(generationOf(t, r), before), false)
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
	server.Stop()
	server.Restart()
	db.SetMaxIdleConns(0) // its connections have ended
	restarted := Must(r.Add(t.Context(), rowOf("r", "02")))
	Equal(t, "whether the generation is continued after a pause and a restart", continues(restarted, generation), true)
	server.Crash()
	expectNoAnswer(t, "after a crash", r)
	server.Restart()
	Equal(t, "the rows", idsOf(t, r, "r"), "01 02")
	Equal(t, "whether the generation outlasts what may be a snapshot's start", continues(generationOf(t, r), generation) || continues(generationOf(t, r), restarted), false)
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

func TestAPromotionBeginsANewGeneration(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	r := postgres.New(primary.Open())
	before := generationOf(t, r)
	standby := primary.Standby()
	standby.Crash()
	Must(r.Add(t.Context(), rowOf("r", "01")))
	primary.Crash()
	standby.Restart()
	standby.Promote()

	r = postgres.New(standby.Open())
	Equal(t, "the rows that are left", idsOf(t, r, "r"), "")
	Equal(t, "whether the generation is continued", continues(generationOf(t, r), before), false)
}

func TestARecorderThatOutlastsAFailoverMeetsANewcomersGeneration(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	var name atomic.Pointer[pgtest.Server]
	name.Store(primary)
	r := redirected(t, primary, func(context.Context) (*pgtest.Server, error) { return name.Load(), nil })
	generationOf(t, r)
	standby := primary.Standby()
	standby.Crash()
	before := Must(r.Add(t.Context(), rowOf("r", "01")))
	primary.Crash()
	standby.Restart()
	standby.Promote()
	name.Store(standby)

	newcomers := Must(postgres.New(standby.Open()).Add(t.Context(), rowOf("r", "02")))
	_, _, _ = r.List(t.Context(), "r") // which may find its connection ended
	Equal(t, "its generation", generationOf(t, r), newcomers)
	Equal(t, "whether that continues the old one", continues(newcomers, before), false)
	Equal(t, "the rows", idsOf(t, r, "r"), "02")
}

// synchronous returns a primary whose commits wait for its standby.
func synchronous(t *testing.T) (primary, standby *pgtest.Server) {
	primary = pgtest.Start(t)
	Must(primary.Open().ExecContext(t.Context(), postgres.Schema+
		"CREATE ROLE product LOGIN; GRANT SELECT ON splitpoint_registry TO product; GRANT SELECT, INSERT, DELETE ON splitpoint_runs TO product"))
	standby = primary.Standby()
	Must(primary.Open().ExecContext(t.Context(), "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'"))
	primary.Crash()
	primary.Restart()
	return primary, standby
}

func TestACommitWhoseWaitIsCancelledDoesntCount(t *testing.T) {
	t.Parallel()
	primary, standby := synchronous(t)
	db := primary.Open()
	r := postgres.New(db)
	Must(r.Add(t.Context(), rowOf("r", "01")))
	standby.Crash()

	ctx, stop := context.WithCancel(t.Context())
	added := make(chan error, 1)
	go func() {
		_, err := r.Add(ctx, rowOf("r", "02"))
		added <- err
	}()
	for cancelled := 0; cancelled == 0; time.Sleep(10 * time.Millisecond) {
		Check(db.QueryRowContext(t.Context(), "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(&cancelled))
	}
	time.AfterFunc(time.Second, stop)
	Equal(t, "whether the add fails", <-added != nil, true)
}

func TestARoleThatCantSeeTheStandbyIsToldWhatItNeeds(t *testing.T) {
	t.Parallel()
	primary, _ := synchronous(t)
	db := Must(sql.Open("pgx", primary.URL()+"&user=product"))
	defer db.Close()
	_, err := postgres.New(db).Add(t.Context(), rowOf("r", "01"))
	Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "GRANT pg_read_all_stats"), true)
	Must(primary.Open().ExecContext(t.Context(), "GRANT pg_read_all_stats TO product"))
	Must(postgres.New(db).Add(t.Context(), rowOf("r", "01")))
}

// redirected opens a pool whose connections go wherever dial says.
func redirected(t *testing.T, server *pgtest.Server, dial func(ctx context.Context) (*pgtest.Server, error)) *postgres.Registry {
	config := Must(pgx.ParseConfig(server.URL()))
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		to, err := dial(ctx)
		if err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, server.Host(), to.Host(), 1))
	}
	db := stdlib.OpenDB(*config)
	t.Cleanup(func() { _ = db.Close() })
	return postgres.New(db)
}

func TestAConnectionToAStandbyIsGivenUp(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	generationOf(t, postgres.New(primary.Open()))
	var named atomic.Pointer[pgtest.Server]
	named.Store(primary.Standby())
	r := redirected(t, primary, func(context.Context) (*pgtest.Server, error) { return named.Load(), nil })
	_, err := r.Add(t.Context(), rowOf("r", "01"))
	Equal(t, "whether an add fails on the standby", err != nil, true)
	named.Store(primary)
	Must(r.Add(t.Context(), rowOf("r", "01")))
}

func TestAConnectionThatTakesLongerThanACallIsMadeForTheNext(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	generationOf(t, postgres.New(primary.Open()))
	const call = time.Second
	r := redirected(t, primary, func(ctx context.Context) (*pgtest.Server, error) { return primary, wait.For(ctx, call+call/2) }) // as behind a dead first host
	err := errors.New("none was made")
	for try := 0; try < 20 && err != nil; try++ {
		ctx, cancel := context.WithTimeout(t.Context(), call)
		_, err = r.Add(ctx, rowOf("r", "01"))
		cancel()
	}
	Equal(t, "the last call's error", err, nil)
}
