package postgres

import (
	"errors"
	"sync"
)

// A standby whose table is still logged, and a restored dump, both bring a generation along without its latest rows.
// The database can't tell. A recorder that has met that generation elsewhere can.

const (
	// origin names the installation and its timeline. A restart changes neither.
	origin = `(SELECT system_identifier FROM pg_control_system()) || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8)`
	// renew ends the generation $1, once however many recorders ask.
	renew = `UPDATE splitpoint_registry SET generation = gen_random_uuid() WHERE generation::text = split_part($1::text, '/', 1)`
)

var errOtherOrigin = errors.New("the database is a copy that may lack rows")

// origins has where each generation was first met.
type origins struct{ first sync.Map }

func (o *origins) check(generation, origin string) error {
	if first, _ := o.first.LoadOrStore(generation, origin); first != origin {
		return errOtherOrigin
	}
	return nil
}
