package aggregation

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var (
	testChain  = beacon.ID{7}
	testSignal = wire.Hash{9}
)

// testNetwork runs collectors on real sockets, with real signatures.
type testNetwork struct {
	*testing.T
	secrets   []*bls.SecretKey
	committee *beacon.Committee
	slots     beacon.Clock
	policy    route.Policy
	peers     int
	proposers []bls.PublicKey
	boot      []*p2p.Host
	// adjust may change the next nodes' settings.
	adjust func(*p2p.Config, *Config)
}

type testNode struct {
	*Collector
	stop func()

	mu         sync.Mutex
	aggregates []beacon.Vote
	evidence   []beacon.Evidence
}

func newTestNetwork(t *testing.T, validators int) *testNetwork {
	n := &testNetwork{T: t, slots: beacon.Clock{GenesisMs: uint64(time.Now().UnixMilli()), SlotMs: 400}}
	for i := range validators {
		n.secrets = append(n.secrets, bls.KeyFromSeed([32]byte{byte(i)}))
	}
	n.committee = n.era(0, n.secrets)
	return n
}

func (n *testNetwork) era(era beacon.Era, secrets []*bls.SecretKey) *beacon.Committee {
	set := beacon.Set{Era: era}
	for _, secret := range secrets {
		set.Members = append(set.Members, beacon.Member{Key: secret.PublicKey(), Stake: 1})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		n.Fatal(err)
	}
	return committee
}

func (n *testNetwork) start(keys []*bls.SecretKey, disk vfs.FS) *testNode {
	config := p2ptest.Config(n.boot[max(len(n.boot)-2, 0):]...)
	config.PeersTarget = n.peers
	node := new(testNode)
	settings := Config{
		Checker: beacon.NewChecker(testChain), Slots: n.slots, Signer: custody.NewKeyring(testChain, keys...), FS: disk, Policy: n.policy,
		OnAggregate: func(v beacon.CheckedVote) {
			node.locked(func() { node.aggregates = append(node.aggregates, v.Vote()) })
		},
		Proposers:  func() []bls.PublicKey { return n.proposers },
		OnEvidence: func(e beacon.Evidence) { node.locked(func() { node.evidence = append(node.evidence, e) }) },
	}
	if n.adjust != nil {
		n.adjust(&config, &settings)
	}
	host := p2ptest.New(n, config)
	settings.Host, settings.EngineAddress = host, host.Address
	var err error
	if node.Collector, err = New(settings); err != nil {
		n.Fatal(err)
	}
	node.SetSignal(testSignal)
	node.SetPosition(beacon.Position{}, n.committee, noSalts)
	stopHost, stopNode := p2ptest.Start(n, host.Run), p2ptest.Start(n, node.Run)
	node.stop = func() { stopNode(); stopHost() }
	n.boot = append(n.boot, host)
	return node
}

func (node *testNode) locked(do func()) {
	node.mu.Lock()
	defer node.mu.Unlock()
	do()
}

func (n *testNetwork) awaitCertificate(committee *beacon.Committee, statement beacon.Statement, nodes ...*testNode) {
	n.Helper()
	for _, node := range nodes {
		p2ptest.Await(n, "a node holds "+statement.String(), func() (holds bool) {
			node.locked(func() {
				holds = slices.ContainsFunc(node.aggregates, func(v beacon.Vote) bool {
					return v.Statement == statement && beacon.NewChecker(testChain).Certificate(committee, &v) == nil
				})
			})
			return holds
		})
	}
}

func TestExactlyTwoThirdsReachEveryNodeAcrossAChangeOfSet(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 9)
		first := beacon.Statement{Kind: beacon.Notarize, Slot: 1, Block: wire.Hash{1}}
		// Each votes before it knows of any other, and the last host never appears.
		a := n.start(n.secrets[:3], vfs.NewMem())
		a.Cast(first)
		listener := n.start(nil, vfs.NewMem())
		p2ptest.Await(t, "the listener joins", func() bool { return listener.Status().Hosts == 1 })
		b := n.start(n.secrets[3:6], vfs.NewMem())
		b.Cast(first)
		nodes := []*testNode{a, b, listener}
		n.awaitCertificate(n.committee, first, nodes...)

		// One of each host's validators leaves, which moves every index and voids both records.
		next := n.era(1, slices.Concat(n.secrets[7:], n.secrets[1:5]))
		second := beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Era: 1}, Slot: 2, Block: wire.Hash{2}}
		for _, node := range nodes {
			node.SetPosition(second.Position, next, noSalts)
		}
		for _, node := range nodes {
			node.Cast(second)
		}
		n.awaitCertificate(next, second, nodes...)
		p2ptest.Await(t, "the listener has the new records", func() bool {
			status := listener.Status()
			return status.Hosts == 2 && status.SignalledStake == 4
		})
	})
}

func TestAggregatorsThatAreNotNeighboursCarryExactlyTwoThirds(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 36)
		n.slots.SlotMs, n.peers = 2000, 4
		n.policy = route.Policy{FinalAggregators: 2, GroupAggregators: 1, GroupGapMs: 20, Fanout: 16}
		var nodes []*testNode
		for i := range 24 {
			nodes = append(nodes, n.start(n.secrets[i:i+1], vfs.NewMem()))
		}
		p2ptest.Await(t, "each host has every record", func() bool {
			return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.Status().Hosts < len(nodes) })
		})
		statement := beacon.Statement{Kind: beacon.Finalize, Slot: 1, Block: wire.Hash{1}}
		for _, node := range nodes {
			node.Cast(statement)
		}
		n.awaitCertificate(n.committee, statement, nodes...)
		for _, node := range nodes {
			if node.Status().Width > 1 {
				t.Error("a host had to go round its group aggregators")
			}
		}
	})
}

func TestALoneHostCertifiesItself(t *testing.T) {
	n := newTestNetwork(t, 4)
	node := n.start(n.secrets, vfs.NewMem())
	here := beacon.Statement{Kind: beacon.Here}
	node.Cast(here)
	n.awaitCertificate(n.committee, here, node)
}

func TestStakeBehindOldSettingsIsNeverCountedForNewOnes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 4)
		a := n.start(n.secrets[:1], vfs.NewMem())
		n.start(n.secrets[1:], vfs.NewMem())
		p2ptest.Await(t, "all stake agrees", func() bool { return a.Status().SignalledStake == 4 })
		a.SetSignal(wire.Hash{1})
		if stake := a.Status().SignalledStake; stake > 1 {
			t.Fatalf("a stake of %d is said to have settings that only 1 has", stake)
		}
		p2ptest.Await(t, "its own stake is counted", func() bool { return a.Status().SignalledStake == 1 })
	})
}

func TestLateJoinerFetchesRecordsAndKeepsThemAcrossARestart(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 4)
		a, b := n.start(n.secrets[:2], vfs.NewMem()), n.start(n.secrets[2:], vfs.NewMem())
		b.SetSignal(wire.Hash{1})
		p2ptest.Await(t, "the hosts meet", func() bool { return a.Status().Hosts == 2 && b.Status().Hosts == 2 })

		disk := vfs.NewMem()
		knowsAll := func(node *testNode) func() bool {
			return func() bool { return node.Status().Hosts == 2 && node.Status().SignalledStake == 2 }
		}
		late := n.start(nil, disk)
		p2ptest.Await(t, "the late node has both records", knowsAll(late))
		for _, node := range []*testNode{late, a, b} {
			node.stop()
		}
		n.boot = nil
		p2ptest.Await(t, "it has them again with nobody to ask", knowsAll(n.start(nil, disk)))
	})
}

func TestTwinsThatSignBothWaysAreReported(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 4)
		witness := n.start(n.secrets[1:], vfs.NewMem())
		n.start(n.secrets[:1], vfs.NewMem()).Cast(beacon.Statement{Kind: beacon.Finalize, Block: wire.Hash{1}})
		n.start(n.secrets[:1], vfs.NewMem()).Cast(beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{2}})
		p2ptest.Await(t, "the witness has evidence", func() (has bool) {
			witness.locked(func() { has = len(witness.evidence) > 0 })
			return has
		})
		witness.locked(func() {
			if got := witness.evidence[0].Offenders(n.committee); !slices.Equal(got, []bls.PublicKey{n.secrets[0].PublicKey()}) {
				t.Errorf("the offenders are %v", got)
			}
		})
	})
}

func TestSendersOfForgeriesAndGarbageAreBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		node := n.start(n.secrets[:1], vfs.NewMem())
		p2ptest.Await(t, "the node runs", func() bool { return node.Status().Hosts == 1 })
		forged := beacon.Vote{
			Statement: beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{1}},
			Signers:   beacon.NewBitmap(3, 1, 2), Signature: n.secrets[1].Sign([]byte("something else")),
		}
		unsigned := directory.Record{Claim: directory.Claim{Keys: []bls.PublicKey{n.secrets[1].PublicKey()}}}
		for _, attack := range []struct {
			protocol string
			message  []byte
		}{
			{"votes/1", []byte("garbage")},
			{"votes/1", wire.MustMarshal(&route.Message{Purpose: route.Result, Votes: []beacon.Vote{forged}})},
			{"host-news/1", encodeEarlier([]directory.Record{unsigned}, newsBytesMax)},
			{"host-news/2", encodeSome([]directory.Record{unsigned}, newsBytesMax)},
		} {
			attacker := p2ptest.New(t, p2ptest.Config())
			stream := attacker.Stream(p2p.StreamConfig{
				Name: attack.protocol, MessageBytesMax: 4096, Handle: func(p2p.PeerID, []byte) error { return nil },
			})
			p2ptest.Start(t, attacker.Run)
			victim, err := attacker.Learn(node.config.Host.Address())
			if err != nil {
				t.Fatal(err)
			}
			stream.Send(victim, attack.message)
			p2ptest.Await(t, "the attacker on "+attack.protocol+" is banned", func() bool { return node.config.Host.Banned(attacker.ID()) })
		}
	})
}

func TestABatchNeverOutgrowsItsMessage(t *testing.T) {
	record := directory.Record{Claim: directory.Claim{Keys: make([]bls.PublicKey, 1), Address: make([]byte, 99)}}
	encoded := encodeSome(slices.Repeat([]directory.Record{record}, beacon.MembersMax), batchBytesMax)
	if len(encoded) > batchBytesMax || len(encoded) < batchBytesMax-1024 {
		t.Errorf("a full batch has %d bytes, and the limit is %d", len(encoded), batchBytesMax)
	}
}

func TestADamagedFileYieldsNoRecords(t *testing.T) {
	disk := vfs.NewMem()
	if err := store(disk, "", []directory.Record{{}}); err != nil {
		t.Fatal(err)
	}
	file, err := disk.OpenReadWrite(FileName, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte{1}, 100)
	}
	if err != nil {
		t.Fatal(err)
	}
	if records, err := load(disk, ""); err == nil || records != nil {
		t.Errorf("got %v, %v", records, err)
	}
}

func noSalts(c *beacon.Committee) []wire.Hash { return make([]wire.Hash, c.Size()) }

// A peer can have hundreds of messages waiting by the time that its first is found to be forged.
func TestWhatABannedPeerLeftWaitingIsNotChecked(t *testing.T) {
	n := newTestNetwork(t, 4)
	node := n.start(nil, vfs.NewMem())
	send := func(from p2p.PeerID, round beacon.Round, signers []*bls.SecretKey) beacon.Statement {
		statement := beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: round}, Slot: 1, Block: wire.Hash{1}}
		root := statement.Root(testChain)
		vote := beacon.Vote{
			Statement: statement, Signers: beacon.NewBitmap(4, 0, 1, 2, 3), Signature: bls.SumSecretKeys(signers).Sign(root[:]),
		}
		if err := node.receive(from, wire.MustMarshal(&route.Message{Purpose: route.Result, Votes: []beacon.Vote{vote}})); err != nil {
			t.Fatal(err)
		}
		return statement
	}
	n.awaitCertificate(n.committee, send("forger", 0, n.secrets), node)
	send("forger", 1, n.secrets[:1])
	send("forger", 2, n.secrets) // It is genuine, so that checking it would show.
	n.awaitCertificate(n.committee, send("honest", 3, n.secrets), node)
	node.locked(func() {
		if len(node.aggregates) != 2 {
			t.Errorf("%d certificates were taken, want 2", len(node.aggregates))
		}
	})
}

func TestSilentNeighboursDoNotKeepTheRecordsFromALateJoiner(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 2)
		host := n.start(n.secrets, vfs.NewMem())
		p2ptest.Await(t, "it has a record", func() bool { return host.Status().Hosts == 1 })
		boot := slices.Clone(n.boot)
		for range 7 {
			silent := p2ptest.New(t, p2ptest.Config(boot...))
			silent.Serve(p2p.ServiceConfig{Name: "hosts/2", RequestBytesMax: summaryBytesMax,
				Handle: func(ctx context.Context, _ p2p.PeerID, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				}})
			p2ptest.Start(t, silent.Run)
		}
		for range 3 {
			time.Sleep(time.Second) // The news has gone out, so the record must be fetched.
			n.boot = boot
			late := n.start(nil, vfs.NewMem())
			p2ptest.Await(t, "the late node has the record", func() bool { return late.Status().Hosts == 1 })
			late.stop()
		}
	})
}
