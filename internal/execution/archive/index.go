package archive

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Place is where the canonical chain included a transfer, and to what effect.
type Place struct {
	Height  uint64
	Index   uint32
	Outcome ledger.Outcome
}

// Thousands are written for each block, so they skip the reflection of package wire.
func (p Place) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, p.Height)
	return append(binary.LittleEndian.AppendUint32(b, p.Index), byte(p.Outcome))
}

func heightOfPlace(encoded []byte) uint64 { return binary.LittleEndian.Uint64(encoded) }

// FindExpiring looks for a transfer, whose expiry is known, in the canonical blocks from time fromMs on. Not finding
// it is proof that they lack it.
func (a *Archive) FindExpiring(id wire.Hash, expiresAtMs, fromMs, tipMs uint64) (Place, bool) {
	filters, key := a.filters.Load(), ledger.ExpiryKeyOf(expiresAtMs, id)
	if !filters.covers(expiresAtMs) {
		a.CheckIDs(fromMs, min(expiresAtMs, tipMs))
		return a.Find(id, fromMs, min(expiresAtMs, tipMs))
	}
	if !a.mayHold(filters, &key) {
		return Place{}, false
	}
	if place, found := a.recent.Load().find(id); found {
		return place, true
	}
	if !a.hasPrefix(expiry{ExpiryKey: key}.appendKey(nil)[:expiryKeyBytes-8]) {
		return Place{}, false
	}
	place, found := a.Find(id, fromMs, expiresAtMs)
	// The index of expiries holds half of an id, which another transfer may share. If none does, a row has been lost.
	for segment := fromMs >> idSegmentBits; !found && !a.hasPrefix(append(numberKey(tableIDs, segment), key.IDPrefix[:]...)); segment++ {
		if segment >= expiresAtMs>>idSegmentBits {
			a.corrupt(fmt.Errorf("the index of expiries has transfer %s, and the index of ids does not", id))
		}
	}
	return place, found
}

// Find looks for a transfer in the canonical blocks from time fromMs to toMs. It may look a little wider.
// Not finding one is no proof that it is absent.
func (a *Archive) Find(id wire.Hash, fromMs, toMs uint64) (place Place, found bool) {
	if place, found = a.recent.Load().find(id); found {
		return place, true
	}
	holds := func(segment uint64) bool { return a.load(idKey(segment, id), &place) }
	first, end := fromMs>>idSegmentBits, toMs>>idSegmentBits+1
	direct := first
	if end > first+recentSegments { // A replay check is never so wide, and so never depends on the catalogue.
		direct = min(end, max(first, numberAt(a.mark())))
	}
	for segment := end; segment > direct && !found; segment-- {
		found = holds(segment - 1)
	}
	for volume := direct>>a.volumeBits + 1; direct > first && volume > first>>a.volumeBits && !found; volume-- {
		found = slices.ContainsFunc(a.hinted(volume-1, &id), func(segment uint64) bool {
			return first <= segment && segment < direct && holds(segment)
		})
	}
	return place, found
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
