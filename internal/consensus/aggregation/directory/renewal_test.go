package directory

import (
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// pairings counts the checks of validators' signatures.
type pairings struct {
	beacon.BLS
	count int
}

func (p *pairings) SignedByAll(committee *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	p.count++
	return p.BLS.SignedByAll(committee, signers, root, signature)
}

func counted(t testing.TB) (*Directory, *pairings) {
	counting, p := checker, new(pairings)
	counting.Scheme = p
	return New(counting, committeeOf(t, 1, 2, 3), nil), p
}

func seal(node byte, r Record) Record {
	identity := p2p.Identity{node}
	return r.Sealed(checker.BeaconID, Card{Release: []byte("v2"), Contact: []byte{'a' + node}}, func(root []byte) []byte {
		return ed25519.Sign(ed25519.NewKeyFromSeed(identity[:]), root)
	})
}

func sealed(node byte, sequence uint64, validators ...byte) Record {
	return seal(node, record(node, sequence, validators...))
}

// forged is all that the holder of a node's key can make of a record without the validators' keys.
func forged(node byte, sequence uint64, of Record) Record {
	of.Claim.Sequence = sequence
	forgery := seal(node, signAs(node, of.Claim, 9))
	forgery.Basis = of.asBasis()
	return forgery
}

func wantHeld(t *testing.T, d *Directory, validator byte, want Record) {
	t.Helper()
	if got := d.RecordOf(secret(validator).PublicKey()); got.Claim.Sequence != want.Claim.Sequence || got.Signature != want.Signature {
		t.Fatalf("it holds record %d, and not %d", got.Claim.Sequence, want.Claim.Sequence)
	}
}

func TestARenewalCostsNoPairingAndMovesNoHost(t *testing.T) {
	d, pairings := counted(t)
	last := sealed(1, 1, 1, 2)
	wantAdded(t, d, last, 0, true)
	moves := d.Moves()
	for i := uint64(2); i < 10; i++ {
		claim := last.Claim
		claim.Sequence, claim.Run.ID, claim.Signal = i, i, wire.Hash{byte(i)}
		next := seal(1, signAs(1, claim, 1, 2))
		wantAdded(t, d, next, i*holdMs, true)
		wantAdded(t, d, next, i*holdMs, false)
		wantAdded(t, d, last, i*holdMs, false) // From a slower peer.
		if last = next; d.Signalled(claim.Signal) != 2 {
			t.Fatal("the new settings are not counted")
		}
	}
	if pairings.count != 1 || d.Moves() != moves {
		t.Errorf("nine starts cost %d pairings, and %d moves after the first", pairings.count, d.Moves()-moves)
	}

	elsewhere := last.Claim
	elsewhere.Sequence, elsewhere.Address = 10, []byte("elsewhere")
	for i, moved := range []Record{seal(1, signAs(1, elsewhere, 1, 2)), sealed(2, 11, 1, 2), sealed(2, 12, 1, 2, 3)} {
		before, moves := pairings.count, d.Moves()
		if wantAdded(t, d, moved, uint64(10+i)*holdMs, true); pairings.count != before+1 || d.Moves() == moves {
			t.Errorf("move %d cost %d pairings, and counted %d times", i, pairings.count-before, d.Moves()-moves)
		}
	}
}

func TestAStrangerCannotSpoilARenewalOnItsWay(t *testing.T) {
	d, _ := counted(t)
	wantAdded(t, d, sealed(1, 1, 1), 0, true)
	for name, spoil := range map[string]func(*Record){
		"the validators' signature":      func(r *Record) { r.Signature = secret(9).Sign(nil) },
		"the node's signature":           func(r *Record) { r.NodeSignature = make([]byte, 64) },
		"the contact":                    func(r *Record) { r.Card.Contact = []byte("me") },
		"the end of the release":         func(r *Record) { r.Card.Release, r.Card.Contact = []byte("v"), []byte("2b") },
		"the seal":                       func(r *Record) { *r = seal(2, *r) },
		"the seal, which it takes away":  func(r *Record) { r.Card.Seal = nil },
		"a signature, and drop the card": func(r *Record) { r.Signature, r.Card = secret(9).Sign(nil), Card{} },
	} {
		renewal := sealed(1, 2, 1)
		spoil(&renewal)
		if added, err := d.Add(renewal, holdMs); added || err == nil {
			t.Errorf("it changed %s: added is %v, and the error %v", name, added, err)
		}
	}
	wantAdded(t, d, sealed(1, 2, 1), holdMs, true)
}

func TestANodesKeyAloneHoldsUpNoTrueRecord(t *testing.T) {
	first := sealed(1, 10, 1, 2)
	for _, sequence := range []uint64{11, 20, math.MaxUint64} {
		for _, next := range []Record{sealed(1, 20, 1, 2), record(1, 20, 1, 2), sealed(2, 20, 1, 2), sealed(2, 20, 1)} {
			d, _ := counted(t)
			wantAdded(t, d, first, 0, true)
			wantAdded(t, d, forged(1, sequence, first), holdMs, true)
			wantAdded(t, d, next, holdMs, true)
			wantHeld(t, d, 1, next)
		}
	}
}

func TestANodeCannotSealItsWayBackToKeysThatHaveLeftIt(t *testing.T) {
	d, _ := counted(t)
	first, moved := sealed(1, 10, 1), sealed(2, 20, 1)
	wantAdded(t, d, moved, 0, true)
	forgery := forged(1, 30, first)
	wantAdded(t, d, forgery, holdMs, false)
	forgery.Basis[0].Sequence = 25
	if added, err := d.Add(forgery, holdMs); added || err == nil {
		t.Errorf("on a false basis, added is %v, and the error %v", added, err)
	}
}

func TestAForgeryIsNeverTakenForCheckedAndCostsOnePairing(t *testing.T) {
	first := sealed(1, 10, 1)
	for name, check := range map[string]func(*Directory, Record) bool{
		"by its key's holder": func(d *Directory, _ Record) bool { return d.CheckClaimsOn(first.Claim.Keys) },
		"for a peer":          func(d *Directory, r Record) bool { _, ok := d.Checked(r); return ok },
	} {
		d, pairings := counted(t)
		wantAdded(t, d, first, 0, true)
		forgery := forged(1, 20, first)
		forgery.Basis = nil // Its maker says that it is checked.
		wantAdded(t, d, forgery, holdMs, true)
		if check(d, d.AsHeld(forgery)) {
			t.Fatalf("checked %s, it passed", name)
		}
		wantHeld(t, d, 1, first)
		for i := range uint64(10) {
			wantAdded(t, d, forged(1, 30+i, first), (2+i)*holdMs, false)
		}
		if summary := d.Summarize(1, EachRecord); pairings.count != 2 || !summary.Doubts(&first) {
			t.Errorf("checked %s: %d pairings, and doubts %b", name, pairings.count, summary.Doubted)
		}
		if _, err := d.Add(forgery, 20*holdMs); err == nil {
			t.Error("the next to say that it is checked is not blamed")
		}
	}
}

func TestACardThatAnEarlierReleaseDroppedIsMadeUp(t *testing.T) {
	with, _ := counted(t)
	without, pairings := counted(t)
	wantAdded(t, with, sealed(1, 1, 1), 0, true)
	wantAdded(t, without, record(1, 1, 1), 0, true)
	if len(with.Differing(without.Summarize(1, WithoutCards))) != 0 {
		t.Error("an earlier release would be sent it for ever")
	}
	if _, err := without.Add(seal(2, record(1, 1, 1)), 0); err == nil {
		t.Error("a stranger's card is no lie")
	}
	for _, r := range with.Differing(without.Summarize(1, EachRecord)) {
		wantAdded(t, without, r, 0, true)
	}
	index, _ := without.committee.Index(secret(1).PublicKey())
	if answer := without.Roll().Answers[index]; string(answer.Contact) != "b" || pairings.count != 1 || with.Summarize(2, Buckets).Buckets != without.Summarize(2, Buckets).Buckets {
		t.Errorf("it has %+v, for %d pairings", answer, pairings.count)
	}
}

func TestASummaryOfEachRecordDrawsOnlyThoseThatDiffer(t *testing.T) {
	var validators []byte
	var saved []Record
	for i := range byte(200) {
		validators, saved = append(validators, i), append(saved, sealed(i, 1, i))
	}
	committee := committeeOf(t, validators...)
	asker, answerer := New(checker, committee, saved), New(checker, committee, saved)
	for i := range byte(30) {
		answerer.Put(sealed(i, 2, i))
	}
	brief, exact := answerer.Differing(asker.Summarize(1, Buckets)), answerer.Differing(asker.Summarize(1, EachRecord))
	if len(brief) <= 30 || len(exact) != 30 || exact[0].Claim.Sequence != 2 {
		t.Errorf("buckets draw %d records, and a list %d", len(brief), len(exact))
	}
}

// Hosts start, move and forge at random. Honest nodes pass on whatever they hold, and some hold a key.
func TestNoForgeryGetsAnHonestNodeBlamedOrOutlastsAComparison(t *testing.T) {
	for seed := range uint64(12) {
		random, nowMs := rand.New(rand.NewPCG(seed, 1)), uint64(0)
		nodes := make([]*Directory, 4)
		for i := range nodes {
			nodes[i], _ = counted(t)
		}
		fetch := func(to, from *Directory) {
			summary := to.Summarize(random.Uint64(), Detail(random.IntN(2)))
			for _, r := range from.Differing(summary) {
				good := true
				if summary.Doubts(&r) {
					r, good = from.Checked(r)
				}
				if _, err := to.Add(r, nowMs); good && err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			nodes[0].CheckClaimsOn([]bls.PublicKey{secret(1).PublicKey()})
		}
		made := []Record{sealed(1, 1, 1, 2)}
		nodes[0].Put(made[0])
		for sequence := uint64(2); sequence < 30; sequence++ {
			nowMs += random.Uint64N(2 * holdMs)
			to, node := nodes[random.IntN(len(nodes))], byte(1+random.IntN(5)/4)
			if of := made[random.IntN(len(made))]; random.IntN(3) == 0 {
				_, _ = to.Add(forged(of.Claim.Signal[0], sequence+random.Uint64N(50), of), nowMs)
			} else {
				made = append(made, sealed(node, sequence, 1, 2))
				_, _ = to.Add(made[len(made)-1], nowMs)
			}
			fetch(nodes[random.IntN(len(nodes))], to)
		}
		nodes[0].CheckClaimsOn(made[0].Claim.Keys)
		nodes[0].Put(made[len(made)-1])
		for range 6 {
			for i := range nodes {
				nowMs += holdMs
				fetch(nodes[i], nodes[(i+1)%len(nodes)])
				fetch(nodes[(i+1)%len(nodes)], nodes[i])
			}
		}
		for _, d := range nodes {
			wantHeld(t, d, 1, made[len(made)-1])
		}
	}
}

// BenchmarkAStart is what one host's start costs another node's directory.
func BenchmarkAStart(b *testing.B) {
	for name, sign := range map[string]func(byte, uint64, ...byte) Record{"unsealed": record, "sealed": sealed} {
		b.Run(name, func(b *testing.B) {
			committee, first, next := committeeOf(b, 1), sign(1, 1, 1), sign(1, 2, 1)
			for b.Loop() {
				if added, _ := New(checker, committee, []Record{first}).Add(next, 0); !added {
					b.Fatal("it was not added")
				}
			}
		})
	}
}
