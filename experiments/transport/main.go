// Transport compares package wire with gRPC, under the same mutual TLS, with the
// server in a process of its own. journal/transport.md has the results.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/splitpoint/internal/cluster"
)

const (
	nodeName = "n"
	rounds   = 3
	runTime  = 2 * time.Second
)

var workloads = []struct {
	name           string
	connections    int
	every          time.Duration // zero: flat out
	request, reply int
}{
	{"300 B, 1,000 senders x 20/s", 1000, 50 * time.Millisecond, 300, 8},
	{"8 KB, 400 senders x 20/s", 400, 50 * time.Millisecond, 8 << 10, 8},
	{"4 MB replies, one reader", 1, 0, 8, 4 << 20},
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	if len(os.Args) > 1 {
		serve(transports[must(strconv.Atoi(os.Args[1]))])
		return
	}
	results := map[string][]float64{}
	var names []string
	for range rounds { // alternately, since the machine's other load drifts
		for i, t := range transports {
			measure(i, func(name string, value float64) {
				name += " | " + t.name
				if results[name] = append(results[name], value); len(results[name]) == 1 {
					names = append(names, name)
				}
			})
		}
	}
	slices.Sort(names)
	for _, name := range names {
		slices.Sort(results[name])
		fmt.Printf("%-75s %.2f\n", name, results[name])
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// serve answers each line of its input with its CPU time.
func serve(t transport) {
	go t.serve(must(cluster.Parse([]byte(os.Getenv("NODE")))), must(net.FileListener(os.NewFile(3, "listener")))) //nolint:errcheck // ends with the process
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(int64(ownCPU()))
	}
}

func measure(index int, report func(string, float64)) {
	t := transports[index]
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	admin, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: nodeName, Addr: listener.Addr().String()}}})
	must(0, err)
	server := exec.Command(must(os.Executable()), strconv.Itoa(index))
	server.Env = append(os.Environ(), "NODE="+string(nodes[0].Marshal()))
	server.ExtraFiles = []*os.File{must(listener.(*net.TCPListener).File())}
	in, out := must(server.StdinPipe()), must(server.StdoutPipe())
	must(0, server.Start())
	defer server.Wait() //nolint:errcheck // it has done its job
	defer in.Close()
	serverCPU := func() (cpu time.Duration) {
		must(io.WriteString(in, "\n"))
		must(fmt.Fscanln(out, &cpu))
		return cpu
	}
	serverCPU()

	var cold []float64
	for range 100 {
		start := time.Now()
		call, hangUp := t.connect(admin)
		must(call(make([]byte, 8)))
		cold = append(cold, time.Since(start).Seconds()*1e3)
		must(0, hangUp())
	}
	slices.Sort(cold)
	report("connect and call, median ms", cold[len(cold)/2])

	for _, w := range workloads {
		request := make([]byte, w.request)
		binary.BigEndian.PutUint32(request, uint32(w.reply))
		var (
			calls   atomic.Int64
			senders sync.WaitGroup
			hangUps []func() error
			start   = make(chan struct{})
		)
		for range w.connections {
			call, hangUp := t.connect(admin)
			must(call(request))
			hangUps = append(hangUps, hangUp)
			senders.Go(func() {
				<-start
				end := time.Now().Add(runTime)
				for next := time.Now().Add(rand.N(w.every + 1)); time.Now().Before(end); next = next.Add(w.every) {
					time.Sleep(time.Until(next))
					if len(must(call(request))) != w.reply {
						panic("a reply of the wrong length")
					}
					calls.Add(1)
				}
			})
		}
		serverBefore, clientBefore := serverCPU(), ownCPU()
		close(start)
		senders.Wait()
		count := float64(calls.Load())
		report(w.name+": server us a call", float64((serverCPU()-serverBefore).Microseconds())/count)
		report(w.name+": client us a call", float64((ownCPU()-clientBefore).Microseconds())/count)
		report(w.name+": calls a second", count/runTime.Seconds())
		for _, hangUp := range hangUps {
			must(0, hangUp())
		}
	}
}
