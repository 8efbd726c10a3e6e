package rehearse

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	backupsPerAge     = 10
	backupIntervalMin = time.Second
	// stopTakes lets a write that was under way when its process was stopped reach the file.
	stopTakes = 10 * time.Millisecond
)

// backups are the old disks that a restore brings back. When it will strike is not
// known in advance, so they are taken all along, and dropped once they are too old.
type backups struct {
	fault   *fault
	dir     string
	cancel  context.CancelFunc
	stopped chan struct{}
	// taken is oldest first. After stop, its first is the one to restore.
	taken []time.Time
}

func (f *fault) keepBackups(ctx context.Context) *backups {
	ctx, cancel := context.WithCancel(ctx)
	b := &backups{fault: f, dir: filepath.Join(f.DataDir, fmt.Sprint("backups", f.index)), cancel: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(b.stopped)
		for more := true; more; more = await.Sleep(ctx, max(f.Age.Duration/backupsPerAge, backupIntervalMin)) {
			if err := b.take(); err != nil {
				f.problem("could not take a backup: %v", err)
			}
			b.dropTooOld()
		}
		b.dropTooOld()
	}()
	return b
}

func (b *backups) path(at time.Time, elements ...string) string {
	return filepath.Join(b.dir, fmt.Sprint(at.UnixMilli()), filepath.Join(elements...))
}

func (b *backups) take() (err error) {
	now := time.Now()
	b.taken = append(b.taken, now)
	for _, n := range b.fault.nodes {
		if b.fault.plan.MayStrike(b.fault.index, n.Index) {
			err = errors.Join(err, b.copyNode(n, now))
		}
	}
	return err
}

// copyNode stops the node for a moment, so that the copy is a state that its disk really had.
func (b *backups) copyNode(n *node, now time.Time) (err error) {
	n.holdDisk()
	defer n.releaseDisk()
	for _, p := range n.processes(b.fault.Part) {
		p.pause()
		defer p.resume()
	}
	// In virtual time nothing is really stopped. But nothing else runs at so odd an instant as this.
	time.Sleep(stopTakes + rand.N(time.Millisecond))
	for _, part := range homeParts(b.fault.Part) {
		for _, dir := range n.home.ChainDirs(part) {
			err = errors.Join(err, cloneTree(dir, b.copyOf(n, dir, now)))
		}
	}
	return err
}

func (b *backups) copyOf(n *node, dir string, taken time.Time) string {
	return b.path(taken, strconv.Itoa(n.Index), filepath.Base(dir))
}

func (b *backups) dropTooOld() {
	for len(b.taken) > 1 && time.Since(b.taken[1]) >= b.fault.Age.Duration {
		_ = os.RemoveAll(b.path(b.taken[0])) // What is left goes with the whole directory.
		b.taken = b.taken[1:]
	}
}

// stop and remove do nothing for a fault that keeps no backups.
func (b *backups) stop() {
	if b != nil {
		b.cancel()
		<-b.stopped
	}
}

func (b *backups) remove() {
	if b != nil {
		_ = os.RemoveAll(b.dir)
	}
}

func (b *backups) restore(n *node) error {
	for _, part := range homeParts(b.fault.Part) {
		for _, dir := range n.home.ChainDirs(part) {
			if err := errors.Join(os.RemoveAll(dir), cloneTree(b.copyOf(n, dir, b.taken[0]), dir)); err != nil {
				return err
			}
		}
	}
	b.fault.bit(n.Index, "milliseconds by which the disk went back", time.Since(b.taken[0]).Milliseconds())
	return nil
}
