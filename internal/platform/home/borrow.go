package home

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/gofrs/flock"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// A part holds its lock exclusively. A command that borrows a stopped part's store takes the lock in the same way, which
// keeps other borrowers out, and then turns it into a shared one. So whoever is kept out can tell a holder that will
// finish from one that will stay.

const (
	lockInterval = 50 * time.Millisecond
	// lockTries outlasts the moment for which a borrower's lock is still exclusive.
	lockTries = 40
)

// LockToRun is [Home.Lock] for a part that is starting. It waits while a command has borrowed the store, until ctx ends.
func (h Home) LockToRun(ctx context.Context, part Part, log *slog.Logger) (release func(), err error) {
	for tries, said := 0, false; ; {
		if release, err = h.Lock(part); !errors.Is(err, ErrInUse) {
			return release, err
		}
		if h.isBorrowed(part) {
			if !said {
				log.Info("waiting for a backup or an export to let go of the store", "store", h.DataDir(part))
			}
			tries, said = 0, true
		} else if tries++; tries == lockTries {
			return nil, err
		}
		if !await.Sleep(ctx, lockInterval) {
			return nil, ctx.Err()
		}
	}
}

// Borrow is [Home.Lock] for a command that uses a stopped part's store for a while. A start waits for it.
func (h Home) Borrow(part Part) (release func(), _ error) {
	lock, err := h.lockFile(string(part), h.inUse(part))
	if err != nil {
		return nil, err
	}
	if held, err := lock.TryRLock(); !held {
		return nil, errors.Join(h.inUse(part), err, lock.Unlock())
	}
	return func() { _ = lock.Unlock() }, nil
}

func (h Home) isBorrowed(part Part) bool {
	lock := flock.New(h.path(string(part) + ".lock"))
	shared, _ := lock.TryRLock()
	_ = lock.Unlock()
	return shared
}

// ErrInUse means that another process holds a lock.
var ErrInUse = errors.New("in use")

func (h Home) inUse(part Part) error {
	return fmt.Errorf("home %s is %w by another %s process; stop that one, or use another --home", h, ErrInUse, part)
}
