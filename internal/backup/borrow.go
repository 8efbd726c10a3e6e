package backup

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// hangUpGrace allows for an engine that stops, which removes its checkpoint first and hangs up afterwards.
const hangUpGrace = 3 * time.Second

// Borrowed is a store that a command may open.
type Borrowed struct {
	Dir string
	// Removed is for a disk.Config. It may take seconds, so ask only after a failure.
	Removed func() bool
}

// BorrowStore returns a store that the caller may open until it calls release: a checkpoint of a
// running engine's, or a stopped engine's own. A start of that engine waits meanwhile.
func BorrowStore(ctx context.Context, dir home.Home) (_ Borrowed, release func(), _ error) {
	h, stopped, err := lockOrCheckpoint(ctx, dir)
	return Borrowed{Dir: h.dir, Removed: func() bool { return !stopped && !await.Sleep(h.lost, hangUpGrace) }}, h.release, err
}

func lockOrCheckpoint(ctx context.Context, dir home.Home) (_ hold, stopped bool, _ error) {
	unlock, err := dir.Borrow(home.EnginePart)
	if err == nil || errors.Is(err, home.ErrOtherUser) {
		return hold{dir: dir.DataDir(home.EnginePart), lost: ctx, release: unlock}, true, err
	}
	h, err := holdCheckpoint(ctx, dir, enginePatience)
	return h, false, err
}
