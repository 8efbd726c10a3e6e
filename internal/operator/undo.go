package operator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A file holds all the settings, so one that was made from an old file carries that one's plan and signers. One in the
// first format cannot name its parent, so this file tells from the settings. It can go when no chain is on version 3.

// checkUndoesNothing refuses a file that would take the home back to an earlier plan or earlier signers.
// It leaves a file with any other fault for the usual checks to refuse.
func checkUndoesNothing(dir home.Home, kept *revisions.Store, next *network.Revision) error {
	var what string
	held := cmp.Or(waitingIn(dir, kept), kept.Installed())
	switch replaces := held != nil && next.CheckReplaces(held) == nil && kept.CheckInstall(next) == nil; {
	case !replaces || next.HasAncestry() || held.Notice().Sequence <= 1: // No file is older than the first.
		return nil
	case undoesPlan(held, next):
		what = "where mining ends"
	case undoesSigners(held, next, kept.SignersBefore(held.Notice().Sequence)):
		what = "who signs"
	default:
		return nil
	}
	return fmt.Errorf("file %s seems to be made from an older one than %s, and would undo what that says of %s; "+
		"have the signers make it from that file, or give --undo if they mean to go back", next.Name(), held.Name(), what)
}

func undoesPlan(held, next *network.Revision) bool {
	from, to := held.Handoff().Plan(), next.Handoff().Plan()
	switch none := (network.Plan{}); {
	case held.Handoff().BeaconHash() != next.Handoff().BeaconHash(): // A new beacon genesis begins with no plans.
		return false
	case from == to && isDeserted(held) == isDeserted(next):
		return false
	case from == to && isDeserted(next) && !isOneStep(held, next): // A file between them may have said so.
		return false
	case to != none && !slices.Contains(held.EarlierPlans(), to): // The signers chose this plan, and did not inherit it.
		return false
	case from != none && !slices.Contains(next.EarlierPlans(), from): // Whatever is made from a file lists its plan.
		return true
	case from != none && !slices.Contains(held.EarlierPlans(), from): // No older file could have passed that plan on.
		return false
	}
	// Calling the handoff off leaves no such trace, and neither does going back to a plan, since older files list it too.
	// But the command that names signers changes no plan.
	return !sameSigners(held.Signers(), next.Signers())
}

func undoesSigners(held, next *network.Revision, earlier []network.Signers) bool {
	named := func(signers network.Signers) bool { return sameSigners(signers, next.Signers()) }
	if named(held.Signers()) {
		return false
	}
	// No command changes both the signers and the handoff, which shows the slip to a home that has no earlier files.
	// But signers may do both by hand when they replace a plan, and the file then lists that one.
	changesBoth := isOneStep(held, next) && next.Handoff().Digest() != held.Handoff().Digest()
	return slices.ContainsFunc(earlier, named) || changesBoth && !slices.Contains(next.EarlierPlans(), held.Handoff().Plan())
}

func isOneStep(held, next *network.Revision) bool {
	return next.Notice().Sequence == held.Notice().Sequence+1
}

func isDeserted(file *network.Revision) bool { return file.Handoff() != nil && file.Handoff().Deserted }

func sameSigners(a, b network.Signers) bool {
	return a.Needed == b.Needed && len(a.Keys) == len(b.Keys) &&
		!slices.ContainsFunc(a.Keys, func(key ledger.Address) bool { return !slices.Contains(b.Keys, key) })
}
