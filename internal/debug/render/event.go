package render

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/inspect"
)

var fates = map[inspect.Fate]string{
	inspect.NotApplied: "has not applied it",
	inspect.Inherited:  "has it from a snapshot, or from history that is no longer saved",
	inspect.Unknown:    "may have applied it in a missing range",
}

// Absence says why a replica has no record of an event. It follows the replica's name.
func Absence(fate inspect.Fate) string { return fates[fate] }

// Event writes an event, and then its outcome on each replica.
func Event(w io.Writer, event *inspect.Event) error {
	var text bytes.Buffer
	out := Table(&text)
	fmt.Fprintf(out, "event %s\n", eventName(&event.ID))
	var first *inspect.Application
	if i := slices.IndexFunc(event.Outcomes, func(o inspect.Outcome) bool { return o.Application != nil }); i >= 0 {
		first = event.Outcomes[i].Application
		fmt.Fprintf(out, "  parents\t%s\n  payload\t%s\n", EventNames(first.Parents), Value(first.Payload, pageWidth))
	}
	for _, o := range event.Outcomes {
		if o.Application == nil {
			fmt.Fprintf(out, "\n%s %s\n", Name(o.Replica), Absence(o.Fate))
			continue
		}
		verb := "applied it"
		if o.Repeat {
			verb += " AGAIN"
		}
		fmt.Fprintf(out, "\n%s %s at position %d, %s, with build %s\n", Name(o.Replica), verb, o.Pos, o.Time.Format(time.RFC3339Nano), Name(o.Build))
		if !slices.Equal(o.Parents, first.Parents) {
			fmt.Fprintf(out, "  OTHER PARENTS\t%s\n", EventNames(o.Parents))
		}
		if !bytes.Equal(o.Payload, first.Payload) {
			_, other := Contrast(first.Payload, o.Payload, TextWidth)
			fmt.Fprintf(out, "  OTHER PAYLOAD\t%s\n", other)
		}
		if !o.Replayed && !o.Reproduced {
			fmt.Fprintln(out, "  NOT REPLAYED: the reducer rejects the event, or the state before it is unknown")
		}
		for _, key := range o.Keys {
			before, after := Contrast(key.Before, key.After, TextWidth)
			fmt.Fprintf(out, "  key %s\n    before\t%s\n    after\t%s\n", Name(key.Key), before, after)
			if o.Replayed && !bytes.Equal(key.After, key.Replayed) {
				_, replayed := Contrast(key.After, key.Replayed, TextWidth)
				fmt.Fprintf(out, "    expected\t%s\t<- the reducer gives another outcome\n", replayed)
			}
		}
		fmt.Fprintf(out, "  state hash %s\n", o.Hash)
	}
	out.Flush()
	_, err := text.WriteTo(w)
	return err
}
