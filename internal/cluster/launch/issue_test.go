package launch_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/wire"
)

// deafening is a listener whose connections end at the first thing that they read once it is deaf.
type deafening struct {
	net.Listener
	deaf *atomic.Bool
}

type deafeningConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (l deafening) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return deafeningConn{conn, l.deaf}, err
}

func (c deafeningConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.deaf.Load() {
		return 0, io.EOF
	}
	return n, err
}

func TestACredentialThatIsDecidedKeepsItsFile(t *testing.T) {
	t.Parallel()
	dir, listener := t.TempDir(), deafening{Must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Bool)}
	config, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: listener.Addr().String()}}})
	Check(err)
	admin, alice := filepath.Join(dir, "admin.json"), filepath.Join(dir, "alice.json")
	Check(os.WriteFile(admin, config.Marshal(), 0o600))
	view := cluster.NewView(nodes[0])
	server := wire.NewServer(view, nil)
	Must(membership.NewVoter(view, nil, func(vote []byte) error { // the node goes out of reach once it has accepted the map
		listener.deaf.Store(bytes.Contains(vote, []byte("alice")))
		return nil
	})).Register(server, func() bool { return true })
	go func() { _ = server.Serve(t.Context(), listener) }()

	said, _ := command(t, "admin", "issue", alice, "--role", "reader", "--cluster", admin).CombinedOutput()
	wantText(t, string(said), "the change is decided")
	Equal(t, "the listed credential", Must(cluster.Load(admin)).Map.Credentials[0].ID, Must(cluster.Load(alice)).ID)
}

func TestACredentialHasNoFileUntilItIsListed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, file := start(t, launch.Options{Dir: dir}), filepath.Join(t.TempDir(), "alice.json")
	c.Nodes[0].Stop()
	c.Nodes[1].Stop()
	Check(os.RemoveAll(filepath.Join(c.Nodes[0].Dir, clusterdir.DataDir)))
	Check(c.Nodes[0].Start()) // the command waits for it to catch up
	issue, ended := command(t, "admin", "issue", file, "--role", "reader", "--cluster", filepath.Join(dir, "admin.json")), make(chan error, 1)
	eventually(t, "it answers", func() bool {
		out, _ := command(t, "status", "--cluster", c.File).Output()
		return bytes.Contains(out, []byte("refilling"))
	})
	go func() { ended <- issue.Run() }()
	for ; len(ended) == 0; time.Sleep(10 * time.Millisecond) {
		key, _ := os.ReadFile(file)
		Equal(t, "the bytes that a kill would leave", len(key), 0)
	}
}

func TestIssuingAgainRevokesTheCredentialThatAKillLeftWithNoKey(t *testing.T) {
	t.Parallel()
	dir, listener := t.TempDir(), Must(net.Listen("tcp", "127.0.0.1:0"))
	config, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: listener.Addr().String()}}})
	Check(err)
	admin, alice := filepath.Join(dir, "admin.json"), filepath.Join(dir, "alice.json")
	Check(os.WriteFile(admin, config.Marshal(), 0o600))
	args := []string{"admin", "issue", alice, "--role", "reader", "--cluster", admin}
	first, view := command(t, args...), cluster.NewView(nodes[0])
	Check(first.Start())
	server := wire.NewServer(view, nil)
	Must(membership.NewVoter(view, nil, func(vote []byte) error {
		if bytes.Contains(vote, []byte("alice")) {
			_ = first.Process.Kill()
		}
		return nil
	})).Register(server, func() bool { return true })
	go func() { _ = server.Serve(t.Context(), listener) }()

	Equal(t, "the first is killed", first.Wait() != nil, true)
	Check(command(t, args...).Run())
	listed := Must(cluster.Load(admin)).Map.Credentials
	Equal(t, "credentials", len(listed), 1)
	Equal(t, "the listed credential", listed[0].ID, Must(cluster.Load(alice)).ID)
}
