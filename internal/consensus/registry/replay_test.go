package registry

import (
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Nodes of the last release run beside newer ones until the rules change, so each state must be theirs to the byte.
// The digest is what this test gives at that release, 70e3f0b2. It must never be changed.
func TestVersion3GivesTheStatesOfTheLastRelease(t *testing.T) {
	const want = "334ee07badc83f1a7f7865d1837aeb84d59baf39a65fe5d85124a98b4df84a71"
	var digest wire.Hash
	var burned, noticed bool
	for seed := range uint64(20) {
		r, h := rand.New(rand.NewPCG(seed, 0)), newAttended(1000)
		h.rules.FirstVersion, h.rules.WithdrawalDelaySlots, h.rules.NoticeSlots = ledger.Version3.Number(), 5*eraSlots, 1000*eraSlots
		h.foundedBy(&network.Beacon{Rules: h.rules.Rules}, append(equalStakes(36), 100, 200, 300, 400))
		h.rules.SuspensionSlots = seed % 2 * 10 * eraSlots // As on a chain that began under version 1.
		for step := range 600 {
			h.playAtRandom(r, step > 200)
			root := h.state.Root()
			digest = wire.Sum("", digest[:], root[:], h.state.Summary(), h.state.Tables())
			noticed = noticed || h.state.RuleChange().DueSlot != 0
		}
		burned = burned || h.paid[ledger.BurnAccount] > 0
	}
	if digest.String() != want || !burned || !noticed {
		t.Errorf("the digest is %s; stake was burned: %t; notice was given: %t", digest, burned, noticed)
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
