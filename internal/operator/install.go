package operator

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	pollInterval = 100 * time.Millisecond
	// nodePatience is how long a running node has to take a file, or to load its keys.
	nodePatience = 20 * time.Second
)

// Install makes file the network file of a home, and reports whether a running node has taken it.
// A file that the node refuses is not left there, since the node could not start again on it.
func Install(ctx context.Context, dir home.Home, file *network.File) (taken bool, err error) {
	node, err := PublicAPI(dir)
	if err != nil {
		return false, err
	}
	state, err := node.Handoff(ctx)
	running := err == nil
	if !running && !errors.Is(err, syscall.ECONNREFUSED) {
		return false, fmt.Errorf("%w; try again, or stop the node first", err)
	}
	digest := file.Handoff.Digest()
	if running && state.ChainID == file.ChainID() && state.Digest == digest {
		return true, home.WriteNetwork(dir.NetworkFile(), file) // This mends a file that was spoilt by hand.
	}
	old, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return false, fmt.Errorf("%w; put back the file that the node last ran with", err)
	}
	if err := checkInstall(old, file, state); err != nil {
		return false, err
	}
	if err := home.WriteNetwork(dir.NetworkFile(), file); err != nil || !running {
		return false, err
	}

	if poll(ctx, func() bool { state, err := node.Handoff(ctx); return err == nil && state.Digest == digest }) {
		return true, nil
	}
	refused := errors.New("the node did not take the file, and its log says why; the previous one is back in place")
	return false, errors.Join(refused, home.WriteNetwork(dir.NetworkFile(), old))
}

func checkInstall(old, next *network.File, state rest.Handoff) error {
	if have, want := next.ChainID(), old.ChainID(); have != want {
		return fmt.Errorf("that file is for chain %s, and this node follows %s", have.Short(), want.Short())
	}
	if state.Phase == rest.PhaseStaked {
		return ErrSettled
	}
	return handoff.CheckChange(old.Handoff, next.Handoff, handoff.PhaseWork)
}

// poll reports whether done came to hold within nodePatience.
func poll(ctx context.Context, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	for !done() {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pollInterval):
		}
	}
	return true
}
