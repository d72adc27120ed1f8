package cli

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// signing is a line of an event that stores its own id.
func signing(replica, id, stored string) string {
	return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"id":%q,"payload":0,"reducer":"v1","before":{"by":null},"after":{"by":%q}}`+"\n", replica, id, stored)
}

func TestAReducerCommandIsGivenAnIDAsItWasPadded(t *testing.T) {
	const signs = `sed -u 's/^{"id":\("[^"]*"\).*"build":"v1"}$/{"after":{"by":\1}}/'`
	for _, flags := range [][]string{nil, {"--exact-decimals"}} {
		healthy := captureOf(t, signing("a", "kim:0001", "kim:0001")+signing("b", "kim:0001", "kim:0001"), flags...)
		healthy.run("", 0, "agree", "bisect", "r", "--reducer-cmd", signs)
		healthy.run("", 0, "reproduced", "compare", "--reducer-cmd", signs)

		copied := captureOf(t, healthy.run("", 0, "", "cat", "r", "a")+signing("b", "kim:0001", "kim:1"))
		copied.run("", 1, "b misapplied", "bisect", "r", "--reducer-cmd", signs)
	}
}

func TestALineThatWasSavedWithNoMarkOfItsPaddingIsTheSameWhenGivenAgain(t *testing.T) {
	padded := signing("a", "kim:0001", "x") + signing("b", "kim:0001", "x")
	plain := strings.ReplaceAll(padded, "kim:0001", "kim:1")
	for _, order := range [][2]string{{plain, padded}, {padded, plain}, {padded, padded}} {
		c := captureOf(t, order[0])
		c.run(order[1], 0, "", "record")
		c.run("", 0, `"id":"kim:1"`, "cat", "r", "a")
	}
}

func TestAGoReducerIsGivenABuildWithNoMarkOfPadding(t *testing.T) {
	signs := reducer.Func("signs", func(event reducer.Event, state reducer.State) error {
		state.Set("by", []byte(strconv.Quote(event.Build+" "+event.ID.Padded(event.IDDigits))))
		return nil
	})
	captureOf(t, signing("a", "kim:0001", "v1 kim:0001")).ask(signs, 0, "reproduced", "compare")
}

func TestARecordWithNoMarkOfItsPaddingIsReproducedBesideOneThatHasIt(t *testing.T) {
	OpenBug(t, "padded-id-of-an-old-record-is-replayed-plain")
	const signs = `sed -u 's/^{"id":\("[^"]*"\).*/{"after":{"by":\1}}/'`
	c := captureOf(t, signing("a", "kim:1", "kim:0001")+signing("b", "kim:0001", "kim:0001")) // a's is as v0.6 saved it
	c.run("", 0, "reproduced", "compare", "--reducer-cmd", signs)
}

func TestAFixIsCheckedWithPaddedIDs(t *testing.T) {
	const fixed = `sed -u 's/^{"id":\("[^"]*"\),"payload":\("[a-z]*"\).*/{"after":{\2:\1}}/'`
	const broken = `sed -u 's/.*/{"after":{"by":"nobody"}}/'`
	var lines string
	for replica, by := range map[string]string{"a": "kim:0002", "b": "nobody"} {
		const line = `{"room":"r","replica":%q,"id":%q,"payload":%q,"before":{%[3]q:null},"after":{%[3]q:%q}}` + "\n"
		lines += fmt.Sprintf(line, replica, "kim:0001", "other", "kim:0001") + fmt.Sprintf(line, replica, "kim:0002", "by", by)
	}
	file := filepath.Join(t.TempDir(), "case")
	captureOf(t, lines).run("", 1, "b misapplied", "bisect", "r", "--reducer-cmd", fixed, "--case", file)
	capture{t, file}.run("", 0, "", "bisect", "--check-fix", "--reducer-cmd", fixed, "--broken-cmd", broken)
}
