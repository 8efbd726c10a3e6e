//go:build slow

package aggregation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The attacker has so many hosts in the group of each honest one, with a key each. Each makes up as many statements as it may.
const honestHosts, feeders, junkEach = 4, 6, 48

func groupOf(secret *bls.SecretKey) byte { return secret.PublicKey()[bls.PublicKeySize-1] % 16 }

// newBesiegedNetwork has the honest keys first, and then the attacker's, group by group. Those have 1% of the stake.
func newBesiegedNetwork(t *testing.T) *testNetwork {
	n := newTestNetwork(t, honestHosts)
	n.slots.SlotMs, n.peers = 2000, 32
	for i, seed := 0, 0; i < honestHosts*(feeders+1); seed++ {
		if secret := bls.KeyFromSeed([32]byte{1, 1, byte(seed), byte(seed >> 8)}); groupOf(secret) == groupOf(n.secrets[i/(feeders+1)]) {
			n.secrets, i = append(n.secrets, secret), i+1
		}
	}
	set := n.era(0, n.secrets).Set
	for i := range honestHosts {
		set.Members[i].Stake = 700
	}
	var err error
	if n.committee, err = beacon.NewCommittee(set); err != nil {
		t.Fatal(err)
	}
	return n
}

func (node *testNode) tell(to *testNode, purpose route.Purpose, vote beacon.Vote) {
	node.votes.Send(to.config.Host.ID(), wire.MustMarshal(&route.Message{Purpose: purpose, Votes: []beacon.Vote{vote}}))
}

// An attacker sends each honest host shares of made-up statements, as if to a group aggregator, and one forged claim that
// the host has signed them too. If the host passed them all on, they would fill its links, and its allowance at the other
// hosts. In the control the attacker sends the same shares, and no claim.
func TestJunkThatAHostIsAskedToPassOnDoesNotCrowdOutItsVotes(t *testing.T) {
	for name, forges := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := newBesiegedNetwork(t)
				var nodes []*testNode
				for i := range n.secrets {
					nodes = append(nodes, n.start(n.secrets[i:i+1], vfs.NewMem()))
				}
				p2ptest.Await(t, "each host has every record", func() bool {
					return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.Status().Hosts < len(nodes) })
				})
				for _, node := range nodes[honestHosts:] {
					node.SetPosition(beacon.Position{Round: 100}, n.committee, noSalts) // So that it counts no votes.
				}
				for victim := range honestHosts {
					go n.feedJunk(nodes, victim, forges)
				}
				time.Sleep(20 * time.Second)
				took := n.timeCertificate(nodes[:honestHosts])
				if t.Logf("the certificate took %s", took); took > 2*time.Second {
					t.Error("every honest host has voted, and that should be enough at once")
				}
			})
		})
	}
}

// timeCertificate has each host vote at its own moment of every slot, for up to three epochs.
func (n *testNetwork) timeCertificate(nodes []*testNode) time.Duration {
	statement, began := beacon.Statement{Kind: beacon.Notarize, Slot: 1, Block: wire.Hash{1}}, time.Now()
	for certified := false; !certified && time.Since(began) < 96*time.Second; {
		for _, node := range nodes {
			node.Cast(statement)
			time.Sleep(500 * time.Millisecond)
			node.locked(func() {
				certified = slices.ContainsFunc(node.aggregates, func(v beacon.Vote) bool { return v.Statement == statement })
			})
		}
	}
	return time.Since(began)
}

func (n *testNetwork) feedJunk(nodes []*testNode, victim int, forges bool) {
	forger := honestHosts + victim*(feeders+1)
	junk := make([]beacon.Vote, feeders*junkEach)
	for i := range junk {
		signer, statement := forger+1+i%feeders, beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{2, byte(i), byte(i >> 8)}}
		root := statement.Root(testChain)
		junk[i] = beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(len(nodes), signer), Signature: n.secrets[signer].Sign(root[:])}
	}
	for second := 0; n.Context().Err() == nil; second++ {
		for i, vote := range junk {
			feeder := nodes[forger+1+i%feeders]
			feeder.tell(nodes[victim], route.ForGroup, vote)
			if second < 8 {
				feeder.tell(nodes[(victim+1)%honestHosts], route.ForFinal, vote)
			}
			if forges && second == 8 {
				nodes[forger].tell(nodes[victim], route.ForGroup, beacon.Vote{Statement: vote.Statement, Signers: beacon.NewBitmap(len(nodes), victim)})
			}
		}
		select {
		case <-n.Context().Done():
		case <-time.After(time.Second):
		}
	}
}
