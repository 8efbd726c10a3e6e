package check

import (
	"fmt"
	"hash/maphash"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const lifetimeMaxMs = 3_600_000

// places finds each transfer of the finalized chain by a 128-bit digest of its id, in 32 bytes each.
type places map[[2]uint64]place

// place is where a transfer is. It is zero for one that is not on the chain.
type place struct {
	// terms is a digest of who paid whom, and how much.
	terms  uint64
	height uint32
	// claimed says that a client signed and sent it.
	included, applied, claimed bool
}

// digestSeeds are drawn after the run, so no node can have aimed at a collision.
var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func idDigest(id string) [2]uint64 {
	return [2]uint64{maphash.String(digestSeeds[0], id), maphash.String(digestSeeds[1], id)}
}

func termsDigest(payer, payee string, amount, fee uint64, steps []record.Step) uint64 {
	type terms struct {
		payer, payee string
		amount, fee  uint64
	}
	digest := maphash.Comparable(digestSeeds[0], terms{payer, payee, amount, fee})
	for _, step := range steps {
		digest = maphash.Comparable(digestSeeds[0], [2]uint64{digest, maphash.String(digestSeeds[0], fmt.Sprint(step))})
	}
	return digest
}

// placeTransfers indexes the chain, and requires that it holds no id twice.
func (r *run) placeTransfers(p *Promise) {
	count := 0
	for _, block := range r.chain {
		count += block.Size()
	}
	r.places, r.unclaimed = make(places, count), make([]int, len(r.chain))
	for height, block := range r.chain {
		for _, in := range r.contents(block) {
			id := idDigest(in.ID)
			if earlier := r.places[id]; earlier.included {
				p.require(false, "transfer %.8s is in blocks %d and %d", in.ID, earlier.height, block.Height)
			}
			r.places[id] = place{
				terms:  termsDigest(in.Payer, in.Payee, in.Amount, in.Fee, in.Steps),
				height: uint32(height), included: true, applied: in.Outcome == "applied",
			}
			r.unclaimed[height]++
			r.countSteps(&in)
			if in.Payee == r.Setup.Genesis.StakingAccount && in.Outcome == "applied" {
				r.deposited += in.Amount
			}
		}
	}
}

// claim returns a transfer's place. If the chain holds it as it was signed, that must be within its lifetime.
func (r *run) claim(p *Promise, t *record.Transfer, signed bool) place {
	id := idDigest(t.ID)
	held := r.places[id]
	if held.included && !held.claimed && signed && held.terms == termsDigest(t.Payer, t.Payee, t.Amount, t.Fee, r.bundles[t.ID].steps) {
		held.claimed = true
		r.places[id] = held
		r.unclaimed[held.height]--
		block := r.chain[held.height]
		p.require(block.TimeMs <= t.ExpiresAtMs && t.ExpiresAtMs <= block.TimeMs+lifetimeMaxMs,
			"block %d holds transfer %.8s outside its lifetime", block.Height, t.ID)
	}
	return held
}

// checkOnce: no id is included twice, all final answers about one id agree, and nothing is included
// that was not sent, signed and in time. What is left after the transfers have streamed past is what none has claimed.
func (r *run) checkOnce(p *Promise) {
	for height, block := range r.chain {
		if r.unclaimed[height] == 0 {
			continue
		}
		for _, in := range r.contents(block) {
			if !r.places[idDigest(in.ID)].claimed {
				p.require(false, "block %d holds transfer %.8s, which no client signed and sent", block.Height, in.ID)
			}
		}
	}
}

func checkAnswersAgree(p *Promise, t *record.Transfer) {
	var first *record.Answer
	for i := range t.Answers {
		if a := &t.Answers[i]; a.Final && first == nil {
			first = a
		} else if a.Final {
			p.require(a.Status == first.Status && a.Reason == first.Reason && a.Block == first.Block,
				"transfer %.8s is %s %s on node %d, and %s %s on node %d", t.ID, first.Status, first.Reason, first.Node, a.Status, a.Reason, a.Node)
		}
	}
}
