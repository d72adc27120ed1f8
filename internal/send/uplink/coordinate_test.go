package uplink

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/wire"
)

func TestARoomOutsideThePrefixIsDeniedToTheRecorderToo(t *testing.T) {
	refused := `permission denied: this credential is only for rooms that start with "acme/"`
	Equal(t, "a denial", errors.Is(refusalError(refused), wire.ErrDenied), true)
	Equal(t, "another refusal", errors.Is(refusalError("malformed"), wire.ErrDenied), false)
}
