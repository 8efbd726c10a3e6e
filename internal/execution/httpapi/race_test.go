//go:build race

package httpapi

// raceDetector doubles the stacks of goroutines.
const raceDetector = true
