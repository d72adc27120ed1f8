package postgres_test

import (
	"os"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/pgtest"
	"example.com/splitpoint/registry/postgres"
)

func TestTheTablesAsLevelFourLeftThem(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).Open()
	Must(db.ExecContext(t.Context(), string(Must(os.ReadFile("../../internal/lab/acceptance/testdata/v11/registry/registry.sql")))))
	r := postgres.New(db)
	_, rows, err := r.List(t.Context(), "acme/unheard")
	Check(err)
	Equal(t, "the room's rows", len(rows), 1)
	Equal(t, "its replica and server", []string{rows[0].Replica, rows[0].Server}, []string{"a", "web-2"})
	Must(r.Add(t.Context(), rowOf("r", "01")))
	Check(r.Remove(t.Context(), rows))
	Equal(t, "all that are left", idsOf(t, r, ""), "01")

	// The rolls have the hashes of such names, and only one of the same form can continue them.
	var names string
	Check(db.QueryRowContext(t.Context(), "SELECT string_agg(substr(name, 37), ' ') FROM splitpoint_lives, splitpoint_registry WHERE starts_with(name, generation::text)").Scan(&names))
	Equal(t, "the two stored lives and this one", len(regexp.MustCompile(`(/\d+){3}/\d{20}\b`).FindAllString(names, -1)), 3)
}
