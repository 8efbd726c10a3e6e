package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/bundles.json again")

var exampleChain = wire.Sum("an example chain")

func exampleKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32))
}

func person(n byte) Address { return AddressOf(exampleKey(n)) }

// signed returns a bundle whose fee person 1 pays.
func signed(steps ...Step) Transfer {
	t := Transfer{Payer: person(1), Fee: 100, ExpiresAtMs: 1_799_000_000_000, Reference: Reference{7}, Bundle: &Bundle{Steps: steps}}
	return resigned(t)
}

func resigned(t Transfer) Transfer {
	for n := range byte(12) {
		_, _ = t.Cosign(exampleChain, exampleKey(n)) // Most are not asked.
	}
	return t
}

func payment(from, to byte, amount Amount) Step {
	return Step{Kind: StepPay, From: person(from), To: person(to), Amount: amount}
}

// examples has every kind of step, and every kind of sale.
func examples() map[string]Transfer {
	plain := Transfer{Payer: person(2), Payee: person(3), Amount: 1000, Fee: 1, ExpiresAtMs: 1_798_000_000_000, Memo: []byte("two teas")}
	split := signed(payment(2, 3, 900), payment(2, 4, 80), payment(2, 5, 20))
	split.Memo = []byte("order 17")
	split = resigned(split)
	opening := signed(payment(2, 3, 5), Step{Kind: StepHold, From: person(2), To: person(3), Amount: 500, DeadlineMs: 1_799_600_000_000})
	hold := opening.HoldAt(1)
	capture := signed(hold.Capture(420), payment(3, 4, 42))
	refund := func(sold Transfer, step int) Transfer {
		sale, _ := sold.SaleAt(step)
		return signed(sale.Refund(30, Reference{9}))
	}
	all := map[string]Transfer{
		"split": split, "hold": opening, "capture": capture, "release": signed(hold.Release()), "return": signed(hold.Return()),
		"refund of a transfer": refund(plain, 0), "refund of a step": refund(split, 1), "refund of a capture": refund(capture, 0),
		"count": signed(Step{Kind: StepCount, From: person(1), To: person(1)}),
	}
	maps.Copy(all, grantExamples())
	return all
}

// bundleVector is for libraries in other languages.
type bundleVector struct {
	ChainID  wire.Hash    `json:"chain_id"`
	Seeds    []wire.Bytes `json:"signer_seeds"`
	Transfer Transfer     `json:"transfer"`
	ID       wire.Hash    `json:"id"`
	Weight   int          `json:"weight"`
	Terms    wire.Bytes   `json:"terms"`
	Encoding wire.Bytes   `json:"encoding"`
	Holds    []Hold       `json:"holds,omitempty"`
	// Rows has, step by step, a hold's row; a refund's counter at zero and its mark; a feed's counter at zero; or a grant's row.
	// Before those come the row of any grant that the step is under, and unless that is full, its period's counter.
	Rows []wire.Hash `json:"rows,omitempty"`
}

func vectorOf(t Transfer) bundleVector {
	v := bundleVector{
		ChainID: exampleChain, Transfer: t, ID: t.ID(exampleChain), Weight: t.Weight(), Terms: t.Terms(), Encoding: wire.MustMarshal(&t),
	}
	for i, signer := range t.Signers() {
		for n := range byte(12) {
			if person(n) == signer && t.Bundle.Signatures[i] != Absent {
				v.Seeds = append(v.Seeds, exampleKey(n).Seed())
			}
		}
	}
	for i, s := range t.Steps() {
		if owner, _ := s.Signer(); s.Under != nil {
			row, _ := s.Under.Row(owner)
			if v.Rows = append(v.Rows, wire.Hash(row)); !s.Under.Full() {
				v.Rows = append(v.Rows, wire.Hash(row.PeriodCounter(s.Period)))
			}
		}
		switch total, mark := s.RefundRows(); {
		case s.Kind.NamesGrant():
			row, _ := s.Grant.Row(s.From)
			v.Rows = append(v.Rows, wire.Hash(row))
		case s.Kind == StepHold || s.Kind.EndsHold():
			v.Holds, v.Rows = append(v.Holds, t.HoldAt(i)), append(v.Rows, wire.Hash(t.HoldAt(i).Row()))
		case s.Kind == StepRefund:
			v.Rows = append(v.Rows, wire.Hash(total), wire.Hash(mark))
		case s.Kind == StepCount:
			v.Rows = append(v.Rows, wire.Hash(s.From.Row().FeedCounter()))
		}
	}
	return v
}

func TestBundlesMatchTheirVectors(t *testing.T) {
	const path = "testdata/bundles.json"
	vectors := map[string]bundleVector{}
	for name, example := range examples() {
		vectors[name] = vectorOf(example)
	}
	text, err := json.MarshalIndent(vectors, "", " ")
	if text = append(text, '\n'); *rewrite {
		err = os.WriteFile(path, text, 0o600)
	}
	if saved, unread := os.ReadFile(path); errors.Join(err, unread) != nil || !bytes.Equal(saved, text) {
		t.Fatalf("%s is not what the code gives (%v, %v); if the rules were meant to change, run with -rewrite", path, err, unread)
	}
	clear(vectors)
	readJSON(t, path, &vectors)
	for name, v := range vectors {
		var decoded Transfer
		if err := errors.Join(wire.Unmarshal(v.Encoding, &decoded), decoded.Check(), v.Transfer.Check()); err != nil ||
			!decoded.Verify(v.ID) || decoded.ID(v.ChainID) != v.ID || v.Transfer.ID(v.ChainID) != v.ID || decoded.Verify(decoded.ID(wire.Hash{})) {
			t.Errorf("%s is judged wrongly: %v", name, err)
		}
	}
}

func TestABodyCarriesBothKinds(t *testing.T) {
	body := Body{Transfers: []Transfer{{Amount: 1, Memo: []byte{}}, examples()["split"], {Amount: 2, Memo: []byte{1}}}}
	var streamed bytes.Buffer
	var whole, read Body
	encoded := wire.MustMarshal(&body)
	err := errors.Join(wire.Unmarshal(encoded, &whole), wire.Write(&streamed, &body), wire.Read(&streamed, len(encoded), &read))
	if err != nil || !reflect.DeepEqual(whole.Transfers, body.Transfers) || !reflect.DeepEqual(read.Transfers, body.Transfers) {
		t.Fatalf("%v: got %+v and %+v", err, whole.Transfers, read.Transfers)
	}
}

// An id and a Signature stand for the whole of a transfer, in mempools and in compact blocks.
func TestNoByteOfABundleCanChangeUnderItsIDAndSignature(t *testing.T) {
	for name, example := range examples() {
		encoded, id := wire.MustMarshal(&example), example.ID(exampleChain)
		for bit := range 8 * len(encoded) {
			changed := slices.Clone(encoded)
			changed[bit/8] ^= 1 << (bit % 8)
			var other Transfer
			if other.UnmarshalSSZ(changed) == nil && other.Check() == nil && other.ID(exampleChain) == id {
				t.Fatalf("%s: bit %d of byte %d is free", name, bit%8, bit/8)
			}
		}
	}
}

func TestEverySignatureOfABundleCountsAloneAndInABatch(t *testing.T) {
	good := signed(payment(2, 3, 1), payment(3, 4, 1), payment(2, 4, 1))
	id := good.ID(exampleChain)
	if want := []Address{person(1), person(2), person(3)}; !slices.Equal(good.Signers(), want) {
		t.Fatalf("the signers are %v", good.Signers())
	}
	for _, signer := range good.Signers() {
		bad := good
		if err := bad.AddSignature(signer, sign(exampleKey(9), id[:])); err != nil || bad.Check() != nil {
			t.Fatal(err, bad.Check())
		}
		var batch SignatureBatch
		for _, transfer := range []*Transfer{&good, &bad, &good} {
			batch.Add(transfer, id)
		}
		if all, each := batch.Verify(); all || !slices.Equal(each, []bool{true, false, true}) || bad.Verify(id) || !good.Verify(id) {
			t.Errorf("with a false signature for %s, the batch says %t, %v", signer, all, each)
		}
	}
	short := good
	short.Bundle = &Bundle{Steps: good.Bundle.Steps, Signatures: good.Bundle.Signatures[:2]}
	if short.Signature = short.Bundle.Seal(); short.Check() == nil || short.Verify(id) {
		t.Error("a bundle passes without its last signature")
	}
	if _, err := good.Cosign(exampleChain, exampleKey(4)); !errors.Is(err, ErrNotSigner) {
		t.Errorf("a payee signed: %v", err)
	}
}

func TestWhoSignsForAHold(t *testing.T) {
	for name, want := range map[string][]Address{
		"hold": {person(1), person(2)}, "capture": {person(1), person(3)}, "release": {person(1), person(3)}, "return": {person(1)},
	} {
		if example := examples()[name]; !slices.Equal(example.Signers(), want) {
			t.Errorf("a %s is signed by %v", name, example.Signers())
		}
	}
}

func TestMalformedBundles(t *testing.T) {
	all := examples()
	altered := func(name string, alter func(*Step)) Transfer {
		step := all[name].Bundle.Steps[0]
		alter(&step)
		return signed(step)
	}
	var nine []Step
	for n := range byte(8) {
		nine = append(nine, payment(2+n, 1, 1))
	}
	paying, resealed := all["split"], all["split"]
	paying.Payee, paying.Amount, resealed.Signature = person(3), 5, Signature{}
	for name, test := range map[string]struct {
		bundle Transfer
		want   error
	}{
		"no steps":                 {signed(), ErrMalformed},
		"seventeen steps":          {signed(slices.Repeat([]Step{payment(1, 2, 1)}, 17)...), ErrMalformed},
		"nine signers":             {signed(nine...), ErrMalformed},
		"too long":                 {signed(slices.Repeat(all["refund of a step"].Bundle.Steps, 10)...), ErrMalformed},
		"a payee besides":          {paying, ErrMalformed},
		"another seal":             {resealed, ErrMalformed},
		"a later kind":             {altered("split", func(s *Step) { s.Kind = StepRevoke + 1 }), ErrMalformed},
		"an unsigned field":        {altered("split", func(s *Step) { s.DeadlineMs = 1 }), ErrMalformed},
		"nothing":                  {altered("split", func(s *Step) { s.Amount = 0 }), ErrBadAmount},
		"a deposit":                {altered("split", func(s *Step) { s.To = StakingAccount }), ErrBadAddress},
		"from stake":               {altered("split", func(s *Step) { s.From = StakingAccount }), ErrBadAddress},
		"from the burnt":           {altered("split", func(s *Step) { s.From = BurnAccount }), ErrBadAddress},
		"an inexact deadline":      {altered("capture", func(s *Step) { s.DeadlineMs = 1 << 53 }), ErrMalformed},
		"no hold":                  {altered("capture", func(s *Step) { s.Hold = wire.Hash{} }), ErrMalformed},
		"more than is held":        {altered("capture", func(s *Step) { s.Amount = s.Held + 1 }), ErrBadAmount},
		"a partial release":        {altered("release", func(s *Step) { s.Amount-- }), ErrBadAmount},
		"more than the sale":       {altered("refund of a step", func(s *Step) { s.Amount = 81 }), ErrBadAmount},
		"a refund to another":      {altered("refund of a transfer", func(s *Step) { s.To = person(9) }), ErrBadAddress},
		"a refund from another":    {altered("refund of a transfer", func(s *Step) { s.From = person(9) }), ErrBadAddress},
		"a second name for a sale": {altered("refund of a transfer", func(s *Step) { s.SaleStep = 1 }), ErrMalformed},
		"a step beyond the sale":   {altered("refund of a step", func(s *Step) { s.SaleStep = 3 }), ErrMalformed},
		"half a sale":              {altered("refund of a step", func(s *Step) { s.Sale = s.Sale[:200] }), ErrMalformed},
		"another's count":          {altered("count", func(s *Step) { s.To = person(2) }), ErrMalformed},
	} {
		if err := test.bundle.Check(); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func FuzzTransferEncoding(f *testing.F) {
	f.Add(wire.MustMarshal(&Transfer{Amount: 1, Memo: []byte("plain")}))
	for _, example := range examples() {
		f.Add(wire.MustMarshal(&example))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var transfer Transfer
		if transfer.UnmarshalSSZ(data) != nil {
			return
		}
		if again, err := wire.Marshal(&transfer); err != nil || !bytes.Equal(again, data) || transfer.SizeSSZ() != len(data) {
			t.Fatalf("it has a second encoding: %x, %v", again, err)
		}
		weight := transfer.Weight()
		if transfer.Check() == nil && (weight > WeightMax || len(data) > weight*TransferBytesMax || len(transfer.AppendParties(nil)) > 2*weight) {
			t.Fatalf("%d bytes weigh %d", len(data), weight)
		}
	})
}

// A sale with two spellings could be refunded twice over.
func FuzzTermsHaveOneSpelling(f *testing.F) {
	f.Add((&Transfer{Amount: 1, Memo: []byte("plain")}).Terms())
	for _, example := range examples() {
		f.Add(example.Terms())
	}
	f.Fuzz(func(t *testing.T, terms []byte) {
		sold, ok := ReadTerms(terms)
		if !ok {
			return
		}
		domain := map[byte]string{plainTerms: "larchmont/transfer/v1", bundleTerms: "larchmont/bundle/v1"}[terms[0]]
		if !bytes.Equal(sold.Terms(), terms) || sold.ID(exampleChain) != wire.Sum(domain, exampleChain[:], terms[1:]) {
			t.Fatalf("%+v is written as %x", sold, sold.Terms())
		}
	})
}
