package receipts

import (
	"bytes"
	"math/big"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

const (
	ciphersuite  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	finalizeKind = 2
)

// finality is a finality proof that is well formed. Only [set.check] says whether it is true.
type finality struct {
	statement, signature, signers []byte
	certified, final              beaconHeader
}

func readFinality(data []byte) (*finality, error) {
	const boundariesAt = offsetSize + beaconHeaderSize
	fields, err := variableFields(data, boundariesAt+offsetSize, 0, boundariesAt)
	if err != nil {
		return nil, err
	}
	const signersAt = statementSize + signatureSize
	vote, boundary := fields[0], beaconHeader(fields[1])
	if fields, err = variableFields(vote, signersAt+offsetSize, signersAt); err != nil {
		return nil, err
	}
	h := beaconHeader(data[offsetSize:boundariesAt])
	f := &finality{vote[:statementSize], vote[statementSize:signersAt], fields[0], h, h}
	if !bytes.Equal(f.statement, slices.Concat([]byte{finalizeKind}, numbers(h.era(), h.round(), h.slot()), h.hash())) {
		return nil, falsely("the vote is not one to finalize its header")
	}
	if isZero(h.boundaryBlock()) && len(boundary) == 0 {
		return f, nil
	}
	if len(boundary) != beaconHeaderSize || !bytes.Equal(boundary.hash(), h.boundaryBlock()) {
		return nil, falsely("the boundary is not the one that the header names")
	}
	f.final = boundary
	return f, nil
}

type member struct {
	encoded []byte // Its key and its stake.
	key     bls.G1Affine
}

func readMember(encoded []byte) (m member, err error) {
	m.encoded = encoded
	if _, err := m.key.SetBytes(encoded[:keySize]); err != nil {
		return m, falsely("a member's key: %v", err)
	}
	return m, nil
}

// set is the validators of one era. It does not change.
type set struct {
	beaconID []byte
	era      uint64
	members  []member
	// openedBy is the last header that the set before made final, and nil in era 0.
	openedBy beaconHeader
}

// isBitmap reports whether a bitmap has exactly one bit for each member, and then only zeros to fill its last byte.
func (s *set) isBitmap(bitmap []byte) bool {
	count := len(s.members)
	return len(bitmap) == (count+7)/8 && (count%8 == 0 || bitmap[count/8]>>(count%8) == 0)
}

func has(bitmap []byte, i int) bool { return bitmap[i/8]>>(i%8)&1 == 1 }

func (s *set) check(f *finality) error {
	if f.certified.era() != s.era || !s.isBitmap(f.signers) {
		return falsely("the signers are not of era %d", s.era)
	}
	var sum bls.G1Jac
	// Signers hold two thirds exactly if they hold twice as much as the rest.
	var margin, stake big.Int
	for i := range s.members {
		m := &s.members[i]
		if stake.SetUint64(le.Uint64(m.encoded[keySize:])); has(f.signers, i) {
			sum.AddMixed(&m.key)
			margin.Add(&margin, &stake)
		} else {
			margin.Sub(&margin, stake.Lsh(&stake, 1))
		}
	}
	if margin.Sign() < 0 {
		return falsely("the signers hold under two thirds of the stake")
	}
	if !signed(new(bls.G1Affine).FromJacobian(&sum), hash("larchmont/vote/v1", s.beaconID, f.statement), f.signature) {
		return falsely("the signature is not the signers'")
	}
	return nil
}

func signed(key *bls.G1Affine, message, signature []byte) bool {
	var given bls.G2Affine
	if _, err := given.SetBytes(signature); err != nil || key.IsInfinity() {
		return false
	}
	point, err := bls.HashToG2(message, []byte(ciphersuite))
	if err != nil {
		return false
	}
	_, _, generator, _ := bls.Generators()
	equal, err := bls.PairingCheck([]bls.G1Affine{*key, *generator.Neg(&generator)}, []bls.G2Affine{point, given})
	return equal && err == nil
}

// next returns the set that an EraChange proves to follow this one.
func (s *set) next(change []byte) (*set, error) {
	const anchorAt, leftAt, joinedAt, fixedSize = 4, 48, 52, 56 // The seed and the version follow the anchor.
	fields, err := variableFields(change, fixedSize, 0, leftAt, joinedAt)
	if err != nil {
		return nil, err
	}
	f, err := readFinality(fields[0])
	if err != nil {
		return nil, err
	}
	if err := s.check(f); err != nil {
		return nil, err
	}
	next := &set{beaconID: s.beaconID, era: s.era + 1, openedBy: f.final}
	if next.members, err = s.membersAfter(fields[1], fields[2]); err != nil {
		return nil, err
	}
	encoded := le.AppendUint32(append(numbers(next.era), change[anchorAt:leftAt]...), fixedSize)
	for _, m := range next.members {
		encoded = append(encoded, m.encoded...)
	}
	if !bytes.Equal(hash("larchmont/set/v1", encoded), f.certified.nextSet()) {
		return nil, falsely("era %d did not sign for that set", s.era)
	}
	return next, nil
}

func (s *set) membersAfter(left, joined []byte) (members []member, err error) {
	const placeSize = 4
	if !s.isBitmap(left) || len(joined)%(placeSize+memberSize) != 0 {
		return nil, falsely("a change of members is malformed")
	}
	for i, m := range s.members {
		if !has(left, i) {
			members = append(members, m)
		}
	}
	lowest := 0
	for joiner := range slices.Chunk(joined, placeSize+memberSize) {
		place := int(le.Uint32(joiner))
		if place < lowest || place > len(members) {
			return nil, falsely("a new member has no place")
		}
		m, err := readMember(joiner[placeSize:])
		if err != nil {
			return nil, err
		}
		members, lowest = slices.Insert(members, place, m), place+1
	}
	return members, nil
}

// ancestry ties an item of the tree of ancestors to a finalization.
type ancestry struct {
	*finality
	newest ledgerHeader
	path   []byte
}

func readAncestry(data []byte) (*ancestry, error) {
	fields, err := variableFields(data, ledgerHeaderSize+2*offsetSize, ledgerHeaderSize, ledgerHeaderSize+offsetSize)
	if err != nil {
		return nil, err
	}
	a := &ancestry{newest: data[:ledgerHeaderSize], path: fields[0]}
	if a.finality, err = readFinality(fields[1]); err != nil {
		return nil, err
	}
	if !bytes.Equal(a.final.payload(), a.newest.hash()) {
		return nil, falsely("the ledger header is not the final header's payload")
	}
	return a, nil
}

func (a *ancestry) holds(item []byte, height uint64) bool {
	if height == a.newest.height() {
		return len(a.path) == 0 && bytes.Equal(item, leaf(a.newest.hash()))
	}
	return inTree(item, height, a.newest.height(), a.path, a.newest.ancestorsRoot())
}
