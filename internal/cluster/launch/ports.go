package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"
)

const (
	// lowestPort stays clear of the ports that well-known services expect to find free.
	lowestPort  = 12000
	reservedFor = 10 * time.Minute
)

// FreeAddrs picks loopback addresses that are free now. It avoids the range from
// which the system gives ports to outgoing connections and to listeners on port
// 0: one of those could take a node's port while the node is down.
func FreeAddrs(n int) ([]string, error) {
	low, high := 32768, 65535 // covers the defaults of Linux, macOS and the BSDs
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &low, &high)
	}
	var outside, inside []int
	for _, i := range rand.Perm(1<<16 - lowestPort) {
		if port := lowestPort + i; port < low || port > high {
			outside = append(outside, port)
		} else {
			inside = append(inside, port) // a last resort, where the range is set very wide
		}
	}
	var addrs []string
	for _, port := range append(outside, inside...) {
		addr := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		if reserve(addr) {
			if addrs = append(addrs, addr); len(addrs) == n {
				return addrs, nil
			}
		}
	}
	return nil, errors.New("too few free loopback ports")
}

// reserve reports whether a TCP port is free. It holds the UDP port of the same number
// for a while, so that no other call, in any process, picks the port before its node has.
func reserve(addr string) bool {
	token, err := net.ListenPacket("udp", addr)
	if err != nil {
		return false
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		token.Close()
		return false
	}
	listener.Close()
	time.AfterFunc(reservedFor, func() { token.Close() })
	return true
}
