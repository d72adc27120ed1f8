// Storage loads one node's storage, with no network, from packs made ahead of
// time. It measures internal/capture/store and the design that lost to it, Pebble for
// everything (lsm.go). The results are in journal/node-storage.md and ingest-cost.md.
//
//	go run ./experiments/storage -corpus /dev/shm/peak                 # makes it
//	GOGC=50 GOMAXPROCS=4 go run ./experiments/storage -corpus /dev/shm/peak -dir D [-lsm]
//	go run ./experiments/storage -corpus /dev/shm/peak -cluster cluster.json -pid NODE # a real node
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/format/field"
)

// engine is what both designs can do.
type engine interface {
	AppendAfter(ctx context.Context, previous <-chan struct{}, pack []byte) ([]store.Refusal, error)
	Close() error
}

func main() {
	var t traffic
	corpus := flag.String("corpus", "", "the `file` of packs; without -dir it is made")
	flag.IntVar(&t.rooms, "rooms", 60_000, "rooms")
	flag.IntVar(&t.replicas, "replicas", 4, "replicas in a room")
	flag.IntVar(&t.senders, "senders", 400, "senders")
	flag.IntVar(&t.keys, "keys", 200, "keys in a room")
	flag.Float64Var(&t.rate, "rate", 1_250_000, "records a second")
	flag.DurationVar(&t.length, "length", 30*time.Second, "how long the traffic lasts")
	flag.DurationVar(&t.flush, "flush", 100*time.Millisecond, "time between a sender's packs")
	flag.BoolVar(&t.mixed, "mixed", false, "payloads of 20-200 bytes, not about 48")
	var r run
	flag.StringVar(&r.dir, "dir", "", "the store's `folder`")
	flag.StringVar(&r.cluster, "cluster", "", "send to the first node of this cluster `file` instead, whose process is -pid")
	flag.IntVar(&r.pid, "pid", 0, "see -cluster")
	flag.IntVar(&r.rounds, "rounds", 1, "with -cluster: send the corpus so many times, continuing its logs")
	flag.BoolVar(&r.lsm, "lsm", false, "use Pebble for everything")
	flag.Float64Var(&r.speed, "speed", 1, "how much faster than real time to send; 0 is flat out")
	flag.IntVar(&r.inFlight, "in-flight", 1200, "packs that may await an answer")
	flag.DurationVar(&r.retention, "retention", 0, "how long records are kept")
	flag.BoolVar(&r.crash, "crash", false, "exit without closing, so that a run with -restart times recovery")
	flag.BoolVar(&r.restart, "restart", false, "only open the store")
	refillTo := flag.String("refill", "", "copy the store in -dir to this `folder`")
	codecs := flag.Bool("codecs", false, "compare compressors on the corpus")
	flag.StringVar(&r.profile, "profile", "", "write a CPU profile of the load's second half to `file`")
	flag.Parse()
	r.senders = t.senders
	bulk.UseHugePages(2 << 30) // as a node does

	var err error
	switch {
	case *codecs:
		err = compareCodecs(*corpus)
	case *refillTo != "":
		err = refill(r.dir, *refillTo)
	case r.cluster != "":
		err = r.measureNode(*corpus, t)
	case r.dir == "":
		err = t.generate(*corpus)
	default:
		err = r.measure(*corpus)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%d allocations, of %d MB in all\n", memory.Mallocs, memory.TotalAlloc>>20)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type run struct {
	dir, cluster, profile string
	pid, rounds, senders  int
	lsm, crash, restart   bool
	speed                 float64
	retention             time.Duration
	inFlight              int
}

func (r run) open() (engine, error) {
	if r.lsm {
		return openLSM(r.dir)
	}
	s, err := store.Open(store.Options{Dir: r.dir, Retention: r.retention})
	return blocks{s}, err
}

// blocks is the store, taking a sender's packs in order as a node does.
type blocks struct{ *store.Store }

func (b blocks) AppendAfter(_ context.Context, previous <-chan struct{}, packed []byte) ([]store.Refusal, error) {
	arrival, err := b.Begin(packed)
	if err != nil {
		return nil, err
	}
	if previous != nil {
		<-previous
	}
	return arrival.Finish()
}

func (r run) measure(path string) error {
	began := time.Now()
	if r.restart {
		r.watchFrom(0)
		defer pprof.StopCPUProfile()
	}
	e, err := r.open()
	if err != nil || r.restart {
		fmt.Printf("opened in %v, with %v of CPU\n", time.Since(began), cpu())
		return err
	}
	corpus, err := mapFile(path)
	if err != nil {
		return err
	}
	began, before := time.Now(), cpu()
	loading, stop := context.WithCancel(context.Background())
	var reader errgroup.Group
	if s, ok := e.(blocks); ok {
		reader.Go(func() error { return probe(loading, s.Store) })
	}
	records, waits, memory, err := r.load(e, field.NewReader(corpus))
	stop()
	if err = cmp.Or(err, reader.Wait()); err != nil {
		return err
	}
	took, loaded, count := time.Since(began), cpu(), float64(records)
	fmt.Printf("%.2fM records/s, packs %.1f B a record, answers %s, memory %d MB, CPU %.0f ns a record so far\n",
		count/took.Seconds()/1e6, float64(len(corpus))/count, spread(waits), memory>>10, float64(loaded-before)/count)
	if r.crash {
		return nil
	}
	err = e.Close()
	fmt.Printf("closed: CPU %.0f ns a record in all, %.0f B a record written, %.1f at rest, of which index %.1f\n",
		float64(cpu()-before)/count, float64(proc("io", "wchar"))/count, float64(size(r.dir))/count, float64(size(filepath.Join(r.dir, "index")))/count)
	return err
}

// spread leaves out the first quarter, in which every room and log is new.
func spread(waits []time.Duration) string {
	waits = waits[len(waits)/4:]
	slices.Sort(waits)
	return fmt.Sprintf("p50 %v p99 %v", percentile(waits, 50), percentile(waits, 99))
}

// load returns the peak of anonymous memory in KB, since the corpus is mapped too.
func (r run) load(e engine, corpus field.Reader) (records int, waits []time.Duration, memory int, failure error) {
	var mu sync.Mutex
	var senders sync.WaitGroup
	slots, began, looked := make(chan struct{}, r.inFlight), time.Now(), time.Now()
	latest := make([]chan struct{}, r.senders) // each sender's last call; they take turns
	half, endHalf := len(corpus.Rest())/2, func(int) {}
	for len(corpus.Rest()) > 0 {
		if len(corpus.Rest()) < half {
			half, endHalf = 0, r.watchFrom(records)
		}
		at, count, packed := nextPack(&corpus)
		if records += count; r.speed > 0 {
			time.Sleep(time.Duration(float64(at)/r.speed) - time.Since(began))
		}
		if time.Since(looked) > 100*time.Millisecond {
			memory, looked = max(memory, proc("status", "RssAnon")), time.Now()
		}
		slots <- struct{}{}
		previous, over := latest[0], make(chan struct{})
		latest = append(latest[1:], over)
		senders.Go(func() {
			sent := time.Now()
			refused, err := e.AppendAfter(context.Background(), previous, packed)
			close(over)
			mu.Lock()
			defer mu.Unlock()
			if waits = append(waits, time.Since(sent)); failure == nil && len(refused) > 0 {
				failure = refused[0].Err
			} else if failure == nil {
				failure = err
			}
			<-slots
		})
	}
	senders.Wait()
	endHalf(records)
	return records, waits, memory, failure
}

// watchFrom measures the steady state, in which no room is new and no memory is touched for the first time.
func (r run) watchFrom(records int) (end func(records int)) {
	if file, err := os.Create(r.profile); err == nil {
		_ = pprof.StartCPUProfile(file) // it is the only one
	}
	before := cpu()
	return func(all int) {
		fmt.Printf("second half: CPU %.0f ns a record\n", float64(cpu()-before)/float64(all-records))
		pprof.StopCPUProfile()
	}
}

func mapFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return syscall.Mmap(int(file.Fd()), 0, int(size(path)), syscall.PROT_READ, syscall.MAP_SHARED)
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// proc reads one of the kernel's figures on this process.
func proc(file, name string) (figure int) {
	text, _ := os.ReadFile("/proc/self/" + file)
	_, _ = fmt.Sscanf(string(regexp.MustCompile(name+":.*").Find(text)), name+": %d", &figure)
	return figure
}

func size(path string) (bytes int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(entry.Name()) != ".log" { // Pebble keeps spent logs to use again
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return err
	})
	return bytes
}
