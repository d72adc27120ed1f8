// Package slot is where package recorder leaves what it doesn't export, for package hook.
// The functions have no types here, since those are the recorder's, which imports this package.
package slot

// Open starts a recorder with any input and destination. Inner returns a recorder's pump.Recorder, and InnerLog a log's pump.Log.
var Open, Inner, InnerLog any
