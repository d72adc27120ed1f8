package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

func anExpectation(build string) protocol.Expectation {
	until := time.Now().Add(time.Hour).Unix()
	return protocol.Expectation{Build: build, Path: "cards.*.edited", Version: 1, Until: until, Latest: until}
}

func (r *rig) expectExpectations(want ...protocol.Expectation) {
	r.Helper()
	list, _, err := r.reader.Expectations(r.soon())
	Check(err)
	Equal(r.T, "the expectations", list, protocol.Expectations(want))
}

func TestAnExpectationOutlastsAPowerCutAndEveryDiskInTurn(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		e := anExpectation("v2")
		Check(r.client(r.admin).PutExpectation(r.soon(), e))
		r.kill(r.names()...)
		r.start(r.names()...)
		r.awaitWhole()
		for _, name := range r.names() {
			r.wipe(name)
			r.awaitWhole()
			r.expectExpectations(e)
		}
	})
}

func TestANodeLogsWhoMadeOrWithdrewAnExpectation(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		log := Must(os.Create(filepath.Join(t.TempDir(), "log")))
		defer log.Close()
		r.kill("n0")
		r.hosts["n0"].log = slog.New(slog.NewTextHandler(log, nil))
		r.start("n0")
		e := anExpectation("v2")
		Check(r.client(r.admin).PutExpectation(r.soon(), e))
		e.Version, e.Withdrawn = 2, true
		Check(r.client(r.admin).PutExpectation(r.soon(), e))
		both := regexp.MustCompile(`who=admin .*action=expect build=v2 path=cards.\*.edited .*until=(?s:.*)who=admin .*action=withdraw build=v2`)
		if lines := Must(os.ReadFile(log.Name())); !both.Match(lines) {
			t.Errorf("its log:\n%s", lines)
		}
	})
}

func TestAnOldDiskBringsBackNoWithdrawnExpectation(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		e, admin := anExpectation("v2"), r.client(r.admin)
		Check(admin.PutExpectation(r.soon(), e))
		time.Sleep(5 * time.Second)
		image := r.snapshot("n0")
		e.Version, e.Withdrawn = 2, true
		Check(admin.PutExpectation(r.soon(), e))
		r.rollBack("n0", image)
		r.awaitWhole()
		r.kill("n1")
		r.expectExpectations(e)

		r.kill("n2")
		_, _, err := r.reader.Expectations(r.soon())
		Equal(t, "one node reads and saves", []bool{errors.Is(err, source.ErrUnavailable), errors.Is(admin.PutExpectation(r.soon(), e), source.ErrUnavailable)}, []bool{true, true})
	})
}

func TestOnlySomeCredentialsExpectAndOnlyForTheirRooms(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.awaitWhole()
		as := func(role cluster.Role, prefix cluster.Prefix) *client.Client {
			return r.client(Must(r.admin.Authority.IssueLimited("someone", role, cluster.Limits{Prefix: prefix}, r.admin.Map)))
		}
		put := func(role cluster.Role, prefix cluster.Prefix, e protocol.Expectation) error {
			return as(role, prefix).PutExpectation(r.soon(), e)
		}
		const operator, tenant = cluster.RoleReader | cluster.RoleOperator, cluster.RoleReader | cluster.RoleRecorder
		everywhere, ours, theirs := anExpectation("v1"), anExpectation("v2"), anExpectation("v3")
		ours.Prefix, theirs.Prefix = "acme/", "zeta/"
		for _, role := range []cluster.Role{cluster.RoleReader, cluster.RoleRecorder, cluster.RoleReader | cluster.RoleSweeper} {
			Equal(t, role.String()+" is denied", errors.Is(put(role, "", everywhere), wire.ErrDenied), true)
		}
		for _, e := range []protocol.Expectation{everywhere, theirs} {
			Equal(t, "another's rooms are denied", errors.Is(put(tenant, "acme/", e), wire.ErrDenied), true)
			Check(put(operator, "", e))
		}
		Check(put(tenant, "acme/", ours))
		list, _, err := as(cluster.RoleReader, "acme/").Expectations(r.soon())
		Equal(t, "a prefix's list", []any{list, err}, []any{protocol.Expectations{everywhere, ours}, nil})
	})
}

func TestExpectationsAreLimitedAndForgotten(t *testing.T) {
	withClusterAs(t, 1, func(m *cluster.Map) { m.Retention = time.Hour }, func(r *rig) {
		r.awaitWhole()
		admin := r.client(r.admin)
		for i := range protocol.MaxExpectations {
			Check(admin.PutExpectation(r.soon(), anExpectation(fmt.Sprint(i))))
		}
		Equal(t, "one more is taken", admin.PutExpectation(r.soon(), anExpectation("more")) == nil, false)
		r.hosts["n0"].leap.Store(int64(4 * time.Hour))
		r.expectExpectations()
	})
}
