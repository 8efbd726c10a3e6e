package votes

import "slices"

// Result is what a run showed, over its honest nodes.
type Result struct {
	Online int `json:"online"` // Validators.
	// Rounds were opened in the measured slots; a slot opens none if the last round is still going.
	Rounds int `json:"rounds"`
	// Unfinalized counts the pairs of such a round and a node that had not finalized it 3 epochs after the last slot.
	Unfinalized int `json:"unfinalized"`
	// NotarizedMs and FinalizedMs run from a block's slot to each node's holding the certificate.
	NotarizedMs Spread `json:"notarized_ms"`
	FinalizedMs Spread `json:"finalized_ms"`

	// These are for each node. Messages and bytes count both ways.
	MessagesPerS  Spread `json:"messages_per_s"`
	KilobytesPerS Spread `json:"kilobytes_per_s"`
	ChecksPerSlot Spread `json:"checks_per_slot"`
	Cores         Spread `json:"cores"`
	// GuestsMax is the most hosts that dialled one aggregator, and WidthMax the furthest that any host widened.
	GuestsMax int `json:"guests_max"`
	WidthMax  int `json:"width_max"`
}

// Spread summarises some measurements.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func spreadOf[T any](items []T, measure func(T) float64) Spread {
	if len(items) == 0 {
		return Spread{}
	}
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = measure(item)
	}
	slices.Sort(values)
	return Spread{P50: values[len(values)/2], P99: values[len(values)*99/100], Max: values[len(values)-1]}
}

func (w *world) costs() (costs []cost) {
	for _, n := range w.nodes {
		if n.honest() {
			costs = append(costs, n.cost)
		}
	}
	return costs
}

func (w *world) result(costs []cost) Result {
	r := Result{Rounds: w.measured}
	var notarized, finalized []duration
	waits := func(moments []duration) (waits []duration) {
		for round, moment := range moments[:min(len(moments), w.measured)] {
			if round >= w.WarmRounds {
				waits = append(waits, moment-duration(w.openers[round].slot)*slotLength)
			}
		}
		return waits
	}
	for _, n := range w.nodes {
		if n.honest() {
			notarized, finalized = append(notarized, waits(n.notarizedAt)...), append(finalized, waits(n.finalAt)...)
			r.Online += n.members.Count()
			r.Unfinalized += max(w.measured-len(n.finalAt), 0)
			r.GuestsMax, r.WidthMax = max(r.GuestsMax, n.cost.guests), max(r.WidthMax, n.widthMax)
		}
	}
	milliseconds := func(d duration) float64 { return float64(d.Milliseconds()) }
	r.NotarizedMs, r.FinalizedMs = spreadOf(notarized, milliseconds), spreadOf(finalized, milliseconds)

	seconds := float64(w.Slots) * slotLength.Seconds()
	r.MessagesPerS = spreadOf(costs, func(c cost) float64 { return float64(c.messages) / seconds })
	r.KilobytesPerS = spreadOf(costs, func(c cost) float64 { return float64(c.bytes) / 1000 / seconds })
	r.ChecksPerSlot = spreadOf(costs, func(c cost) float64 { return float64(c.checks) / float64(w.Slots) })
	r.Cores = spreadOf(costs, func(c cost) float64 { return c.busy.Seconds() / seconds })
	return r
}
