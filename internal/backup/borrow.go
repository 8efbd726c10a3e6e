package backup

import (
	"context"
	"errors"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// BorrowStore returns the folder of a store that the caller may open until it calls release: a checkpoint of a
// running engine's, or a stopped engine's own. A start of that engine waits meanwhile.
func BorrowStore(ctx context.Context, dir home.Home) (path string, release func(), _ error) {
	h, _, err := lockOrCheckpoint(ctx, dir)
	return h.dir, h.release, err
}

func lockOrCheckpoint(ctx context.Context, dir home.Home) (_ hold, stopped bool, _ error) {
	unlock, err := dir.Borrow(home.EnginePart)
	if err == nil || errors.Is(err, home.ErrOtherUser) {
		return hold{dir: dir.DataDir(home.EnginePart), lost: ctx, release: unlock}, true, err
	}
	h, err := holdCheckpoint(ctx, dir, enginePatience)
	return h, false, err
}
