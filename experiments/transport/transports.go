package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// A transport carries requests whose first four bytes say how long a reply they want.
type transport struct {
	name    string
	serve   func(*cluster.Config, net.Listener) error
	connect func(*cluster.Config) (call func(request []byte) ([]byte, error), hangUp func() error)
}

var transports = []transport{
	{"bare TLS", serveBare, connectBare},
	{"wire, ordered", serveWire, connectWire(ordered)},
	{"wire, goroutine", serveWire, connectWire(concurrent)},
	{"gRPC, stream", serveGRPC, connectGRPC(true)},
	{"gRPC, unary", serveGRPC, connectGRPC(false)},
}

var zeros = make([]byte, 8<<20)

func answer(request []byte) []byte { return zeros[:binary.BigEndian.Uint32(request)] }

var (
	ordered    = wire.Method{ID: 1, Roles: cluster.AnyRole}
	concurrent = wire.Method{ID: 2, Roles: cluster.AnyRole}
)

func serveWire(config *cluster.Config, listener net.Listener) error {
	server := wire.NewServer(cluster.NewView(config), nil)
	server.HandleOrdered(ordered, func(r *wire.Request) { r.Reply(answer(r.Body), nil) })
	server.Handle(concurrent, func(_ context.Context, _ *wire.Session, b []byte) ([]byte, error) { return answer(b), nil })
	return server.Serve(context.Background(), listener)
}

func connectWire(m wire.Method) func(*cluster.Config) (func([]byte) ([]byte, error), func() error) {
	return func(config *cluster.Config) (func([]byte) ([]byte, error), func() error) {
		client := wire.NewClient(cluster.NewView(config), wire.ClientOptions{})
		peer := client.Peer(nodeName)
		return func(b []byte) ([]byte, error) { return peer.Call(context.Background(), m, b) }, client.Close
	}
}

// serveBare is the floor: one call at a time, with no goroutine between the handler and the socket.
func serveBare(config *cluster.Config, listener net.Listener) error {
	settings := config.TLS()
	settings.SessionTicketsDisabled, settings.DynamicRecordSizingDisabled = true, true
	for {
		conn := tls.Server(must(listener.Accept()), settings)
		go func() {
			defer conn.Close()
			var size [4]byte
			for {
				if _, err := io.ReadFull(conn, size[:]); err != nil {
					return
				}
				request := make([]byte, binary.BigEndian.Uint32(size[:]))
				must(io.ReadFull(conn, request))
				must(conn.Write(answer(request)))
			}
		}()
	}
}

func connectBare(config *cluster.Config) (func([]byte) ([]byte, error), func() error) {
	settings := config.TLS()
	settings.ServerName, settings.DynamicRecordSizingDisabled = nodeName, true
	conn := must(tls.Dial("tcp", config.Map.Nodes[0].Addr, settings))
	var frame []byte
	return func(b []byte) ([]byte, error) {
		frame = append(binary.BigEndian.AppendUint32(frame[:0], uint32(len(b))), b...)
		must(conn.Write(frame))
		reply := make([]byte, len(answer(b)))
		_, err := io.ReadFull(conn, reply)
		return reply, err
	}, conn.Close
}

// rawCodec spares gRPC the cost of protobuf.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}
func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// Fixed windows turn off gRPC's bandwidth pings, which would cost it a frame for each small message.
const window = 16 << 20

var streamDesc = grpc.StreamDesc{
	StreamName: "Stream", ServerStreams: true, ClientStreams: true,
	Handler: func(_ any, stream grpc.ServerStream) error {
		for {
			var request []byte
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			if err := stream.SendMsg(answer(request)); err != nil {
				return err
			}
		}
	},
}

func serveGRPC(config *cluster.Config, listener net.Listener) error {
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(config.TLS())), grpc.ForceServerCodecV2(rawCodec{}),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "x",
		Streams:     []grpc.StreamDesc{streamDesc},
		Methods: []grpc.MethodDesc{{
			MethodName: "Unary",
			Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				var request []byte
				if err := decode(&request); err != nil {
					return nil, err
				}
				return answer(request), nil
			},
		}},
	}, nil)
	return server.Serve(listener)
}

func connectGRPC(streaming bool) func(*cluster.Config) (func([]byte) ([]byte, error), func() error) {
	return func(config *cluster.Config) (func([]byte) ([]byte, error), func() error) {
		settings := config.TLS()
		settings.ServerName = nodeName
		conn := must(grpc.NewClient("passthrough:///"+config.Map.Nodes[0].Addr,
			grpc.WithTransportCredentials(credentials.NewTLS(settings)), grpc.WithNoProxy(),
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(len(zeros)))))
		if !streaming {
			return func(b []byte) (reply []byte, err error) {
				err = conn.Invoke(context.Background(), "/x/Unary", b, &reply)
				return reply, err
			}, conn.Close
		}
		stream := must(conn.NewStream(context.Background(), &streamDesc, "/x/Stream"))
		return func(b []byte) (reply []byte, err error) {
			if err = stream.SendMsg(b); err == nil {
				err = stream.RecvMsg(&reply)
			}
			return reply, err
		}, conn.Close
	}
}
