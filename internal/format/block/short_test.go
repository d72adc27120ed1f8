package block_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/short"
)

// shortBlock holds two replicas' logs, which share most bodies.
func shortBlock(length int) ([]byte, []*packtest.Log) {
	logs := []*packtest.Log{packtest.NewKeyedLog("r", "a", 1, length), packtest.NewKeyedLog("r", "b", 1, length)}
	return Must(new(packtest.Shelver).Block("r", []history.Span{logs[0].Span(1, 1, logs[0].End()), logs[1].Span(1, 1, logs[1].End())})), logs
}

func TestAShortBlockGivesRecordsOnlyThroughASpeller(t *testing.T) {
	encoded, logs := shortBlock(1200)
	b := Must(block.Open(encoded))
	_, err := b.Spans()
	Equal(t, "refused", []bool{errors.Is(err, block.ErrShort), errors.Is(new(block.Outline).Read(b, nil), block.ErrShort)}, []bool{true, true})
	Equal(t, "restores", b.Extents[1].Restores, []history.Pos{500, 1000})
	var speller short.Speller
	batch := Must(b.Batch())
	for i, l := range logs {
		sound := speller.Spell(batch, &batch.Spans[i], short.Values{}.Get)
		Equal(t, "parts and records", []int{len(sound), len(sound[0].Records)}, []int{1, 1200})
		Equal(t, "checkpoints", sound[0].Checkpoints, l.Span(1, 1, 1200).Checkpoints)
		Check(l.Check(&sound[0]))
	}
}

func TestABlockToKeepIsSmallerAndHoldsTheSame(t *testing.T) {
	encoded, _ := shortBlock(1200)
	want := Must(Must(block.Open(encoded)).Batch())
	kept := Must(block.AppendShortToKeep(nil, "r", want))
	got := Must(Must(block.Open(kept)).Batch())
	Equal(t, "it is smaller", len(kept) < len(encoded), true)
	Equal(t, "bodies", got.Bodies, want.Bodies)
	Equal(t, "spans", got.Spans, want.Spans)
}

func FuzzShortBlock(f *testing.F) {
	for _, length := range []int{1, 3, 70} {
		encoded, _ := shortBlock(length)
		f.Add(encoded[:len(encoded)-4])
		kept := Must(block.AppendShortToKeep(nil, "r", Must(Must(block.Open(encoded)).Batch())))
		f.Add(kept[:len(kept)-4])
	}
	f.Fuzz(func(t *testing.T, unsummed []byte) {
		b, err := block.Open(binary.LittleEndian.AppendUint32(unsummed, crc32.Checksum(unsummed, crc32.MakeTable(crc32.Castagnoli))))
		if err != nil {
			return
		}
		b.Weight()
		batch, err := b.Batch()
		if o := new(block.Outline); err == nil && o.ReadShort(batch, batch.Spans, noneLeft) == nil {
			describe(o)
		}
		for i := 0; err == nil && i < len(batch.Spans); i++ {
			var lacking short.LookBack
			lacking.Need(batch, batch.Spans[i].Records, nil)
			lacking.Earlier(batch, batch.Spans[0].Records)
			left := short.Values{}
			lacking.Finish(left)
			Check(block.VerifySpans(new(short.Speller).Spell(batch, &batch.Spans[i], left.Get)))
		}
	})
}

func noneLeft(int, uint64) ([]byte, uint64) { return nil, 0 }

// describe spells an outline out, so that two can be compared whatever their texts' numbers.
func describe(o *block.Outline) (lines []string) {
	uses := o.Uses
	for _, cell := range o.Cells {
		e := &o.Events[cell]
		line := fmt.Sprint(e.OutlineDot, o.ParentsOf(e), string(o.Bytes(e.Payload)))
		for _, id := range o.KeysOf(e) {
			k, use := o.Keys[id], uses[0]
			line += fmt.Sprint(id, k.Name, k.Hash, k.Spans, k.Found, string(o.Bytes(use.Before)), o.Hash(use.Before), string(o.Bytes(use.After)), o.Hash(use.After))
			uses = uses[1:]
		}
		lines = append(lines, line)
	}
	return append(lines, fmt.Sprint(o.Origins, o.Extras))
}

func TestAnOutlineOfABatchIsThatOfItsRecords(t *testing.T) {
	encoded, _ := shortBlock(1200)
	batch, speller := Must(Must(block.Open(encoded)).Batch()), new(short.Speller)
	var spans []history.Span
	for i := range batch.Spans {
		spans = append(spans, speller.Spell(batch, &batch.Spans[i], short.Values{}.Get)...)
	}
	var got, want block.Outline
	Check(got.ReadShort(batch, batch.Spans, noneLeft))
	Check(want.Read(Must(block.Open(Must(block.Append(nil, "r", spans)))), nil))
	Equal(t, "outline", describe(&got), describe(&want))
}
