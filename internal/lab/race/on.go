//go:build race

package race

// Detector is true under -race.
const Detector = true
