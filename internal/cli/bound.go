package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// addBoundFlags gives cmd --since and --until.
func addBoundFlags(cmd *cobra.Command, since, until *verdict.Bound) {
	cmd.Flags().Var((*boundFlag)(since), "since", "start the range at `P`, an RFC 3339 time or REPLICA:POS")
	cmd.Flags().Var((*boundFlag)(until), "until", "end the range at `P`, an RFC 3339 time or REPLICA:POS")
}

// boundFlag is a verdict.Bound as a flag's value.
type boundFlag verdict.Bound

func (b *boundFlag) Type() string { return "P" }

func (b *boundFlag) Set(text string) error {
	bound, err := parseBound(text)
	*b = boundFlag(bound)
	return err
}

func (b *boundFlag) String() string { return verdict.Bound(*b).String() }

// parseBound reads a time or REPLICA:POS. A replica's name may hold colons.
func parseBound(text string) (verdict.Bound, error) {
	// RFC 3339 allows a lower-case t and z, which package time doesn't.
	if t, err := time.Parse(time.RFC3339, strings.ToUpper(text)); err == nil {
		// Records count nanoseconds in 64 bits, which reach from 1678 to 2262.
		if !time.Unix(0, t.UnixNano()).Equal(t) {
			return verdict.Bound{}, fmt.Errorf("the year %d is out of range", t.Year())
		}
		return verdict.Bound{Time: t}, nil
	}
	colon := strings.LastIndexByte(text, ':')
	pos, err := strconv.ParseUint(text[colon+1:], 10, 64)
	if colon <= 0 || err != nil || pos == 0 || pos > history.MaxPos {
		return verdict.Bound{}, errors.New("want a time such as 2026-03-01T02:55:00Z, or REPLICA:POS with POS from 1")
	}
	return verdict.Bound{Replica: text[:colon], Pos: history.Pos(pos)}, nil
}
