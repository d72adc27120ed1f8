package day_test

import (
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/pflag"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/table"
	"example.com/splitpoint/recorder"
)

func TestOnlyTheShardThatLacksARecordFails(t *testing.T) {
	t.Parallel()
	var options day.ShardOptions
	flags := pflag.NewFlagSet("", pflag.PanicOnError)
	options.AddShardFlags(flags)
	Check(flags.Parse(strings.Fields("--shards 2 --scale 0.002 --rate 250000 --servers 8000 --sick 0 --storm 0 --pages 0 --warm-up 1s --duration 4s --patience 3m")))
	options.Program, options.Registry, options.Table = []string{os.Args[0], "bench", "objects"}, true, table.New()
	Check(options.Validate())
	running := Must(launch.Start(t.Context(), launch.Options{Dir: t.TempDir(), Sweepers: 1, Program: options.Program}))
	defer running.Stop()
	nodes := Must(client.Load(running.File))
	defer nodes.Close()

	var shards [2]*day.Shard
	var sending sync.WaitGroup
	for i, src := range []source.Source{nodes, forgetful{nodes}} {
		mine := options
		mine.Shard = i
		cluster := Must(bench.NewCluster(recorder.Options{Cluster: running.File, Spool: t.TempDir()}, src))
		sending.Go(func() { shards[i] = Must(day.RunShard(t.Context(), mine, cluster, nil, io.Discard)) })
	}
	sending.Wait()
	if sound := shards[0]; sound.Err() != nil || sound.ReadBack.Records == 0 || len(sound.Course.Acks) == 0 {
		t.Errorf("the sound shard read back %+v: %v", sound.ReadBack, sound.Err())
	}
	if lacking := shards[1]; lacking.Err() == nil || lacking.ReadBack.Faults < 60 {
		t.Errorf("60 rooms have lost a record, and reading back found %+v", lacking.ReadBack)
	}
}
