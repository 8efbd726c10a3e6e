// Package work holds the old chain's rules for who may make a block: a SHA-256 puzzle, and the
// adjustment that makes one take a block time to find. It reads no clock and keeps no state.
//
// A header is sealed if its hash, read as a fraction of one, is below 1/Difficulty. Difficulty is
// therefore the expected number of hashes, and total work grows at the network's hash rate, less what
// is lost while blocks travel. That is what lets operators predict when a threshold will be crossed.
package work

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/bits"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// smoothingBlocks is roughly how many blocks the adjustment remembers. journal/difficulty.md
	// weighs its noise against its speed. It also bounds how fast a miner can make a private fork harder, and so
	// stake that fork's whole weight on a few lucky blocks.
	smoothingBlocks = 64
	// Chance seldom brings an interval of lateBlocks, and the loss of most miners does. So the time beyond that
	// counts lateFactor times, and the chain gets over such a loss as soon as it would with less smoothing.
	lateBlocks, lateFactor = 6, 9
	// intervalMaxBlocks caps the delay that one block can claim, so that neither an outage nor a
	// false timestamp makes the next blocks cheap.
	intervalMaxBlocks = 8
)

// ErrBadSeal means that a header's hash does not meet the difficulty that it claims.
var ErrBadSeal = errors.New("the seal does not meet the header's difficulty")

// Sealed reports whether hash solves the puzzle at that difficulty.
func Sealed(hash wire.Hash, difficulty ledger.Work) bool {
	overflow, _ := bits.Mul64(binary.BigEndian.Uint64(hash[:]), uint64(difficulty))
	return difficulty > 0 && overflow == 0
}

// Search tries that many nonces, starting at the header's own. It leaves in the header the one that
// seals it, or else the next one to try.
func Search(h *ledger.Header, tries uint64) (sealed bool) {
	input := append([]byte(ledger.HeaderDomain), wire.MustMarshal(h)...)
	nonce := input[len(input)-8:]
	for range tries {
		binary.LittleEndian.PutUint64(nonce, h.Nonce)
		if Sealed(sha256.Sum256(input), h.Difficulty) {
			return true
		}
		h.Nonce++
	}
	return false
}

// Difficulty is the least that a child of parent made at timeMs, which is after the parent's time, may claim.
//
// With T the block time, t the child's interval and N the smoothing, it is the parent's difficulty
// times NT/(NT+t-T). That is a moving average of the target, which settles where intervals average
// about T. Using the child's own interval means that one parent header is enough to check it.
func Difficulty(parent *ledger.Header, timeMs, blockTimeMs uint64) ledger.Work {
	if parent.Height == 0 {
		// The wait for the first block measures when the miners were started, not how fast they are.
		return parent.Difficulty
	}
	number := func(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
	times := func(a, b uint64) *big.Int { return new(big.Int).Mul(number(a), number(b)) }

	interval := number(timeMs - parent.TimeMs)
	if longest := times(intervalMaxBlocks, blockTimeMs); interval.Cmp(longest) > 0 {
		interval = longest
	}
	if late := new(big.Int).Sub(interval, times(lateBlocks, blockTimeMs)); late.Sign() > 0 {
		interval.Add(interval, late.Mul(late, number(lateFactor-1)))
	}
	divisor := interval.Add(interval, times(smoothingBlocks-1, blockTimeMs))
	next := times(smoothingBlocks, blockTimeMs)
	next.Mul(next, number(uint64(parent.Difficulty)))
	next.Add(next, new(big.Int).Rsh(divisor, 1)).Div(next, divisor)

	switch {
	case !next.IsUint64():
		return math.MaxUint64
	case next.Uint64() == uint64(parent.Difficulty) && timeMs-parent.TimeMs < blockTimeMs/8:
		// Rounding would hold a very small difficulty down for ever.
		return parent.Difficulty + 1
	}
	return ledger.Work(max(next.Uint64(), 1))
}

// Charge gives an unsealed child of parent the difficulty of a block whose interval was only hashedMs: the
// time that its miner has spent hashing at this height.
//
// The rest of the interval went on carrying and executing the parent. An easier puzzle would not shorten
// that. It would only have more rivals found meanwhile, and once the delay passed the block time the
// difficulty would fall for ever. The figure needs no proof, since it can only make the miner's own block
// harder, and no harder than a false timestamp could.
//
// A sixteenth of the figure is left out. The miners who hear of a block first have hashed longest, and late
// intervals count extra, so the whole of it would leave the difficulty about that much too low.
func Charge(parent, h *ledger.Header, hashedMs, blockTimeMs uint64) {
	h.Difficulty = Difficulty(parent, parent.TimeMs+min(max(hashedMs-hashedMs/16, 1), h.TimeMs-parent.TimeMs), blockTimeMs)
	h.TotalWork = parent.TotalWork + h.Difficulty
}

// Check reports whether h claims a difficulty that [Charge] could give it, and the total work that follows.
// The caller has checked that its time is after the parent's.
func Check(parent, h *ledger.Header, blockTimeMs uint64) error {
	least := Difficulty(parent, h.TimeMs, blockTimeMs)
	if most := Difficulty(parent, parent.TimeMs+1, blockTimeMs); h.Difficulty < least || h.Difficulty > most {
		return fmt.Errorf("its difficulty is %d, and the rule gives %d to %d", h.Difficulty, least, most)
	}
	if total := parent.TotalWork + h.Difficulty; total < parent.TotalWork || h.TotalWork != total {
		return fmt.Errorf("its total work is %d, not its parent's %d plus %d", h.TotalWork, parent.TotalWork, h.Difficulty)
	}
	return nil
}

// Within reports whether total work will reach goal in spanMs or less, at the hash rate that head shows.
func Within(head *ledger.Header, goal ledger.Work, spanMs, blockTimeMs uint64) bool {
	overflow, expected := bits.Mul64(uint64(head.Difficulty), max(spanMs/blockTimeMs, 1))
	return goal <= head.TotalWork || overflow != 0 || uint64(goal-head.TotalWork) <= expected
}
