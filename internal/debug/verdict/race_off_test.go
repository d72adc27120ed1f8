//go:build !race

package verdict_test

const underRaceDetector = false
