//go:build unix

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// tellerPolicy has one row.
var tellerPolicy = route.Policy{FinalAggregators: 1, GroupAggregators: 1, GroupGapMs: 80, Rows: 1, Tellers: 1, Fanout: 16}

// tellerAmong returns the host whose key makes it the teller in this term.
func tellerAmong(count int) int {
	var hosts []route.Host
	for i := range count {
		hosts = append(hosts, route.Host{Peer: route.Peer(strconv.Itoa(i)), Keys: []bls.PublicKey{secret(i).PublicKey()}})
	}
	committee := committeeOf(count)
	roster := route.NewRoster(committee, noSalts(committee), hosts)
	return slices.IndexFunc(hosts, func(h route.Host) bool {
		router := route.New(route.Config{Self: h.Peer, Clock: slots, Policy: tellerPolicy}, roster, uint64(time.Now().UnixMilli()))
		return len(router.OnlyForSums()) > count/2
	})
}

// subscribe starts that many subscribers, and prints how far apart the first and the last get each sum.
func subscribe(count int, tellerAddress string) {
	var mu sync.Mutex
	var arrivals []time.Time
	note := func(p2p.PeerID, []byte) error {
		mu.Lock()
		defer mu.Unlock()
		arrivals = append(arrivals, time.Now())
		return nil
	}
	for range count {
		host := newHost()
		stream := host.Stream(p2p.StreamConfig{Name: "tellers/1", MessageBytesMax: 4096, Handle: note})
		go host.Run(context.Background()) //nolint:errcheck // It ends with the process.
		teller := must(host.Learn(tellerAddress))
		go func() {
			for ; ; time.Sleep(7*slot + rand.N(slot)) {
				stream.Send(teller, wire.MustMarshal(&route.Message{Purpose: route.Subscribe}))
			}
		}()
	}
	for {
		time.Sleep(time.Until(time.Now().Truncate(slot).Add(slot)))
		mu.Lock()
		if len(arrivals) > 0 {
			fmt.Printf("%d sums within %v\n", len(arrivals), slices.MaxFunc(arrivals, time.Time.Compare).Sub(arrivals[0]).Round(time.Millisecond))
		}
		arrivals = nil
		mu.Unlock()
	}
}
