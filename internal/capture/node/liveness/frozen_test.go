package liveness

import (
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/registrar"
)

// Server web-1 was sealed while nobody could read the registry. Its database then restarted, and web-2 was waited for when the node stopped.
func TestARollWithARegistryAsLevelFourStoredIt(t *testing.T) {
	const folder = "../../../lab/acceptance/testdata/v11/registry/"
	roll := Must(decodeRoll(Must(os.ReadFile(folder + "data/roll"))))
	lives := regexp.MustCompile(`splitpoint_lives VALUES \('(([^/]+/\d+)[^']+)`).FindAllStringSubmatch(string(Must(os.ReadFile(folder+"registry.sql"))), -1)
	table, first, second := registrar.IDOf(lives[0][2]), registrar.IDOf(lives[0][1]), registrar.IDOf(lives[1][1])
	find := func(name string, registry protocol.RegistryID) protocol.Enrolled {
		i := slices.IndexFunc(roll, func(e protocol.Enrolled) bool { return e.About.Name == name && e.About.Registry == registry })
		if i < 0 {
			t.Fatalf("the roll has no %q of registry %d: %+v", name, registry, roll)
		}
		return roll[i]
	}
	entry, sealed, awaited := find("the registry", second), find("web-1", first), find("web-2", second)
	Equal(t, "the registry's entry is one, is excused, and has its table", []any{entry.IsRegistry(), entry.Turn.Excused(), entry.About.Table}, []any{true, false, table})
	Equal(t, "its scope", entry.About.Scope, protocol.ScopeOf("acme/"))
	Equal(t, "web-2 is excused, has kin, and has its entry", []any{awaited.Turn.Excused(), awaited.About.Kin, awaited.About.RegistrySession()}, []any{false, true, entry.Session})
	Equal(t, "it began in", time.UnixMicro(awaited.About.Began).Year(), 2027)
	Equal(t, "web-1 is excused, with unread rows", []bool{sealed.Turn.Excused(), sealed.About.Lapse.Unread}, []bool{true, true})
}
