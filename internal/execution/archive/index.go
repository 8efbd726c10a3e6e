package archive

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Place is where the canonical chain included a transfer, and to what effect.
type Place struct {
	Height  uint64
	Index   uint32
	Outcome ledger.Outcome
}

// inBlock is all but the height, as a number that is small for an applied transfer.
func (p Place) inBlock() uint64 { return uint64(p.Outcome)<<32 | uint64(p.Index) }

func placeAt(height, inBlock uint64) Place {
	return Place{Height: height, Index: uint32(inBlock), Outcome: ledger.Outcome(inBlock >> 32)}
}

// FindExpiring looks for a transfer, whose expiry is known, in the canonical blocks from time fromMs on. Not finding
// it is proof that they lack it. It compares whole ids, and never depends on the runs.
func (a *Archive) FindExpiring(id wire.Hash, expiresAtMs, fromMs, tipMs uint64) (Place, bool) {
	filters, key := a.filters.Load(), ledger.ExpiryKeyOf(expiresAtMs, id)
	if !filters.covers(expiresAtMs) {
		a.CheckIDs(fromMs, min(expiresAtMs, tipMs))
	} else if !a.mayHold(filters, &key) {
		return Place{}, false
	}
	if place, found := a.recent.Load().find(id); found {
		return place, true
	}
	if place, found := a.findInRows(id, key, fromMs); found {
		return place, true
	}
	row := a.read(appendExpiryKey(make([]byte, 0, expiryKeyBytes), expiresAtMs, &id))
	if row == nil {
		return Place{}, false
	}
	return decodePlace(row), true
}

// findInRows is [Archive.FindExpiring] for the blocks of the [compat.RowIndex].
func (a *Archive) findInRows(id wire.Hash, key ledger.ExpiryKey, fromMs uint64) (Place, bool) {
	old := a.rows.Load()
	if !old.Exists() || fromMs > old.UntilMs {
		return Place{}, false
	}
	place, found, err := old.Find(a.in, id, fromMs, key.AtMs)
	if a.must(err); found {
		return Place(place), true
	}
	// The index of expiries holds half of such an id, which another transfer may share. If none does, a row has been lost.
	prefix := appendExpiryPrefix(nil, key)
	a.scan(prefix, slices.Concat(prefix, []byte{1}), func(row, value []byte) bool {
		if at := expiryAt(row, value); at.halved && old.Has(at.height) {
			shared, err := old.HasPrefix(a.in, key.IDPrefix[:], a.RecordAt(at.height).Header.TimeMs)
			if a.must(err); !shared {
				a.corrupt(fmt.Errorf("the index of expiries has transfer %s, and the index of ids does not", id))
			}
		}
		return true
	})
	return Place{}, false
}

// Find looks for a transfer in the canonical blocks from time fromMs on. It may look a little wider. The only error
// is [runs.ErrRebuilding].
func (a *Archive) Find(id wire.Hash, fromMs uint64) (Place, bool, error) {
	entry, found, unsure := a.view().Find(runs.IDs, (*[32]byte)(&id), fromMs)
	if found {
		return placeAt(entry.Height, entry.Value), true, nil
	}
	old := a.rows.Load()
	place, found, err := old.Find(a.in, id, fromMs, old.UntilMs)
	if a.must(err); found {
		return Place(place), true, nil
	}
	return Place{}, false, unsure
}

// Request is a stake request and its place in the queue.
type Request struct {
	At ledger.StakeCursor
	ledger.StakeRequest
}

// RequestsIn returns the stake requests that a block's transfers make.
func RequestsIn(block *ledger.Block) []Request {
	var requests []Request
	for i := range block.Body.Transfers {
		if t := &block.Body.Transfers[i]; t.Payee == ledger.StakingAccount && block.Body.Outcomes[i] == ledger.Applied {
			requests = append(requests, Request{
				At:           ledger.StakeCursor{Height: block.Header.Height, Index: uint32(i)},
				StakeRequest: ledger.StakeRequest{Payer: t.Payer, Amount: t.Amount, Memo: t.Memo},
			})
		}
	}
	return requests
}

// Requests returns up to countMax requests of the canonical chain, from a cursor to the end of height last.
func (a *Archive) Requests(from ledger.StakeCursor, last uint64, countMax int) []Request {
	if from.Height > last {
		return nil
	}
	var requests []Request
	a.scan(requestKey(from), numberKey(tableRequests, last+1), func(key, value []byte) bool {
		request := Request{At: ledger.StakeCursor{Height: numberAt(key), Index: binary.BigEndian.Uint32(key[9:])}}
		a.decode(value, &request.StakeRequest)
		requests = append(requests, request)
		return len(requests) < countMax
	})
	return requests
}

// WithoutPlaces returns the requests alone.
func WithoutPlaces(queue []Request) (requests []ledger.StakeRequest) {
	for _, request := range queue {
		requests = append(requests, request.StakeRequest)
	}
	return requests
}
