package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
)

const maxMessageBytes = 32 << 20

func serverName(index int) string { return fmt.Sprintf("node-%d", index+1) }

// runServer runs one of the servers until the context ends. Each takes clients
// on its address in servers, and other servers on its address in routes.
func runServer(ctx context.Context, dir, listen string, index int, servers, routes []string) error {
	if index < 0 || index >= len(servers) || len(routes) != len(servers) {
		return errors.New("give an address and a route for each server, and this one's index among them")
	}
	host, port, hostErr := splitAddress(servers[index])
	routeHost, routePort, routeErr := splitAddress(routes[index])
	folder := filepath.Join(dir, serverName(index))
	if err := errors.Join(hostErr, routeErr, os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	options := &server.Options{
		ServerName: serverName(index), Host: cmp.Or(listen, host), Port: port, NoSigs: true,
		Cluster:   server.ClusterOpts{Name: "peer", Host: cmp.Or(listen, routeHost), Port: routePort, Advertise: routes[index], NoAdvertise: true},
		JetStream: true, StoreDir: filepath.Join(folder, "data"),
		SyncAlways: true, // without it an acknowledgement promises nothing after a power loss
		MaxPayload: maxMessageBytes, MaxPending: 8 * maxMessageBytes,
	}
	for _, route := range routes {
		options.Routes = append(options.Routes, &url.URL{Scheme: "nats", Host: route})
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(folder, "pid"), []byte(strconv.Itoa(os.Getpid())), 0o600); err != nil {
		return err
	}
	s.Start()
	defer s.Shutdown()
	if !s.ReadyForConnections(time.Minute) {
		return fmt.Errorf("%s did not start on %s and %s", serverName(index), servers[index], routes[index])
	}
	for wait.For(ctx, 50*time.Millisecond) == nil {
		if s.Healthz(nil).StatusCode == http.StatusOK { // it has a leader, and its streams have caught up
			fmt.Println("ready")
			break
		}
	}
	<-ctx.Done()
	return nil
}

func splitAddress(address string) (string, int, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, err
	}
	port, err := strconv.Atoi(portText)
	return host, port, err
}

// startServers runs each server in a process of its own, on free loopback ports, and on its cores if
// any are given. The caller must kill the processes, also after an error.
func startServers(dir string, count int, cores []string) (servers []string, running []*launch.Process, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	addresses, err := launch.FreeAddrs(2 * count)
	if err != nil {
		return nil, nil, err
	}
	servers, routes := addresses[:count], addresses[count:]
	for index := range count {
		p := launch.NewProcess(filepath.Join(dir, serverName(index)), program, "server", "--dir", dir, "--index", strconv.Itoa(index),
			"--servers", strings.Join(servers, ","), "--routes", strings.Join(routes, ","))
		if cores != nil {
			p.Cores = cores[index]
		}
		running, err = append(running, p), cmp.Or(err, p.Start())
	}
	return servers, running, err
}
