package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	unreadableRemedy = "give the home's keys/ to the node's user (chown -R), or restore it from a backup; " +
		"the node reads it again by itself"
	twinRemedy = "remove the key from this node; or, if it belongs here, " +
		"stop the other node for good and restart this one"
	unrecordedRemedy = "wait for the others to end the round; if finality cannot return without this key, " +
		"run `larchmont validator adopt`, which risks the stake, and restart the consensus process"
	unplacedRemedy = "bring the other validators back first; only if the key is still silent when all that can return " +
		"have, run `larchmont validator adopt`, which risks the stake, and restart the consensus process"
	missedRemedy  = "see whether the node is syncing, and check its clock, its peers and its ports"
	unheardRemedy = "bring the other validators back; only if they are running, " + missedRemedy
	launchRemedy  = "keys that were imported or copied join only once over a third of the stake has launched it; if it needs these, " +
		"check by another clock that it has not begun, run `larchmont validator adopt`, and restart the consensus process"
	// atSigner follows a remedy for keys that the node which shows it does not hold.
	atSigner = "; the keys are with the signer, so that means its home and its process, and not this node's"

	// offlineGraceSlots lets a node start, or a key join the set, before its votes are missed.
	offlineGraceSlots = 10
)

// faults says what is wrong with the keys themselves, whether or not there is a beacon chain.
func (k *keyring) faults(dir home.Home) (faults []rest.KeyFault) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if unreadable, remedy := cmp.Or(k.unreadable, k.unreadableFees), unreadableRemedy; unreadable != nil {
		if k.unreadable == nil {
			remedy = unreadableFeesRemedy
		}
		// The report is public, and the home's path is not.
		detail := strings.ReplaceAll(unreadable.Error(), filepath.Dir(dir.ValidatorDir()), "keys")
		faults = append(faults, rest.KeyFault{
			Fault: rest.KeyUnreadable, Keys: 1, Detail: detail, Remedy: remedy,
		})
	}
	if len(k.silent) > 0 {
		first := slices.MinFunc(slices.Collect(maps.Keys(k.silent)), directory.CompareKeys)
		faults = append(faults, rest.KeyFault{
			Fault: rest.KeySilent, Keys: len(k.silent), Remedy: twinRemedy,
			Detail: fmt.Sprintf("another node is running %s, so this one does not sign with it: %s",
				first, k.silent[first]),
		})
	}
	return faults
}

// faultOf says what is wrong with a key that the registry knows, if anything. missed says that its votes are
// expected and have not been seen.
func faultOf(v registry.Validator, missed bool) (fault, detail, remedy string) {
	switch {
	case v.Slashed:
		cost := "its stake is burned"
		if v.Stake > 0 {
			cost = fmt.Sprintf("must leave the set. Its payout will burn %s of its stake of %s, or more if others are convicted",
				v.Forfeit(), v.Stake)
		}
		return rest.KeySlashed, "signed twice, and " + cost,
			"find and stop the second copy before it costs you other keys, and then delete this one's file"
	case v.RetiredForSilence():
		return rest.KeyExiting, "was silent for 90 days, and is " + v.Stage.String(),
			"its stake returns to its owner in full; delete its file once it has left, and stake a new key"
	case missed:
		return rest.KeyOffline, "is in the set, and its votes are not being counted", missedRemedy
	case v.Stage >= registry.Exiting:
		return rest.KeyExiting, "is " + v.Stage.String(),
			"if you asked for that, delete its file once it has left; if not, its owner's key is in other hands"
	}
	return "", "", ""
}

// whyKeysCannotSign covers the keys that the core was never given, or that its signer does not sign with. The core cannot
// know that their stake is missing from finality.
func (n *node) whyKeysCannotSign() string {
	for _, fault := range append(n.keyring.faults(n.Home), n.signerFaults()...) {
		if !strings.HasPrefix(fault.Remedy, unreadableFeesRemedy) { // That one costs no vote.
			return fault.Detail
		}
	}
	if len(n.driver.Keys()) > 0 && !n.collector.Begun() {
		return "it is still taking up its keys"
	}
	return ""
}

func (n *node) whereKeysAre(remedy string) string {
	if n.remote != nil {
		return remedy + atSigner
	}
	return remedy
}

// sittingOutFault covers the keys that do not vote for want of a signing record.
func (n *node) sittingOutFault() (_ rest.KeyFault, found bool) {
	view := n.driver.View()
	if view.Unplaced {
		return rest.KeyFault{
			Fault: rest.KeyOffline, Keys: view.SittingOut, Remedy: n.whereKeysAre(unplacedRemedy),
			Detail: "a key is silent, since it came with no signing record, and too little stake is online to show where the network stands",
		}, true
	}
	if view.Verifier.Newest().Version.HasWaivers() {
		return rest.KeyFault{
			Fault: rest.KeyOffline, Keys: view.SittingOut, Remedy: "wait: it joins by itself, within a minute",
			Detail: "a key has no signing record, and waits for the others to waive this stalled round",
		}, view.SittingOut > 0 && view.Stalled && view.Syncing.IsZero()
	}
	return rest.KeyFault{
		Fault: rest.KeyOffline, Keys: view.SittingOut, Remedy: n.whereKeysAre(unrecordedRemedy),
		Detail: "a key does not vote in this stalled round, since it has no signing record that reaches it, and may have finalized in it",
	}, view.Abstaining
}

// keyFaults has one entry for each kind of fault, which names the first key that has it.
func (n *node) keyFaults(state *registry.State, committee *beacon.Committee, online beacon.Bitmap) []rest.KeyFault {
	faults := append(n.keyring.faults(n.Home), n.signerFaults()...)
	sitsOut, abstaining := n.sittingOutFault()
	if abstaining {
		faults = append(faults, sitsOut)
	}
	settled := time.Since(n.startedAt) > offlineGraceSlots*time.Duration(n.slots.SlotMs)*time.Millisecond
	settled = settled && !n.driver.View().Retired // It then counts no votes, and says why.
	slot, waiting := n.slots.SlotAt(n.Clock.NowMs()), bls.SetOf(n.stillOnProbation(n.onProbation))
	for _, key := range n.driver.Keys() {
		record, registered := state.Validator(key)
		place, member := committee.Index(key)
		missed := member && !online.Has(place) && settled && slot > record.SinceSlot+offlineGraceSlots && !waiting[key]
		if fault, detail, remedy := faultOf(record, missed); registered && fault != "" && (fault != rest.KeyOffline || !abstaining) {
			if remedy == missedRemedy && online.Count() == 0 {
				detail, remedy = "is in the set, but votes are counted only once over a third of the stake is heard", unheardRemedy
			}
			faults = addFault(faults, key, rest.KeyFault{Fault: fault, Keys: 1, Detail: detail, Remedy: remedy})
		}
	}
	return faults
}

func addFault(faults []rest.KeyFault, key bls.PublicKey, fault rest.KeyFault) []rest.KeyFault {
	if i := slices.IndexFunc(faults, func(f rest.KeyFault) bool { return f.Fault == fault.Fault }); i >= 0 {
		faults[i].Keys++
		return faults
	}
	fault.Detail = key.String() + " " + fault.Detail
	return append(faults, fault)
}
