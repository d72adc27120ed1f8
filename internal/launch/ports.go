package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// lowestPort stays clear of the ports that well-known services expect to find free.
const lowestPort = 12000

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
		if listener, err := net.Listen("tcp", addr); err == nil {
			listener.Close()
			if addrs = append(addrs, addr); len(addrs) == n {
				return addrs, nil
			}
		}
	}
	return nil, errors.New("too few free loopback ports")
}
