package node_test

import (
	"context"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// fill gives every field one of a few values, which are real or at an edge.
func fill(v reflect.Value, field string, random *rand.Rand, epoch uint64) {
	numbers := []uint64{0, 1, 2, 30, 31, 5000, epoch, uint64(history.MaxPos), uint64(history.MaxPos) + 1, math.MaxInt64, math.MaxUint64}
	likely := random.IntN(8) > 0
	switch kind := v.Kind(); {
	case !v.CanSet():
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), v.Type().Field(i).Name, random, epoch)
		}
	case kind == reflect.Slice:
		v.Grow(3)
		v.SetLen([]int{1, 1, 0, 3}[random.IntN(4)])
		for i := range v.Len() {
			fill(v.Index(i), field, random, epoch)
		}
	case kind == reflect.Pointer && likely:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), field, random, epoch)
	case kind == reflect.String && likely:
		v.SetString(map[string]string{"Room": "r", "Rooms": "r", "": "r", "Replica": "a", "Replicas": "a", "From": "n1"}[field])
	case field == "Epoch" && likely:
		v.SetUint(epoch)
	case v.CanUint():
		v.SetUint(numbers[random.IntN(len(numbers))])
	case v.CanInt():
		v.SetInt(int64(numbers[random.IntN(len(numbers))]))
	}
}

// These decode, so only the node itself can refuse them.
func TestNonsensicalQuestionsDoNoHarm(t *testing.T) {
	questions := []struct {
		method  wire.Method
		request any
	}{
		{protocol.Head.Method, protocol.HeadRequest{}}, {protocol.Read.Method, []protocol.Part{}},
		{protocol.Checkpoint.Method, []protocol.Part{}}, {protocol.Seek.Method, protocol.SeekRequest{}},
		{protocol.Rooms.Method, protocol.RoomsRequest{}}, {protocol.Mark.Method, protocol.MarkRequest{}},
		{protocol.Follow, []protocol.FollowRequest{}}, {protocol.Compare.Method, protocol.CompareRequest{}},
		{protocol.Copy, protocol.CopyRequest{}}, {protocol.Fetch.Method, protocol.FetchRequest{}},
		{protocol.Floors.Method, []string{}}, {protocol.ListMarks.Method, []string{}},
		{protocol.Inventory.Method, protocol.Cursor{}}, {protocol.Hurry.Method, time.Duration(0)},
		{protocol.ReadShort.Method, []protocol.Part{}},
	}
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 20, "x")
		Check(r.hosts["n0"].node.Store().Flush(r.soon()))
		r.save(rec, "r", 21, 30, "x")
		random, epoch := rand.New(rand.NewPCG(1, 2)), Must(r.reader.Head(r.soon(), "r")).Logs[0].Epoch
		askers := []*wire.Peer{r.reader.Wire().Peer("n0"), r.client(r.hosts["n1"].config).Wire().Peer("n0")}
		for _, q := range questions {
			answered := 0
			for i := range 400 {
				request := reflect.New(reflect.TypeOf(q.request)).Elem()
				fill(request, "", random, epoch)
				ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
				if _, err := askers[i%2].Call(ctx, q.method, protocol.Encode(request.Interface())); err == nil {
					answered++
				} else if ctx.Err() != nil {
					r.Fatalf("no answer to %s %+v", q.method.Name, request)
				}
				cancel()
			}
			if answered == 0 {
				r.Errorf("every %s was refused", q.method.Name)
			}
		}
		r.awaitWhole()
		r.expect("r", "x1-30 live")
	})
}
