package execution

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// openNetwork reads the network file, and refuses to start on one that the node would not have installed.
func (n *node) openNetwork() (err error) {
	n.stamp = n.Home.StampNetwork()
	if n.network, err = home.ReadNetwork(n.Home.NetworkFile()); err != nil {
		return err
	}
	if n.revisions, err = revisions.Open(n.Home); err != nil {
		return err
	}
	n.started = n.network.Revision()
	if err := n.revisions.CheckInstall(n.started); err != nil {
		return fmt.Errorf("%s: %w; use the right file%s", n.Home.NetworkFile(), err, n.wayBack())
	}
	return nil
}

func (n *node) wayBack() string {
	installed := n.revisions.Installed()
	if installed == nil || installed.Name() == n.started.Name() {
		return ""
	}
	if installed.ChainID() != n.started.ChainID() { // A kept file has no genesis, so its name is not enough.
		return fmt.Sprintf(": get it from its publisher, and run `%s`", revisions.InstallCommand("FILE", n.Home))
	}
	return fmt.Sprintf(", or put back the last one with `%s`", revisions.InstallCommand(installed.Name(), n.Home))
}

// watchNetwork offers the chain each new version of the network file. One that is refused changes nothing.
func (n *node) watchNetwork(ctx context.Context) {
	refusals := uint64(0)
	n.Home.WatchNetwork(ctx, n.stamp, func() {
		file, err := home.ReadNetwork(n.Home.NetworkFile())
		if err == nil {
			revision := file.Revision()
			if err = n.install(revision); errors.Is(err, chain.ErrClosed) {
				return // That is no refusal. The next start checks the file.
			} else if err != nil {
				refusals++
				n.refusal.Store(&rest.Refusal{Number: refusals, File: revision.Name(), Reason: err.Error()})
			}
		}
		if err != nil {
			n.Logger.Error("refused the changed network file, and kept the old settings", "why", err)
		}
	})
}

// install is the only way in which a running node changes its network file.
func (n *node) install(revision *network.Revision) error {
	_ = n.revisions.Keep(revision) // A signed file is kept even if it is refused, and any other is refused next.
	if err := n.revisions.CheckInstall(revision); err != nil {
		return err
	}
	move := n.moveTo(revision.Handoff())
	err := n.witness.CheckRedraw(move.Roll, move.From, move.To)
	if err == nil && move.To.Plan() != (network.Plan{}) && n.chain.Status().Finalized == nil {
		err = n.witness.CheckConsent(move)
	}
	if err == nil {
		err = n.chain.SetSettings(move.To)
	}
	if err != nil {
		return err
	}
	n.witness.NoteMove(move)
	if err := n.revisions.SetInstalled(revision); err != nil {
		// The file is in force, so this is no refusal. The next start checks it again, and records it.
		n.Logger.Error("could not record which network file is installed", "why", err)
	}
	n.Logger.Info("installed a network file", "file", revision.Name())
	return nil
}

// watchRevisions tells the chain the plans of the signed files. It logs a file that needs the operator, at once and
// then now and again.
func (n *node) watchRevisions(ctx context.Context) {
	const remindEvery = 10 * time.Minute
	for logged := ""; ; {
		changed := n.revisions.Changed()
		if err := n.chain.SetKeptPlans(n.revisions.Plans()); err != nil && ctx.Err() == nil {
			n.Logger.Error("could not follow the handoff that validators have certified", "why", err)
		}
		if advice := n.revisions.Report(n.Home).Advice; advice != logged {
			if logged = advice; advice != "" {
				n.Logger.Warn(advice)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(remindEvery):
			logged = ""
		}
	}
}

// planWarning says what peers claim about a plan that this node has missed. Anyone can make such a
// claim, so it changes nothing that the node does. But a node on the old rules can
// verify no finality, and this is all that it will ever hear.
func (n *node) planWarning(dir home.Home) string {
	if n.chain.Status().Finalized != nil {
		return ""
	}
	all, digest, settled := n.peers.All(), n.chain.Digest(), 0
	for _, peer := range all {
		if peer.Digest != digest && peer.Finalized.Height > 0 {
			settled++
		}
	}
	// Nodes on the old rules keep most of their connections for each other, so a majority is too much to ask.
	const shareMin = 8
	if settled == 0 || settled*shareMin < len(all) {
		return ""
	}
	remedy := fmt.Sprintf("get the current network file from its publisher, and run `%s`",
		revisions.InstallCommand("FILE", dir))
	if file := n.revisions.Report(dir); file.Newer != "" {
		remedy = fmt.Sprintf("check with its publisher that %s is the current network file, and run `%s`",
			file.Newer, revisions.InstallCommand(file.Newer, dir))
	}
	return fmt.Sprintf("the network has switched to stake without this node, say %d of its %d peers. "+
		"If so, what it has seen mined since is not the real chain: %s", settled, len(all), remedy)
}
