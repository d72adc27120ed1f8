package cli

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/base/container"
	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/serve"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// serveCall is one run of serve.
type serveCall struct {
	app      *App
	from     *sourceFlags
	reducers *roomReducerFlags
	options  serve.Options

	address, tokenFile, certFile, keyFile string
}

func newServe(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Show incidents and reports in a browser, and as JSON",
		Long: `Serve holds the credential and the reducer, so that its readers need neither. It
only reads. It prints "ready" and a link with its token, and stays until SIGINT
or SIGTERM.

It listens on loopback, and elsewhere only with TLS or behind a named proxy.`,
		Example: `  splitpoint serve --local doc-42.case
  splitpoint serve --cluster reader.json --listen :7403 --token-file token --tls-cert cert.pem --tls-key key.pem
  splitpoint serve --cluster reader.json --listen :7403 --public-url https://splits.example.com \
    --proxy 10.0.8.4 --identity-header X-Forwarded-Email`,
		Args: cobra.NoArgs,
	}
	s := &serveCall{app: app, from: addSourceFlags(cmd), reducers: addRoomReducerFlags(cmd, app)}
	service, flags, options := addLogFlags(cmd, app), cmd.Flags(), &s.options
	flags.StringVar(&s.address, "listen", "127.0.0.1:0", "listen at `HOST:PORT`; port 0 is any that is free")
	flags.StringVar(&s.tokenFile, "token-file", "", "take the token from `FILE`, and don't print it (default: a new one at each start)")
	flags.StringVar(&s.certFile, "tls-cert", "", "serve HTTPS with the certificate in the PEM `FILE`")
	flags.StringVar(&s.keyFile, "tls-key", "", "the PEM `FILE` with that certificate's key")
	flags.Func("proxy", "let the proxy at this IP `ADDRESS`, or in this network, connect without TLS; repeatable", func(text string) error {
		proxy, err := serve.ParseProxy(text)
		options.Proxies = append(options.Proxies, proxy)
		return err
	})
	flags.StringVar(&options.IdentityHeader, "identity-header", "", "let in whoever the proxy names in the header `NAME`, with no token")
	flags.Func("public-url", "the `URL` at which readers reach it, as through a proxy", func(text string) (err error) {
		options.PublicURL, err = parseServeURL(text)
		return err
	})
	flags.BoolVar(&options.MaskValues, "mask-values", false, "show the shapes of payloads and values, and the paths that changed, but no content")
	flags.DurationVar(&options.Timeout, "timeout", time.Minute, "how long a request may take")
	flags.IntVar(&options.AtOnce, "at-once", 8, "work on at most `N` questions at a time")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if options.Timeout <= 0 || options.AtOnce <= 0 {
			return usagef("--timeout and --at-once must be more than zero")
		}
		if err := s.readSecrets(); err != nil {
			return err
		}
		options.Log = service.start()
		return private.Drop(s.run(cmd.Context())) // standard error is its log
	}
	return cmd
}

func (s *serveCall) readSecrets() error {
	s.options.Token = rand.Text()
	if s.tokenFile != "" {
		token, err := disk.ReadText(s.tokenFile, math.MaxInt64)
		if err != nil {
			return err
		}
		s.options.Token = strings.TrimSpace(string(token))
	}
	if s.certFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(s.certFile, s.keyFile)
	s.options.Certificate = &certificate
	return err
}

func (s *serveCall) run(ctx context.Context) error {
	listener, err := s.options.Listen(s.address)
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.options.IsShortOfMemory = watchMemory(ctx)
	// Each question opens the source and starts the reducer, as a command does. So none
	// inherits another's hung reducer, or counts its bytes, and a timeout ends all its work.
	s.options.Ask = func(ctx context.Context, room string, work func(context.Context, *ask.Asker) error) error {
		reducers := s.reducers.of(room)
		return withAsker(ctx, s.from, reducers, func(ctx context.Context, asker *ask.Asker) error {
			asker.Shell.ReducerFlags, asker.Shell.ReducerWords = nil, reducers.publicWords()
			return work(ctx, asker)
		})
	}
	return s.from.with(ctx, func(src source.Source) error {
		s.from.lasting, _ = src.(*client.Client)
		return s.reducers.withAll(ctx, func(reducers map[string]reducer.Reducer) error {
			s.options.List, s.options.Annals = listerOf(src, reducers)
			fmt.Fprintln(s.app.Stdout, "ready", s.link(listener))
			return serve.New(s.options).Serve(ctx, listener)
		})
	})
}

// watchMemory keeps garbage from taking the heap to half of what serve may use, so that only its questions can.
func watchMemory(ctx context.Context) (isShort func() bool) {
	const most = 4 << 30
	memory := min(container.Memory(), most)
	if os.Getenv("GOGC") == "" {
		go bulk.KeepUnder(ctx, memory*3/8)
	}
	return func() bool { return bulk.HeapSize() > memory/2 }
}

// listerOf says where incidents come from: a cluster's sweepers and nodes, or else a sweep of our own.
func listerOf(src source.Source, reducers map[string]reducer.Reducer) (serve.Lister, *sweep.Annals) {
	annals := annalsOf(src)
	if annals == nil {
		return sweep.NewLocal(src, reducers).Survey, nil
	}
	return func(ctx context.Context) (sweep.Summary, error) { return annals.Survey(ctx, "") }, annals
}

// annalsOf returns nil for any source but a cluster.
func annalsOf(src source.Source) *sweep.Annals {
	nodes, isCluster := src.(*client.Client)
	if !isCluster {
		return nil
	}
	return sweep.NewAnnals(nodes)
}

// link leaves out a token that is meant to last, since a service's output is kept in logs.
func (s *serveCall) link(listener net.Listener) string {
	address := *listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	root := s.options.OwnRoot(address.String())
	if s.tokenFile != "" {
		return root
	}
	return root + "?token=" + s.options.Token
}
