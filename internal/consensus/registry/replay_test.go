package registry

import (
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Nodes of the first release run beside newer ones until the rules change, so each state must be theirs to the byte.
// The digest is what this test gives at that release, 8cc7da15. It must never be changed.
func TestVersions1And2GiveTheStatesOfTheFirstRelease(t *testing.T) {
	const want = "d5e01445126bd876be87feb2cc1d4f66c72ff12eb4ce2f2a478a23292a0b60b0"
	var digest wire.Hash
	seen := map[string]bool{}
	for seed := range uint64(20) {
		r, h := rand.New(rand.NewPCG(seed, 0)), newAttended(append(equalStakes(36), 100, 200, 300, 400)...)
		h.rules.WithdrawalDelaySlots = 5 * eraSlots
		for step := range 600 {
			h.playAtRandom(r, step > 200 && h.state.List(false).Version == ledger.Version1)
			root := h.state.Root()
			digest = wire.Sum("", digest[:], root[:], h.state.Summary(), h.state.Tables())
			seen[h.state.Current().Version.String()] = true
			seen["suspension"] = seen["suspension"] || h.state.SuspendedStake() > 0
		}
		seen["burn"] = seen["burn"] || h.paid[ledger.BurnAccount] > 0
	}
	if digest.String() != want || len(seen) != 4 || !seen["suspension"] || !seen["burn"] {
		t.Errorf("the digest is %s, having seen %v", digest, seen)
	}
}

func (h *history) playAtRandom(r *rand.Rand, ready bool) {
	slot, n := h.slot+beacon.Slot(1+r.IntN(1000)), r.IntN(60)
	v, _ := h.state.Validator(key(n))
	switch step := r.IntN(20); {
	case step < 3:
		h.at(slot, deposit(n, ledger.Amount(1+r.IntN(20_000))))
	case step == 3:
		h.at(slot, exit(n, n))
	case step == 4 && v.Joined && !v.Slashed:
		h.add(slot, beacon.Body{Evidence: []beacon.Evidence{doubleProposalIn(slot, n)}})
	case h.state.Next() != nil:
		h.openEra(slot)
	default:
		h.add(slot, beacon.Body{Signs: h.signs(ready, append(span(0, 37), span(40, 60)...)...)})
	}
}
