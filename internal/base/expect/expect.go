// Package expect keeps tests short. They import it with a dot.
package expect

import (
	"reflect"
	"testing"
)

// Check panics at an error. Unlike a call of Fatal, that works on any goroutine.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Must is Check for a call that also returns a value.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

// Equal ends the test unless two values are deeply equal.
func Equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}
