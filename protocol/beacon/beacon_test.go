package beacon

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func committeeOf(t testing.TB, stakes ...ledger.Amount) *Committee {
	t.Helper()
	var set Set
	for i, stake := range stakes {
		set.Members = append(set.Members, Member{Key: bls.PublicKey{byte(i), byte(i >> 8)}, Stake: stake})
	}
	committee, err := NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	return committee
}

// signers are three equal validators with real keys.
type signers struct {
	Checker

	committee *Committee
	secrets   []*bls.SecretKey
}

func newSigners(t testing.TB) signers {
	t.Helper()
	s := signers{Checker: NewChecker(ID{7})}
	var set Set
	for i := range byte(3) {
		s.secrets = append(s.secrets, bls.KeyFromSeed([32]byte{i}))
		set.Members = append(set.Members, Member{Key: s.secrets[i].PublicKey(), Stake: 1})
	}
	var err error
	if s.committee, err = NewCommittee(set); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s signers) vote(statement Statement, picked ...int) Vote {
	var secrets []*bls.SecretKey
	for _, i := range picked {
		secrets = append(secrets, s.secrets[i])
	}
	root := statement.Root(s.BeaconID)
	return Vote{Statement: statement, Signers: NewBitmap(len(s.secrets), picked...), Signature: bls.SumSecretKeys(secrets).Sign(root[:])}
}

func (s signers) header(header Header) SignedHeader {
	header.Proposer = s.secrets[0].PublicKey()
	root := header.Root(s.BeaconID)
	return SignedHeader{Header: header, Signature: s.secrets[0].Sign(root[:])}
}

func TestAThousandOfFifteenHundredAreAQuorumAnd501BlockOne(t *testing.T) {
	committee := committeeOf(t, slices.Repeat([]ledger.Amount{32}, 1500)...)
	picked := NewBitmap(1500)
	for count := 1; count <= 1500; count++ {
		picked.Add(count - 1)
		if committee.IsQuorum(picked) != (count >= 1000) || committee.Blocks(picked) != (count > 500) {
			t.Fatalf("%d validators: quorum %t, blocks %t", count, committee.IsQuorum(picked), committee.Blocks(picked))
		}
	}
	const third = math.MaxUint64 / 3
	if huge := committeeOf(t, 2*third-1, 1, third); huge.IsQuorum(NewBitmap(3, 0)) || !huge.IsQuorum(NewBitmap(3, 0, 1)) {
		t.Error("the quorum is wrong for the largest stakes")
	}
}

func TestProposersAreDrawnInProportionToStake(t *testing.T) {
	committee, turns := committeeOf(t, 1, 3, 6), make([]int, 3)
	for slot := range Slot(10_000) {
		turns[committee.Draw(Duty{Slot: slot}).Key[0]]++
	}
	for i, want := range []int{1000, 3000, 6000} {
		if turns[i] < want-200 || turns[i] > want+200 {
			t.Errorf("turns %v", turns)
		}
	}
}

func TestAVoteVerifiesForNothingButWhatWasSigned(t *testing.T) {
	s := newSigners(t)
	genuine := s.vote(Statement{Kind: Notarize, Slot: 5, Block: wire.Hash{1}}, 0, 1)
	if err := s.Certificate(s.committee, &genuine); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*Vote){
		"kind":          func(v *Vote) { v.Statement.Kind = Finalize },
		"era":           func(v *Vote) { v.Statement.Position.Era++ },
		"round":         func(v *Vote) { v.Statement.Position.Round++ },
		"slot":          func(v *Vote) { v.Statement.Slot++ },
		"block":         func(v *Vote) { v.Statement.Block[0]++ },
		"signers":       func(v *Vote) { v.Signers = NewBitmap(3, 0, 1, 2) },
		"no signers":    func(v *Vote) { v.Signers = NewBitmap(3) },
		"a stranger":    func(v *Vote) { v.Signers = NewBitmap(8, 0, 1, 5) },
		"a long bitmap": func(v *Vote) { v.Signers = NewBitmap(9, 0, 1) },
	} {
		vote := genuine
		if change(&vote); s.Vote(s.committee, &vote) == nil {
			t.Errorf("it verifies with another %s", name)
		}
	}
	if NewChecker(ID{8}).Vote(s.committee, &genuine) == nil {
		t.Error("it verifies on another chain")
	}
	if alone := s.vote(genuine.Statement, 0); s.Vote(s.committee, &alone) != nil || !errors.Is(s.Certificate(s.committee, &alone), ErrNoQuorum) {
		t.Error("one validator of three must make a vote, and no certificate")
	}
}

func TestAProofPastTheBoundaryProvesOnlyTheBoundaryAndTheNextSet(t *testing.T) {
	s := newSigners(t)
	next := Set{Era: 1, AnchorSlot: 40, Members: s.committee.Members[:2]}
	nextCommittee, _ := NewCommittee(next)
	boundary := Header{Slot: 40, Boundary: Boundary{Slot: 40, NextSet: nextCommittee.Hash()}}
	later := Header{Slot: 41, Boundary: Boundary{Slot: 40, NextSet: nextCommittee.Hash(), Block: boundary.Hash()}}
	genuine := EraProof{Next: next, Closing: FinalityProof{Finalization: s.vote(later.Statement(Finalize), 1, 2), Certified: later, Boundaries: []Header{boundary}}}
	if got, err := s.Era(s.committee, &genuine); err != nil || got.Hash() != nextCommittee.Hash() || *genuine.Closing.Final() != boundary {
		t.Fatalf("the genuine proof: %v", err)
	}
	for name, change := range map[string]func(*EraProof){
		"no boundary":      func(p *EraProof) { p.Closing.Boundaries = nil },
		"another boundary": func(p *EraProof) { p.Closing.Boundaries = []Header{later} },
		"another header":   func(p *EraProof) { p.Closing.Certified.Payload[0]++ },
		"another seed":     func(p *EraProof) { p.Next.Seed[0]++ },
		"other members":    func(p *EraProof) { p.Next.Members = s.committee.Members },
		"a notarization":   func(p *EraProof) { p.Closing.Finalization = s.vote(later.Statement(Notarize), 1, 2) },
		"too few votes":    func(p *EraProof) { p.Closing.Finalization = s.vote(later.Statement(Finalize), 1) },
	} {
		proof := genuine
		change(&proof)
		if _, err := s.Era(s.committee, &proof); err == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
}

func TestEvidenceConvictsOnlyOfWhatIsSlashable(t *testing.T) {
	s := newSigners(t)
	vote := func(kind Kind, round Round, block byte, picked ...int) Vote {
		return s.vote(Statement{Kind: kind, Position: Position{Round: round}, Block: wire.Hash{block}}, picked...)
	}
	forged := vote(Finalize, 0, 2, 1)
	forged.Signers = NewBitmap(3, 0)
	for name, c := range map[string]struct {
		Evidence
		guilty bool
	}{
		"two blocks":              {Evidence{Headers: []SignedHeader{s.header(Header{}), s.header(Header{Height: 1})}}, true},
		"one block twice":         {Evidence{Headers: []SignedHeader{s.header(Header{}), s.header(Header{})}}, false},
		"blocks of two slots":     {Evidence{Headers: []SignedHeader{s.header(Header{}), s.header(Header{Slot: 1})}}, false},
		"two finalizes":           {Evidence{Votes: []Vote{vote(Finalize, 0, 1, 0, 1), vote(Finalize, 0, 2, 0, 2)}}, true},
		"a finalize and a rival":  {Evidence{Votes: []Vote{vote(Notarize, 0, 1, 0), vote(Finalize, 0, 2, 0)}}, true},
		"two notarizes":           {Evidence{Votes: []Vote{vote(Notarize, 0, 1, 0), vote(Notarize, 0, 2, 0)}}, false},
		"two rounds":              {Evidence{Votes: []Vote{vote(Finalize, 0, 1, 0), vote(Finalize, 1, 2, 0)}}, false},
		"a finalize and a here":   {Evidence{Votes: []Vote{vote(Finalize, 0, 1, 0), vote(Here, 0, 0, 0)}}, false},
		"different validators":    {Evidence{Votes: []Vote{vote(Finalize, 0, 1, 0), vote(Finalize, 0, 2, 1)}}, false},
		"somebody else's signing": {Evidence{Votes: []Vote{vote(Finalize, 0, 1, 0), forged}}, false},
	} {
		if err := s.Evidence(s.committee, nil, &c.Evidence); (err == nil) != c.guilty {
			t.Errorf("%s: got %v", name, err)
		}
		if offenders := c.Offenders(s.committee); c.guilty && !slices.Equal(offenders, []bls.PublicKey{s.committee.Members[0].Key}) {
			t.Errorf("%s: convicts %v", name, offenders)
		}
	}
}

func TestEvidenceParsesOnlyItsSignersKeysAndThoseOnce(t *testing.T) {
	s := newSigners(t)
	set := Set{Members: slices.Clone(s.committee.Members)}
	set.Members[2].Key = bls.PublicKey{} // No point at all.
	evidence := &Evidence{Sets: []Set{set}, Votes: []Vote{
		s.vote(Statement{Kind: Finalize, Block: wire.Hash{1}}, 0, 1), s.vote(Statement{Kind: Finalize, Block: wire.Hash{2}}, 0),
	}}
	signer := set.Members[0].Key
	if err := s.Evidence(nil, NewKeyring([]bls.PublicKey{signer}), evidence); !errors.Is(err, ErrUnknownSigner) {
		t.Errorf("with a signer who is not on the keyring: %v", err)
	}
	ring := NewKeyring([]bls.PublicKey{signer, set.Members[1].Key})
	if err := s.Evidence(nil, ring, evidence); err != nil {
		t.Fatal(err)
	}
	committee, _ := ring.committee(evidence)
	used, _ := committee.Keys()
	if kept, _ := ring[signer](); used[0] != kept {
		t.Error("the key was parsed again")
	}
	evidence.Votes[1].Signers = NewBitmap(3, 1)
	if err := s.Evidence(nil, ring, evidence); !errors.Is(err, ErrBadSignature) {
		t.Errorf("against someone who signed once: %v", err)
	}
}

// FuzzDecode feeds the same bytes to every decoder, and whatever decodes to every check.
func FuzzDecode(f *testing.F) {
	s := newSigners(f)
	vote := s.vote(Statement{Kind: Finalize, Block: wire.Hash{1}}, 0, 1)
	evidence := Evidence{Votes: []Vote{vote, vote}}
	f.Add(wire.MustMarshal(&vote))
	f.Add(wire.MustMarshal(&evidence))
	f.Add(wire.MustMarshal(&EraProof{Closing: FinalityProof{Finalization: vote}, Next: s.committee.Set}))
	f.Add(wire.MustMarshal(&Block{Body: Body{Closings: []Vote{vote}, Evidence: []Evidence{evidence}}, Payloads: make([]ledger.Block, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodes := func(v any) bool {
			if wire.Unmarshal(data, v) != nil {
				return false
			}
			if !bytes.Equal(wire.MustMarshal(v), data) {
				t.Fatalf("a %T has two encodings", v)
			}
			return true
		}
		if v := new(Vote); decodes(v) {
			_ = s.Certificate(s.committee, v)
		}
		if e := new(Evidence); decodes(e) && s.Evidence(s.committee, nil, e) == nil {
			t.Fatal("made-up evidence convicts")
		}
		if p := new(EraProof); decodes(p) {
			if _, err := s.Era(s.committee, p); err == nil {
				t.Fatal("a made-up proof verifies")
			}
		}
		if b := new(Block); decodes(b) {
			_ = b.CheckBody()
		}
	})
}
