package mempool

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
)

const (
	// newestMax is more than a second of the national day. A search that was longer ago begins afresh.
	newestMax = 1 << 14
	// A block is nearly always among the first in turn, if those are searchedFirstPerWanted times as many as it has.
	searchedFirstPerWanted = 2
)

// newest has the slots of the last transfers to be added, in a ring.
type newest struct {
	count uint64
	slots [newestMax]slot
}

func (n *newest) add(i slot) { n.slots[n.count%newestMax], n.count = i, n.count+1 }

// since lists the slots that have been filled since the count was that, if it still has them all.
func (n *newest) since(count uint64) (slots []slot, complete bool) {
	if n.count-count > newestMax {
		return nil, false
	}
	for ; count < n.count; count++ {
		slots = append(slots, n.slots[count%newestMax])
	}
	return slots, true
}

// Search copies the waiting transfers that a compact block wants. Each that it passes costs a hash, so in a backlog it
// begins with those that the next blocks would take, and a later look sees only those that have come since the last.
func (p *Pool) Search(search compactblock.Search) {
	p.mu.Lock()
	slots, later := []slot(nil), *search.Since > 0
	if later {
		slots, later = p.waiting.newest.since(*search.Since - 1)
	}
	*search.Since = p.waiting.newest.count + 1
	backlog := p.waiting.len()
	p.mu.Unlock()

	if likely := searchedFirstPerWanted * search.Missing(); !later && backlog > 2*likely {
		slots = p.firstInTurn(likely)
	}
	if p.searchIn(slots, search); !later && search.Missing() > 0 {
		p.searchIn(p.inMemoryOrder(), search)
	}
}

func (p *Pool) searchIn(slots []slot, search compactblock.Search) {
	for some := range slices.Chunk(slots, p.copiedAtOnce()) {
		if search.Missing() == 0 {
			return
		}
		p.mu.Lock()
		parallel.Map(len(some), func(n int) (none struct{}) {
			if p.waiting.entries.holds(some[n]) {
				e := p.waiting.entries.at(some[n])
				if into := search.Place(&e.id, &e.signature); into != nil {
					*into = p.waiting.item(e).transfer
				}
			}
			return none
		})
		p.mu.Unlock()
	}
}
