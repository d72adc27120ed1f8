package protocol

import (
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

func claimWithTags(tags history.Tags, revision uint32) Claim {
	return Claim{Epoch: 1, Jumps: ListTags(tags, revision)}
}

func TestTheNewestTagsStandInAnyOrder(t *testing.T) {
	long := history.Tags{"host": strings.Repeat("h", 300), "pod": "p"}
	for _, newest := range []history.Tags{{"arch": "arm64", "é": "\x00"}, long, nil} {
		old, later, seal := claimWithTags(history.Tags{"host": strings.Repeat("x", 99)}, 1), claimWithTags(newest, 2), Seal(1, 7, 0)
		merged := expect.Must(DecodeClaim(EncodeClaim(old.Merge(seal).Merge(later))))
		expect.Equal(t, "tags", merged.TagList().Tags(), newest)
		expect.Equal(t, "the other order", later.Merge(old).Merge(seal).Jumps, merged.Jumps)
		expect.Equal(t, "the seal", merged.SealCovers(7), true)
	}
}

func TestNoNodeKeepsTagsBelowTheirLevel(t *testing.T) {
	c := claimWithTags(history.Tags{"arch": "arm64"}, 1)
	expect.Equal(t, "a claim's", []int{len(c.ByRecorder(tagsLevel - 1).Jumps), len(c.ByRecorder(tagsLevel).Jumps)}, []int{0, 1})

	sent := OpenRequest{Logs: []Opening{{Tag: 2, Tags: c.TagList()}, {Tag: 4}, {Tag: 6, Tags: append(c.TagList(), Seal(1, 7, 0).Jumps...)}}}
	sent.CarryTags()
	var request OpenRequest
	expect.Check(Decode(Encode(sent), &request))
	request.HandOutTags(tagsLevel - 1)
	expect.Equal(t, "an opening's", len(request.Logs[0].Tags), 0)
	request.HandOutTags(tagsLevel)
	expect.Equal(t, "at their level, with nothing else", []TagList{request.Logs[0].Tags, request.Logs[1].Tags, request.Logs[2].Tags}, []TagList{c.TagList(), nil, c.TagList()})
}

func FuzzTagList(f *testing.F) {
	f.Add(ListTags(history.Tags{"a": "b"}, 1)[0].Prev[:])
	f.Fuzz(func(t *testing.T, text []byte) {
		piece := Jump{From: tagsMark}
		copy(piece.Prev[:], text)
		tags := TagList{piece}.Tags()
		expect.Equal(t, "listed again", ListTags(tags, 1).Tags(), tags)
	})
}
