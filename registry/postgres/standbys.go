package postgres

import (
	"context"
	"database/sql"
	"errors"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

// A commit's success doesn't prove that a standby has it. If its wait is cancelled, PostgreSQL sends only a warning, which
// database/sql doesn't pass on. So the primary is asked how far its standbys have flushed.

const (
	thisServer = `extract(epoch FROM pg_postmaster_start_time())::text`
	// witnessed names the server, if its commits wait for a standby. A pooler may give the next statement to another.
	witnessed = `CASE WHEN current_setting('synchronous_standby_names') <> '' THEN ` + thisServer + ` END`
	// flushed says whether enough standbys have the log up to $1, or with no such place up to the present, and gives that place.
	flushed = `SELECT ` + thisServer + `, place::text, pg_has_role('pg_read_all_stats', 'USAGE'),
		(SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= place) >=
			coalesce(substring(lower(current_setting('synchronous_standby_names')) FROM '^\s*(?:any|first)?\s*(\d+)\s*\(')::int, 1)
		FROM coalesce(nullif($1::text, '')::pg_lsn, pg_current_wal_flush_lsn()) AS place`

	// longestPause is between two such questions.
	longestPause = 50 * time.Millisecond
)

var (
	errOtherServer    = errors.New("the database changed between a commit and its confirmation")
	errStandbysHidden = errors.New("this role can't see whether the synchronous standby has a commit: GRANT pg_read_all_stats to it")
)

// awaitStandbys returns once a server's synchronous standbys have all that it had committed.
func awaitStandbys(ctx context.Context, conn *sql.Conn, server string) error {
	var place string
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		var answerer string
		var seesStandbys, isFlushed bool
		switch err := conn.QueryRowContext(ctx, flushed, place).Scan(&answerer, &place, &seesStandbys, &isFlushed); {
		case err != nil:
			return err
		case answerer != server:
			return errOtherServer
		case !seesStandbys:
			return errStandbysHidden
		case isFlushed:
			return nil
		}
		if err := wait.For(ctx, pause); err != nil {
			return errors.Join(errors.New("the synchronous standby lacks the commit"), err)
		}
	}
}
