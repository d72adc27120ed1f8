//go:build !linux

package sockloop

import (
	"context"
	"errors"
	"net"
)

// Supported says whether this system has loops.
const Supported = false

// Loop takes no socket on this system.
type Loop struct{}

// Take fails.
func (*Loop) Take(context.Context, *net.TCPConn) (Conn, error) { return nil, errors.ErrUnsupported }
