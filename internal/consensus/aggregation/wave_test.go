package aggregation

import (
	"crypto/ed25519"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// BenchmarkAComparisonInAWave is one comparison, at both ends, between two nodes that know 1,200 hosts. Of those 300 have
// just restarted, and each node has yet to hear of a different 30.
func BenchmarkAComparisonInAWave(b *testing.B) {
	const hosts, restarted, unheard = 1200, 300, 30
	var set beacon.Set
	var before, after []directory.Record
	for i := range hosts {
		secret, identity := bls.KeyFromSeed([32]byte{byte(i), byte(i >> 8)}), p2p.Identity{byte(i), byte(i >> 8)}
		set.Members = append(set.Members, beacon.Member{Key: secret.PublicKey(), Stake: 1})
		address, _ := identity.Address("192.0.2.1:8431")
		record := func(sequence int) directory.Record {
			claim := directory.Claim{Sequence: uint64(sequence), Peer: []byte(identity.PeerID()), Address: []byte(address), Keys: []bls.PublicKey{secret.PublicKey()}}
			root, sign := claim.Root(testChain), func(root []byte) []byte { return ed25519.Sign(ed25519.NewKeyFromSeed(identity[:]), root) }
			return directory.Sign(testChain, claim, secret.Sign(root[:]), sign).Sealed(testChain, directory.Card{Release: []byte("v0.3.0 (01234567)")}, sign)
		}
		if before = append(before, record(i)); i < restarted {
			after = append(after, record(hosts+i))
		}
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		b.Fatal(err)
	}
	node := func(heard []directory.Record) *records {
		r := &records{mu: make(chanLock, 1), Collector: new(Collector), directory: directory.New(beacon.NewChecker(testChain), committee, before)}
		for _, record := range heard {
			_, _ = r.add(record, false)
		}
		return r
	}
	for b.Loop() {
		b.StopTimer()
		asker, answerer := node(after[unheard:]), node(after[:restarted-unheard])
		b.StartTimer()
		summary := asker.summarize()
		encoded, err := answerer.answer(b.Context(), "", summary)
		if learnt, _ := asker.take(decodeBatch, encoded, false); err != nil || !learnt {
			b.Fatal("nothing was learnt: ", err)
		}
		b.ReportMetric(float64(len(summary)+len(encoded)), "bytes/op")
	}
}
