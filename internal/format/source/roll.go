package source

import (
	"context"
	"errors"
	"fmt"
)

// ErrUnheard says that a recorder has gone silent, and may hold a run that no node knows.
var ErrUnheard = errors.New("a recorder has gone silent, and may hold records that no node has heard of")

// ErrCutOff is ErrUnheard for a recorder that neither answers nor was seen to end, and so may have gone on with any log since.
var ErrCutOff = fmt.Errorf("%w", ErrUnheard)

// RollCaller is a Source with recorders that it may not have heard from.
type RollCaller interface {
	// CallRoll returns once every recorder that the nodes know has saved what it had for a
	// room at the call, also in logs that are closed or don't exist. Or else it fails with ErrUnheard.
	CallRoll(ctx context.Context, room string) error
}
