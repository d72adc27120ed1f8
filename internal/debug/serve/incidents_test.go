package serve

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/debug/sweep"
)

var noon = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

func spread(random *rand.Rand, count int, over time.Duration) []sweep.Finding {
	splits := make([]sweep.Finding, count)
	for i := range splits {
		splits[i] = sweep.Finding{Room: fmt.Sprint(i), Time: noon.Add(time.Duration(random.Int64N(int64(over))))}
	}
	return splits
}

func TestTheChartCountsEachIncidentOnceAndBeginsAtTheFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		splits := spread(random, 1+random.IntN(300), 1<<random.IntN(62))
		drawn := chartOf([]sweep.Group{{}}, splits).courses[""]
		counted := 0
		for _, b := range drawn.Bars {
			counted += b.Count
		}
		Equal(t, "incidents in the bars", counted, len(splits))
		Equal(t, "its beginning", drawn.Began, slices.MinFunc(splits, func(x, y sweep.Finding) int { return x.Time.Compare(y.Time) }).Time)
	}
}

func TestAWrongClockDoesNotSqueezeTheChart(t *testing.T) {
	splits := spread(rand.New(rand.NewPCG(1, 2)), 1000, 24*time.Hour)
	splits[0].Time, splits[1].Time = noon.AddDate(-20, 0, 0), noon.AddDate(20, 0, 0)
	Equal(t, "bars", len(chartOf([]sweep.Group{{}}, splits).courses[""].Bars), chartBins)
}

func TestThePagesOfAListShowEachIncidentOnceAndKeepItsFilters(t *testing.T) {
	list := incidentList{Summary: sweep.Summary{Splits: spread(rand.New(rand.NewPCG(1, 2)), 2*incidentsOnAPage+1, time.Hour)}, params: url.Values{"prefix": {"a&b"}}}
	shown, newer := map[string]bool{}, noon.Add(time.Hour)
	for i, next := range []string{"./?page=2&prefix=a%26b", "./?page=3&prefix=a%26b", ""} {
		list.pages = map[string]int{incidentsPageParam: i + 1}
		page := Must(list.page(nil)).Data.(incidentsPage)
		Equal(t, "the next page", page.Incidents.Next, next)
		for _, split := range page.Incidents.Rows {
			Equal(t, "shown twice, or out of order", shown[split.Room] || split.Time.After(newer), false)
			shown[split.Room], newer = true, split.Time
		}
	}
	Equal(t, "shown", len(shown), len(list.Splits))
}

func TestTheOtherRoomsComeInPagesToo(t *testing.T) {
	list, shown := incidentList{params: url.Values{"prefix": {"a"}}}, []string{}
	for i := range 2*otherRoomsOnAPage + 1 {
		list.WrongReducer = append(list.WrongReducer, fmt.Sprint("a", i))
	}
	for i, next := range []string{"./?others=2&prefix=a", "./?others=3&prefix=a", ""} {
		list.pages = map[string]int{othersPageParam: i + 1}
		others := Must(list.page(nil)).Data.(incidentsPage).OtherRooms
		Equal(t, "the next page", others.Next, next)
		for _, row := range others.Rows {
			shown = append(shown, row.Room)
		}
	}
	Equal(t, "shown", shown, list.WrongReducer)
}

func TestExpectedSplitsAreCountedAlikeEverywhere(t *testing.T) {
	rule := rulebook.Expectation{Rule: expected.Rule{Build: "v3", Path: "k"}}
	cause := sweep.Cause{Group: "g", Build: "v3", Paths: []string{"k"}, Expected: true}
	all := sweep.Summary{Expectations: []rulebook.Expectation{rule}}
	for _, room := range []string{"a", "b"} {
		all.Splits = append(all.Splits, sweep.Finding{Room: room, Cause: cause, Healed: report.Unhealed, Time: noon})
	}
	s := &Server{keeper: newKeeper(func(context.Context) (sweep.Summary, error) { return all, nil })}
	go s.keeper.run(t.Context())
	page := Must(Must(s.incidents(httptest.NewRequest(http.MethodGet, "/?prefix=a", nil))).(incidentList).page(nil)).Data.(incidentsPage)
	Equal(t, "unhealed, in all and of its cause", []int{page.Unhealed, page.Causes[0].Unhealed}, []int{0, 0})
	Equal(t, "the expectation's rooms, whatever the filter", page.Expectations[0].Rooms, 2)
}
