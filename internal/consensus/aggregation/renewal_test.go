package aggregation

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const pastTheHold = 2 * directory.DropsForMs * time.Millisecond

type countingScheme struct {
	beacon.BLS
	pairings atomic.Int64
}

func (s *countingScheme) SignedByAll(committee *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	s.pairings.Add(1)
	return s.BLS.SignedByAll(committee, signers, root, signature)
}

// startAs starts a host that has the same peer id and address each time.
func (n *testNetwork) startAs(identity p2p.Identity, release string, disk vfs.FS) *testNode {
	n.adjust = func(host *p2p.Config, c *Config) {
		host.Identity, host.Advertise, c.Card.Release = identity, "127.0.0.1:1", []byte(release)
	}
	defer func(boot []*p2p.Host) { n.adjust, n.boot = nil, boot }(n.boot)
	return n.start(n.secrets, disk)
}

func (n *testNetwork) awaitRelease(release string, nodes ...*testNode) {
	n.Helper()
	for _, node := range nodes {
		p2ptest.Await(n, "a node has heard of "+release, func() bool {
			answers := node.Roll().Answers
			return len(answers) > 0 && string(answers[0].Release) == release
		})
	}
}

func TestAReturnerCostsOtherNodesNoPairingAndNoRoster(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, scheme := newTestNetwork(t, 3), new(countingScheme)
		n.adjust = func(_ *p2p.Config, c *Config) { c.Checker.Scheme = scheme }
		others := []*testNode{n.start(nil, vfs.NewMem()), n.start(nil, vfs.NewMem()), n.start(nil, vfs.NewMem())}
		identity, disk := p2p.NewIdentity(), vfs.NewMem()
		host := n.startAs(identity, "first", disk)
		n.awaitRelease("first", others...)
		pairings, roster := scheme.pairings.Load(), others[0].records.listing.Load().hosting
		for _, release := range []string{"second", "third"} {
			host.stop()
			time.Sleep(pastTheHold)
			host = n.startAs(identity, release, disk)
			n.awaitRelease(release, others...)
		}
		if more := scheme.pairings.Load() - pairings; more != 0 || others[0].records.listing.Load().hosting != roster {
			t.Errorf("two starts cost %d pairings, or a roster", more)
		}
		host.stop()
		n.awaitRelease("third", n.start(nil, vfs.NewMem()))
	})
}

// earlierNode speaks only the first protocols, and checks whatever it is sent.
type earlierNode struct {
	host    *p2p.Host
	compare *p2p.Service
	newest  atomic.Uint64
}

func (n *testNetwork) startEarlier() *earlierNode {
	e := &earlierNode{host: p2ptest.New(n, p2ptest.Config(n.boot...))}
	e.host.Stream(p2p.StreamConfig{Name: "host-news/1", MessageBytesMax: newsBytesMax, Handle: func(_ p2p.PeerID, encoded []byte) error {
		e.check(n, encoded)
		return nil
	}})
	e.compare = e.host.Serve(p2p.ServiceConfig{
		Name: "hosts/1", RequestBytesMax: 1024, ResponseBytesMax: batchBytesMax,
		Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
			return encodeEarlier(nil, batchBytesMax), nil
		},
	})
	p2ptest.Start(n, e.host.Run)
	return e
}

func (e *earlierNode) check(n *testNetwork, encoded []byte) {
	records, err := decodeEarlierBatch(encoded)
	for _, record := range records {
		if err == nil {
			err = record.Verify(beacon.NewChecker(testChain), n.committee)
		}
		e.newest.Store(record.Claim.Sequence)
	}
	if err != nil {
		n.Errorf("an earlier release would ban the sender: %v", err)
	}
}

func TestAnEarlierReleaseIsSentRenewalsAndNoForgery(t *testing.T) {
	for name, pushed := range map[string]bool{"pushed": true, "fetched": false} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := newTestNetwork(t, 1)
				relay := n.start(nil, vfs.NewMem())
				earlier, signer := n.startEarlier(), p2ptest.New(t, p2ptest.Config())
				hand := func(sequence uint64, by *bls.SecretKey) {
					time.Sleep(pastTheHold)
					claim := directory.Claim{Sequence: sequence, Peer: []byte(signer.ID()), Keys: []bls.PublicKey{n.secrets[0].PublicKey()}}
					root := claim.Root(testChain)
					record := directory.Sign(testChain, claim, by.Sign(root[:]), signer.Sign).Sealed(testChain, directory.Card{}, signer.Sign)
					if added, err := relay.records.add(record, pushed); !added {
						t.Fatalf("record %d was not taken: %v", sequence, err)
					}
					if time.Sleep(time.Second); !pushed {
						encoded, err := earlier.compare.Request(t.Context(), relay.config.Host.ID(), wire.MustMarshal(&earlierSummary{}))
						if err != nil {
							t.Fatal(err)
						}
						earlier.check(n, encoded)
					}
				}
				hand(1, n.secrets[0])
				hand(2, n.secrets[0])
				if hand(3, bls.GenerateKey()); earlier.newest.Load() != 2 {
					t.Errorf("it was last sent record %d", earlier.newest.Load())
				}
			})
		})
	}
}

func TestAForgedAnswerStopsNoNode(t *testing.T) {
	n := newTestNetwork(t, 1)
	c := n.claimant(2, n.secrets...)
	claim := c.records.own
	claim.Sequence, claim.Run, claim.Outbids = claim.Sequence+1, directory.Run{ID: 2, SinceMs: 1}, c.records.run.ID
	for stops, by := range []*bls.SecretKey{bls.GenerateKey(), n.secrets[0]} {
		root, sign := claim.Root(testChain), c.config.Host.Sign
		hear(c, []directory.Record{directory.Sign(testChain, claim, by.Sign(root[:]), sign).Sealed(testChain, directory.Card{}, sign)})
		if len(c.twin) != stops {
			t.Fatalf("it has %d orders to stop, and not %d", len(c.twin), stops)
		}
	}
}

func TestTheFileOfAnEarlierReleaseOpens(t *testing.T) {
	n, disk := newTestNetwork(t, 1), vfs.NewMem()
	saved := n.claimant(1, n.secrets...).records.directory.Records()
	encoded := encodeEarlier(saved, batchBytesMax)
	sum := wire.Sum("larchmont/host-records-file/v1", encoded)
	file, err := disk.Create(FileName, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(slices.Concat(sum[:], encoded))
	}
	if err != nil {
		t.Fatal(err)
	}
	if records, err := load(disk, ""); err != nil || len(records) != 1 || records[0].Verify(beacon.NewChecker(testChain), n.committee) != nil {
		t.Errorf("got %v, %v", records, err)
	}
}
