package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAnInterruptEndsABackupWhosePipeIsNotRead(t *testing.T) {
	dir := home.Home(t.TempDir())
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart)})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.Close(), home.WriteFile(dir.NetworkFile(), nil, 0o644)); err != nil {
		t.Fatal(err)
	}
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
			if code := Run(ctx, []string{"node", "backup", "-", "--home", string(dir)}, pipe, t.Output()); code != want {
				t.Errorf("stalled %t: exit code %d", stalled, code)
			}
		})
	}
}
