package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"time"
)

// A driver tries a URL's hosts in turn, and a dead first one may take all of a call's time. So some attempts
// go on without their calls, and leave their connections in the pool for the next.
const mostConnecting, connectFor = 2, time.Minute

// with does some work on one connection, and closes that if it fails. It may lead to a standby, which the pool would go on using.
func (r *Registry) with(ctx context.Context, work func(*sql.Conn) error) error {
	conn, err := r.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err = work(conn); err != nil {
		_ = conn.Raw(func(any) error { return driver.ErrBadConn }) // which is how database/sql is told
	}
	return err
}

func (r *Registry) connect(ctx context.Context) (*sql.Conn, error) {
	type attempt struct {
		conn *sql.Conn
		err  error
	}
	lasting, giveUp := context.WithTimeout(context.WithoutCancel(ctx), connectFor)
	ended := make(chan attempt, 1)
	go func() {
		defer giveUp()
		conn, err := r.db.Conn(lasting)
		ended <- attempt{conn, err}
	}()
	select {
	case a := <-ended:
		return a.conn, a.err
	case <-ctx.Done():
	}
	go func() {
		select {
		case r.connecting <- struct{}{}:
			defer func() { <-r.connecting }()
		default:
			giveUp()
		}
		if a := <-ended; a.err == nil {
			_ = a.conn.Close() // which only gives it back
		}
	}()
	return nil, ctx.Err()
}
