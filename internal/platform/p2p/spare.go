package p2p

import (
	"cmp"
	"context"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// A host cannot see its uplink, but it can see that uplink's queue: every round trip grows by it. So answers may go
// faster than [Config.BulkBytesPerSecond] for as long as round trips do not grow, as in LEDBAT (RFC 6817).
//
// LEDBAT asks the receiver, who would here have every reason to lie. A host instead pings the peers that it chose, and
// goes faster only if over half of them answer in time. A machine that is short of processor time hears them late too.
// journal/returners.md has what this gains.
const (
	// queueMax is LEDBAT's. Less would not do, since a peer may [Host.HoldReads] for about as long.
	queueMax = 100 * time.Millisecond
	// usualMax is longer than any honest round trip. It keeps a peer from drawing a round of pings out.
	usualMax = 1500 * time.Millisecond
	// A higher pace is tried for trialLasts, and not kept up while the pings are out. Else the queue would grow for two round trips more.
	trialLasts = 250 * time.Millisecond
	idleRound  = 500 * time.Millisecond

	// The pace is multiplied by one of these in each round.
	quickRise, slowRise, fall = 1.5, 1.05, 0.75
	// It rises slowly until waryRounds have passed without a queue.
	waryRounds = 120
)

// UseSpareUplink lets answers go at up to so many bytes a second while that delays nothing else, until ctx ends.
func (h *Host) UseSpareUplink(ctx context.Context, bytesPerSecondMax int) {
	var usual roundTrips
	var pace float64
	setPace := func(to float64) { h.bulk.SetSpare(max(min(to, float64(bytesPerSecondMax))-h.bulk.Pace(), 0)) }
	for wary := 0; ctx.Err() == nil && h.config.BulkBytesPerSecond > 0 && bytesPerSecondMax > h.config.BulkBytesPerSecond; wary-- {
		if setPace(pace); !h.bulk.IsBusy() {
			await.Sleep(ctx, idleRound)
			pace *= fall
			continue
		}
		rise := quickRise
		if wary > 0 {
			rise = slowRise
		}
		trial, began, before := rise*max(pace, h.bulk.Pace()), time.Now(), h.bulk.Spent()
		setPace(trial)
		await.Sleep(ctx, trialLasts)
		sent := float64(h.bulk.Spent()-before) / time.Since(began).Seconds()
		setPace(pace)
		if usual = h.chosenRoundTrips(usual); !h.mostArePrompt(ctx, usual) {
			if pace > h.bulk.Pace() { // Otherwise the queue says little of where the line's limit is.
				wary = waryRounds
			}
			pace *= fall
		} else if sent > pace*fall {
			pace = min(trial, float64(bytesPerSecondMax))
		}
	}
}

// roundTrips holds the shortest that each connection has been seen to take.
type roundTrips map[*yamux.Session]time.Duration

// chosenRoundTrips adds what yamux has measured, which it does on connecting and twice a minute.
func (h *Host) chosenRoundTrips(known roundTrips) roundTrips {
	usual := roundTrips{}
	for _, remote := range h.Remotes() {
		var session *yamux.Session
		if conns := h.libp2p.Network().ConnsToPeer(remote.ID); remote.Chosen && len(conns) > 0 && conns[0].As(&session) && session.RTT() > 0 {
			usual[session] = min(cmp.Or(known[session], usualMax), session.RTT())
		}
	}
	return usual
}

// mostArePrompt pings some connections, and returns as soon as enough have answered in time, or failed to.
func (h *Host) mostArePrompt(ctx context.Context, usual roundTrips) bool {
	type pong struct {
		from *yamux.Session
		took time.Duration
	}
	h.relayed.Add(1) // Pongs must not be held.
	defer h.relayed.Add(-1)
	pongs, began, longest := make(chan pong, len(usual)), time.Now(), time.Duration(0)
	for session, roundTrip := range usual {
		longest = max(longest, roundTrip)
		go func() {
			// Yamux's own figure leaves out the wait for a full socket.
			if _, err := session.Ping(); err == nil {
				pongs <- pong{session, time.Since(began)}
			}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, longest+queueMax)
	defer cancel()
	for prompt, late := 0, 0; 2*late < len(usual); {
		select {
		case <-ctx.Done():
			return false
		case p := <-pongs:
			if usual[p.from] = min(usual[p.from], p.took); p.took > usual[p.from]+queueMax {
				late++
			} else if prompt++; 2*prompt > len(usual) {
				return true
			}
		}
	}
	return false
}
