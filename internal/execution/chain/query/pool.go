package query

import (
	"errors"
	"iter"

	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file has the mempool's reads. They go by the newest chain here, even while syncing, and are never for clients.

// TipBalances returns the payers' newest balances. Their block then finds them in memory, and proves them.
// Unless they are proved here too, nothing may be refused on them.
func (r *Reader) TipBalances(payers []ledger.Address, proved bool) []ledger.Amount {
	read := (*state.View).UnprovedBalances
	if proved {
		read = (*state.View).Balances
	}
	for {
		m := r.now.Load()
		balances, err := read(m.TipAccounts, payers)
		if err == nil {
			return balances
		} else if !errors.Is(err, state.ErrReplaced) {
			r.config.DB.Fatal(err)
		}
		<-m.changed // A snapshot has replaced the accounts, and is about to be published.
	}
}

// Inclusion is where the chain has a transfer. The height is zero if it has not.
type Inclusion struct {
	Height uint64
	Index  uint32
	Final  bool
}

// Inclusions looks up so many transfers, all at one moment.
func (r *Reader) Inclusions(count int, transfer func(i int) (id wire.Hash, expiresAtMs uint64)) []Inclusion {
	m := r.Now()
	defer m.Close()
	found := make([]Inclusion, count)
	for i := range found {
		id, expiresAtMs := transfer(i)
		if place, included := m.FindTransfer(id, expiresAtMs, m.Tip.Header.TimeMs); included {
			found[i] = Inclusion{place.Height, place.Index, m.Final != nil && place.Height <= m.Final.Header.Height}
		}
	}
	return found
}

// FinalTimeMs is the time of the finalized block, or zero if none is final.
func (r *Reader) FinalTimeMs() uint64 {
	if final := r.now.Load().Final; final != nil {
		return final.Header.TimeMs
	}
	return 0
}

// Unfinalized yields the blocks that are not final and may hold live transfers, newest first.
func (r *Reader) Unfinalized() iter.Seq[*ledger.Block] {
	return func(yield func(*ledger.Block) bool) {
		m := r.Now()
		defer m.Close()
		m.Newest(min(m.at.WallMs(), m.Tip.Header.TimeMs), func(ledger.Ref) bool { return true })(yield)
	}
}
