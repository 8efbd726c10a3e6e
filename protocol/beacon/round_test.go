//go:build cgo

package beacon_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func equalCommittee(tb testing.TB, size int) (*beacon.Committee, []*bls.SecretKey) {
	tb.Helper()
	var set beacon.Set
	var secrets []*bls.SecretKey
	for i := range size {
		secrets = append(secrets, bls.KeyFromSeed([32]byte{byte(i), byte(i >> 8)}))
		set.Members = append(set.Members, beacon.Member{Key: secrets[i].PublicKey(), Stake: 1})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		tb.Fatal(err)
	}
	return committee, secrets
}

func sumOf(secrets []*bls.SecretKey, signers beacon.Bitmap) *bls.SecretKey {
	var picked []*bls.SecretKey
	for i := range signers.All() {
		picked = append(picked, secrets[i])
	}
	return bls.SumSecretKeys(picked)
}

// The keys of a few signers are added, and those of many are found by taking the others from the whole set's.
func TestASumVerifiesForItsOwnSignersAndNoOthers(t *testing.T) {
	const size = 4
	committee, secrets := equalCommittee(t, size)
	root := wire.Sum("a statement")
	for signed := range byte(1 << size) {
		signature := sumOf(secrets, beacon.Bitmap{signed}).Sign(root[:])
		for named := range byte(1 << size) {
			if got := (beacon.BLS{}).SignedByAll(committee, beacon.Bitmap{named}, root, signature); got != (named == signed && signed != 0) {
				t.Errorf("signed by %04b and said to be by %04b: verifies is %v", signed, named, got)
			}
		}
	}
}

// One host's signatures and checks in a round of 1,500 validators, if others add up the votes.
func BenchmarkRound(b *testing.B) {
	committee, secrets := equalCommittee(b, 1500)
	signers := beacon.NewBitmap(committee.Size())
	for i := range 1000 {
		signers.Add(i * 3 / 2)
	}
	quorum, checker := sumOf(secrets, signers), beacon.NewRememberingChecker(beacon.ID{})
	blocks := make([]beacon.Block, b.N)
	for i := range blocks {
		header := beacon.Header{Position: beacon.Position{Round: beacon.Round(i)}, Rank: beacon.FirstRank, Proposer: committee.Members[0].Key}
		root, reveal := header.Root(checker.BeaconID), beacon.RevealRoot(checker.BeaconID, header.Duty())
		blocks[i] = beacon.Block{Header: header, Signature: secrets[0].Sign(root[:]), Body: beacon.Body{Reveal: secrets[0].Sign(reveal[:])}}
	}
	_, _ = committee.Keys()
	b.ResetTimer()
	for _, block := range blocks {
		checker.ExpectGossip(&beacon.CompactBlock{Block: block})
		for _, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
			statement := block.Header.Statement(kind)
			root := statement.Root(checker.BeaconID)
			if err := checker.Certificate(committee, &beacon.Vote{Statement: statement, Signers: signers, Signature: quorum.Sign(root[:])}); err != nil {
				b.Fatal(err)
			}
		}
	}
}
