package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"example.com/splitpoint/internal/lab/bench"
)

// duplicateWindow is how long a stream remembers messages' ids. It can't exceed the retention.
const duplicateWindow = 20 * time.Second

// settings are how the senders use the servers.
type settings struct {
	streams    int
	copies     int
	flushEvery time.Duration
	spillAfter time.Duration
	retention  time.Duration
	wary       bool // a sender leaves a server that is silent for two spillAfter
}

// peer is a JetStream cluster as a bench.Target.
type peer struct {
	settings
	servers  []string
	run      string // sets this process's messages apart from other shards' and earlier runs'
	encoder  *zstd.Encoder
	senders  []*sender
	retained int64 // what stopExpiry gave
}

// openPeer creates the streams, and waits until the servers have elected their leaders.
func openPeer(ctx context.Context, servers []string, s settings) (*peer, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	p := &peer{settings: s, servers: servers, run: rand.Text()[:8], encoder: encoder}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		if err = p.createStreams(ctx); err == nil || ctx.Err() != nil {
			return p, err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (p *peer) createStreams(ctx context.Context) error {
	js, err := p.connect(0)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for i := range p.streams {
		stream, err := js.CreateOrUpdateStream(ctx, p.streamConfig(i))
		if err != nil {
			return err
		}
		if err := p.placeLeader(ctx, js, stream.CachedInfo(), i); err != nil {
			return err
		}
	}
	return nil
}

func (p *peer) streamConfig(stream int) jetstream.StreamConfig {
	return jetstream.StreamConfig{
		Name: streamName(stream), Subjects: []string{streamName(stream) + ".*"}, Storage: jetstream.FileStorage,
		Replicas: p.copies, MaxAge: p.retention, Duplicates: duplicateWindow,
	}
}

// placeLeader spreads the streams' leaders over the servers, and puts each where its senders connect.
func (p *peer) placeLeader(ctx context.Context, js jetstream.JetStream, info *jetstream.StreamInfo, stream int) error {
	want := serverName(stream % len(p.servers))
	if p.copies < len(p.servers) || info.Cluster == nil || info.Cluster.Leader == want {
		return nil // with more servers than copies, JetStream's own placement stands
	}
	request := fmt.Sprintf(`{"placement":{"preferred":%q}}`, want)
	if _, err := js.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+info.Config.Name, []byte(request)); err != nil {
		return err
	}
	return fmt.Errorf("stream %s is led by %q, not yet by %s", info.Config.Name, info.Cluster.Leader, want)
}

func streamName(i int) string { return fmt.Sprintf("packs%d", i) }

func (p *peer) subject(stream int) string { return streamName(stream) + "." + p.run }

// connect prefers one server, and falls back on the others.
func (p *peer) connect(preferred int) (jetstream.JetStream, error) {
	urls := make([]string, len(p.servers))
	for i := range urls {
		urls[i] = p.servers[(preferred+i)%len(urls)]
	}
	options := []nats.Option{nats.DontRandomize(), nats.MaxReconnects(-1), nats.ReconnectWait(100 * time.Millisecond)}
	if p.wary { // or else a paused server holds its senders for a minute
		options = append(options, nats.PingInterval(p.spillAfter), nats.FlusherTimeout(2*p.spillAfter), nats.Timeout(2*p.spillAfter))
	}
	conn, err := nats.Connect(strings.Join(urls, ","), options...)
	if err != nil {
		return nil, err
	}
	return jetstream.New(conn)
}

func (p *peer) NewSender() (bench.Sender, error) {
	s, err := p.addSender()
	if err != nil {
		return nil, err
	}
	s.start()
	return s, nil
}

func (p *peer) addSender() (*sender, error) {
	number := len(p.senders)
	js, err := p.connect(number % p.streams)
	if err != nil {
		return nil, err
	}
	p.senders = append(p.senders, &sender{peer: p, number: number, js: js, stamps: map[uint64]int64{}})
	return p.senders[number], nil
}

func (p *peer) Copies() int { return p.copies }
