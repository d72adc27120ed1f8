package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/render"
)

func newSeal(app *App) *cobra.Command {
	var server, dryRun bool
	var silentFor time.Duration
	cmd := &cobra.Command{
		Use:   "seal {ROOM REPLICA | --silent-for TIME}",
		Short: "End the log of a recorder that is gone for good",
		Long: `A log whose recorder went silent without closing it makes its room refuse as
"unflushed". Seal ends it at its last saved position, which leaves a gap that
narrower questions avoid. It needs an operator's credential, and refuses if the recorder is alive.

If the server is only cut off, or will start again with its spool, wait first: its
recorder sends what is left. A server that crashed behind "record" needs a seal even then.
A later record or vouch of the sealed recorder undoes the seal. A sealed log can be continued.

A silent recorder may also hold a log that no node has heard of, so some answers about
other rooms wait for it. Sealing one of its logs ends that, and so does --silent-for if it has none.
That also gives up a registry that no server can read, and spares its servers until the next seal.
Reports then list where such a log may be lost. "admin set --seal-after" has the nodes seal by themselves.`,
		Example: `  splitpoint seal --silent-for 1h --dry-run --cluster operator.json
  splitpoint seal --silent-for 1h --cluster operator.json
  splitpoint seal doc-42 eu-1 --server --cluster operator.json`,
	}
	from := addClusterFlag(cmd)
	cmd.Flags().BoolVar(&server, "server", false, "seal every log that this log's recorder left open, in all rooms")
	cmd.Flags().Func("silent-for", "show and seal every log whose recorder has been silent for over `TIME`, such as 30m or 2d", func(text string) (err error) {
		silentFor, err = parseDays(text)
		return err
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "with --silent-for, only show them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if named := len(args) == 2 && silentFor == 0 && !dryRun; !named && (len(args) > 0 || silentFor == 0 || server) {
			return usagef("give either ROOM REPLICA [--server], or --silent-for TIME [--dry-run]")
		}
		c, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer c.Close()
		if c.Wire().View().Config().Role&(cluster.RoleOperator|cluster.RoleAdmin) == 0 && !dryRun {
			return fmt.Errorf("%q holds no operator's credential: give --cluster the cluster's operator.json or admin.json", from.cluster)
		}
		s := &sealer{app: app, client: c}
		if silentFor > 0 {
			return s.sealSilent(cmd.Context(), silentFor, dryRun)
		}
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
	return s.tellSealed(id, end, err)
}

func (s *sealer) tellSealed(id protocol.LogID, end history.Pos, err error) error {
	outcome := "sealed"
	if errors.Is(err, client.ErrClosed) {
		outcome, err = "already closed", nil
	}
	if err != nil {
		return fmt.Errorf("room %q, replica %q: %w", id.Room, id.Replica, err)
	}
	return s.tell(id, fmt.Sprintf("%s at position %d", outcome, end))
}

func (s *sealer) tell(id protocol.LogID, outcome string) error {
	s.output.Lock()
	defer s.output.Unlock()
	_, err := fmt.Fprintf(s.app.Stdout, "room %s, replica %s: %s\n", render.Name(id.Room), render.Name(id.Replica), outcome)
	return err
}

// sealSilent passes over a recorder that comes back meanwhile.
func (s *sealer) sealSilent(ctx context.Context, longerThan time.Duration, dryRun bool) error {
	gone, err := s.client.FindGone(ctx, longerThan)
	if err != nil {
		return err
	}
	if gone.Empty() {
		_, err := fmt.Fprintf(s.app.Stdout, "no log has been silent for over %v\n", longerThan)
		return err
	}
	if err := printSilent(s.app.Stdout, silentRecorders(gone.Logs, s.client.Names(ctx, gone.Logs), gone.Recorders...)); err != nil {
		return err
	}
	outcome := "are no longer"
	if dryRun {
		outcome = "would no longer be"
		for _, id := range gone.LogIDs() {
			err = cmp.Or(err, s.tell(id, "would be sealed"))
		}
	} else {
		err = s.client.SealGone(ctx, gone, func(id protocol.LogID, end history.Pos, err error) error {
			if errors.Is(err, client.ErrAlive) {
				return s.tell(id, "left open, since its recorder is back")
			}
			return s.tellSealed(id, end, err)
		})
	}
	if err == nil && len(gone.Recorders) > 0 {
		_, err = fmt.Fprintf(s.app.Stdout, "recorders that %s waited for: %d\n", outcome, len(gone.Recorders))
	}
	return cmp.Or(err, gone.Spared())
}

// sealServer leaves the named log for last, so that a run that fails can be repeated.
func (s *sealer) sealServer(ctx context.Context, named protocol.LogID) error {
	session, err := s.client.LastGone(ctx, named)
	switch {
	case errors.Is(err, client.ErrClosed):
		return fmt.Errorf("room %q has no open log of replica %q, by which to tell the server", named.Room, named.Replica)
	case err != nil:
		return fmt.Errorf("room %q, replica %q: %w", named.Room, named.Replica, err)
	case session == protocol.Session{}: // all that came open from a spool have this one
		return s.seal(ctx, named)
	}
	var others client.Gone
	var listing sync.Mutex
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(client.SealWorkers)
	for room, err := range s.client.Rooms(working) {
		if err != nil {
			return errors.Join(workers.Wait(), err)
		}
		workers.Go(func() error {
			replicas, err := s.client.OpenLogs(working, room, session)
			listing.Lock()
			defer listing.Unlock()
			for _, replica := range replicas {
				if id := (protocol.LogID{Room: room, Replica: replica}); id != named {
					others.Logs = append(others.Logs, protocol.SilentLog{Log: id, Session: session})
				}
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	if err := s.client.SealGone(ctx, &others, s.tellSealed); err != nil {
		return err
	}
	return s.seal(ctx, named)
}
