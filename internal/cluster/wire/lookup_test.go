package wire

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// nameServer is a stream to one that has 127.0.0.1 for every name.
type nameServer struct {
	net.Conn
	reply bytes.Buffer
}

func (*nameServer) Close() error                 { return nil }
func (*nameServer) SetDeadline(time.Time) error  { return nil }
func (s *nameServer) Read(b []byte) (int, error) { return s.reply.Read(b) }

// Write answers a query that has its length before it (RFC 1035, 4.1 and 4.2.2).
func (s *nameServer) Write(query []byte) (int, error) {
	const header, typeA = 2 + 12, 1
	reply := bytes.Clone(query[:header+bytes.IndexByte(query[header:], 0)+5])
	copy(reply[4:], []byte{0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
	if reply[len(reply)-3] == typeA {
		reply = append(reply, 0xc0, 12, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
		reply[9] = 1
	}
	reply[1] = byte(len(reply) - 2)
	s.reply.Write(reply)
	return len(query), nil
}

func TestANodeIsReachedThoughItsNameTakesLongerThanAConnectionMay(t *testing.T) {
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(connectTimeout + time.Second/2) // as when the first of two is silent
		return new(nameServer), nil
	}}
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	admin, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a.test.:" + port}, {Name: "b", Addr: "b.test.:1"}}})
	Check(err)
	server := NewServer(cluster.NewView(nodes[0]), nil)
	server.Handle(echo, func(_ context.Context, _ *Session, b []byte) ([]byte, error) { return b, nil })
	go func() { _ = server.Serve(t.Context(), listener) }()
	client := NewClient(cluster.NewView(admin), ClientOptions{})
	defer client.Close()
	if _, err := client.Peer("a").Call(t.Context(), echo, nil); err != nil {
		t.Error(err)
	}

	hurried := NewClient(cluster.NewView(admin), ClientOptions{})
	defer hurried.Close()
	hurried.LookUpAhead()
	ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
	defer cancel()
	if _, err := hurried.Peer("a").Call(ctx, echo, nil); err != nil {
		t.Error("with a limit on the call:", err)
	}
	_, _ = hurried.lookUp(ctx, "b.test.") // so that no lookup outlasts the test
}

func TestAQuorumWithAddressesWaitsForNoName(t *testing.T) {
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	answer := make(chan struct{})
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		select {
		case <-answer:
		case <-time.After(20 * time.Second):
			t.Error("it waits for the name server")
		}
		return new(nameServer), nil
	}}
	admin, _, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a.test.:1"}, {Name: "b", Addr: "127.0.0.1:2"}, {Name: "c", Addr: "127.0.0.1:3"}}})
	Check(err)
	client := NewClient(cluster.NewView(admin), ClientOptions{})
	defer client.Close()
	client.LookUpAhead()
	close(answer)
	_, _ = client.lookUp(t.Context(), "a.test.") // so that no lookup outlasts the test
}

func TestNamesThatWereAwaitedNeedNoMoreLookups(t *testing.T) {
	defer func(usual *net.Resolver) { net.DefaultResolver = usual }(net.DefaultResolver)
	var awaited atomic.Bool
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if time.Sleep(50 * time.Millisecond); awaited.Load() {
			t.Error("the name server is still asked")
		}
		return new(nameServer), nil
	}}
	admin, _, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "a", Addr: "a.test.:1"}, {Name: "b", Addr: "127.0.0.1:2"}, {Name: "c", Addr: "127.0.0.1:3"}}})
	Check(err)
	client := NewClient(cluster.NewView(admin), ClientOptions{})
	defer client.Close()
	client.LookUpAhead()
	client.AwaitNames()
	awaited.Store(true)
	for range 2 { // as for two nodes of one host
		Must(client.lookUp(t.Context(), "a.test."))
	}
}
