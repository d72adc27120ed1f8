package fleet

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
)

func TestACutHoldsBytesAndTheCloseUntilItIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork()
		ours, nodes := net.Pipe()
		conn, arrived := n.carry(ours), make(chan string, 2)
		go func() {
			arrived <- string(Must(io.ReadAll(io.LimitReader(nodes, 4))))
			arrived <- string(Must(io.ReadAll(nodes))) + "the close"
		}()
		for _, step := range []struct {
			do   func()
			want string
		}{{func() { Must(conn.Write([]byte("pack"))) }, "pack"}, {func() { Check(conn.Close()) }, "the close"}} {
			mend := n.cut()
			go step.do()
			synctest.Wait()
			Equal(t, "arrivals during the cut", len(arrived), 0)
			mend()
			Equal(t, "after it", <-arrived, step.want)
		}
	})
}
