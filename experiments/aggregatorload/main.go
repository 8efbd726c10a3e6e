//go:build unix

// Command aggregatorload measures what one real root aggregator costs when every
// host sends to it directly, on loopback. It checks the prices that package sim/votes
// assumes; journal/vote-routing.md has the results.
//
//	go run -C experiments/aggregatorload . -hosts 1500
//
// With subscribers it measures a teller, for journal/tellers.md. Each slot has two statements, and only the finalization is told.
//
//	GOMAXPROCS=1 go run -C experiments/aggregatorload . -hosts 375 -subscribers 400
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
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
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
	subscribers := flag.Int("subscribers", 0, "make the root a teller, with so many subscribers")
	flag.Parse()
	if *root == "" {
		measureRoot(*hosts, *subscribers)
	} else {
		runSenders(*hosts, *subscribers, *root)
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
	return must(p2p.New(p2p.Config{Layer: "load", Identity: p2p.NewIdentity(), Listen: "127.0.0.1:0", PeersTarget: 2, TestNetwork: true}))
}

func committeeOf(hosts int) *beacon.Committee {
	var set beacon.Set
	for i := range hosts {
		set.Members = append(set.Members, beacon.Member{Key: secret(i).PublicKey(), Stake: 1})
	}
	return must(beacon.NewCommittee(set))
}

func measureRoot(hosts, subscribers int) {
	policy, signer := route.DefaultPolicy(), custody.NewKeyring(beacon.ID{})
	if subscribers > 0 {
		policy, signer = tellerPolicy, custody.NewKeyring(beacon.ID{}, secret(tellerAmong(hosts)))
	}
	committee, host := committeeOf(hosts), newHost()
	if path := os.Getenv("CPU_PROFILE"); path != "" {
		time.AfterFunc(8*slot, func() { must(0, pprof.StartCPUProfile(must(os.Create(path)))) })
		defer pprof.StopCPUProfile()
	}
	var certificates atomic.Int64
	collector := must(aggregation.New(aggregation.Config{
		Host: host, Checker: beacon.NewChecker(beacon.ID{}), Slots: slots, FS: vfs.NewMem(), Policy: policy, Signer: signer,
		OnAggregate: func(beacon.CheckedVote) { certificates.Add(1) },
	}))
	collector.SetPosition(beacon.Position{}, committee, noSalts)
	go host.Run(context.Background())      //nolint:errcheck // It ends with the process.
	go collector.Run(context.Background()) //nolint:errcheck // Likewise.

	senders := exec.Command(must(os.Executable()), "-hosts", fmt.Sprint(hosts), "-subscribers", fmt.Sprint(subscribers), "-root", host.Address())
	senders.Env = append(os.Environ(), "GOMAXPROCS=")
	senders.Stdout, senders.Stderr = os.Stdout, os.Stderr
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
func runSenders(hosts, subscribers int, rootAddress string) {
	ignore := func(p2p.PeerID, []byte) error { return nil }
	teller, name, purpose := -1, "votes/1", route.ForFinal
	if subscribers > 0 {
		teller, name, purpose = tellerAmong(hosts), "tellers/1", route.ForTeller
		go subscribe(subscribers, rootAddress)
	}
	for i := range hosts {
		if i == teller {
			continue
		}
		host, key := newHost(), secret(i)
		votes := host.Stream(p2p.StreamConfig{Name: name, MessageBytesMax: 4096, Handle: ignore})
		news := host.Stream(p2p.StreamConfig{Name: "host-news/2", MessageBytesMax: 4096, Handle: ignore})
		root := must(host.Learn(rootAddress)) // The host is never run, so it looks for no other peers.
		claim := directory.Claim{Peer: []byte(host.ID()), Keys: []bls.PublicKey{key.PublicKey()}}
		signed := claim.Root(beacon.ID{})
		news.Send(root, wire.MustMarshal(&struct {
			Records []directory.Record `ssz-max:"1"`
		}{[]directory.Record{directory.Sign(beacon.ID{}, claim, key.Sign(signed[:]), host.Sign)}}))
		go vote(purpose, key, beacon.NewBitmap(hosts, i), func(message []byte) { votes.Send(root, message) })
	}
	select {}
}

func vote(purpose route.Purpose, key *bls.SecretKey, signers beacon.Bitmap, send func([]byte)) {
	for {
		start := time.Now().Truncate(slot).Add(slot)
		for i, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
			time.Sleep(time.Until(start.Add(time.Duration(i)*slot/2 + rand.N(slot/4))))
			statement := beacon.Statement{Kind: kind, Slot: slots.SlotAt(uint64(start.UnixMilli())), Block: wire.Hash{1}}
			root := statement.Root(beacon.ID{})
			share := beacon.Vote{Statement: statement, Signers: signers, Signature: key.Sign(root[:])}
			send(wire.MustMarshal(&route.Message{Purpose: purpose, Votes: []beacon.Vote{share}}))
		}
	}
}

func noSalts(c *beacon.Committee) []wire.Hash { return make([]wire.Hash, c.Size()) }
