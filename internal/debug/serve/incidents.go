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
	"example.com/splitpoint/internal/debug/sweep"
)

// A page's size doesn't grow with the number of incidents. The JSON has them all.
const incidentsOnAPage, mostCauses, mostOtherRooms = 50, 12, 20

// incidentList is the answer of splits.
type incidentList struct {
	sweep.Summary
	params url.Values // those that aren't empty
	number int        // of the page, from 1
	links  sweep.Pointers
}

func (s *Server) incidents(r *http.Request) (answer, error) {
	params := r.URL.Query()
	maps.DeleteFunc(params, func(_ string, values []string) bool { return slices.Equal(values, []string{""}) }) // as a form sends them
	list := incidentList{params: params, number: 1, links: sweep.Pointers{Serve: s.Root(r.Host)}}
	var filter sweep.Filter
	var known []string
	for _, field := range filter.Fields() {
		known = append(known, field.Name)
		if !params.Has(field.Name) {
			continue
		}
		if err := field.Set(params.Get(field.Name)); err != nil {
			return nil, ask.WrongCallf("%s %q: %w", field.Name, params.Get(field.Name), err)
		}
	}
	var age time.Duration
	if !wantsJSON(r) {
		known, age = append(known, "page"), pageListAge
	}
	if err := errors.Join(ask.CheckParams(params, known), ask.ParseParam(params, "page", parsePage, &list.number)); err != nil {
		return nil, err
	}
	all, err := s.keeper.get(r.Context(), age)
	isCached := err == nil && age > 0
	if isCached && s.Annals != nil && s.Annals.MayShowErased(r.Context(), all) {
		all, err = s.keeper.get(r.Context(), 0)
	}
	list.Summary = filter.Apply(all)
	return list, err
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
	form := &filterForm{Params: l.params, Filtered: l.with("page", "") != "./"}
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

	Incidents      []*sweep.Finding
	First, Last    int    // their places in the whole list
	Previous, Next string // addresses

	OtherRooms     []otherRoom
	OtherRoomCount int
}

// healing counts the incidents that aren't known to have healed.
type healing struct{ Unhealed, Unknown int }

func (h *healing) count(split *sweep.Finding) {
	switch split.Healed {
	case report.Unhealed:
		h.Unhealed++
	case report.HealingUnknown:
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
	l.turnTo(&page)
	others := l.otherRooms()
	page.OtherRooms, page.OtherRoomCount = others[:min(len(others), mostOtherRooms)], len(others)
	return view{Template: "incidents", Title: "Incidents", Data: page}, nil
}

// turnTo fills in the incidents of the page that was asked for, or of the nearest that there is.
func (l incidentList) turnTo(page *incidentsPage) {
	pages := (len(l.Splits) + incidentsOnAPage - 1) / incidentsOnAPage
	number := max(min(l.number, pages), 1)
	page.First, page.Last = (number-1)*incidentsOnAPage+1, min(number*incidentsOnAPage, len(l.Splits))
	newestFirst := make([]*sweep.Finding, len(l.Splits))
	for i := range l.Splits {
		newestFirst[i] = &l.Splits[i]
	}
	slices.SortStableFunc(newestFirst, func(x, y *sweep.Finding) int { return y.Began().Compare(x.Began()) })
	page.Incidents = newestFirst[page.First-1 : page.Last]
	if number > 1 {
		page.Previous = l.with("page", strconv.Itoa(number-1))
	}
	if number < pages {
		page.Next = l.with("page", strconv.Itoa(number+1))
	}
}

// with returns the address of the list's first page with one parameter changed, or dropped if the value is empty.
func (l incidentList) with(name, value string) string {
	params := maps.Clone(l.params)
	params.Del("page")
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
