package fleet

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestMergedShardsHaveTheFiguresOfOneDay(t *testing.T) {
	random, start := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	var all answers
	for range 900 {
		all = append(all, &answer{
			question: question{Topic: pick(random, topics)}, period: period{start, start.Add(between(random, 0, time.Second))},
			Args: pick(random, [][]string{nil, {"bisect"}}), Rooms: pick(random, allRooms), Grade: pick(random, []Grade{Right, Wrong, Refused, Failed}),
		})
	}
	var shards []*Figures
	for some := range slices.Chunk(all, 400) {
		shard := new(Figures)
		Check(json.Unmarshal(Must(json.Marshal(Figures{Answers: withoutEvidence(some)})), shard))
		shards = append(shards, shard)
	}
	want := new(Figures)
	want.addAnswers(all)
	if got := Merge(shards); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got.Targets, want.Targets)
	}
}
