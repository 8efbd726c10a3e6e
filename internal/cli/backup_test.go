package cli

import (
	"context"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAnInterruptEndsABackupWhosePipeIsNotRead(t *testing.T) {
	enterHome(t, "")
	for stalled, want := range map[bool]int{false: 0, true: exitFailed} {
		race.Bubble(t, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			pipe := writerFunc(func(p []byte) (int, error) {
				if stalled {
					interrupt()
					<-t.Context().Done()
				}
				return len(p), nil
			})
			if code := Run(ctx, []string{"node", "backup", "-", "--home", "h"}, pipe, t.Output()); code != want {
				t.Errorf("stalled %t: exit code %d", stalled, code)
			}
		})
	}
}
