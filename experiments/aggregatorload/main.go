//go:build unix

// Command aggregatorload measures what one real root aggregator costs when every
// host sends to it directly, on loopback. It checks the prices that package sim/votes
// assumes; journal/vote-routing.md has the results.
//
//	go run -C experiments/aggregatorload . -hosts 1500
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	slot          = 2 * time.Second
	measuredSlots = 10
)

var slots = beacon.Clock{SlotMs: uint64(slot.Milliseconds())}

func main() {
	hosts := flag.Int("hosts", 1500, "hosts, each with one validator")
	root := flag.String("root", "", "run the senders, towards this address")
	flag.Parse()
	if *root == "" {
		measureRoot(*hosts)
	} else {
		runSenders(*hosts, *root)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func secret(i int) *bls.SecretKey { return bls.KeyFromSeed([32]byte{byte(i), byte(i >> 8)}) }

func newHost() *p2p.Host {
	return must(p2p.New(p2p.Config{Layer: "load", Identity: p2p.NewIdentity(), Listen: "127.0.0.1:0", TestNetwork: true}))
}

func measureRoot(hosts int) {
	var set beacon.Set
	for i := range hosts {
		set.Members = append(set.Members, beacon.Member{Key: secret(i).PublicKey(), Stake: 1})
	}
	committee, host := must(beacon.NewCommittee(set)), newHost()
	var certificates atomic.Int64
	collector := must(aggregation.New(aggregation.Config{
		Host: host, Checker: beacon.NewChecker(beacon.ID{}), Slots: slots, FS: vfs.NewMem(),
		OnAggregate: func(beacon.CheckedVote) { certificates.Add(1) },
	}))
	collector.SetPosition(beacon.Position{}, committee, noSalts)
	go host.Run(context.Background())      //nolint:errcheck // It ends with the process.
	go collector.Run(context.Background()) //nolint:errcheck // Likewise.

	senders := exec.Command(must(os.Executable()), "-hosts", fmt.Sprint(hosts), "-root", host.Address())
	senders.Stderr = os.Stderr
	must(0, senders.Start())
	defer senders.Process.Kill() //nolint:errcheck // It may have ended.

	for collector.Status().Hosts < hosts {
		time.Sleep(slot)
	}
	joining := processorTime()
	time.Sleep(3 * slot)
	certificates.Store(0)
	before := processorTime()
	time.Sleep(measuredSlots * slot)
	used := processorTime() - before

	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%d hosts: %.1f s to meet them, then %.3f cores (%d µs a vote), %d certificates in %d slots, %d MB from the system, %d goroutines\n",
		hosts, joining.Seconds(), used.Seconds()/(measuredSlots*slot.Seconds()), used.Microseconds()/int64(2*hosts*measuredSlots),
		certificates.Load(), measuredSlots, (memory.Sys-memory.HeapReleased)>>20, runtime.NumGoroutine())
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runSenders has each host notarize and finalize once a slot, staying in round 0 so that it need not listen.
func runSenders(hosts int, rootAddress string) {
	ignore := func(p2p.PeerID, []byte) error { return nil }
	for i := range hosts {
		host, key := newHost(), secret(i)
		votes := host.Stream(p2p.StreamConfig{Name: "votes/1", MessageBytesMax: 4096, Handle: ignore})
		news := host.Stream(p2p.StreamConfig{Name: "host-news/2", MessageBytesMax: 4096, Handle: ignore})
		root := must(host.Learn(rootAddress)) // The host is never run, so it looks for no other peers.
		claim := directory.Claim{Peer: []byte(host.ID()), Keys: []bls.PublicKey{key.PublicKey()}}
		signed := claim.Root(beacon.ID{})
		news.Send(root, wire.MustMarshal(&struct {
			Records []directory.Record `ssz-max:"1"`
		}{[]directory.Record{directory.Sign(beacon.ID{}, claim, key.Sign(signed[:]), host.Sign)}}))
		go vote(key, beacon.NewBitmap(hosts, i), func(message []byte) { votes.Send(root, message) })
	}
	select {}
}

func vote(key *bls.SecretKey, signers beacon.Bitmap, send func([]byte)) {
	for {
		start := time.Now().Truncate(slot).Add(slot)
		for i, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
			time.Sleep(time.Until(start.Add(time.Duration(i)*slot/2 + rand.N(slot/4))))
			statement := beacon.Statement{Kind: kind, Slot: slots.SlotAt(uint64(start.UnixMilli())), Block: wire.Hash{1}}
			root := statement.Root(beacon.ID{})
			share := beacon.Vote{Statement: statement, Signers: signers, Signature: key.Sign(root[:])}
			send(wire.MustMarshal(&route.Message{Purpose: route.ForFinal, Votes: []beacon.Vote{share}}))
		}
	}
}

func noSalts(c *beacon.Committee) []wire.Hash { return make([]wire.Hash, c.Size()) }
