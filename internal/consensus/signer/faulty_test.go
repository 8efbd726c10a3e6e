package signer

import (
	"errors"
	"math"
	"os"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// These tests give a signer a node that has the right id, and lies.

func (b *bench) ask(s *Session, statement beacon.Statement, certificate *beacon.Vote) error {
	s.Casting(core.Sign{Statement: statement, Certificate: certificate})
	_, err := s.Sign(b.Context(), statement, key)
	return err
}

func TestANodeCannotTakeTheRecordAheadOfTheNetwork(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		b.start()
		s := b.served(b.fronts[0])
		ahead, nextEra, future := at(beacon.Notarize, 70, 7), at(beacon.Notarize, 0, 7), notarize
		nextEra.Position.Era, future.Slot = 1, 1000
		forged := signedBy(others, notarize)
		forged.Statement = ahead
		for name, err := range map[string]error{
			"a round with no certificate":      b.ask(s, ahead, nil),
			"a round with an older one":        b.ask(s, ahead, signedBy(others, notarize)),
			"a notarization that is forged":    b.ask(s, at(beacon.Finalize, 70, 7), forged),
			"a notarization that is no quorum": b.ask(s, at(beacon.Finalize, 70, 7), signedBy(secret, ahead)),
			"an era with no proof":             b.ask(s, nextEra, signedBy(others, at(beacon.Finalize, 2, 7))),
			"a slot that is yet to come":       b.ask(s, future, nil),
		} {
			if err == nil {
				t.Errorf("it signed for %s", name)
			}
		}
		b.must(errors.Join(b.ask(s, notarize, nil), b.finalize(s, notarize)))
	})
}

// The others notarize one block in each round, and nothing is hidden from them, so rule 12's exception does not arise.
func TestNoNodeGetsAnythingSlashableSignedThoughTheRecordIsLost(t *testing.T) {
	var admitted [beacon.Here]int
	rapid.Check(t, func(rt *rapid.T) {
		config := &Config{
			Home: home.Home(t.TempDir()), BeaconID: testChain, FirstSet: setOf(0, 0), Slots: beacon.Clock{SlotMs: 2000},
		}
		var (
			f            *follower
			record       core.Safety
			certificates []beacon.Vote
			signed       []beacon.Statement
			round        beacon.Round
			slot         beacon.Slot
		)
		for step := range 60 {
			switch draw := rapid.IntRange(0, 9).Draw(rt, "what"); {
			case step == 0 || draw == 0:
				f, record = newFollower(config, config.Slots.StartMs(slot)), core.Safety{}
				f.checker.Scheme = trusting{}
			case draw <= 3:
				slot++
				for _, kind := range []beacon.Kind{beacon.Here, beacon.Notarize} {
					certificates = append(certificates, beacon.Vote{Statement: at(kind, round, slot), Signers: beacon.NewBitmap(2, 1)})
				}
				round++
			case len(certificates) > 0:
				recent := rapid.SampledFrom(certificates[max(len(certificates)-8, 0):])
				asked := &vote{Certificate: []beacon.Vote{recent.Draw(rt, "certificate")}, Shown: []beacon.Vote{recent.Draw(rt, "shown")}}
				if asked.Statement = asked.Certificate[0].Statement; asked.Statement.Kind == beacon.Notarize && draw <= 6 {
					asked.Statement.Kind = beacon.Finalize
				} else {
					asked.Statement.Kind, asked.Statement.Block = beacon.Notarize, wire.Hash{2}
					asked.Statement.Position.Round += beacon.Round(rapid.IntRange(0, 4).Draw(rt, "ahead"))
				}
				certificate, err := f.admit(asked)
				if err == nil {
					record, err = record.WithVote(asked.Statement, certificate, core.Imported{})
				}
				if err != nil {
					continue
				}
				for _, earlier := range signed {
					if earlier.Conflicts(asked.Statement) {
						rt.Fatalf("it signed %s after %s", asked.Statement, earlier)
					}
				}
				signed = append(signed, asked.Statement)
				admitted[asked.Statement.Kind]++
			}
		}
	})
	if admitted[beacon.Notarize] == 0 || admitted[beacon.Finalize] == 0 {
		t.Errorf("it signed too little to show anything: %v", admitted)
	}
}

func TestAfterItsStartASignerNotarizesFromAFreshCertificateAndFinalizesTwoRoundsOn(t *testing.T) {
	f := newFollower(&Config{Home: home.Home(t.TempDir()), BeaconID: testChain, FirstSet: setOf(0, 0), Slots: beacon.Clock{SlotMs: 2000}}, 60_000)
	stale := f.freshSlot - 1
	for round := beacon.Round(4); round <= 7; round++ {
		for kind, from := range map[beacon.Kind]beacon.Round{beacon.Notarize: 5, beacon.Finalize: 7} {
			_, err := f.admit(&vote{
				Statement: at(kind, round, stale), Certificate: []beacon.Vote{*signedBy(others, at(beacon.Notarize, round, stale))},
				Shown: []beacon.Vote{*signedBy(others, at(beacon.Here, 5, f.freshSlot))},
			})
			if (err == nil) != (round >= from) {
				t.Errorf("a %s in round %d: %v", kind, round, err)
			}
		}
	}
}

type trusting struct{ beacon.BLS }

func (trusting) SignedByAll(*beacon.Committee, beacon.Bitmap, wire.Hash, bls.Signature) bool {
	return true
}

func TestANotarizationThatANodeLeavesOutIsStillHandedOn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		b.start()
		s := b.served(b.fronts[0])
		if b.ask(s, at(beacon.Notarize, 9, 7), signedBy(others, notarize)) == nil {
			t.Fatal("it signed ahead")
		}
		b.must(b.ask(s, at(beacon.Notarize, 3, 7), nil))
		p2ptest.Await(t, "a certificate is handed on", func() bool { return len(b.fronts[0].handed) > 0 })
		if handed := <-b.fronts[0].handed; handed.Statement != notarize {
			t.Errorf("it was handed %s", handed.Statement)
		}
	})
}

func closingOf(era beacon.Era, by *bls.SecretKey) *beacon.EraProof {
	next := setOf(era+1, 5)
	header := beacon.Header{Slot: 5, Position: beacon.Position{Era: era}, Boundary: beacon.Boundary{Slot: 5, NextSet: next.Hash()}}
	return &beacon.EraProof{Closing: beacon.FinalityProof{Certified: header, Finalization: *signedBy(by, header.Statement(beacon.Finalize))}, Next: next.Set}
}

func TestASignerFollowsOnlyTrueErasAndRemembersTheLast(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		f := b.fronts[0]
		f.eras = []*beacon.EraProof{closingOf(0, others), closingOf(1, others), closingOf(2, secret)}
		votesIn := func(s *Session, era beacon.Era) error {
			fresh, statement := at(beacon.Here, 0, s.FreshSlot), at(beacon.Notarize, 0, 7)
			fresh.Position.Era, statement.Position.Era = era, era
			s.Heard(*signedBy(others, fresh), setOf(era, 5))
			return b.ask(s, statement, nil)
		}
		stop, _ := b.start()
		s := b.served(f)
		for era := range beacon.Era(4) {
			if err := votesIn(s, era); (err == nil) != (era < 3) {
				t.Errorf("in era %d it answered %v", era, err)
			}
			p2ptest.Await(t, "its status comes", func() bool { s.mu.Lock(); defer s.mu.Unlock(); return s.status.Era == min(era, 2) })
		}
		restart := func() {
			stop()
			p2ptest.Await(t, "the link ends", func() bool { return !s.Linked() })
			stop, _ = b.start()
			s = b.served(f)
		}
		restart()
		b.must(votesIn(s, 2))

		b.must(os.Remove(b.config.Home.SignerEraFile()))
		var err error
		b.config.Trusted, err = catchup.NewTrusted(closingOf(8, others))
		b.must(err)
		restart()
		b.must(votesIn(s, 9))
	})
}

func TestOnlyATrueProofOfATwinSilencesASigner(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		_, ended := b.start()
		s := b.served(b.fronts[0])
		identity, _, err := crypto.GenerateEd25519Key(nil)
		b.must(err)
		id, err := peer.IDFromPrivateKey(identity)
		b.must(err)
		recordBy := func(by *bls.SecretKey, claim directory.Claim) *twin.Error {
			root := claim.Root(testChain)
			record := directory.Sign(testChain, claim, by.Sign(root[:]), func(root []byte) []byte { signed, _ := identity.Sign(root); return signed })
			return &twin.Error{Record: &record}
		}
		answer := directory.Claim{Peer: []byte(id), Keys: s.Keys(), Run: directory.Run{ID: 2}, Outbids: s.Run.ID}
		old := answer
		old.Outbids = 4
		fresh := at(beacon.Notarize, 2, s.FreshSlot)
		forged := signedBy(others, fresh)
		forged.Signers = beacon.NewBitmap(2, 0, 1)

		for _, found := range []*twin.Error{{Keys: s.Keys(), Proof: "it says so"}, recordBy(others, answer), recordBy(secret, old)} {
			s.Yield(found)
		}
		for _, heard := range []*beacon.Vote{forged, signedBy(others, fresh), signedBy(secret, notarize), signedBy(secret, at(beacon.Here, 2, s.FreshSlot))} {
			b.must(s.Twin(core.FoundTwin{Keys: s.Keys(), Vote: *heard}))
		}
		for _, claim := range []custody.Message{&answer, &directory.Claim{Run: s.Run, Sequence: math.MaxUint64}} {
			if _, err := s.Sign(t.Context(), claim, key); err == nil {
				t.Errorf("it signed %+v", claim)
			}
		}
		b.must(b.ask(s, notarize, nil))

		s.Yield(recordBy(secret, answer))
		select {
		case err := <-ended:
			if !errors.As(err, new(*twin.Error)) {
				t.Error(err)
			}
		case <-time.After(time.Minute):
			t.Error("it went on beside a twin")
		}
	})
}
