package history

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestOriginsAreNumberedInOrderOfArrival(t *testing.T) {
	dice, origins, numbers := rand.New(rand.NewPCG(1, 1)), new(Origins), map[string]uint32{}
	for range 20_000 {
		name := strings.Repeat(strconv.Itoa(dice.IntN(2000)), dice.IntN(4))
		if _, known := numbers[name]; !known {
			numbers[name] = uint32(len(numbers))
		}
		id := ID{Origin: name, Seq: 7}
		if dot := origins.Dot(id); dot != (Dot{Origin: numbers[name], Seq: 7}) || origins.ID(dot) != id {
			t.Fatalf("%q is %v, want number %d", name, dot, numbers[name])
		}
	}
}
