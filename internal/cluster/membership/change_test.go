package membership

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// voters is a cluster of nodes that only vote, and that note every map they adopt.
type voters struct {
	t     *testing.T
	admin *cluster.Config
	all   []*Voter
	stop  []func()

	mu      sync.Mutex
	adopted map[uint64]string
}

func startVoters(t *testing.T, count int) *voters {
	var (
		first     cluster.Map
		listeners []net.Listener
	)
	for i := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		first.Nodes = append(first.Nodes, cluster.Node{Name: fmt.Sprint("n", i), Addr: listener.Addr().String()})
	}
	admin, nodes, err := cluster.Create(&first)
	if err != nil {
		t.Fatal(err)
	}
	c := &voters{t: t, admin: admin, adopted: map[uint64]string{}}
	for i, config := range nodes {
		view := c.view(config)
		voter, _ := NewVoter(view, nil, func([]byte) error { return nil })
		server := wire.NewServer(view, nil)
		voter.Register(server, func() bool { return true })
		ctx, cancel := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(ctx, listeners[i]) })
		c.all, c.stop = append(c.all, voter), append(c.stop, func() { cancel(); serving.Wait() })
		t.Cleanup(c.stop[i])
	}
	return c
}

func (c *voters) view(config *cluster.Config) *cluster.View {
	view := cluster.NewView(config)
	view.Persist(func(m *cluster.Map) error {
		c.mu.Lock()
		defer c.mu.Unlock()
		if other, ok := c.adopted[m.Version]; ok && other != string(m.Signed()) {
			c.t.Errorf("two maps have version %d", m.Version)
		}
		c.adopted[m.Version] = string(m.Signed())
		return nil
	})
	return view
}

// change is a fresh admin, with the file from set-up.
func (c *voters) change(edit Edit) (*cluster.Map, error) {
	client := wire.NewClient(c.view(c.admin), wire.ClientOptions{})
	defer client.Close()
	return Change(c.t.Context(), client, edit)
}

func TestConcurrentAdminsAllTakeEffectInOneLine(t *testing.T) {
	c := startVoters(t, 5)
	c.stop[4]()
	const admins, changes = 4, 5
	var running sync.WaitGroup
	for admin := range admins {
		running.Go(func() {
			for i := range changes {
				id := fmt.Sprint(admin, "-", i)
				if m, err := c.change(Revoke(id)); err != nil || !slices.Contains(m.Revoked, id) {
					t.Errorf("revoking %s: %v", id, err)
				}
			}
		})
	}
	running.Wait()
	m, err := c.change(func(*cluster.Map) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	if len(m.Revoked) != admins*changes || len(c.adopted) != admins*changes {
		t.Fatalf("after %d maps, the last has %v", len(c.adopted), m.Revoked)
	}
}

func TestChosenButUnannouncedMapIsCompleted(t *testing.T) {
	c := startVoters(t, 3)
	// An admin had two nodes accept this, signed it, and died.
	orphan := c.admin.Map.Next()
	orphan.Revoked = []string{"first"}
	for _, voter := range c.all[:2] {
		if _, err := voter.cast(ballot{Format: formatAt(cluster.TopLevel), Version: 2, Number: 1 << 60, Proposal: encode(orphan)}); err != nil {
			t.Fatal(err)
		}
	}
	c.stop[0]()
	m, err := c.change(Revoke("second"))
	if err != nil || len(c.adopted) != 2 || c.adopted[2] == "" || m.Version <= 2 || !slices.Equal(m.Revoked, []string{"first", "second"}) {
		t.Fatalf("got %s, %v", encode(m), err)
	}
}

func TestMinorityChangesNothing(t *testing.T) {
	c := startVoters(t, 3)
	c.stop[0]()
	c.stop[1]()
	if _, err := c.change(Revoke("x")); !errors.Is(err, ErrNoMajority) || len(c.adopted) > 0 {
		t.Fatalf("got %v, and %d maps", err, len(c.adopted))
	}
}

func TestOnlyAdminChanges(t *testing.T) {
	c := startVoters(t, 1)
	reader, _ := c.admin.Authority.Issue("reader", cluster.RoleReader, c.admin.Map)
	client := wire.NewClient(cluster.NewView(reader), wire.ClientOptions{})
	defer client.Close()
	if _, err := Change(t.Context(), client, Revoke("x")); !errors.Is(err, ErrNotAdmin) {
		t.Fatal(err)
	}
}

func TestVoterKeepsItsPromiseAcrossRestart(t *testing.T) {
	c := startVoters(t, 1)
	var saved []byte
	save := func(b []byte) error { saved = b; return nil }
	before, _ := NewVoter(cluster.NewView(c.admin), nil, save)
	if _, err := before.cast(ballot{Format: formatAt(cluster.TopLevel), Version: 2, Number: 9}); err != nil {
		t.Fatal(err)
	}
	after, err := NewVoter(cluster.NewView(c.admin), saved, save)
	if err != nil {
		t.Fatal(err)
	}
	if v, _ := after.cast(ballot{Format: formatAt(cluster.TopLevel), Version: 2, Number: 8, Proposal: []byte("{}")}); v.Promised != 9 || v.Proposal != nil {
		t.Fatalf("voted %+v", v)
	}
}

func FuzzBallot(f *testing.F) {
	admin, _, _ := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a:1"}}})
	f.Add(encode(ballot{Format: formatAt(cluster.TopLevel), Version: 2, Number: 1, Proposal: encode(admin.Map.Next())}))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := decode[ballot](data)
		if err != nil {
			return
		}
		voter, _ := NewVoter(cluster.NewView(admin), nil, func(saved []byte) error {
			if _, err := decode[vote](saved); err != nil {
				t.Fatalf("saved %q, which it can't read: %v", saved, err)
			}
			return nil
		})
		_, _ = voter.cast(b)
	})
}

func TestCredentialsCanBeRotatedWithoutEnd(t *testing.T) {
	c := startVoters(t, 3)
	issue := func(m *cluster.Map) *cluster.Config {
		return Must(c.admin.Authority.Issue("server", cluster.RoleRecorder, m))
	}
	kept, first := issue(c.admin.Map), issue(c.admin.Map)
	const earlier = "3c1f0e5a9d7b42860f1e2d3c4b5a69788796a5b4" // as a release before this one issued them
	m := Must(c.change(func(m *cluster.Map) error {
		return errors.Join(m.Enrol(kept.Credential()), m.Enrol(first.Credential()), Revoke(first.ID)(m), Revoke(earlier)(m))
	}))
	var last *cluster.Config
	for range 30 {
		last = issue(m)
		m = Must(c.change(func(m *cluster.Map) (err error) {
			for i := range 1000 {
				err = errors.Join(err, Revoke(fmt.Sprintf("%s%04x", last.ID[:len(last.ID)-4], i))(m))
			}
			return errors.Join(err, Revoke(last.ID)(m))
		}))
	}
	if len(m.Signed()) > cluster.MaxMapBytes/4 {
		t.Errorf("the map has %d bytes", len(m.Signed()))
	}
	for what, config := range map[string]*cluster.Config{"kept": kept, "new": issue(m), "admin": c.admin, "revoked first": first, "revoked last": last} {
		client := wire.NewClient(cluster.NewView(config), wire.ClientOptions{})
		Equal(t, what+" is denied", errors.Is(Sync(t.Context(), client), wire.ErrDenied), strings.HasPrefix(what, "revoked"))
		Check(client.Close())
	}
	Equal(t, "the earlier release's is still revoked", slices.Contains(m.Revoked, earlier), true)
}

func TestAMapThatNoConnectionTakesIsNotChosen(t *testing.T) {
	c := startVoters(t, 3)
	_, err := c.change(func(m *cluster.Map) error {
		m.Revoked = []string{""}
		trial := m.Next()
		trial.Version, trial.Placed = uint64(time.Now().UnixMilli()), 1
		Check(c.admin.Authority.Sign(trial))
		m.Revoked[0] = strings.Repeat("x", cluster.MaxMapBytes+1-len(trial.Signed())) // which a ballot can still carry
		return nil
	})
	Equal(t, "refused", err != nil, true)
	Equal(t, "what the next change finds revoked", Must(c.change(Revoke("x"))).Revoked, []string{"x"})
}

func TestAMapFromBeforeARestoreUndoesNoLaterChange(t *testing.T) {
	c := startVoters(t, 3)
	// The same cluster, before it was put back to its first map, had gone on to these.
	forgotten := c.admin.Map
	for range 5 {
		forgotten = forgotten.Next()
		Check(c.admin.Authority.Sign(forgotten))
	}
	Must(c.change(Revoke("leaked")))
	old := wire.NewClient(cluster.NewView(c.admin.WithMap(forgotten)), wire.ClientOptions{})
	defer old.Close()
	Check(Sync(t.Context(), old))
	Equal(t, "revoked, by the old file's client", old.View().Map().Revoked, []string{"leaked"})
	Equal(t, "revoked, by the nodes", Must(c.change(func(*cluster.Map) error { return nil })).Revoked, []string{"leaked"})
}

// A node at a mistyped address looks like one that is cut off and still answers its readers, who would miss all that is saved without it.
func TestOneNodeOfTwoCannotTakeTheOtherOut(t *testing.T) {
	c := startVoters(t, 1)
	closed := Must(net.Listen("tcp", "127.0.0.1:0"))
	Check(closed.Close())
	node := cluster.Node{Name: "second", Addr: closed.Addr().String(), Credential: "never used"}
	c.admin = c.admin.WithMap(Must(c.change(Add(node))))
	if _, err := c.change(RemoveLost(node)); !errors.Is(err, ErrNoMajority) {
		t.Errorf("got %v, want no majority", err)
	}
}
