package cli

import (
	"fmt"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/script"
)

func TestARoomThatHasWhollyExpiredIsNotWhole(t *testing.T) {
	room := script.NewRoom("a: p:1 x+1")
	for n := 2; n <= 16; n++ {
		room.Play(fmt.Sprintf("a: p:%d x+1", n))
	}
	room.Source().Expire("r", "a", 16)
	row := roomRow{Room: "r"}
	Check(row.fill(t.Context(), room.Source(), nil))
	Equal(t, "whole", row.Whole, false)
	Equal(t, "reasons", strings.Join(row.Reasons, " "), "expired")
}
