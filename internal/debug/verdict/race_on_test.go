//go:build race

package verdict_test

// The race detector takes ten times the CPU, so limits on time hold only without it.
const underRaceDetector = true
