package transfers

import (
	"cmp"
	"slices"
)

const bucketMs = 5

// Delays are in milliseconds from a transfer's submission.
type Delays struct {
	P50, P99, P999 uint64
}

// Result is what a run measured, at sound nodes.
type Result struct {
	// Pool is the time to reach each pool, and Missed counts the times that a transfer never did.
	Pool   Delays
	Missed int
	// Block is the time until a proposal whose proposer held the transfer.
	Block Delays
	// Whole is the time until two thirds of the pools hold all of the transfer's block, and so could vote for its compact form.
	Whole Delays
	// Filled is the time from a proposal until two thirds of all nodes lack no more of its transfers than each of [Config.Lacking].
	Filled []Delays
	// Copies is the bytes that a node received, framing included, over those of the transfers.
	Copies float64
	// CopiesMax is the same for the node that received most, which has usually been a proposer.
	CopiesMax    float64
	MessagesPerS float64
	// PulledPercent is a node's pulls, for every hundred transfers.
	PulledPercent float64
	// UploadMbit is the mean node's upload in Mbit/s, and UploadMbitMax the busiest one's.
	UploadMbit, UploadMbitMax float64
}

func (w *world) result() Result {
	var r Result
	var pools, blocks histogram
	measured := 0
	for number, t := range w.transfers {
		if w.measures(t.sentMs) {
			measured++
			blocks.add(w.proposedMs(number) - t.sentMs)
		}
	}
	r.Whole = w.untilWhole()
	for _, lacking := range w.Lacking {
		r.Filled = append(r.Filled, w.untilFilled(lacking))
	}
	sound := 0.0
	for _, n := range w.nodes {
		if n.faulty {
			continue
		}
		sound++
		pools.merge(n.delays)
		copies := float64(n.bytes) / float64(measured*transferBytes)
		r.Missed += measured - n.delays.total()
		r.Copies, r.CopiesMax = r.Copies+copies, max(r.CopiesMax, copies)
		upload := float64(n.sentBytes) * 8e-6 * float64(max(w.StandsFor, w.PerSecond)) / float64(measured)
		r.UploadMbit, r.UploadMbitMax = r.UploadMbit+upload, max(r.UploadMbitMax, upload)
		r.MessagesPerS += float64(n.messages) / w.Measure.Seconds()
		r.PulledPercent += 100 * float64(n.pulled) / float64(measured)
	}
	r.Copies, r.MessagesPerS, r.PulledPercent = r.Copies/sound, r.MessagesPerS/sound, r.PulledPercent/sound
	r.UploadMbit /= sound
	r.Pool, r.Block = pools.delays(), blocks.delays()
	return r
}

// untilWhole takes the proposers for a sample of the pools.
func (w *world) untilWhole() Delays {
	var waits histogram
	for proposedMs, numbers := range w.blocks() {
		wholeMs := w.filledMs(w.proposers, proposedMs, numbers, 0)
		for _, number := range numbers {
			if sentMs := w.transfers[number].sentMs; w.measures(sentMs) {
				waits.add(wholeMs[len(wholeMs)*2/3] - sentMs)
			}
		}
	}
	return waits.delays()
}

func (w *world) untilFilled(lacking int) Delays {
	var waits histogram
	for proposedMs, numbers := range w.blocks() {
		if filledMs := w.filledMs(w.voters, proposedMs, numbers, lacking); len(filledMs) > 0 && w.measures(proposedMs) {
			quorum := min(len(filledMs)*200/(3*(100-w.FaultyPercent)), len(filledMs)-1)
			waits.add(filledMs[quorum] - proposedMs)
		}
	}
	return waits.delays()
}

// blocks lists the transfers of each, by when it was proposed.
func (w *world) blocks() map[uint64][]int {
	blocks := map[uint64][]int{}
	for number := range w.transfers {
		atMs := w.proposedMs(number)
		blocks[atMs] = append(blocks[atMs], number)
	}
	return blocks
}

// filledMs returns, in order, when each of some nodes lacked no more than so many of a block's transfers.
func (w *world) filledMs(nodes []*node, proposedMs uint64, numbers []int, lacking int) (timesMs []uint64) {
	for _, n := range nodes {
		arrivedMs := slices.Repeat([]uint64{proposedMs}, lacking+1)
		for _, number := range numbers {
			arrivedMs = append(arrivedMs, cmp.Or(n.arrivedMs[number], w.endMs))
		}
		slices.Sort(arrivedMs)
		timesMs = append(timesMs, arrivedMs[len(arrivedMs)-1-lacking])
	}
	slices.Sort(timesMs)
	return timesMs
}

// proposedMs returns when a transfer entered a block, or a slot after the run's end if it never did.
func (w *world) proposedMs(number int) uint64 {
	for block, n := range w.proposers {
		if atMs := uint64(block) * w.BlockEveryMs; n.pooled != nil && n.pooled[number] && n.arrivedMs[number] <= atMs {
			return atMs
		}
	}
	return w.endMs + slotMs
}

// A histogram counts delays, in buckets of bucketMs.
type histogram []int

func (h *histogram) add(ms uint64) {
	h.grow(int(ms/bucketMs) + 1)
	(*h)[ms/bucketMs]++
}

func (h *histogram) merge(other histogram) {
	h.grow(len(other))
	for i, count := range other {
		(*h)[i] += count
	}
}

func (h *histogram) grow(buckets int) {
	*h = append(*h, make([]int, max(0, buckets-len(*h)))...)
}

func (h *histogram) total() (total int) {
	for _, count := range *h {
		total += count
	}
	return total
}

func (h *histogram) delays() Delays {
	at := func(thousandths int) uint64 {
		left := h.total() * thousandths / 1000
		for i, count := range *h {
			if left -= count; left < 0 {
				return uint64(i+1) * bucketMs
			}
		}
		return 0
	}
	return Delays{at(500), at(990), at(999)}
}
