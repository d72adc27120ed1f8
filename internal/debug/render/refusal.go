package render

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// reasons says what each means, and what would settle it. Both must be true of every refusal with that reason.
var reasons = map[source.Reason]struct{ means, settles string }{
	source.Gap: {
		"These positions were never captured, or are lost. A gap looks just like a split, so none is named across it.",
		"record them, if a spool or an input still holds them. Otherwise ask about a range without them.",
	},
	source.Chain: {
		"The hash chain is broken, forked or damaged there, so these records can't be trusted.",
		"run 'splitpoint verify', or export a damaged file again. If two recorders wrote the log, ask about a range before that.",
	},
	source.Unflushed: {
		"The range reaches past what is flushed, or a recorder that may hold more of it is silent.",
		"ask again in ten seconds, bring that recorder back, or seal it if its server is gone for good.",
	},
	source.Unavailable: {
		"The nodes that hold this part can't be reached.",
		"ask again when they are back.",
	},
	source.Expired: {
		"What would decide it lies before the start of retention.",
		"an export from before then can name a culprit. A check on each replica, at the same events, shows whether they differ.",
	},
	source.Earlier: {
		"What would decide it lies before the range: before --since, or before a log begins.",
		"move --since back, if it is given. A check on each replica, at the same events, shows whether they differ.",
	},
	source.Reducer: {
		"This reducer fails on events that the replicas applied, so it can't judge them.",
		"give the replicas' own, with --reducer-cmd or --build-cmd. If it is theirs, it reads something that no record holds, such as a clock, " +
			"a time zone or a locale, and the replicas may have split by that too: put what it reads into the payload.",
	},
	source.Undecided: {
		"Two different pasts leave these records, and the answer isn't the same for both.",
		"record what the detail names. Until then, ask about a range before or after that place.",
	},
	source.Disjoint: {
		"There is nothing to compare.",
		"check that they are replicas of one room, and give an event the same id.",
	},
	source.Erased: {means: "An admin has erased it for good, and nothing of it is kept."},
}

func refusal(report *report.Report) (headline string, lead []string) {
	for _, m := range report.Missing {
		lead = append(lead, fmt.Sprintf("%s (%s)", refusedFor(report, m), cmp.Or(m.Reason, report.Reason)))
	}
	switch {
	case len(lead) == 1:
		headline, lead = refusedFor(report, report.Missing[0]), nil
	case len(lead) > 1 && report.MayLackNothing:
		headline, lead = Count(len(lead), "range")+" may be missing", fold(lead, "more range")
	case len(lead) > 1:
		headline, lead = Count(len(lead), "range")+" are missing", fold(lead, "more range")
	case report.Reason == source.Erased:
		headline = "the room has been erased"
	case report.Reason == source.Undecided:
		headline = "the records don't decide it"
	case report.Reason == source.Disjoint:
		headline = "some replicas share no event"
	case report.Reason == source.Reducer:
		headline = "the reducer " + Name(report.Reducer) + " doesn't reproduce these replicas"
	case report.Reason == source.Earlier || report.Reason == source.Expired:
		headline = "the replicas aren't known to be equal where the range begins"
	default:
		headline = "the history can't be read whole"
	}
	if len(report.WaitsFor) > 0 {
		lead = slices.Insert(lead, 0, waitsFor(report.WaitsFor))
	}
	lead = append(lead, reasons[report.Reason].means)
	if report.Detail != "" && !repeatsRange(report) {
		lead = append(lead, "In detail: "+Line(report.Detail))
	}
	if settles := reasons[report.Reason].settles; settles != "" {
		lead = append(lead, "To settle it: "+settles)
	}
	return fmt.Sprintf("%s (%s)", headline, report.Reason), lead
}

func waitsFor(servers []string) string {
	if len(servers) == 1 {
		return "It waits for server " + Names(servers) + ", whose recorder is silent or has left a log open."
	}
	return "It waits for servers " + Names(servers) + ", whose recorders are silent or have left logs open."
}

func repeatsRange(r *report.Report) bool {
	return slices.ContainsFunc(r.Missing, func(m report.Missing) bool {
		lacks := source.Missing{Range: source.Range{Replica: m.Replica, From: m.From, To: *cmp.Or(m.To, new(history.Pos))}, Reason: m.Reason}
		return lacks.String() == r.Detail
	})
}

// refusedFor is Lacks for a range of a report, which may only be suspected.
func refusedFor(r *report.Report, m report.Missing) string {
	switch {
	case m.Replica == source.Unnamed:
		return "another replica may have joined, and lack " + span(m)
	case r.MayLackNothing:
		return "replica " + Name(m.Replica) + " may lack " + span(m)
	}
	return Lacks(m)
}

// Lacks names a missing range.
func Lacks(m report.Missing) string { return "replica " + Name(m.Replica) + " lacks " + span(m) }

func span(m report.Missing) string {
	switch {
	case m.To == nil:
		return fmt.Sprintf("positions from %d on", m.From)
	case *m.To == m.From:
		return fmt.Sprintf("position %d", m.From)
	default:
		return fmt.Sprintf("positions %d-%d", m.From, *m.To)
	}
}
