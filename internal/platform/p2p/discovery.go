package p2p

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	dht "github.com/libp2p/go-libp2p-kad-dht"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// Every step of a look-up is a new connection, so look-ups are rare and
	// narrow. Referrals do the everyday work; these correct their bias towards
	// whoever a host met first.
	kademliaBucketSize = 8
	lookUpTimeout      = 30 * time.Second
	lookUpEvery        = 20 * time.Minute
	// A starved host looks up at growing intervals: in a small network it stays
	// starved for ever.
	starvedLookUpAfter = 5 * time.Second
)

func (h *Host) openKademlia() error {
	var err error
	h.kademlia, err = dht.New(newLookUpHost(h),
		dht.Mode(dht.ModeServer),
		dht.ProtocolPrefix("/larchmont"),
		dht.BucketSize(kademliaBucketSize),
		dht.Concurrency(3),
		dht.Resiliency(1),
		dht.DisableAutoRefresh(),
		dht.DisableProviders(),
		dht.DisableValues(),
	)
	if err != nil {
		return fmt.Errorf("start discovery: %w", err)
	}
	return nil
}

func (h *Host) discover() {
	patience := starvedLookUpAfter
	routineAt := time.Now().Add(lookUpEvery/2 + rand.N(lookUpEvery))
	for {
		if !await.Sleep(h.life, patience/2+rand.N(patience)) {
			return
		}
		now := time.Now()
		h.mu.Lock()
		starved := h.table.starved(now)
		h.mu.Unlock()
		if starved {
			patience = min(2*patience, lookUpEvery/4)
		} else {
			patience = starvedLookUpAfter
		}
		if starved || now.After(routineAt) {
			h.lookUp()
			routineAt = now.Add(lookUpEvery)
		}
	}
}

// lookUp learns the hosts nearest to a random key.
func (h *Host) lookUp() {
	ctx, cancel := context.WithTimeout(h.life, lookUpTimeout)
	defer cancel()
	key := NewIdentity()
	found, err := h.kademlia.GetClosestPeers(ctx, string(key[:]))
	if err != nil {
		h.log.Debug("a look-up for peers fell short", "found", len(found), "error", err)
	}
	for _, id := range found {
		for _, location := range h.libp2p.Peerstore().Addrs(id) {
			if c, err := parseContact(contact{id: id, location: location}.String()); err == nil {
				h.mu.Lock()
				h.table.hear(h.locate(c), h.table.forkID, Subnet{}) // All that look-ups find count as one source.
				h.mu.Unlock()
				break
			}
		}
	}
	h.nudge()
}
