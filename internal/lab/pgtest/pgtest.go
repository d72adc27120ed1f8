// Package pgtest runs real PostgreSQL servers for tests, on sockets in folders of their own.
package pgtest

import (
	"database/sql"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the driver "pgx"

	"example.com/splitpoint/internal/base/expect"
)

// Server is ended with its test.
type Server struct {
	t        *testing.T
	programs string              // the folder
	owner    *syscall.Credential // nil unless the test runs as root, which PostgreSQL refuses to be
	dir      string
	running  *exec.Cmd
}

// Start needs PostgreSQL to be installed.
func Start(t *testing.T) *Server {
	s := prepare(t)
	s.run("initdb", "--no-sync", "--auth=trust", "--username=postgres", s.data())
	s.Restart()
	return s
}

func prepare(t *testing.T) *Server {
	found := expect.Must(filepath.Glob("/usr/lib/postgresql/*/bin/initdb")) // where Debian has it
	if path, err := exec.LookPath("initdb"); err == nil {
		found = append(found, expect.Must(filepath.EvalSymlinks(path)))
	}
	if len(found) == 0 {
		expect.NotInstalled(t, "PostgreSQL's initdb")
	}
	s := &Server{t: t, programs: filepath.Dir(found[len(found)-1]), dir: expect.Must(os.MkdirTemp("/tmp", "pg"))} // a socket's path must be short
	if os.Geteuid() == 0 {
		nobody := expect.Must(user.Lookup("nobody"))
		uid, gid := expect.Must(strconv.Atoi(nobody.Uid)), expect.Must(strconv.Atoi(nobody.Gid))
		s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		expect.Check(os.Chown(s.dir, uid, gid))
	}
	t.Cleanup(func() {
		s.Crash()
		expect.Check(os.RemoveAll(s.dir))
	})
	return s
}

// Standby starts one that follows the server.
func (s *Server) Standby() *Server {
	standby := prepare(s.t)
	standby.run("pg_basebackup", "--no-sync", "--checkpoint=fast", "--write-recovery-conf", "--dbname", s.URL(), "--pgdata", standby.data())
	standby.Restart()
	return standby
}

// FromADump starts a new server, and restores a pg_dump of this one there.
func (s *Server) FromADump() *Server {
	restored := Start(s.t)
	dump := filepath.Join(restored.dir, "dump")
	s.run("pg_dump", "--format=custom", "--file", dump, s.URL())
	s.run("pg_restore", "--dbname", restored.URL(), dump)
	return restored
}

// Promote makes a standby a primary.
func (s *Server) Promote() { expect.Must(s.Open().Exec("SELECT pg_promote()")) }

// Host is the folder of its socket.
func (s *Server) Host() string { return s.dir }

func (s *Server) data() string { return filepath.Join(s.dir, "data") }

func (s *Server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner}
	return cmd
}

func (s *Server) run(program string, args ...string) {
	if output, err := s.command(program, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// URL is how to connect.
func (s *Server) URL() string { return "postgres://postgres@/postgres?host=" + s.dir }

// Open returns a pool that is closed with the test.
func (s *Server) Open() *sql.DB {
	db := expect.Must(sql.Open("pgx", s.URL()))
	s.t.Cleanup(func() { _ = db.Close() })
	return db
}

// Restart starts a server that isn't running, and waits until it takes connections.
func (s *Server) Restart() {
	s.running = s.command("postgres", "-D", s.data(), "-k", s.dir, "-c", "listen_addresses=", "-c", "shared_buffers=16MB")
	expect.Check(s.running.Start())
	s.await(s.URL())
}

func (s *Server) await(url string) {
	db := expect.Must(sql.Open("pgx", url))
	defer db.Close()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if err := db.Ping(); err == nil {
			return
		} else if time.Since(began) > 2*time.Minute {
			s.t.Fatal("PostgreSQL doesn't start: ", err)
		}
	}
}

// Crash stops it with no checkpoint, so that it has to recover.
func (s *Server) Crash() { s.end(syscall.SIGQUIT) }

// Stop shuts it down cleanly.
func (s *Server) Stop() { s.end(syscall.SIGINT) }

func (s *Server) end(signal syscall.Signal) {
	if s.running == nil {
		return
	}
	s.Resume()
	expect.Check(s.running.Process.Signal(signal))
	_ = s.running.Wait() // its status says nothing
	s.running = nil
}

// Pause freezes all its processes.
func (s *Server) Pause() { s.signal(syscall.SIGSTOP) }

// Resume wakes them.
func (s *Server) Resume() { s.signal(syscall.SIGCONT) }

// signal finds the children by their parent, since each leads a process group of its own.
func (s *Server) signal(signal syscall.Signal) {
	expect.Check(s.running.Process.Signal(signal))
	children, _ := exec.Command("pgrep", "-P", strconv.Itoa(s.running.Process.Pid)).Output() // it fails if there are none
	for child := range strings.FieldsSeq(string(children)) {
		_ = syscall.Kill(expect.Must(strconv.Atoi(child)), signal) // it may have ended
	}
}

// Pooler starts a PgBouncer that gives each transaction the same one session, and returns its URL.
func (s *Server) Pooler() string {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		program = "/usr/sbin/pgbouncer" // where Debian has it
	}
	if _, err := os.Stat(program); err != nil {
		expect.NotInstalled(s.t, "PgBouncer")
	}
	config := filepath.Join(s.dir, "pooler.ini")
	expect.Check(os.WriteFile(config, []byte("[databases]\npostgres = user=postgres host="+s.dir+
		"\n[pgbouncer]\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 1\nlisten_port = 6432\nunix_socket_dir = "+s.dir+"\n"), 0o644))
	cmd := exec.CommandContext(s.t.Context(), program, config)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.owner}
	expect.Check(cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
	url := s.URL() + "&port=6432"
	s.await(url)
	return url
}

// Snapshot copies the files of a server that isn't running, as a volume's snapshot does.
func (s *Server) Snapshot() (putBack func()) {
	kept := s.data() + ".kept"
	expect.Check(exec.Command("cp", "-a", s.data(), kept).Run())
	return func() {
		expect.Check(os.RemoveAll(s.data()))
		expect.Check(os.Rename(kept, s.data()))
	}
}
