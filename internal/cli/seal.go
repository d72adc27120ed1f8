package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/debug/render"
)

const sealWorkers = 64

func newSeal(app *App) *cobra.Command {
	var server bool
	cmd := &cobra.Command{
		Use:   "seal ROOM REPLICA",
		Short: "End the log of a recorder that is gone for good",
		Long: `A log whose recorder went silent without closing it makes its room refuse as
"unflushed". Seal ends it at its last saved position, so that verdicts cover what
was captured. It needs the admin's credential, and refuses if the recorder is alive.

If the server may come back, wait instead: its recorder sends what is left in its
spool when it starts again. Records that come after a seal are still saved, and undo
it. A sealed log can be continued.`,
		Example: `  splitpoint seal doc-42 eu-1 --cluster admin.json
  splitpoint seal doc-42 eu-1 --server --cluster admin.json`,
		Args: cobra.ExactArgs(2),
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&server, "server", false, "seal every log that this log's recorder left open, in all rooms")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer c.Close()
		if c.Wire().View().Config().Role&cluster.RoleAdmin == 0 {
			return fmt.Errorf("%q holds no admin's credential: give --cluster the cluster's admin.json", from.cluster)
		}
		s := &sealer{app: app, client: c}
		id := protocol.LogID{Room: args[0], Replica: args[1]}
		if server {
			return s.sealServer(cmd.Context(), id)
		}
		return s.seal(cmd.Context(), id)
	}
	return cmd
}

type sealer struct {
	app    *App
	client *client.Client
	output sync.Mutex
}

func (s *sealer) seal(ctx context.Context, id protocol.LogID) error {
	end, err := s.client.Seal(ctx, id)
	outcome := "sealed"
	if errors.Is(err, client.ErrClosed) {
		outcome, err = "already closed", nil
	}
	if err != nil {
		return fmt.Errorf("room %q, replica %q: %w", id.Room, id.Replica, err)
	}
	s.output.Lock()
	defer s.output.Unlock()
	_, err = fmt.Fprintf(s.app.Stdout, "room %s, replica %s: %s at position %d\n", render.Name(id.Room), render.Name(id.Replica), outcome, end)
	return err
}

// sealServer leaves the named log for last, so that a run that fails can be repeated.
func (s *sealer) sealServer(ctx context.Context, named protocol.LogID) error {
	logs, err := s.client.Logs(ctx, named.Room)
	if err != nil {
		return fmt.Errorf("room %q: %w", named.Room, err)
	}
	log := succession.Find(logs, named.Replica)
	if log == nil || len(log.Unsealed()) == 0 {
		return fmt.Errorf("room %q has no open log of replica %q, by which to tell the server", named.Room, named.Replica)
	}
	session := log.Unsealed()[0].Session
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(sealWorkers)
	for room, err := range s.client.Rooms(working) {
		if err != nil {
			return errors.Join(workers.Wait(), err)
		}
		workers.Go(func() error {
			replicas, err := s.client.OpenLogs(working, room, session)
			for _, replica := range replicas {
				if id := (protocol.LogID{Room: room, Replica: replica}); id != named {
					err = errors.Join(err, s.seal(working, id))
				}
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return s.seal(ctx, named)
}
