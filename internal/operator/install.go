package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	pollInterval = 100 * time.Millisecond
	// nodePatience is how long a running node has to take a file, or to load its keys.
	nodePatience = 20 * time.Second
	// proofPatience is added for each deposit behind a new beacon genesis. Checking one takes about 1.5 ms.
	proofPatience = 10 * time.Millisecond
)

// Install makes file the network file of a home, and reports whether a running node has taken it.
// The engine decides. A file that it refuses is not left there, since it could not start again on it.
// Nor is the engine shown a file that would bring back an earlier plan or earlier signers.
func Install(ctx context.Context, dir home.Home, file *network.File) (taken bool, err error) {
	return install(ctx, dir, file, false)
}

// InstallUndoing is [Install] for a file that is meant to bring those back.
func InstallUndoing(ctx context.Context, dir home.Home, file *network.File) (taken bool, err error) {
	return install(ctx, dir, file, true)
}

func install(ctx context.Context, dir home.Home, file *network.File, mayUndo bool) (taken bool, err error) {
	node, err := PublicAPI(dir)
	if err := cmp.Or(dir.CheckUser(), err); err != nil {
		return false, err
	}
	// What is checked, or put back, must still be the home's file when it is replaced.
	// It waits a moment, in which the engine may be installing a plan by itself.
	release, err := dir.LockToRun(ctx, home.Installer, slog.New(slog.DiscardHandler))
	if err != nil {
		return false, err
	}
	defer release()
	kept, err := revisions.Open(dir)
	if err != nil {
		return false, err
	}
	revision := file.Revision()
	if err := checkUndoesNothing(dir, kept, revision); err != nil && !mayUndo {
		return false, err
	}
	before, err := node.Handoff(ctx)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, os.ErrNotExist):
		return false, leaveForNextStart(dir, kept, file)
	case err != nil:
		return false, fmt.Errorf("%w; try again, or stop the node first", err)
	}
	// The engine will refuse the twin of its file too, but should see it, so that the whole network is told.
	twin := kept.CheckInstall(revision)
	if twin != nil && !errors.Is(twin, network.ErrSameNumber) {
		return false, twin
	}
	patience := patienceFor(ctx, dir, kept.Installed(), file)
	if err := putInPlace(dir, file, revision); err != nil {
		return false, err
	}
	var refusal *rest.Refusal
	poll(ctx, patience, func() bool {
		var now rest.Handoff
		if now, err = node.Handoff(ctx); err == nil {
			refusal, err = verdict(&before, &now, revision.Name())
		}
		return refusal != nil || err == nil
	})
	switch {
	case refusal != nil:
		return false, putBack(dir, file, refusal.Reason)
	case err != nil && twin != nil:
		return false, putBack(dir, file, twin.Error())
	case err != nil:
		// The engine may take the file yet, and putting the other back would then be a second change of plan.
		return false, fmt.Errorf("the file is in place, but is not known to be taken (%w); "+
			"repeat this command, or see `larchmont handoff status`", err)
	}
	return true, nil
}

// putInPlace makes a file the home's, by its operator's wish.
func putInPlace(dir home.Home, file *network.File, revision *network.Revision) error {
	if err := home.WriteNetwork(dir.NetworkFile(), file); err != nil {
		return err
	}
	return revisions.NoteByHand(dir, revision.Name())
}

// putBack replaces a refused file with the one that the engine runs. What the home held before may be a refused one too,
// if an install was interrupted.
func putBack(dir home.Home, refused *network.File, reason string) error {
	kept, err := revisions.Open(dir)
	if err == nil && kept.Installed() == nil {
		err = fmt.Errorf("%s has no record of it", dir.NetworksDir())
	}
	var running *network.File
	if err == nil {
		running, err = kept.Installed().File(refused.Genesis)
	}
	if err == nil {
		err = home.WriteNetwork(dir.NetworkFile(), running)
	}
	if err != nil {
		return fmt.Errorf("the node refused the file (%s), and the previous one could not be put back, so install it before any restart: %w", reason, err)
	}
	return fmt.Errorf("the node refused the file, and the previous one is back in place: %s", reason)
}

// patienceFor allows for the engine's check of a beacon genesis that it has not had before.
func patienceFor(ctx context.Context, dir home.Home, installed *network.Revision, file *network.File) time.Duration {
	beacon := file.Beacon()
	if beacon == nil || installed != nil && installed.Handoff().BeaconHash() == beacon.Hash() {
		return nodePatience
	}
	// One refund stands for all its payer's deposits.
	deposits := uint64(len(beacon.Validators))
	for _, refund := range beacon.Refunds {
		deposits = min(deposits+uint64(refund.Amount/ledger.DepositMin), ledger.MinedQueueMax)
	}
	// A wrong file may leave them out. The node can count them only while it serves.
	_, held, _ := stakeRequests(ctx, dir, 0)
	return nodePatience + time.Duration(max(deposits, uint64(len(held))))*proofPatience
}

// verdict reads from a node's reports, before and since a file was put in its home, whether it has
// refused the file. If not, an error says why the file does not count as taken yet.
func verdict(before, now *rest.Handoff, name string) (*rest.Refusal, error) {
	switch refusal := now.Refusal; {
	case now.NetworkFile.Installed != name && refusal != nil && refusal.File == name &&
		(before.Refusal == nil || *before.Refusal != *refusal):
		return refusal, nil
	case now.NetworkFile.Installed != name:
		return nil, errors.New("the engine still runs another file")
	case now.Consensus != nil && now.Consensus.Up && now.Consensus.Mismatch != "":
		return nil, errors.New(now.Consensus.Mismatch)
	}
	return nil, nil // A consensus process that is down takes the engine's settings when it starts.
}

// leaveForNextStart checks a file's signatures and number, and that it keeps the handoff. The engine checks the
// rest when it starts.
func leaveForNextStart(dir home.Home, kept *revisions.Store, file *network.File) error {
	revision := file.Revision()
	installed, waiting := kept.Installed(), waitingIn(dir, kept)
	if installed != nil && waiting != nil && file.Handoff.ReplacesThatOf(waiting.Handoff()) {
		// The engine will never run the waiting file, and needs it to check that this one follows from its own.
		if err := kept.Keep(waiting); err != nil {
			return err
		}
	}
	err := kept.CheckInstall(revision)
	if errors.Is(err, network.ErrUnsigned) && waiting != nil && revision.CheckReplaces(waiting) == nil {
		return fmt.Errorf("file %s, which changes the signers, is still waiting; start the node so that it takes that one, "+
			"and then install this", waiting.Name())
	} else if err != nil {
		return err
	}
	// The file that is there may be waiting for the next start too, and then it is not to be undone by an older
	// one. But the engine may refuse to start on it, so going back to the file that it last ran is always allowed.
	if goesBack := installed != nil && installed.Name() == revision.Name(); waiting != nil && !goesBack {
		// No engine has accepted the waiting file's beacon genesis, so another may take its place.
		if err = revision.CheckReplaces(waiting); err == nil && file.Beacon() == nil {
			err = handoff.CheckChange(waiting.Handoff(), file.Handoff)
		}
		if err != nil {
			return err
		}
	}
	return putInPlace(dir, file, revision)
}

// FileForInit returns the file that `node init` is to write, in a folder that may be a home which has lost its node.toml.
// Such a home stays on its chain, and never goes back to an older file.
func FileForInit(dir home.Home, given *network.File) (*network.File, error) {
	kept, err := revisions.Open(dir)
	if err != nil {
		return nil, err
	}
	held := cmp.Or(waitingIn(dir, kept), kept.Installed())
	switch revision := given.Revision(); {
	case held == nil:
		return given, nil
	case held.ChainID() != revision.ChainID():
		return nil, fmt.Errorf("%s is a home already, of chain %s; give that chain's file, or choose another folder", dir, held.ChainID().Short())
	case given.Sequence <= held.Notice().Sequence:
		return held.File(given.Genesis)
	default:
		return given, kept.CheckInstall(revision)
	}
}

// waitingIn returns the home's network file, or nil if the engine would not start on it.
func waitingIn(dir home.Home, kept *revisions.Store) *network.Revision {
	if there, err := home.ReadNetwork(dir.NetworkFile()); err == nil && kept.CheckInstall(there.Revision()) == nil {
		return there.Revision()
	}
	return nil
}

// Kept returns the file of that name among those that a home keeps.
func Kept(dir home.Home, name string) (*network.File, error) {
	if err := dir.CheckUser(); err != nil {
		return nil, err
	}
	current, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return nil, err
	}
	revision, err := revisions.Read(dir, name)
	if err != nil {
		return nil, err
	}
	return revision.File(current.Genesis)
}

// Draft returns the start of the next network file, from the one that is installed in a home. Its number is above
// any that the node has heard of, and it lists them and their plans.
//
// It would therefore undo a newer file that the node has only heard of, such as one with a beacon genesis or other
// signers. That is refused, unless the caller means to overrule the file.
func Draft(dir home.Home, overrule bool) (*network.File, error) {
	current, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return nil, err
	}
	kept, err := revisions.Open(dir)
	if err != nil {
		return nil, err
	}
	if installed := kept.Installed(); installed != nil && installed.Name() != current.Revision().Name() {
		return nil, fmt.Errorf("%s is not the file that the node runs; put that back with `%s`",
			dir.NetworkFile(), revisions.InstallCommand(installed.Name(), dir))
	}
	if highest := kept.Highest(); highest > current.Sequence && !overrule {
		return nil, fmt.Errorf("network file %d is signed but not installed here, and a file made now would undo it: %s; "+
			"if you mean to undo it, give --sequence a number above %d", highest, kept.Report(dir).Advice, highest)
	}
	draft := current.Next()
	draft.Sequence = max(draft.Sequence, kept.Highest()+1)
	for _, heard := range kept.Notices(math.MaxInt) {
		draft.AddAncestors(heard.Name())
	}
	for _, plan := range kept.Plans() {
		draft.AddEarlierPlan(plan)
	}
	return draft, nil
}

// poll returns once done holds, or that long has passed.
func poll(ctx context.Context, patience time.Duration, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !done() {
		if !await.Sleep(ctx, pollInterval) {
			return
		}
	}
}
