// Package headers holds the rules that a ledger block's header must meet whatever its body and whatever
// the handoff settings. Each is written here once: gossip, catching up, importing and building all call it.
//
// It also proves a peer's claim to a chain before any of that chain's blocks is fetched, as Bitcoin Core's
// headers-first sync does. A [Walk] is a claim that is being examined, and only a walk that reaches a block
// which this node holds becomes a [Chain]. The package reads no clock and does no I/O.
package headers

import (
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// CheckAlone applies the rules that need no parent to a header with that hash. Passing proves little,
// since a header names its own difficulty until [CheckChild] has tied that to its parent's.
func CheckAlone(header *ledger.Header, hash wire.Hash) error {
	switch header.Kind {
	case ledger.KindWork:
		if !work.Sealed(hash, header.Difficulty) {
			return work.ErrBadSeal
		}
		if header.StakeCursor != (ledger.StakeCursor{}) {
			return errors.New("a work block has no stake cursor")
		}
		if header.Version != ledger.Version1 {
			return errors.New("a work block keeps the first rules")
		}
	case ledger.KindStaked:
		if header.Difficulty != 0 || header.Nonce != 0 && !header.Version.HasBundles() {
			return errors.New("a staked block has no difficulty or nonce")
		}
		// The consensus layer stops before such a block, and so offers none.
		if header.Version > ledger.NewestVersion {
			return fmt.Errorf("its rules are %s, and this program knows only %s", header.Version, ledger.NewestVersion)
		}
	default:
		return fmt.Errorf("unknown kind of block %d", header.Kind)
	}
	return nil
}

// CheckChild applies the rules between a header and its parent. The child need not be sealed yet.
func CheckChild(parent, child *ledger.Header, blockTimeMs uint64) error {
	switch {
	case child.Height != parent.Height+1:
		return fmt.Errorf("its parent's height is %d", parent.Height)
	case child.TimeMs <= parent.TimeMs:
		return fmt.Errorf("its time, %d, is not after its parent's, %d", child.TimeMs, parent.TimeMs)
	case child.Kind == ledger.KindWork && parent.Kind != ledger.KindWork:
		return errors.New("a work block cannot follow a staked one")
	case child.Kind == ledger.KindWork:
		return work.Check(parent, child, blockTimeMs)
	case child.Version < parent.Version:
		return fmt.Errorf("its rules are %s, and its parent's are %s", child.Version, parent.Version)
	case child.TotalWork != parent.TotalWork:
		return fmt.Errorf("its total work is %d, and its parent's is %d", child.TotalWork, parent.TotalWork)
	}
	return nil
}
