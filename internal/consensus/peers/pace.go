package peers

import "github.com/larchmont-pay/larchmont/protocol/beacon"

// growthBlocks is how many blocks the chain's growth is measured over.
const growthBlocks = 16

// setPace tells the host how the chain stands, before an answer.
func (e *Exchange) setPace() {
	status, slots, nowMs := e.config.Chain.Status(), e.config.Slots, e.config.Clock.NowMs()
	bytes, sinceMs := 0, nowMs
	link := e.config.Store.Link(status.Head.Hash())
	for i := 0; i < growthBlocks && link != nil; i++ {
		parent := e.config.Store.Link(link.Header.Parent)
		if parent != nil {
			bytes, sinceMs = bytes+link.WholeBytes(), min(slots.TurnStartMs(parent.Header.Turn()), nowMs)
		}
		link = parent
	}
	// Until a payload is final, what a stall waits for is a mined fork. It is then the engine that gets the uplink.
	final := &status.Finalized.Header
	stalled := !final.Payload.IsZero() && nowMs > slots.StartMs(final.Slot+beacon.FreshSlots)
	e.config.Host.PaceAnswers(float64(bytes)*1000/float64(max(nowMs-sinceMs, slots.SlotMs)), stalled)
}
