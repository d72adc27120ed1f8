package labcli

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the driver "pgx"
	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/registry/postgres"
)

// benchShardCall is one run of bench shard.
type benchShardCall struct {
	app                       *cli.App
	shard                     day.ShardOptions
	recorders                 recorder.Options
	cluster, listen, database string
	begin                     int64
}

func newBenchShard(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shard",
		Short: "Offer one machine's share of the day to a running cluster, and print what it saw as JSON",
		Long: `Counts and rates are those of the whole day, and all recorders are real. The
scripts in bench/machines run a shard on each sender, and sum their results up.`,
		Example: "  splitpoint-lab bench shard --cluster cluster.json --shards 8 --shard 0 --begin $(date -d '1 minute' +%s)",
		Args:    cobra.NoArgs,
	}
	b, flags := &benchShardCall{app: app}, cmd.Flags()
	b.shard.AddShardFlags(flags)
	addBenchRecorderFlags(cmd, &b.recorders)
	flags.Lookup("spool-bytes").Usage = "the limit of each recorder's spool; at the limit the day ends"
	// The environment's cluster is likely a real one, so it is no default here.
	flags.StringVar(&b.cluster, "cluster", "", "the `FILE` that describes the cluster")
	flags.StringVar(&b.shard.AskWith, "ask-with", "", "the cluster `FILE` of the questions, so that the nodes' profiles tell them from recording")
	flags.StringVar(&b.listen, "listen", "", "take the sweepers' posts at `HOST:PORT`, without authentication")
	flags.StringVar(&b.database, "registry", "", "the `URL` of the PostgreSQL database that is all shards' registry")
	flags.Int64Var(&b.begin, "begin", 0, "when the warm-up begins in all shards, in Unix seconds (default: once the rooms are loaded)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return b.run(cmd.Context()) }
	return cmd
}

func (b *benchShardCall) run(ctx context.Context) (err error) {
	if b.cluster == "" {
		return cli.Usagef("give --cluster")
	}
	if b.begin != 0 {
		b.shard.Begin = time.Unix(b.begin, 0)
	}
	if err := b.shard.Validate(); err != nil {
		return cli.UsageError(err)
	}
	if b.shard.Program, err = programWith(objects.Reducer.Name()); err != nil {
		return err
	}
	if b.database != "" {
		const connections = 16
		db, err := sql.Open("pgx", b.database)
		if err != nil {
			return err
		}
		defer db.Close()
		db.SetMaxOpenConns(connections)
		db.SetMaxIdleConns(connections)
		b.shard.Table, b.shard.Registry = postgres.New(db), true
	}
	var posts *fleet.Posts
	if b.listen != "" {
		if posts, err = fleet.ListenForPosts(b.listen); err != nil {
			return err
		}
		defer posts.Close()
	}
	return withBenchCluster(ctx, b.cluster, b.recorders, func(cluster *bench.Cluster) error {
		shard, err := day.RunShard(ctx, b.shard, cluster, posts, b.app.Stderr)
		if err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(b.app.Stdout).Encode(shard), shard.Err())
	})
}
