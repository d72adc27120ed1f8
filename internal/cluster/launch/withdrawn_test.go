package launch_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestAKeptSkipIsWithdrawnOnceItsEventComes(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 1})
	applies := func(replica string, seqs ...int) (lines string) {
		lines = fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{}},"time":"2020-01-01T00:00:00Z"}`+"\n", replica)
		for i, seq := range seqs {
			lines += fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,"id":"p:%d","payload":{"op":"add","key":"k%[3]d","n":1},"before":{"k%[3]d":null},"after":{"k%[3]d":{"count":1}},"time":"2020-01-01T00:00:00Z"}`+"\n", replica, i+2, seq)
		}
		return lines
	}
	run(t, 0, applies("a", 1, 2, 3)+applies("b", 1, 3), "record", "--complete", "--cluster", c.File)
	var name verdict.IncidentName
	eventually(t, "the skip is kept", func() bool {
		splits := survey(t, c, "r").Splits
		if len(splits) == 1 {
			name = splits[0].Name()
		}
		return len(splits) == 1 && splits[0].Kept != nil
	})

	run(t, 0, applies("b", 1, 3, 2), "record", "--complete", "--cluster", c.File)
	nodes := client.New(wire.NewClient(cluster.NewView(Must(cluster.Load(c.File))), wire.ClientOptions{}))
	defer nodes.Close()
	eventually(t, "it is neither listed nor kept", func() bool {
		kept, err := sweep.NewAnnals(nodes).Find(t.Context(), "r", name)
		return err == nil && kept == nil && len(survey(t, c, "r").Splits) == 0
	})
}
