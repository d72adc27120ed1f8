// Package private keeps captured data out of logs. What a reducer says when it
// fails often quotes a payload or a value, so errors carry it apart from their
// text, and only a command that someone runs on that room shows it.
package private

import "errors"

// Error is an error whose text leaves its cause out.
type Error struct {
	Summary string // holds no payload and no value
	Cause   error
}

func (e *Error) Error() string { return e.Summary }
func (e *Error) Unwrap() error { return e.Cause }

// Hide puts summary in the place of an error's text, unless that is private already.
func Hide(summary string, cause error) error {
	if _, hidden := cause.(*Error); hidden { //nolint:errorlint // a wrapper may have added to the text
		return cause
	}
	return &Error{summary, cause}
}

// Drop returns an error that has nothing to Reveal.
func Drop(err error) error {
	if errors.As(err, new(*Error)) {
		return errors.New(err.Error())
	}
	return err
}

// Reveal returns an error's text, followed by what that leaves out.
func Reveal(err error) string {
	if hidden, ok := errors.AsType[*Error](err); ok && hidden.Cause != nil {
		return err.Error() + ": " + Reveal(hidden.Cause)
	}
	return err.Error()
}
