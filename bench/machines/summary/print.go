package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/sampler"
)

// examples matches the lines in which `bench verdicts` shows its dearest questions.
var examples = regexp.MustCompile(`(?m)^  (slowest|most replays|most bytes):.*\n`)

func (r *results) print(w io.Writer) {
	if len(r.shards) == 0 {
		return
	}
	phases := r.phases()
	r.printTimeline(w, phases)
	r.printMachines(w)
	r.printStages(w)
	for _, role := range r.roles() {
		printShares(w, r.of(role), phases)
	}
	r.printNodes(w, phases)
	r.printSweepers(w, phases)
	r.shards.Print(w, phases)
	fmt.Fprint(w, "\n", examples.ReplaceAllString(r.notes, ""))
}

func (r *results) roles() (roles []string) {
	for _, m := range r.machines {
		if !slices.Contains(roles, m.Role) {
			roles = append(roles, m.Role)
		}
	}
	return roles
}

func (r *results) of(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.Role != role })
}

func (r *results) senders() []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.shard == nil })
}

func (r *results) printTimeline(w io.Writer, phases []day.Span) {
	const step = 5 * time.Second
	fmt.Fprint(w, "Second\tphase\trecords/s\tacknowledgements, ms\tpages, ms\tbusiest sender, %\tnodes, %\n")
	all := r.traffic()
	for at := all.From; at.Before(all.To); at = at.Add(step) {
		span := day.Span{From: at, To: at.Add(step)}
		phase := phases[slices.IndexFunc(phases, func(p day.Span) bool { return p.Has(at) })]
		rate, acks := r.shards.Acks(span)
		var nodes []float64
		for _, m := range r.of("node") {
			nodes = append(nodes, m.usage(sampler.Machine, span).busy())
		}
		fmt.Fprintf(w, "  %.0f\t%s\t%.0f\t%v\t%v\t%.0f\t%.0f\n", at.Sub(all.From).Seconds(), render.Line(phase.Name), rate, acks, r.shards.Pages(span),
			usagesOf(r.senders(), sampler.Machine, span).max(usage.busy), nodes)
	}
}

// printMachines shows which of them are slower, or have more to do.
func (r *results) printMachines(w io.Writer) {
	fmt.Fprint(w, "\nEach machine's day\tcores\tbusy, %\tstolen, %\trecords/s\tµs of the machine for each\tacknowledgements, ms\tpages, ms\n")
	for _, m := range r.machines {
		u := m.usage(sampler.Machine, r.traffic())
		records, acks, pages := m.usage("node", r.traffic()).rates["records_total"], day.Times{}, day.Times{}
		if m.shard != nil {
			records, acks = day.Shards{m.shard}.Acks(r.traffic())
			pages = day.Shards{m.shard}.Pages(r.traffic())
		}
		cores := u.total(sampler.CPU, "")
		fmt.Fprintf(w, "  %v\t%.0f\t%.0f\t%.1f\t%.0f\t%.1f\t%v\t%v\n", m, cores, u.busy(), u.percent(u.rates[sampler.CPU+"steal"]),
			records, ratio(u.busy()/100*cores*1e6, records), acks, pages)
	}
}

// printStages gives the senders' stages, each from when the first of them began it.
func (r *results) printStages(w io.Writer) {
	fmt.Fprint(w, "\nSenders' stages, s\thalf done\t90%\tall\tup to 90%: senders busy, %\tnodes busy, %\tthe last one\tits busy, %\tits records, of the mean\n")
	senders := r.senders()
	var records float64
	for _, m := range senders {
		records += float64(m.shard.Counts.Records) / float64(len(senders))
	}
	for i, stage := range senders[0].shard.Course.Stages {
		done := slices.DeleteFunc(slices.Clone(senders), func(m *machine) bool { return i >= len(m.shard.Course.Stages) })
		began := stage.From
		for _, m := range done {
			if from := m.shard.Course.Stages[i].From; from.Before(began) {
				began = from
			}
		}
		end := func(m *machine) time.Time { return m.shard.Course.Stages[i].To }
		slices.SortFunc(done, func(a, b *machine) int { return end(a).Compare(end(b)) })
		until := func(percent int) day.Span { return day.Span{From: began, To: end(done[(len(done)*percent+99)/100-1])} }
		seconds := func(percent int) float64 { return until(percent).To.Sub(began).Seconds() }
		last := done[len(done)-1]
		fmt.Fprintf(w, "  %s\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\t%v\t%.0f\t%.2f\n", render.Line(stage.Name), seconds(50), seconds(90), seconds(100),
			usagesOf(done, sampler.Machine, until(90)).mean(usage.busy), usagesOf(r.of("node"), sampler.Machine, until(90)).mean(usage.busy),
			last, last.usage(sampler.Machine, until(100)).busy(), ratio(float64(last.shard.Counts.Records), records))
	}
}

// table has a column for each phase.
type table struct {
	w       io.Writer
	columns []usages
}

func newTable(w io.Writer, title string, machines []*machine, of string, phases []day.Span) table {
	t := table{w: w}
	fmt.Fprint(w, "\n", title)
	for _, phase := range phases {
		fmt.Fprint(w, "\t", render.Line(phase.Name))
		t.columns = append(t.columns, usagesOf(machines, of, phase))
	}
	fmt.Fprintln(w)
	return t
}

func (t table) row(name, format string, cell func(usages) float64) {
	fmt.Fprint(t.w, "  ", render.Line(name))
	for _, column := range t.columns {
		fmt.Fprintf(t.w, "\t"+format, cell(column))
	}
	fmt.Fprintln(t.w)
}

func (t table) sum(name, format string, of func(usage) float64) {
	t.row(name, format, func(all usages) float64 { return all.sum(of) })
}

func (t table) mean(name, format string, of func(usage) float64) {
	t.row(name, format, func(all usages) float64 { return all.mean(of) })
}

func (t table) max(name, format string, of func(usage) float64) {
	t.row(name, format, func(all usages) float64 { return all.max(of) })
}

// largest returns the rest of the rates' names that have a prefix, if they reach a least mean in some phase. The largest comes first.
func (t table) largest(prefix string, least float64) []string {
	most := map[string]float64{}
	for _, column := range t.columns {
		for _, u := range column {
			for name := range u.rates {
				if rest, has := strings.CutPrefix(name, prefix); has && column.mean(rate(name)) >= least {
					most[rest] = max(most[rest], column.mean(rate(name)))
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(most), func(a, b string) int { return cmp.Or(cmp.Compare(most[b], most[a]), cmp.Compare(a, b)) })
}

// printShares says what the machines of one role spent their time on.
func printShares(w io.Writer, machines []*machine, phases []day.Span) {
	t := newTable(w, fmt.Sprintf("%s machines (%d), mean %% of their cores", render.Line(machines[0].Role), len(machines)), machines, sampler.Machine, phases)
	share := func(title, name string) {
		t.mean(title, "%.1f", func(u usage) float64 { return u.percent(u.rates[name]) })
	}
	for _, state := range []string{"user", "system", "interrupts", "iowait", "steal", "idle"} {
		share(state, sampler.CPU+state)
	}
	for _, name := range t.largest(sampler.Ours, 0.01) {
		share("splitpoint's "+name, sampler.Ours+name)
	}
	for _, name := range t.largest(sampler.Others, 0.02) {
		share("other: "+name, sampler.Others+name)
	}
	t.max("the busiest machine", "%.0f", usage.busy)
	t.mean("% of the time: a task waits for a core", "%.1f", func(u usage) float64 { return 100 * u.rates[sampler.Pressure+"cpu"] })
	t.mean("  for a disk", "%.1f", func(u usage) float64 { return 100 * u.rates[sampler.Pressure+"io"] })
	t.mean("  a disk is busy", "%.1f", func(u usage) float64 { return 100 * u.most(sampler.Disk, "/busy") })
	t.mean("MB/s: written", "%.1f", func(u usage) float64 { return u.most(sampler.Disk, "/written") / 1e6 })
	t.mean("  received", "%.1f", func(u usage) float64 { return u.most(sampler.Network, "/in") / 1e6 })
	t.mean("  sent", "%.1f", func(u usage) float64 { return u.most(sampler.Network, "/out") / 1e6 })
	t.mean("packets a second", "%.0f", func(u usage) float64 { return u.most(sampler.Network, "/packets") })
	t.mean("  sent again", "%.1f", rate(sampler.Network+"resent"))
}

func (r *results) printNodes(w io.Writer, phases []day.Span) {
	t := newTable(w, "The nodes that were up", r.machines, "node", phases)
	t.row("count", "%.1f", usages.count)
	t.sum("cores", "%.2f", rate(sampler.ProcessCPU))
	fmt.Fprint(w, "  µs a record, with all its copies")
	for i, phase := range phases {
		records, _ := r.shards.Acks(phase)
		fmt.Fprintf(w, "\t%.1f", ratio(1e6*t.columns[i].sum(rate(sampler.ProcessCPU)), records))
	}
	fmt.Fprintln(w)
	per := func(title, format string, scale float64, part, whole string) {
		t.row(title, format, func(all usages) float64 { return scale * ratio(all.sum(rate(part)), all.sum(rate(whole))) })
	}
	t.sum("copies taken in a second", "%.0f", rate("records_total"))
	per("  bytes of packs for each", "%.0f", 1, "received_bytes_total{append}", "records_total")
	per("  copies in a pack", "%.0f", 1, "records_total", "calls_total{append}")
	t.sum("calls a second", "%.0f", rate("calls_total"))
	t.sum("MB/s copied from peers", "%.1f", func(u usage) float64 { return u.rates["repaired_bytes_total"] / 1e6 })
	t.mean("syncs a second, each node", "%.0f", rate("wal_syncs_total"))
	per("  ms for one", "%.2f", 1e3, "wal_sync_seconds_total", "wal_syncs_total")
	t.max("a pack's longest time in a node, ms", "%.0f", func(u usage) float64 { return 1e3 * u.levels["pack_seconds"] })
	t.max("most steps that waited for a turn", "%.0f", level("waiting_steps"))
	t.max("  of questions", "%.0f", func(u usage) float64 { return u.levels["waiting_steps{glance}"] + u.levels["waiting_steps{page}"] })
	t.max("most rooms shed, %", "%.0f", func(u usage) float64 { return 100 * u.levels["shed_ratio"] })
	t.max("most connections", "%.0f", level("connections"))
	t.max("largest, GB", "%.2f", func(u usage) float64 { return u.levels["process_resident_memory_bytes"] / 1e9 })
	t.max("most stored, GB", "%.2f", func(u usage) float64 { return u.levels["stored_bytes"] / 1e9 })

	t = newTable(w, "Readers' calls in the nodes, at a time", r.machines, "node", phases)
	for _, place := range t.largest(sampler.Where, 0.03) {
		t.sum(place, "%.2f", rate(sampler.Where+place))
	}

	t = newTable(w, "The nodes' cores, by kind of work", r.machines, "node", phases)
	labels := t.largest(sampler.Work, 0)
	var kinds []string
	for _, label := range labels {
		if kind := sampler.KindOf(label); !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	for _, kind := range kinds {
		t.sum(kind, "%.2f", func(u usage) (cores float64) {
			for _, label := range labels {
				if sampler.KindOf(label) == kind {
					cores += u.rates[sampler.Work+label]
				}
			}
			return cores
		})
		for _, label := range t.largest(sampler.Work, 0.05) {
			if sampler.KindOf(label) == kind && label != kind {
				t.sum("    "+label, "%.2f", rate(sampler.Work+label))
			}
		}
	}
}

func (r *results) printSweepers(w io.Writer, phases []day.Span) {
	t := newTable(w, "The sweepers", r.machines, "sweeper", phases)
	t.sum("cores, without their reducers", "%.2f", rate(sampler.ProcessCPU))
	t.sum("records streamed a second", "%.0f", rate("streamed_records_total"))
	t.sum("events passed a second", "%.0f", rate("events_total"))
	t.max("longest lag, s", "%.1f", level("lag_seconds"))
	t.max("  of the stream", "%.1f", level("stream_lag_seconds"))
	t.max("largest, GB", "%.2f", func(u usage) float64 { return u.levels["process_resident_memory_bytes"] / 1e9 })
}
