package postgres_test

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/pgtest"
	"example.com/splitpoint/registry/postgres"
)

// generationAfterAMove allows for the one call that finds its connection ended.
func generationAfterAMove(t *testing.T, r *postgres.Registry) string {
	_, _, _ = r.List(t.Context(), "r")
	return generationOf(t, r)
}

// following opens a registry whose calls go to the server that a name leads to.
func following(t *testing.T, name *atomic.Pointer[pgtest.Server]) *postgres.Registry {
	return redirected(t, name.Load(), func(context.Context) (*pgtest.Server, error) { return name.Load(), nil })
}

// stillLogged returns a primary with the tables of v0.6, and a standby that has stopped following it.
func stillLogged(t *testing.T) (primary, standby *pgtest.Server) {
	primary = pgtest.Start(t)
	Must(primary.Open().ExecContext(t.Context(), postgres.Schema+"ALTER TABLE splitpoint_registry SET LOGGED"))
	standby = primary.Standby()
	standby.Crash()
	return primary, standby
}

func failOver(primary, standby *pgtest.Server) {
	primary.Crash()
	standby.Restart()
	standby.Promote()
}

func TestAFailoverToAStandbyFromBeforeTheUpgradeBeginsOneNewGeneration(t *testing.T) {
	t.Parallel()
	primary, standby := stillLogged(t)
	var name atomic.Pointer[pgtest.Server]
	name.Store(primary)
	a, b := following(t, &name), following(t, &name)
	before := Must(a.Add(t.Context(), rowOf("r", "01")))
	generationOf(t, b)
	failOver(primary, standby)
	name.Store(standby)

	newcomer := postgres.New(standby.Open())
	Must(newcomer.Add(t.Context(), rowOf("r", "02"))) // so the others never see the table logged
	after := generationAfterAMove(t, a)
	Equal(t, "whether the generation is the same", after == before, false)
	Equal(t, "the other's generation", generationAfterAMove(t, b), after)
	Equal(t, "the newcomer's", generationOf(t, newcomer), after)
	Equal(t, "the rows", idsOf(t, a, "r"), "02")
}

func TestOpenBugSoDoesOneThatNoRecorderOutlasts(t *testing.T) {
	OpenBug(t, "failover-to-a-still-logged-standby-keeps-the-generation")
	primary, standby := stillLogged(t)
	before := Must(postgres.New(primary.Open()).Add(t.Context(), rowOf("r", "01")))
	failOver(primary, standby)
	Equal(t, "whether the generation is the same", generationOf(t, postgres.New(standby.Open())) == before, false)
}

func TestARoleThatCantRenewAGenerationOnAnotherServerGivesNoAnswer(t *testing.T) {
	t.Parallel()
	const asRestored = postgres.Schema + `UPDATE splitpoint_registry SET generation = md5('')::uuid;
		CREATE ROLE product LOGIN; GRANT SELECT, INSERT ON splitpoint_registry, splitpoint_runs TO product`
	first, second := pgtest.Start(t), pgtest.Start(t)
	Must(first.Open().ExecContext(t.Context(), asRestored))
	Must(second.Open().ExecContext(t.Context(), asRestored))
	hosts := strings.Replace(first.URL(), first.Host(), first.Host()+","+second.Host(), 1)
	db := Must(sql.Open("pgx", hosts+"&user=product"))
	defer db.Close()
	db.SetMaxIdleConns(0)
	r := postgres.New(db)
	before := generationOf(t, r)
	first.Crash()

	_, _, err := r.List(t.Context(), "r")
	Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), postgres.NewGeneration), true)
	Must(second.Open().ExecContext(t.Context(), postgres.NewGeneration))
	Equal(t, "whether the generation is the same", generationOf(t, r) == before, false)
}
