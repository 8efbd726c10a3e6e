package faulty

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// A guest that is to crash does so within this many changes to its disk.
	fuseChangesMax = 12
	// stopWithin is far more than a node takes to stop once all its sockets are closed.
	stopWithin = time.Minute
)

// GuestConfig describes a [Guest].
type GuestConfig struct {
	Home    home.Home
	Part    home.Part
	Sockets sockets.Network
	// Unplug must close the sockets for good.
	Unplug func()
	// CrashWithin is the longest that it may go on after it is killed, or loses its power.
	CrashWithin time.Duration
	Orders      []Order
	OnEvidence  func(Evidence)
	Log         io.Writer
	// WrapEngine, unless nil, stands between a consensus process and its engine.
	WrapEngine func(engineapi.Engine) engineapi.Engine
}

// A Guest is a faulty process that runs as goroutines of this one.
//
// Goroutines cannot be killed, so a crash is staged. The guest is unplugged, and its chain data is
// copied as it then stands. It is asked to stop, and whatever it does while stopping is undone by
// putting the copy back. To everyone else it died at the moment of the copy.
//
// In virtual time computing takes no time, so a crash at a given time would always find the guest idle.
// It therefore waits a little for the guest to be busy, and comes between two changes to its disk.
type Guest struct {
	config GuestConfig
	process
	stop context.CancelFunc
	// fuse is how many changes to the disk are left, or negative while no crash is due.
	fuse  atomic.Int64
	dead  atomic.Bool
	ended chan error

	crashing      sync.Once
	copyErr       error
	signatureSize int64
	signingRecord []byte
}

// StartGuest runs one part of a node until it is killed, or stops by itself.
func StartGuest(config GuestConfig) *Guest {
	ctx, stop := context.WithCancel(context.Background())
	g := &Guest{config: config, stop: stop, ended: make(chan error, 1)}
	g.fuse.Store(-1)
	g.process = process{
		home: config.Home, part: config.Part, sockets: config.Sockets, logs: guestLog{g}, wrapEngine: config.WrapEngine,
		orders: newOrders(config.Orders, func(e Evidence) {
			if !g.dead.Load() {
				config.OnEvidence(e)
			}
		}),
		disk: newBadDisk(g.beforeWrite),
	}
	g.disk.syncsNothing, g.disk.beforeChange = true, g.burnFuse
	go func() {
		err := g.run(ctx)
		if g.dead.Load() {
			err = nil // Losing every socket at once is an error to it.
		} else {
			_, _ = fmt.Fprintln(config.Log, "the process ended:", err)
		}
		g.crash()
		g.ended <- err
	}()
	return g
}

// Order replaces the orders in force.
func (g *Guest) Order(orders []Order) {
	if g.orders.replace(orders); g.orders.has(scenario.PowerLoss) {
		g.Kill()
	}
}

// Kill has the guest crash soon.
func (g *Guest) Kill() {
	if g.fuse.CompareAndSwap(-1, 1+rand.Int64N(fuseChangesMax)) {
		time.AfterFunc(rand.N(g.config.CrashWithin), g.crash)
	}
}

func (g *Guest) burnFuse() {
	if g.fuse.Load() > 0 && g.fuse.Add(-1) == 0 {
		g.crash()
	}
}

// beforeWrite never calls the disk full. A node that is refused a write ends its whole process, which a
// guest must not do, so the guest crashes at that write instead.
func (g *Guest) beforeWrite() (full bool) {
	if g.orders.has(scenario.DiskFull) {
		g.orders.credit(scenario.DiskFull, "writes refused", 1)
		g.crash()
	}
	return false
}

const atCrash = ".at-crash"

func (g *Guest) crash() {
	g.crashing.Do(func() {
		// A signature is synced to the store, then logged, then sent. Looking in the reverse
		// order finds a log that has all that was sent, and a store that has all that was logged.
		g.config.Unplug()
		if info, err := os.Stat(g.home.SignatureLog()); err == nil {
			g.signatureSize = info.Size()
		}
		g.signingRecord, _ = os.ReadFile(g.home.SigningRecord())
		powerLost := g.orders.has(scenario.PowerLoss)
		var lostBytes int64
		lostBytes, g.copyErr = g.disk.copyTrees(g.home.StoreDirs(g.part), atCrash, powerLost)
		g.orders.credit(scenario.PowerLoss, "power cuts", 1)
		g.orders.credit(scenario.PowerLoss, "unsynced bytes lost", lostBytes)
		g.dead.Store(true)
		g.stop()
		time.AfterFunc(stopWithin, func() {
			if !g.returned.Load() {
				panic(fmt.Sprintf("the %s of %s has not stopped in %v", g.part, g.home, stopWithin))
			}
		})
	})
}

// Wait returns once the guest is dead, and its disk is as it was at that moment. It must be called
// once. The error is that with which the guest stopped by itself.
func (g *Guest) Wait() error {
	err := <-g.ended
	undone := g.copyErr
	for _, dir := range g.home.StoreDirs(g.part) {
		undone = errors.Join(undone, os.RemoveAll(dir), os.Rename(dir+atCrash, dir))
	}
	if _, missing := os.Stat(g.home.SignatureLog()); missing == nil && g.part == home.ConsensusPart {
		undone = cmp.Or(undone, os.Truncate(g.home.SignatureLog(), g.signatureSize))
	}
	if _, missing := os.Stat(g.home.SigningRecord()); missing == nil && g.part == home.ConsensusPart {
		undone = cmp.Or(undone, os.WriteFile(g.home.SigningRecord(), g.signingRecord, 0o600))
	}
	if undone != nil {
		panic(fmt.Sprintf("the crash of the %s of %s could not be staged: %v", g.part, g.home, undone))
	}
	return err
}

// guestLog leaves out what a guest says after its death.
type guestLog struct{ *Guest }

func (l guestLog) Write(line []byte) (int, error) {
	if l.dead.Load() {
		return len(line), nil
	}
	return l.config.Log.Write(line)
}
