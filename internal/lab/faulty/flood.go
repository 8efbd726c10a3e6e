package faulty

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	floodInterval    = 100 * time.Millisecond
	messagesPerBurst = 100
	samplesMax       = 256
	garbageBytesMax  = 16 << 10
	// duplicatesOnlyFor delays the garbage, which gets the sender banned at once and
	// would end the flood before any rate limit was tried.
	duplicatesOnlyFor = 20 * time.Second
)

// flooder learns every protocol by watching what its own node sends, and then
// sends the same again, damaged copies, and noise, by the same ways.
type flooder struct {
	orders *orders

	mu      sync.Mutex
	samples []sample
}

type sample struct {
	message []byte
	send    func(message []byte)
}

func (f *flooder) watch(message []byte, send func(message []byte)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.samples) < samplesMax {
		f.samples = append(f.samples, sample{message, send})
	} else {
		f.samples[rand.IntN(samplesMax)] = sample{message, send}
	}
}

func (f *flooder) run(ctx context.Context, host *p2p.Host) {
	host.Tap(f.watch)
	var flooded time.Duration
	for f.orders.awaitAny(ctx) && await.Sleep(ctx, floodInterval) {
		f.mu.Lock()
		samples := slices.Clone(f.samples)
		f.mu.Unlock()
		if !f.orders.has(scenario.Flood) || len(samples) == 0 || len(host.Peers()) == 0 {
			continue
		}
		var garbage int64
		flooded += floodInterval
		for range messagesPerBurst {
			s := samples[rand.IntN(len(samples))]
			if flooded > duplicatesOnlyFor && rand.IntN(2) == 0 {
				s.message = damaged(s.message)
				garbage++
			}
			s.send(s.message)
		}
		f.orders.credit(scenario.Flood, "duplicates sent", messagesPerBurst-garbage)
		if garbage > 0 {
			f.orders.credit(scenario.Flood, "garbage messages sent", garbage)
		}
	}
}

// damaged returns the message with a byte changed, or cut short, or noise in its place.
func damaged(message []byte) []byte {
	switch way := rand.IntN(3); {
	case way == 0 && len(message) > 0:
		message = slices.Clone(message)
		message[rand.IntN(len(message))] ^= byte(1 + rand.IntN(255))
		return message
	case way == 1 && len(message) > 0:
		return message[:rand.IntN(len(message))]
	}
	noise := make([]byte, rand.IntN(garbageBytesMax))
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	return noise
}
