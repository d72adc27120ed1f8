package block

import (
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// The checkpoints of all spans form one section, since their cuts are alike.
// Each is a length and then history.Checkpoint's own encoding.
func (c *compressor) appendCheckpoints(b []byte, spans int, of func(span int) []history.Checkpoint) []byte {
	var plain, one []byte
	for i := range spans {
		for _, checkpoint := range of(i) {
			one, _ = checkpoint.AppendBinary(one[:0])
			plain = field.Text(plain, one)
		}
	}
	return c.appendSection(b, plain, anyText)
}

func (b *Block) readCheckpoints() ([][]history.Checkpoint, error) {
	plain, err := b.checkpoints.expand(nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	in := field.NewReader(plain)
	checkpoints := make([][]history.Checkpoint, len(b.Extents))
	for i := range b.Extents {
		for _, pos := range b.Extents[i].Checkpoints {
			var c history.Checkpoint
			if c.UnmarshalBinary(in.Bytes()) != nil || c.Pos != pos {
				return nil, fmt.Errorf("%w: malformed checkpoint", ErrDamaged)
			}
			checkpoints[i] = append(checkpoints[i], c)
		}
	}
	return checkpoints, nil
}
