package client

import (
	"runtime"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestMain(m *testing.M) {
	if race.Detector {
		runtime.GOMAXPROCS(1) // Package race says why.
	}
	m.Run()
}
