package cluster

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func oneNodesAdmin() *Config {
	admin, _, err := Create(&Map{Nodes: []Node{{Name: "a", Addr: "a:1"}}})
	Check(err)
	return admin
}

func FuzzLimitsSurviveAFile(f *testing.F) {
	f.Add("acme/", uint32(0), "owner")
	f.Add("a=b,\x00\n é", uint32(2e9), "prefix=zz")
	f.Add("", uint32(1), "expires=")
	admin := oneNodesAdmin()
	f.Fuzz(func(t *testing.T, prefix string, expires uint32, unit string) {
		limits := Limits{Prefix: Prefix(prefix)}
		if expires > 0 {
			limits.Expires = time.Unix(int64(expires), 0).UTC()
		}
		config, err := admin.Authority.IssueLimited("r", RoleReader, limits, admin.Map)
		if err != nil {
			t.Skip(err)
		}
		read := Must(Parse(config.Marshal()))
		Equal(t, "role and limits", []any{read.Role, read.Limits}, []any{RoleReader, limits})
		role, _ := parseUnits(append(unitsOf(RoleReader, limits), unit+"?"))
		Equal(t, "the role beside a unit that isn't understood", role, Role(0))
	})
}

func TestLimitsThatCannotBeIssued(t *testing.T) {
	admin := oneNodesAdmin()
	old := admin.Map.Next()
	old.Level = 0
	for want, c := range map[string]struct {
		Role
		Limits
		*Map
	}{
		"admin upgrade":   {RoleReader, Limits{Prefix: "a"}, old},
		"only a reader's": {RoleReader | RoleRecorder, Limits{Expires: time.Now()}, admin.Map},
		"an operator's":   {RoleReader | RoleOperator, Limits{Prefix: "a"}, admin.Map},
		"UTF-8":           {RoleReader, Limits{Prefix: "\xff"}, admin.Map},
		"at most 128":     {RoleReader, Limits{Prefix: Prefix(strings.Repeat("a", 129))}, admin.Map},
	} {
		if _, err := admin.Authority.IssueLimited("x", c.Role, c.Limits, c.Map); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnIssueRevokesWhatExpiredOverADayAgo(t *testing.T) {
	ago := func(d time.Duration) Limits { return Limits{Expires: time.Now().Add(-d)} }
	m := &Map{Credentials: []Credential{{ID: "old", Limits: ago(25 * time.Hour)}, {ID: "recent", Limits: ago(time.Hour)}, {ID: "lasting"}}}
	Check(m.Enrol(Credential{ID: "new"}))
	Equal(t, "revoked", m.Revoked, []string{"old"})
	Equal(t, "listed", len(m.Credentials), 3)
}

func TestEveryFieldThatAnAdminSetsShowsAsAChange(t *testing.T) {
	derived := []string{"Version", "Forgotten", "LostZone", "LostElsewhere", "Unspread", "Placed", "Lengthened"}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Map]()) {
		if !field.IsExported() || slices.Contains(derived, field.Name) {
			continue
		}
		changed := new(Map)
		switch value := reflect.ValueOf(changed).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case reflect.Bool:
			value.SetBool(true)
		default:
			value.Set(reflect.ValueOf(1).Convert(field.Type))
		}
		if len(changed.ChangesSince(new(Map))) == 0 {
			t.Errorf("no node would log a change of %s: add it to Map.statements, or here if it follows from the others", field.Name)
		}
	}
}
