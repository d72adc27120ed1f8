package postgres

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"example.com/splitpoint/recorder"
)

// A database can't tell that it has lost rows: a copy of it has all that it has. But no copy takes over without a server's start. So a
// generation lasts one life of the server, and the nodes remember each. A life continues only those that were shut down on its very files.

const (
	// firstName is what recorders of v0.6 call the registry. They keep it through any loss of rows, as their manual warns.
	firstName = `generation::text || '/' || 'splitpoint_runs'::regclass::oid::text`
	// files changes within a life if the table is made anew, truncated or copied to another database.
	files      = firstName + ` || '/' || pg_relation_filenode('splitpoint_runs') || '/' || (SELECT oid FROM pg_database WHERE datname = current_database()) || '/'`
	generation = files + ` || to_char(pg_postmaster_start_time() AT TIME ZONE 'UTC', 'YYYYMMDDHH24MISSUS')`

	// Every recovery empties an unlogged table: after a crash, on a snapshot or a backup, and on a standby.
	// A dump brings its rows along, but to another installation, or by another transaction.
	livesTable = `
CREATE UNLOGGED TABLE IF NOT EXISTS splitpoint_lives (
	name         text PRIMARY KEY,
	installation bigint NOT NULL,
	writer       xid8 NOT NULL DEFAULT pg_current_xact_id()
);
`
	// noteLife gives the generation, and the latest of those that it continues. A pooler may give it to another server than the last call.
	noteLife = `WITH this AS (SELECT ` + generation + ` AS name, ` + files + ` AS files, system_identifier FROM splitpoint_registry, pg_control_system()),
		noted AS (INSERT INTO splitpoint_lives SELECT name, system_identifier FROM this ON CONFLICT DO NOTHING)
		SELECT this.name, earlier.name FROM this LEFT JOIN splitpoint_lives AS earlier
			ON starts_with(earlier.name, files) AND earlier.name <> this.name AND installation = system_identifier AND earlier.xmin = writer::xid
		ORDER BY writer DESC LIMIT 1000` // with firstName, fewer than a node heeds
)

var errOtherLife = errors.New("the database has restarted during the call")

// life is a generation, and what recorders are told of it.
type life struct {
	name, told string
	isNoted    bool // in splitpoint_lives
}

// describe returns a generation with those that it continues. It asks the database once for each.
func (r *Registry) describe(ctx context.Context, conn *sql.Conn, name, first string) (string, error) {
	if last := r.life.Load(); last != nil && last.name == name {
		return last.told, nil
	}
	var told string
	read := func() error {
		told = name
		return readAll(ctx, conn, noteLife, nil, func(found *sql.Rows) error {
			var now string
			var earlier sql.NullString
			if err := found.Scan(&now, &earlier); err != nil {
				return err
			} else if now != name {
				return errOtherLife
			} else if earlier.Valid {
				told += recorder.Continues + earlier.String
			}
			return nil
		})
	}
	// A role with only the rights that v0.6 asked for proves no restart clean.
	err := withTables(ctx, conn, livesTable, read)
	if err != nil && !hasState(err, insufficientPrivilege) {
		return "", fmt.Errorf("splitpoint_lives: %w", err)
	}
	told += recorder.Continues + first
	r.life.Store(&life{name, told, err == nil})
	return told, nil
}

// noteAgain is for the recovery from one backend's crash, which empties the table of lives and begins none. A failure costs a seal at most.
func (r *Registry) noteAgain(ctx context.Context) {
	if last := r.life.Load(); last != nil && last.isNoted {
		_, _ = r.db.ExecContext(ctx, noteLife)
	}
}
