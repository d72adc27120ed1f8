package history_test

import (
	"math/rand/v2"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

func TestAChainerLinksAsSHA256Does(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var chainer history.Chainer
	var chain history.ChainHash
	for range 1000 {
		var body history.BodyHash
		pos, time := history.Pos(random.Uint64()), make([]byte, random.Uint64()%10)
		Must(random.Read(body[:]))
		Must(random.Read(time))
		want := chain.Link(pos, body, time)
		chain = chainer.Link(chain, pos, body, time)
		Equal(t, "the link", chain, want)
	}
}
