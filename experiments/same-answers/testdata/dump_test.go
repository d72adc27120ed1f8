package truth_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/format/squeeze"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/truth"
)

var (
	dumpFlag  = flag.String("dump", "", "the folder that gets a file for each room")
	spellFlag = flag.Bool("spell", false, "writes the marks in full, to show where two differ")
	largeFlag = flag.Uint64("large", 0, "gives each room so many events and the usual pace, so that the pass fans out")
)

// TestDump writes down all that the sweeper and the queries give for each room.
func TestDump(t *testing.T) {
	for _, s := range scenarios {
		for seed := *firstFlag; seed < *firstFlag+*roomsFlag; seed++ {
			name := fmt.Sprint(s.testName(), "-", seed)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				var out bytes.Buffer
				if onAFakeClock(t, func(ctx context.Context) *failure { newRoom(enlarged(s), seed).dump(ctx, &out); return nil }) != nil {
					out.WriteString("panic\n")
				}
				expect.Check(os.WriteFile(filepath.Join(*dumpFlag, name), out.Bytes(), 0o600))
			})
		}
	}
}

func enlarged(s scenario) scenario {
	return scenario{s.name, s.want, func(p *plan) {
		p.Events = max(p.Events, *largeFlag)
		s.shape(p)
	}}
}

func (t *trial) dump(ctx context.Context, out io.Writer) {
	if !t.enact() {
		return
	}
	pace := func() uint64 {
		if *largeFlag > 0 {
			return 0
		}
		return t.anyPace()
	}
	ask := func(label string, src source.Source, view truth.View, how circumstance) {
		q := query(t.room, view)
		q.Pace, q.Oracle, q.Exhaustive = pace(), how == oracle, how == exhaustive
		report, err := verdict.Bisect(ctx, src, q)
		if err == nil {
			report.BytesRead = 0 // it counts what is read ahead, and so varies between runs
		}
		fmt.Fprintf(out, "report %s %s %s %v\n", label, how, expect.Must(json.Marshal(report)), err)
	}
	visit := func(sweeper *verdict.Sweeper) {
		for behind := true; behind; {
			swept, err := sweeper.Sweep(ctx, roomName)
			fmt.Fprintf(out, "listing %s %v\n", expect.Must(json.Marshal(swept)), err)
			behind = swept.Behind
		}
	}
	for _, view := range []truth.View{t.whole, t.retained()} {
		view.Expired = maps.Clone(view.Expired)
		src := &memory.Source{Interval: min(t.anyInterval(), t.interval, 16), SpanSize: 64}
		sweepWith := t.room.Reducer
		if t.IntN(5) == 0 {
			sweepWith = otherBuild{sweepWith, 20}
		}
		sweeper, sent, rounds := verdict.NewSweeper(src, markDump{src, out}, sweepWith), map[string]int{}, 1+t.IntN(4)
		sweeper.Pace = pace()
		for round := 1; round <= rounds; round++ {
			expect.Check(t.grow(src, view, sent, round, rounds))
			if round == rounds {
				ask("all", src, t.whole, halfSwept)
			}
			visit(sweeper)
		}
		expire(src, view)
		visit(sweeper)
		ask("all", src, view, swept)
		ask("all", src, view, pick(t.plan, oracle, exhaustive))
		if len(view.Expired)+len(view.Gaps) == 0 {
			ask("narrowed", src, t.narrowed(), swept)
			if page, found := t.paged(); found {
				ask("paged", src, page, swept)
			}
		}
	}
	view := t.lateView()
	src := expect.Must(t.captureLate(view)).Source
	sweeper := verdict.NewSweeper(src, markDump{src, out}, t.room.Reducer)
	sweeper.Pace = pace()
	ask("late", src, view, unswept)
	visit(sweeper)
	ask("late", src, view, swept)
}

// markDump notes a hash of each mark that is stored.
type markDump struct {
	source.MarkWriter
	out io.Writer
}

func (d markDump) PutMarks(ctx context.Context, room string, marks []source.Mark) error {
	for _, m := range marks {
		sorted := inFixedOrder(m.Value)
		fmt.Fprintf(d.out, "mark %s %d %.8x\n", m.Key, m.Version, sha256.Sum256(sorted))
		if *spellFlag {
			text, _, _ := cbor.DiagnoseFirst(sorted)
			fmt.Fprintln(d.out, strings.ReplaceAll(text, `, "`, ",\n\""))
		}
	}
	return d.MarkWriter.PutMarks(ctx, room, marks)
}

// inFixedOrder expands a mark, and sorts what the sweeper writes in the order of a Go map.
func inFixedOrder(mark []byte) []byte {
	if len(mark) == 0 {
		return nil
	}
	return append(sortItem(expect.Must(squeeze.Expand(nil, mark[1:], 1<<30)), false), mark[0])
}

var lenient = expect.Must(cbor.DecOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 26, UTF8: cbor.UTF8DecodeInvalid}.DecMode())

// sortItem sorts the entries of every map in a CBOR item, and those of the item itself if it is a set.
func sortItem(item []byte, isSet bool) []byte {
	const array, object = 4, 5
	kind, header := item[0]>>5, 1
	if kind != array && kind != object {
		return item
	}
	if size := item[0] & 31; size >= 24 {
		header += 1 << (size - 24)
	}
	rest := item[header:]
	next := func() (raw cbor.RawMessage) {
		rest = expect.Must(lenient.UnmarshalFirst(rest, &raw))
		return raw
	}
	var entries [][]byte
	for len(rest) > 0 {
		entry := sortItem(next(), false)
		if field := string(entry[1:]); kind == object && field == "Unheld" { // any of several events serves, and runs differ in which
			next()
		} else if kind == object {
			entry = slices.Concat(entry, sortItem(next(), slices.Contains([]string{"Pairs", "Late", "Tying"}, field)))
		}
		entries = append(entries, entry)
	}
	if kind == object || isSet {
		slices.SortFunc(entries, bytes.Compare)
	}
	return slices.Concat(item[:header], slices.Concat(entries...))
}
