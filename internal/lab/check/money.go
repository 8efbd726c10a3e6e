package check

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const lifetimeMaxMs = 3_600_000

// checkOnce: no id is included twice, all final answers about one id agree, and nothing is included
// that was not sent, signed and in time.
func (r *run) checkOnce(p *Promise) {
	sent := map[string]*record.Transfer{}
	for i, signed := range r.verifySignatures() {
		if signed {
			sent[r.Transfers[i].ID] = &r.Transfers[i]
		}
	}
	included := map[string]uint64{}
	for _, block := range r.chain {
		for _, in := range block.Transfers {
			earlier, twice := included[in.ID]
			included[in.ID] = block.Height
			t := sent[in.ID]
			switch {
			case twice:
				p.require(false, "transfer %.8s is in blocks %d and %d", in.ID, earlier, block.Height)
			case t == nil || t.Payer != in.Payer || t.Payee != in.Payee || t.Amount != in.Amount || t.Fee != in.Fee:
				p.require(false, "block %d holds transfer %.8s, which no client signed and sent", block.Height, in.ID)
			default:
				p.require(block.TimeMs <= t.ExpiresAtMs && t.ExpiresAtMs <= block.TimeMs+lifetimeMaxMs, "block %d holds transfer %.8s outside its lifetime", block.Height, in.ID)
			}
		}
	}

	for i := range r.Transfers {
		var first *record.Answer
		t := &r.Transfers[i]
		for j, a := range t.Answers {
			if a.Final && first == nil {
				first = &t.Answers[j]
			} else if a.Final {
				p.require(a.Status == first.Status && a.Reason == first.Reason && a.Block == first.Block,
					"transfer %.8s is %s %s on node %d, and %s %s on node %d", t.ID, first.Status, first.Reason, first.Node, a.Status, a.Reason, a.Node)
			}
		}
	}
}

// verifySignatures reports, for each transfer sent, whether it is on the chain and its payer signed it.
func (r *run) verifySignatures() []bool {
	signed := make([]bool, len(r.Transfers))
	var workers sync.WaitGroup
	for first, stride := 0, runtime.GOMAXPROCS(0); first < stride; first++ {
		workers.Go(func() {
			for i := first; i < len(signed); i += stride {
				_, included := r.places[r.Transfers[i].ID]
				signed[i] = included && signedByPayer(r.Setup.ChainID, &r.Transfers[i])
			}
		})
	}
	workers.Wait()
	return signed
}

func signedByPayer(chainID string, t *record.Transfer) bool {
	id, payer := transferID(chainID, t), addressKey(t.Payer)
	return hex.EncodeToString(id) == t.ID && len(payer) == ed25519.PublicKeySize && ed25519.Verify(payer, id, unhex(t.Signature))
}

// transferID follows the public interface's formula.
func transferID(chainID string, t *record.Transfer) []byte {
	input := slices.Concat([]byte("larchmont/transfer/v1"), unhex(chainID), addressKey(t.Payer), addressKey(t.Payee))
	for _, n := range []uint64{t.Amount, t.Fee, uint64(t.ExpiresAtMs)} {
		input = binary.LittleEndian.AppendUint64(input, n)
	}
	id := sha256.Sum256(slices.Concat(input, unhex(t.Reference), unhex(t.Memo)))
	return id[:]
}

// addressKey and unhex turn bad text into bytes that verify nothing.
func addressKey(address string) []byte {
	_, groups, _ := bech32.Decode(address)
	key, _ := bech32.ConvertBits(groups, 5, 8, false)
	return key
}

func unhex(text string) []byte {
	data, _ := hex.DecodeString(text)
	return data
}

// checkOutcome: every valid transfer ends finalized or rejected, never both or neither.
func (r *run) checkOutcome(p *Promise) {
	for i := range r.Transfers {
		t := &r.Transfers[i]
		if t.Kind == record.Dust {
			continue
		}
		held, included := r.places[t.ID]
		for _, a := range t.Answers {
			if a.Final && a.Reason == "expired" {
				p.require(!included && r.finalTimeAt(a.AtMs+r.Setup.SlotMs) > t.ExpiresAtMs,
					"node %d called transfer %.8s expired at %s, but it was included or finalized time had not passed it", a.Node, t.ID, r.at(a.AtMs))
			}
			if t.Kind != record.Invalid && slices.Contains([]string{"malformed", "bad_address", "bad_signature", "bad_amount"}, a.Code) {
				p.require(false, "node %d called valid transfer %.8s %s", a.Node, t.ID, a.Code)
			}
			if t.Kind == record.Invalid && t.Flaw != record.Expired {
				p.require(a.Status == "", "node %d took transfer %.8s despite its flaw, %s", a.Node, t.ID, t.Flaw)
			}
		}
		if t.Kind != record.Invalid {
			p.require(t.Outcome() != nil, "transfer %.8s, sent at %s, never had an outcome", t.ID, r.at(t.ArrivalMs))
		}
		if t.Kind == record.Ordinary && included {
			p.require(held.Outcome == "applied", "funded transfer %.8s was declined", t.ID)
		}
	}
}

// finalTimeAt is the time of the newest block that anyone had been told was final by then.
func (r *run) finalTimeAt(atMs int64) int64 {
	count, _ := slices.BinarySearch(r.finalSeenMs, atMs+1)
	if count == 0 {
		return 0
	}
	return r.chain[count-1].TimeMs
}

// checkConserved: every balance read equals the replay at its block, on whichever fork, and the sum
// of balances is the supply.
func (r *run) checkConserved(p *Promise) {
	if len(r.chain) == 0 {
		return
	}
	replay := replay{run: r, promise: p, balances: maps.Clone(r.Setup.Genesis.Balances), children: map[string][]*record.Block{}, reads: map[string][]record.BalanceRead{}}
	for i, b := range r.Blocks {
		if !b.Partial && b.Height > 0 {
			replay.children[b.ParentHash] = append(replay.children[b.ParentHash], &r.Blocks[i])
		}
	}
	answered := 0
	for _, read := range r.Reads {
		if read.HTTP == 200 {
			replay.reads[read.Block.Hash] = append(replay.reads[read.Block.Hash], read)
			answered++
		}
	}
	replay.visit(r.chain[0])
	// A read at a short-lived fork, which its node then lost in a crash, has no block to replay.
	p.require(replay.compared > 0 && replay.compared*10 >= answered*9, "only %d of %d balance reads were at blocks that could be replayed", replay.compared, answered)
}

// replay walks the tree of blocks depth first, with the balances of wherever it stands.
type replay struct {
	*run
	promise  *Promise
	balances map[string]uint64
	children map[string][]*record.Block
	reads    map[string][]record.BalanceRead
	compared int
}

func (r *replay) visit(block *record.Block) {
	before := map[string]uint64{}
	move := func(from, to string, amount uint64) {
		for _, account := range []string{from, to} {
			if _, saved := before[account]; !saved {
				before[account] = r.balances[account]
			}
		}
		r.promise.require(r.balances[from] >= amount, "block %d (%.8s) overdraws %s", block.Height, block.Hash, from)
		r.balances[from] -= amount
		r.balances[to] += amount
	}
	for _, t := range block.Transfers {
		move(t.Payer, block.FeeAccount, t.Fee)
		funded := r.balances[t.Payer] >= t.Amount
		r.promise.require(funded == (t.Outcome == "applied"), "block %d (%.8s) has transfer %.8s %s, and the replay disagrees", block.Height, block.Hash, t.ID, t.Outcome)
		if t.Outcome == "applied" {
			move(t.Payer, t.Payee, t.Amount)
		}
	}
	for _, w := range block.Withdrawals {
		r.promise.require(w.Payer == r.Setup.Genesis.StakingAccount, "block %d withdraws from %s", block.Height, w.Payer)
		move(w.Payer, w.Payee, w.Amount)
	}

	for _, read := range r.reads[block.Hash] {
		r.compared++
		r.promise.require(read.Balance == r.balances[read.Address], "node %d read %d for %s at block %d (%.8s); the replay has %d",
			read.Node, read.Balance, read.Address, block.Height, block.Hash, r.balances[read.Address])
	}
	if block == r.chain[len(r.chain)-1] {
		sum, overflowed := r.Setup.Genesis.Untouched, uint64(0)
		for _, balance := range r.balances {
			var carry uint64
			sum, carry = bits.Add64(sum, balance, 0)
			overflowed |= carry
		}
		r.promise.require(overflowed == 0 && sum == r.Setup.Genesis.Supply, "balances sum to %d, and the supply is %d", sum, r.Setup.Genesis.Supply)
	}

	for _, child := range r.children[block.Hash] {
		r.visit(child)
	}
	maps.Copy(r.balances, before)
}
