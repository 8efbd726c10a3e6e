package consensus

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// traffic is a steady stream of transfers, which payloads take oldest first as far as they have room. Only their number
// is modelled. A nil one leaves payloads as they are.
type traffic struct {
	w         *world
	perSecond uint64
	// sinceMs is when the first came.
	sinceMs uint64
	// carried is how many a payload and its ancestors hold.
	carried map[wire.Hash]uint64
}

func (w *world) startTraffic(perSecond uint64) {
	w.ledger.traffic = &traffic{w: w, perSecond: perSecond, sinceMs: w.nowMs, carried: map[wire.Hash]uint64{}}
}

// waiting is how many a payload's chain has yet to take.
func (t *traffic) waiting(payload wire.Hash) uint64 {
	return (t.w.nowMs-t.sinceMs)*t.perSecond/1000 - t.carried[payload]
}

func (t *traffic) fill(header *ledger.Header, room uint32) {
	if t == nil {
		return
	}
	waiting := t.waiting(header.Parent)
	if header.TransferCount = uint32(min(waiting, uint64(room))); waiting > uint64(room) {
		header.MarkFull()
	}
	t.carried[header.Hash()] = t.carried[header.Parent] + uint64(header.TransferCount)
}

// reachesMs is when the newest transfer of a payload's chain came. With no traffic, a payload is taken to hold all so far.
func (t *traffic) reachesMs(payload wire.Hash, nowMs uint64) uint64 {
	if t == nil {
		return nowMs
	}
	return t.sinceMs + t.carried[payload]*1000/t.perSecond
}
