package rehearse

import (
	"context"
	"strings"
	"testing"
)

func TestALullIsNotTakenForAQuietMachine(t *testing.T) {
	speeds := []float64{0.3, 1, 0.5, 0.9, 1.2, 0.1}
	err := awaitQuiet(t.Context(), func() (speed float64) {
		speed, speeds = speeds[0], speeds[1:]
		return speed
	})
	if err != nil || len(speeds) != 1 {
		t.Fatalf("it returned %v with the seconds %v still to come", err, speeds)
	}
}

func TestTheWaitForAQuietMachineIsBounded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := awaitQuiet(ctx, func() float64 { return 0.25 }); err == nil || !strings.Contains(err.Error(), "0.25") {
		t.Fatalf("got %v", err)
	}
}
