package serve

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/debug/sweep"
)

// A page's size doesn't grow with the number of incidents. The JSON has them all.
const incidentsOnAPage, mostCauses, otherRoomsOnAPage = 50, 12, 20

// The parameters that turn the pages of the incidents, and of the other rooms.
const incidentsPageParam, othersPageParam = "page", "others"

// incidentList is the answer of splits.
type incidentList struct {
	sweep.Summary
	params   url.Values     // those that aren't empty
	pages    map[string]int // their numbers, from 1, by parameter
	links    sweep.Pointers
	expected []expectation // no filter narrows them
}

func (s *Server) incidents(r *http.Request) (answer, error) {
	given := r.URL.Query()
	list := incidentList{params: withoutEmpty(given), pages: map[string]int{}, links: sweep.Pointers{Serve: s.Root(r.Host)}}
	var age time.Duration
	var pageParams []string
	if !wantsJSON(r) {
		list.params, pageParams, age = withoutEmpty(trimmed(given)), []string{incidentsPageParam, othersPageParam}, pageListAge
	}
	filter, err := parseFilter(list.params, pageParams)
	for _, name := range pageParams {
		var number int
		err = errors.Join(err, ask.ParseParam(list.params, name, parsePage, &number))
		list.pages[name] = number
	}
	if err != nil {
		return nil, err
	}
	all, err := s.keeper.get(r.Context(), age)
	isCached := err == nil && age > 0
	if isCached && s.Annals != nil && s.Annals.MayShowErased(r.Context(), all) {
		all, err = s.keeper.get(r.Context(), 0)
	}
	all = all.WithSuspects(true)
	// White space around a name came with a paste, unless some incident has it too.
	for name, field := range map[string]*string{"prefix": &filter.Prefix, "build": &filter.Build} {
		if bare := *field; given.Get(name) != bare {
			if *field = given.Get(name); len(filter.Apply(all).Splits) > 0 {
				list.params.Set(name, *field)
			} else {
				*field = bare
			}
		}
	}
	list.Summary, list.expected = filter.Apply(all), expectationsOf(all)
	return list, err
}

// parseFilter fails for a parameter that is no filter, nor one of some others.
func parseFilter(params url.Values, known []string) (filter sweep.Filter, _ error) {
	for _, field := range filter.Fields() {
		known = append(known, field.Name)
		if !params.Has(field.Name) {
			continue
		}
		if err := field.Set(params.Get(field.Name)); err != nil {
			return filter, ask.WrongCallf("%s %q: %w", field.Name, params.Get(field.Name), err)
		}
	}
	return filter, ask.CheckParams(params, known)
}

func parsePage(text string) (int, error) {
	number, err := strconv.Atoi(text)
	if err != nil {
		return 0, errors.New("want a page's number")
	}
	return number, nil
}

func (l incidentList) MarshalJSON() ([]byte, error) {
	type incident struct {
		*sweep.Finding
		ID   *string `json:"id"` // null for a drift, as in a report
		Name string  `json:"incident"`
		URL  string  `json:"url"`
	}
	incidents := make([]incident, len(l.Splits))
	for i := range l.Splits {
		split := &l.Splits[i]
		incidents[i] = incident{Finding: split, Name: split.Name().String(), URL: l.links.Link(split)}
		if split.ID != "" {
			incidents[i].ID = &split.ID
		}
	}
	return json.Marshal(struct {
		Incidents []incident `json:"incidents"`
		Caveats   []string   `json:"caveats"`
		sweep.Summary
		Splits struct{} `json:"splits,omitzero"` // hides the summary's, which Incidents repeats
	}{Incidents: incidents, Caveats: append([]string{}, l.Caveats()...), Summary: l.Summary})
}

// filterForm is the filters as they were typed, which may be wrong.
type filterForm struct {
	Params                 url.Values
	Filtered, UnhealedOnly bool
	AllCauses              string // the address without the filter by cause, if there is one
}

func (l incidentList) form() *filterForm {
	form := &filterForm{Params: l.params, Filtered: l.with(incidentsPageParam, "") != "./"}
	form.UnhealedOnly, _ = strconv.ParseBool(l.params.Get("unhealed"))
	if l.params.Has("group") {
		form.AllCauses = l.with("group", "")
	}
	return form
}

type incidentsPage struct {
	*filterForm
	Caveats      []string
	Total, Rooms int
	healing

	Causes     []cause
	CauseCount int
	Axis       []string

	Incidents  excerpt[*sweep.Finding]
	OtherRooms excerpt[otherRoom]

	Expected     int // of Total
	Expectations []expectation
}

// excerpt is one page of a list.
type excerpt[Row any] struct {
	Rows               []Row
	First, Last, Total int    // their places in the whole list, and its length
	Previous, Next     string // addresses
}

// expectation is one of the cluster's, with the rooms in which it explains a listed split.
type expectation struct {
	rulebook.Expectation
	Rooms int
}

// healing counts the incidents that aren't known to have healed.
type healing struct{ Unhealed, Unknown int }

func (h *healing) count(split *sweep.Finding) {
	switch {
	case split.Expected: // or it would raise the alarm
	case split.Healed == report.Unhealed:
		h.Unhealed++
	case split.Healed == report.HealingUnknown:
		h.Unknown++
	}
}

type cause struct {
	sweep.Group
	Address string
	course
}

// otherRoom is one in which something is amiss that is no listed split.
type otherRoom struct {
	roomName
	Trouble string
}

func (l incidentList) page(*http.Request) (view, error) {
	page := incidentsPage{
		filterForm: l.form(), Caveats: l.Caveats(), Total: len(l.Splits), Rooms: l.CountRooms(), CauseCount: len(l.Groups),
		Expected: l.CountExpected(), Expectations: l.expected,
	}
	for i := range l.Splits {
		page.count(&l.Splits[i])
	}
	groups := l.Groups[:min(len(l.Groups), mostCauses)]
	drawn := chartOf(groups, l.Splits)
	page.Axis = drawn.axis
	for _, g := range groups {
		page.Causes = append(page.Causes, cause{g, l.with("group", g.Group), drawn.courses[g.Group]})
	}
	newestFirst := make([]*sweep.Finding, len(l.Splits))
	for i := range l.Splits {
		newestFirst[i] = &l.Splits[i]
	}
	slices.SortStableFunc(newestFirst, func(x, y *sweep.Finding) int { return sweep.NewestFirst(x, y, (*sweep.Finding).Began) })
	page.Incidents = turnTo(l, incidentsPageParam, newestFirst, incidentsOnAPage)
	page.OtherRooms = turnTo(l, othersPageParam, l.otherRooms(), otherRoomsOnAPage)
	return view{Template: "incidents", Title: "Incidents", Data: page}, nil
}

// turnTo returns the page of some rows that a parameter asks for, or the nearest that there is.
func turnTo[Row any](l incidentList, param string, rows []Row, onAPage int) excerpt[Row] {
	pages := (len(rows) + onAPage - 1) / onAPage
	number := max(min(l.pages[param], pages), 1)
	e := excerpt[Row]{First: (number-1)*onAPage + 1, Last: min(number*onAPage, len(rows)), Total: len(rows)}
	if e.Rows = rows[e.First-1 : e.Last]; number > 1 {
		e.Previous = l.with(param, strconv.Itoa(number-1))
	}
	if number < pages {
		e.Next = l.with(param, strconv.Itoa(number+1))
	}
	return e
}

func expectationsOf(all sweep.Summary) (list []expectation) {
	for _, e := range all.Expectations {
		rooms := map[string]bool{}
		for i := range all.Splits {
			if f := &all.Splits[i]; f.Expected && f.Build == e.Build && f.Paths[0] == e.Path && e.Prefix.Covers(f.Room) {
				rooms[f.Room] = true
			}
		}
		list = append(list, expectation{e, len(rooms)})
	}
	return list
}

// with returns the address of the lists' first pages with one parameter changed, or dropped if the value is empty.
func (l incidentList) with(name, value string) string {
	params := maps.Clone(l.params)
	params.Del(incidentsPageParam)
	params.Del(othersPageParam)
	params.Del(name)
	if value != "" {
		params.Set(name, value)
	}
	return (&url.URL{Path: "./", RawQuery: params.Encode()}).String()
}

func (l incidentList) otherRooms() (rooms []otherRoom) {
	for _, f := range l.Failing {
		rooms = append(rooms, otherRoom{roomName{f.Room}, f.Error})
	}
	for _, room := range l.WrongReducer {
		rooms = append(rooms, otherRoom{roomName{room}, "the sweepers' reducer doesn't reproduce what its replicas agree on"})
	}
	for _, b := range l.Behind {
		trouble := fmt.Sprintf("replica %q is behind by %s, and has lacked %q since %s", b.Replica, render.Count(b.Events, "event"), b.First, b.Since.UTC().Format(time.DateTime))
		rooms = append(rooms, otherRoom{roomName{b.Room}, trouble})
	}
	return rooms
}
