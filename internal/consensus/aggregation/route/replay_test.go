package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// trusting takes every signature, since the certificates here are genuine and too many to sign.
type trusting struct{ beacon.BLS }

func (trusting) SignedByAll(*beacon.Committee, beacon.Bitmap, wire.Hash, bls.Signature) bool {
	return true
}

// A node that is behind cannot tell its era's old certificates from news, and anyone can have kept them.
// Its neighbours' own are no help if they are in a later era.
func TestOldCertificatesCannotMakeANodeThatIsBehindFloodItsNeighbours(t *testing.T) {
	behind, neighbour := newBench(t, 3, DefaultPolicy()), newBench(t, 3, DefaultPolicy())
	behind.Checker.Scheme, neighbour.Checker.Scheme = trusting{}, trusting{}
	const rounds = 2 * floodMessages
	for _, b := range []*bench{behind, neighbour} {
		b.SetTime(rounds * testSlotMs)
	}
	neighbour.SetRound(rounds)
	certify := func(from Peer, round beacon.Round, slot beacon.Slot) (passedOn bool) {
		s := statement(beacon.Notarize, round, 1)
		s.Slot = slot
		behind.Receive(from, single(Result, beacon.Vote{Statement: s, Signers: beacon.NewBitmap(3, 0, 1, 2)}))
		sends := behind.Take().Sends
		for _, send := range sends {
			neighbour.Receive("behind", send.Message)
		}
		return len(sends) > 0
	}
	for round := range beacon.Round(rounds) {
		certify(peer(100+int(round)%12), round, beacon.Slot(round)/2)
	}
	if bans := neighbour.Take().Bans; len(bans) > 0 {
		t.Errorf("its neighbour bans it: %v", bans[0].Reason)
	}
	if !certify("honest", rounds, rounds) {
		t.Error("it did not pass on a new certificate")
	}
}

// A certificate is also a partial, from which the router would make the same certificate as if it were its own work.
func TestOldCertificatesSentAsPartialsCannotMakeANodeFloodItsNeighbours(t *testing.T) {
	for _, purpose := range []Purpose{Result, ForFinal} {
		behind, neighbour := newBench(t, 3, DefaultPolicy()), newBench(t, 3, DefaultPolicy())
		behind.Checker.Scheme, neighbour.Checker.Scheme = trusting{}, trusting{}
		const rounds, beganMs = floodSlots * strangersMax / 2, 1000 * floodSlots * testSlotMs
		neighbour.SetRound(rounds)
		for round := range beacon.Round(rounds) {
			for _, b := range []*bench{behind, neighbour} {
				b.SetTime(beganMs + uint64(round)/(strangersMax/2)*testSlotMs)
			}
			for _, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
				vote := beacon.Vote{Statement: statement(kind, round, 1), Signers: beacon.NewBitmap(3, 0, 1, 2)}
				behind.Receive(peer(100+int(round)%12), single(purpose, vote))
			}
			for _, send := range behind.Take().Sends {
				if slices.ContainsFunc(send.To, func(p Peer) bool { return slices.Contains(behind.neighbours, p) }) {
					neighbour.Receive("behind", send.Message)
				}
			}
		}
		if bans := neighbour.Take().Bans; len(bans) > 0 {
			t.Errorf("purpose %d: its neighbour bans it: %v", purpose, bans[0].Reason)
		}
	}
}
