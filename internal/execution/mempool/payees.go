package mempool

import (
	"iter"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// payeeCounts counts the waiting transfers by payee. Payees share its places by their secret keys, so its size is fixed.
type payeeCounts [1 << 15]int32

// paidBy yields those whom a transfer may pay, beginning with a bundle's last.
func paidBy(payee ledger.Address, bundle *ledger.Bundle) iter.Seq[ledger.Address] {
	return func(yield func(ledger.Address) bool) {
		if bundle == nil {
			yield(payee)
			return
		}
		for _, step := range slices.Backward(bundle.Steps) {
			if !yield(step.To) {
				return
			}
		}
	}
}

func (q *queues) paying(account ledger.Address) *int32 {
	return &q.payees[q.key(account)%uint64(len(q.payees))]
}

func (q *queues) countPayees(e *entry, more int32) {
	var bundle *ledger.Bundle
	if e.amount == 0 {
		bundle = q.bundles[e.id].Bundle
	}
	for payee := range paidBy(e.payee, bundle) {
		*q.paying(payee) += more
	}
}

// MayFund reports whether a waiting transfer may pay an account. In a backlog it is also true of some that none pays.
func (p *Pool) MayFund(account ledger.Address) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return *p.waiting.paying(account) > 0
}
