package fairshare

import "sync"

// A Quota caps how much each party holds at once. It is safe for concurrent use.
type Quota[Party comparable] struct {
	eachMax int

	mu   sync.Mutex
	held map[Party]int // Has no zeros, so it is as small as the number of holders.
}

// NewQuota returns a quota of which nobody holds anything.
func NewQuota[Party comparable](eachMax int) *Quota[Party] {
	return &Quota[Party]{eachMax: eachMax, held: map[Party]int{}}
}

// Take adds to what a party holds, unless that would pass the cap.
func (q *Quota[Party]) Take(party Party, amount int) bool { return q.TakeLeaving(party, amount, 0) }

// TakeLeaving is [Quota.Take] for a luxury, which must leave some of the party's quota free.
func (q *Quota[Party]) TakeLeaving(party Party, amount, free int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held[party]+amount+free > q.eachMax {
		return false
	}
	if amount > 0 {
		q.held[party] += amount
	}
	return true
}

// Return gives back what was taken.
func (q *Quota[Party]) Return(party Party, amount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held[party] -= amount; q.held[party] <= 0 {
		delete(q.held, party)
	}
}
