package postgres_test

import (
	"database/sql"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/pgtest"
	"example.com/splitpoint/registry/postgres"
)

// metAnew is the generation that a recorder meets which has just started, and so knows nothing of the database's past.
func metAnew(t *testing.T, server *pgtest.Server) string {
	return generationOf(t, postgres.New(server.Open()))
}

// asTheLastReleaseReads has the statement of v0.6.
func asTheLastReleaseReads(t *testing.T, server *pgtest.Server) (generation string) {
	const itsWay = `SELECT generation::text || '/' || 'splitpoint_runs'::regclass::oid::text FROM splitpoint_registry`
	Check(server.Open().QueryRowContext(t.Context(), itsWay).Scan(&generation))
	return generation
}

func TestFilesThatArePutBackDontContinueTheLifeThatTheyLack(t *testing.T) {
	for name, stop := range map[string]func(*pgtest.Server){"running": (*pgtest.Server).Crash, "shut down": (*pgtest.Server).Stop} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t)
			metAnew(t, server)
			stop(server)
			putBack := server.Snapshot()
			server.Restart()
			lost := Must(postgres.New(server.Open()).Add(t.Context(), rowOf("r", "01")))
			server.Crash()
			putBack()
			server.Restart()
			Equal(t, "the rows that are left", idsOf(t, postgres.New(server.Open()), "r"), "")
			Equal(t, "whether the generation is continued", continues(metAnew(t, server), lost), false)
		})
	}
}

func TestAFailoverToAStandbyFromBeforeTheUpgradeContinuesNothing(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	Must(primary.Open().ExecContext(t.Context(), postgres.Schema+"DROP TABLE splitpoint_lives"))
	standby := primary.Standby()
	standby.Crash()
	before := Must(postgres.New(primary.Open()).Add(t.Context(), rowOf("r", "01")))
	primary.Crash()
	standby.Restart()
	standby.Promote()
	Equal(t, "whether the generation is continued", continues(metAnew(t, standby), before), false)
}

func TestNoRestoreOfADumpContinuesAGeneration(t *testing.T) {
	t.Parallel()
	first := pgtest.Start(t)
	metAnew(t, first)
	second := first.FromADump()
	before := metAnew(t, second)
	Equal(t, "whether the generation is continued", continues(metAnew(t, second.FromADump()), before), false)

	// So it would be on a clone of the empty installation, whose tables get the same numbers.
	Must(second.Open().ExecContext(t.Context(), "WITH dumped AS (DELETE FROM splitpoint_lives RETURNING *) INSERT INTO splitpoint_lives SELECT * FROM dumped"))
	second.Stop()
	second.Restart()
	Equal(t, "whether it is on the same installation", continues(metAnew(t, second), before), false)
}

func TestTheLastReleaseKeepsItsRegistryThroughACrashAndIsAnsweredFor(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	Must(server.Open().ExecContext(t.Context(), postgres.Schema+`DROP TABLE splitpoint_lives; TRUNCATE splitpoint_runs; REVOKE CREATE ON SCHEMA public FROM PUBLIC;
		CREATE ROLE product LOGIN; GRANT SELECT ON splitpoint_registry TO product; GRANT SELECT, INSERT, DELETE ON splitpoint_runs TO product`))
	itsName := asTheLastReleaseReads(t, server)
	withItsRights := Must(sql.Open("pgx", server.URL()+"&user=product"))
	defer withItsRights.Close()
	Equal(t, "whether a newer recorder with its rights answers for it", continues(generationOf(t, postgres.New(withItsRights)), itsName), true)
	Equal(t, "whether the owner does", continues(metAnew(t, server), itsName), true)
	server.Crash()
	server.Restart()
	Equal(t, "its generation after a crash", asTheLastReleaseReads(t, server), itsName)
	Equal(t, "whether a newer recorder answers for it then", continues(metAnew(t, server), itsName), true)
}

// A backend's crash has the server recover within its life, which empties each unlogged table.
func TestACleanRestartContinuesALifeInWhichABackendCrashed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	running := postgres.New(server.Open())
	before := generationOf(t, running)
	Must(server.Open().ExecContext(t.Context(), "TRUNCATE splitpoint_lives"))
	_, _, err := running.List(t.Context(), "")
	Check(err)
	server.Stop()
	server.Restart()
	Equal(t, "whether it is continued", continues(metAnew(t, server), before), true)
}

func TestManyCleanRestartsContinueTheFirstLife(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	first := metAnew(t, server)
	// These stand for the lives between, whose names differ only in their times.
	Must(server.Open().ExecContext(t.Context(), "INSERT INTO splitpoint_lives SELECT name || n, installation FROM splitpoint_lives, generate_series(1, 200) AS n"))
	server.Stop()
	server.Restart()
	Equal(t, "whether it is continued", continues(metAnew(t, server), first), true)
}
