package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	pollInterval = 100 * time.Millisecond
	// nodePatience is how long a running node has to take a file, or to load its keys.
	nodePatience = 20 * time.Second
)

// Install makes file the network file of a home, and reports whether a running node has taken it.
// The engine decides. A file that it refuses is not left there, since it could not start again on it.
func Install(ctx context.Context, dir home.Home, file *network.File) (taken bool, err error) {
	node, err := PublicAPI(dir)
	if err != nil {
		return false, err
	}
	before, err := node.Handoff(ctx)
	switch digest := file.Handoff.Digest(); {
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, os.ErrNotExist):
		return false, leaveForNextStart(dir, file)
	case err != nil:
		return false, fmt.Errorf("%w; try again, or stop the node first", err)
	case before.ChainID != file.ChainID():
		return false, otherChain(file, before.ChainID)
	case before.Phase == rest.PhaseStaked && before.Digest != digest:
		return false, ErrSettled
	}
	previous, err := os.ReadFile(dir.NetworkFile())
	if err != nil {
		return false, err
	}
	if err := home.WriteNetwork(dir.NetworkFile(), file); err != nil {
		return false, err
	}
	var refusal *rest.Refusal
	poll(ctx, func() bool {
		var now rest.Handoff
		if now, err = node.Handoff(ctx); err == nil {
			refusal, err = verdict(&before, &now, file.Handoff.Digest())
		}
		return refusal != nil || err == nil
	})
	switch {
	case refusal != nil:
		refused := fmt.Errorf("the node refused the file, and the previous one is back in place: %s", refusal.Reason)
		return false, errors.Join(refused, home.WriteFile(dir.NetworkFile(), previous, 0o644))
	case err != nil:
		// The engine may take the file yet, and putting the other back would then be a second change of plan.
		return false, fmt.Errorf("the file is in place, but is not known to be taken (%w); "+
			"see `larchmont handoff status`", err)
	}
	return true, nil
}

// verdict reads from a node's reports, before and since a file was put in its home, whether it has
// refused the file. If not, an error says why the file does not count as taken yet.
func verdict(before, now *rest.Handoff, digest wire.Hash) (*rest.Refusal, error) {
	switch refusal := now.Refusal; {
	case now.Digest != digest && refusal != nil && refusal.Digest == digest &&
		(before.Refusal == nil || *before.Refusal != *refusal):
		return refusal, nil
	case now.Digest != digest:
		return nil, errors.New("the engine still runs other settings")
	case now.Consensus != nil && now.Consensus.Up && now.Consensus.Mismatch != "":
		return nil, errors.New(now.Consensus.Mismatch)
	}
	return nil, nil // A consensus process that is down takes the engine's settings when it starts.
}

// leaveForNextStart refuses only a file that takes a stopped node back to an earlier stage. The file that
// is there may be one that the engine will not start on, so it cannot be the judge of anything else.
func leaveForNextStart(dir home.Home, file *network.File) error {
	if old, err := home.ReadNetwork(dir.NetworkFile()); err == nil {
		if old.ChainID() != file.ChainID() {
			return otherChain(file, old.ChainID())
		}
		if err := handoff.CheckChange(old.Handoff, file.Handoff, handoff.PhaseWork); err != nil && file.Beacon() == nil {
			return err
		}
	}
	return home.WriteNetwork(dir.NetworkFile(), file)
}

func otherChain(file *network.File, followed wire.Hash) error {
	return fmt.Errorf("that file is for chain %s, and this node follows %s", file.ChainID().Short(), followed.Short())
}

// poll returns once done holds, or nodePatience has passed.
func poll(ctx context.Context, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	for !done() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
	}
}
