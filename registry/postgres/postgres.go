// Package postgres is a recorder.Registry in a PostgreSQL database, of version 13 or later.
//
// It imports no driver. Give it a *sql.DB that reaches the primary:
//
//	db, err := sql.Open("pgx", url) // with github.com/jackc/pgx/v5/stdlib
//	...
//	options.Registry = postgres.New(db)
//
// The first call creates the tables of [Schema] if they are missing. No commit may be lost, so fail over only to a
// synchronous standby. After any other failover, or a restore from a backup, run [NewGeneration] and restart the recorders.
package postgres

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"

	"example.com/splitpoint/recorder"
)

// Schema is for a migration, where the servers' role may not create tables. That role then needs SELECT on both, and INSERT and DELETE on
// splitpoint_runs. Names are bytea, since text can't hold them all.
const Schema = `
CREATE TABLE IF NOT EXISTS splitpoint_registry (
	only_row   boolean PRIMARY KEY DEFAULT true CHECK (only_row),
	generation uuid NOT NULL DEFAULT gen_random_uuid()
);
INSERT INTO splitpoint_registry DEFAULT VALUES ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS splitpoint_runs (
	id      text PRIMARY KEY,
	room    bytea NOT NULL,
	replica bytea NOT NULL,
	server  bytea NOT NULL
);
CREATE INDEX IF NOT EXISTS splitpoint_runs_room ON splitpoint_runs USING hash (room);
`

// NewGeneration says that rows may have been lost.
const NewGeneration = `UPDATE splitpoint_registry SET generation = gen_random_uuid()`

// Each call is one statement, and so one transaction and one round trip.
const (
	// The table's own number is part of the generation, which so changes if that table alone is made anew.
	generation = `generation::text || '/' || 'splitpoint_runs'::regclass::oid::text`
	// durable has the commit wait for the disk, also where the session's default doesn't. A stricter setting stays.
	durable = `CASE WHEN current_setting('synchronous_commit') IN ('off', 'local') THEN set_config('synchronous_commit', 'on', true) END`
	// current makes a read a write. That fails on a standby, and never commits on a primary that its synchronous standbys have left.
	current = `pg_logical_emit_message(true, 'splitpoint', ''::text)`

	// A row that is there already may be one whose commit has yet to reach the standbys, so this writes in any case.
	add = `WITH added AS (INSERT INTO splitpoint_runs (id, room, replica, server) VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING)
		SELECT ` + generation + ` FROM splitpoint_registry, (SELECT ` + durable + `, ` + current + ` OFFSET 0) AS effects`
	list = `SELECT ` + generation + `, id, room, replica, server
		FROM splitpoint_registry CROSS JOIN (SELECT ` + durable + `, ` + current + ` OFFSET 0) AS effects LEFT JOIN splitpoint_runs ON `
	remove = `DELETE FROM splitpoint_runs WHERE id IN (SELECT json_array_elements_text($1::text::json))`
	// Servers that start together would otherwise race to create the tables.
	create = `SELECT pg_advisory_xact_lock(hashtext('splitpoint_registry'));` + Schema
)

var errNoGeneration = errors.New("splitpoint_registry has no row")

// Registry is safe for concurrent use.
type Registry struct{ db *sql.DB }

var _ recorder.Registry = (*Registry)(nil)

// New makes no call. The caller closes db, once its recorders are closed.
func New(db *sql.DB) *Registry { return &Registry{db} }

// Add implements recorder.Registry.
func (r *Registry) Add(ctx context.Context, row recorder.Row) (generation string, _ error) {
	err := r.query(ctx, add, []any{row.ID, []byte(row.Room), []byte(row.Replica), append([]byte{}, row.Server...)}, func(found *sql.Rows) error {
		return found.Scan(&generation)
	})
	return generation, err
}

// List implements recorder.Registry.
func (r *Registry) List(ctx context.Context, room string) (generation string, rows []recorder.Row, _ error) {
	statement, args := list+`room = $1`, []any{[]byte(room)}
	if room == "" {
		statement, args = list+`true`, nil
	}
	err := r.query(ctx, statement, args, func(found *sql.Rows) error {
		var id, room, replica, server sql.NullString
		err := found.Scan(&generation, &id, &room, &replica, &server)
		if id.Valid {
			rows = append(rows, recorder.Row{Room: room.String, ID: id.String, Replica: replica.String, Server: server.String})
		}
		return err
	})
	return generation, rows, err
}

// Remove implements recorder.Registry.
func (r *Registry) Remove(ctx context.Context, rows []recorder.Row) error {
	ids := make([]string, len(rows))
	for i, row := range rows {
		ids[i] = row.ID
	}
	encoded, err := json.Marshal(ids) // which every driver can send, unlike an array
	if err == nil {
		_, err = r.db.ExecContext(ctx, remove, string(encoded))
	}
	return err
}

// query runs a statement that gives a row at least, and creates the tables if it misses them.
func (r *Registry) query(ctx context.Context, statement string, args []any, scan func(*sql.Rows) error) error {
	err := r.queryOnce(ctx, statement, args, scan)
	if !isUndefinedTable(err) {
		return err
	}
	if _, err := r.db.ExecContext(ctx, create); err != nil {
		return fmt.Errorf("creating the registry's tables: %w", err)
	}
	return r.queryOnce(ctx, statement, args, scan)
}

// queryOnce reads to the end, since only that tells of the commit.
func (r *Registry) queryOnce(ctx context.Context, statement string, args []any, scan func(*sql.Rows) error) error {
	found, err := r.db.QueryContext(ctx, statement, args...)
	if err != nil {
		return err
	}
	defer found.Close()
	outcome := errNoGeneration
	for found.Next() {
		if outcome = scan(found); outcome != nil {
			return outcome
		}
	}
	if err := found.Err(); err != nil {
		return err
	}
	return outcome
}

// isUndefinedTable goes by a method that the errors of pgx and of lib/pq both have.
func isUndefinedTable(err error) bool {
	var coded interface{ SQLState() string }
	return errors.As(err, &coded) && coded.SQLState() == "42P01"
}
