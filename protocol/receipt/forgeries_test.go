//go:build cgo

package receipt

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var rewrite = flag.Bool("rewrite", false, "regenerate testdata/receipts.json")

// trueReceipts are of every outcome. The last is signed by the last era, and the others by the first.
func (h *history) trueReceipts() []*rest.Receipt {
	return []*rest.Receipt{
		h.receipt(1, 0, 0), h.receipt(5, 2, 0),
		h.expiry(h.transfer(expiresAtMs, 99), 5, 0), h.expiry(h.transfer(0), 1, 0),
		h.receipt(grantHeight, 1, 0), h.receipt(4, 1, lastEra),
	}
}

// falseReceipts each break one rule, and must be called false by a verifier in the first era.
func (h *history) falseReceipts() map[string]*rest.Receipt {
	header, all := h.beaconHeader(0), []int{0, 1, 2}
	// Rule 9, "Eras": a finalization past the boundary makes only the boundary final.
	boundary, past := header, header
	boundary.Payload, boundary.Boundary = h.blocks[workBlocks].Header.Hash(), beacon.Boundary{NextSet: h.sets[1].Hash()}
	past.Boundary = beacon.Boundary{NextSet: h.sets[1].Hash(), Block: boundary.Hash()}
	closing, falseBoundary := h.sign(beacon.Finalize, past, all...), h.sign(beacon.Finalize, past, all...)
	closing.Boundaries, falseBoundary.Boundaries = []beacon.Header{boundary}, []beacon.Header{header}

	padded, absent, otherVote := h.finality(0), h.finality(0), h.finality(0)
	padded.Finalization.Signers = beacon.NewBitmap(4, 0, 1, 3)
	absent.Finalization.Signers = beacon.NewBitmap(3, all...)
	otherVote.Certified.Height++

	unsigned, paid, declined := h.receipt(1, 0, 0), &h.blocks[1].Body.Transfers[0], &h.blocks[1].Body.Transfers[2]
	unsigned.Transfer.Signature[40]++
	otherID := h.expiry(h.transfer(expiresAtMs, 99), 5, 0)
	otherID.Transfer = *paid
	withGap, ownGap := h.proofOf(h.blocks[1], 0, h.finality(0)), h.proofOf(h.blocks[5], 0, h.finality(0))
	withGap.Gap.Before.AtMs++
	ownGap.Gap, ownGap.Path = ledger.Gap{Before: ledger.ExpiryKey{AtMs: expiresAtMs + 1}}, merkle.Prove(h.gaps(5).Leaves(), 0)

	oneOfThree, dearer := h.receipt(grantHeight, 1, 0), h.receipt(grantHeight, 1, 0)
	oneOfThree.Transfer, dearer.Transfer = h.approved(oneOfThree.Transfer, 1), h.approved(dearer.Transfer, 0, 2)
	dearer.Transfer.Bundle.Steps[0].Under.Limit++

	under := func(finality beacon.FinalityProof) *rest.Receipt { return h.receiptUnder(h.blocks[5], 0, finality) }
	return map[string]*rest.Receipt{
		"a shadow block":                     h.receiptUnder(h.block(workBlocks, 1), 0, h.finality(0)),
		"a rival of the finalized block":     h.receiptUnder(h.block(len(h.blocks)-1, 1), 0, h.finality(0)),
		"two thirds of the heads":            under(h.sign(beacon.Finalize, header, 1, 2)),
		"a signer outside the set":           under(padded),
		"a signer who did not sign":          under(absent),
		"a vote for another block":           under(otherVote),
		"a notarization":                     under(h.sign(beacon.Notarize, header, all...)),
		"a block past the boundary":          under(closing),
		"a block with its boundary hidden":   under(h.sign(beacon.Finalize, past, all...)),
		"a block posing as the boundary":     under(falseBoundary),
		"a transfer that was not signed":     unsigned,
		"one approver of two":                oneOfThree,
		"a grant with other terms":           dearer,
		"a decline called a payment":         New(h.chainID, declined, rest.Applied, h.proofOf(h.blocks[1], 2, h.finality(0))),
		"a payment with a gap":               New(h.chainID, paid, rest.Applied, withGap),
		"expired: the end of a gap":          h.expiry(paid, 5, 0),
		"expired: the start of a gap":        h.expiry(paid, 5, 1),
		"expired: a declined transfer":       h.expiry(declined, 5, 0),
		"expired: by an earlier header":      h.expiry(paid, 3, 0),
		"expired: at its very millisecond":   h.expiry(h.transfer(expiresAtMs, 99), 4, 0),
		"expired: by a later header":         h.expiry(h.transfer(blockMs), 5, 0),
		"expired: in a gap of its own":       New(h.chainID, paid, rest.Expired, ownGap),
		"expired: under another transfer id": otherID,
	}
}

// retiredForgery is a payment that never was, finalized a year later by the whole of the first set.
func (h *history) retiredForgery() *rest.Receipt {
	block, header := h.block(workBlocks, 1), h.beaconHeader(0)
	header.Slot, header.Payload = 365*24*1800, block.Header.Hash()
	proof := h.proofOf(block, 0, h.sign(beacon.Finalize, header, 0, 1, 2))
	proof.BlockProof.Ancestry.Final, proof.BlockProof.Ancestry.Path = block.Header, nil
	return New(h.chainID, &block.Body.Transfers[0], rest.Applied, proof)
}

// falseFinalities are answers with which a node might back up the retired forgery.
func (h *history) falseFinalities() map[string]rest.Finality {
	forged := must[*Proof](h.t)(decode[Proof](h.retiredForgery().Proof)).BlockProof
	leaf, unsigned := ledger.AncestorLeaf(forged.Block.Hash()), forged.Ancestry
	unsigned.Finality = h.finality(lastEra)
	otherBlock := unsigned
	unsigned.Finality.Certified.Payload = forged.Block.Hash()
	unsigned.Finality.Finalization.Statement = unsigned.Finality.Certified.Statement(beacon.Finalize)
	return map[string]rest.Finality{
		"the retired keys again":      {Leaf: leaf, Proof: wire.MustMarshal(&forged.Ancestry)},
		"the true block's path":       {Leaf: leaf, Proof: wire.MustMarshal(new(h.ancestry(workBlocks, h.finality(lastEra))))},
		"another block's finality":    {Leaf: leaf, Proof: wire.MustMarshal(&otherBlock)},
		"a finality that none signed": {Leaf: leaf, Proof: wire.MustMarshal(&unsigned)},
	}
}

// falseChanges each claim to close the first era.
func (h *history) falseChanges() map[string]wire.Bytes {
	altered := func(alter func(*beacon.EraChange)) wire.Bytes {
		change := h.eraProof(0).ChangeFrom(&h.sets[0].Set)
		alter(change)
		return wire.MustMarshal(change)
	}
	skipped := &beacon.EraProof{Closing: h.closing(h.sets[2], quorum...), Next: h.sets[2].Set}
	return map[string]wire.Bytes{
		"another key":              altered(func(c *beacon.EraChange) { c.Joined[0].Member.Key = h.sets[2].Members[1].Key }),
		"another stake":            altered(func(c *beacon.EraChange) { c.Joined[0].Member.Stake++ }),
		"another place":            altered(func(c *beacon.EraChange) { c.Joined[0].Place++ }),
		"a joiner with no place":   altered(func(c *beacon.EraChange) { c.Joined = append(c.Joined, beacon.Joiner{Place: 9}) }),
		"a member dropped":         altered(func(c *beacon.EraChange) { c.Left.Add(2) }),
		"a leaver outside the set": altered(func(c *beacon.EraChange) { c.Left.Add(5) }),
		"a later anchor":           altered(func(c *beacon.EraChange) { c.AnchorSlot++ }),
		"too little stake":         altered(func(c *beacon.EraChange) { c.Closing = h.closing(h.sets[1], 1, 2) }),
		"another signature":        altered(func(c *beacon.EraChange) { c.Closing.Finalization.Signature = h.finality(0).Finalization.Signature }),
		"no boundary":              altered(func(c *beacon.EraChange) { c.Closing = h.finality(0) }),
		"an era skipped":           wire.MustMarshal(skipped.ChangeFrom(&h.sets[0].Set)),
	}
}

// ambiguities are edits of the first true receipt's text, each of which a lenient parser would let pass.
func ambiguities() [][2]string {
	const amount = `"amount":"50"`
	return [][2]string{
		{amount, `"amount":"5000","Amount":"50"`},
		{amount, `"Amount":"5000",` + amount},
		{amount, `"amount":"5000",` + amount},
		{amount, amount + "," + amount},
		{amount, `"AMOUNT":"50"`},
		{amount, `"\u0061mount":"50"`},
		{amount, `"amount":"\u00350"`},
		{amount, `"amount":"5000e-2"`},
		{amount, amount + `,"paid":"5000"`},
		{`"transfer":{`, `"transfer":{"amount":"5000"},"transfer":{`},
		{`"transfer":{`, `"tranſfer":{`},
		{`"outcome":`, `"outcome":"declined","outcome":`},
		{`"height":1`, `"height":7,"height":1`},
		{`"era":0`, `"era":null`},
		{`"era":0`, `"era":7e0,"era":0e0`},
		{`"era":0,`, ``},
		{`{"chain_id"`, `{"note":"paid twice","chain_id"`},
	}
}

// respellings are edits of the same text that change no value.
func respellings() [][2]string {
	return [][2]string{
		{`"era":0`, `"era":0e0`},
		{`"height":1`, `"height": 1.0`},
		{`"height":1`, `"height":"1"`},
		{`"time_ms":1000`, `"time_ms":1.000000E+003`},
		{`"time_ms":1000`, `"time_ms":10000e-1`},
		{`"expires_at_ms":4000`, `"expires_at_ms":0.4e4`},
		{`"amount":"50"`, `"amount":50`},
	}
}

// roundings are respellings that do change one.
func roundings() [][2]string {
	return [][2]string{
		{`"era":0`, `"era":1e-99`},
		{`"height":1`, `"height":1.00000000000000000001`},
		{`"height":1`, `"height":1e999999999`},
		{`"height":1`, `"height":1e30`},
		{`"time_ms":1000`, `"time_ms":999.99994`},
		{`"time_ms":1000`, `"time_ms":1.024e3`},
		{`"expires_at_ms":4000`, `"expires_at_ms":4096.0`},
		{`"amount":"50"`, `"amount":4.8e1`},
		{`"memo":"07"`, `"memo":7`},
	}
}

// The file lets verifiers in other languages face the same forgeries, and shows any change of layout in review.
func TestVectorsAreCurrent(t *testing.T) {
	const path = "testdata/receipts.json"
	h, store := newHistory(t), new(memory)
	if err := h.verifier(store).CatchUp(t.Context(), h); err != nil {
		t.Fatal(err)
	}
	later, laterStore := newHistoryOfUnknownRules(t), new(memory)
	_ = later.verifier(laterStore).CatchUp(t.Context(), later) // It saves how far it came, and then refuses.
	vectors := struct {
		Network         *network.File            `json:"network"`
		ChainID         wire.Hash                `json:"chain_id"`
		NowMs           int64                    `json:"now_ms"`
		Node            map[string]any           `json:"node"`
		Checkpoint      string                   `json:"checkpoint"`
		Valid           []*rest.Receipt          `json:"valid"`
		Invalid         map[string]*rest.Receipt `json:"invalid"`
		Closing         *rest.Receipt            `json:"closing"`
		RetiredForgery  *rest.Receipt            `json:"retired_forgery"`
		FalseFinalities map[string]rest.Finality `json:"false_finalities"`
		FalseChanges    map[string]wire.Bytes    `json:"false_changes"`
		Ambiguities     [][2]string              `json:"ambiguities"`
		Respellings     [][2]string              `json:"respellings"`
		Roundings       [][2]string              `json:"roundings"`
		UnknownRules    string                   `json:"unknown_rules_checkpoint"`
	}{
		h.file, h.chainID, h.now.UnixMilli(), h.answers(), string(store.text), h.trueReceipts(), h.falseReceipts(),
		h.receiptUnder(h.blocks[1], 0, h.closing(h.sets[lastEra], 0, 2)),
		h.retiredForgery(), h.falseFinalities(), h.falseChanges(), ambiguities(), respellings(), roundings(), string(laterStore.text),
	}
	want := append(must[[]byte](t)(json.MarshalIndent(vectors, "", " ")), '\n')
	if *rewrite {
		if err := os.WriteFile(path, want, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(must[[]byte](t)(os.ReadFile(path)), want) {
		t.Errorf("%s is out of date; if the layout was meant to change, run this test with -rewrite and update docs/receipts.md", path)
	}
}

func TestAReceiptsTextCanBeReadInOnlyOneWay(t *testing.T) {
	good := newHistory(t).trueReceipts()[0]
	text := must[[]byte](t)(json.Marshal(good))
	var reordered map[string]any
	if err := json.Unmarshal(text, &reordered); err != nil {
		t.Fatal(err)
	}
	must[*rest.Receipt](t)(Parse(text))
	must[*rest.Receipt](t)(Parse(must[[]byte](t)(json.MarshalIndent(reordered, "", "\t"))))
	for _, edit := range append(ambiguities(), [2]string{string(text), "null"}, [2]string{string(text), string(text) + "{}"}) {
		if _, err := Parse([]byte(strings.Replace(string(text), edit[0], edit[1], 1))); !isInvalid(err) {
			t.Errorf("with %.40s: %v", edit[1], err)
		}
	}
}

func TestAGrantInAReceiptCanBeReadInOnlyOneWay(t *testing.T) {
	text := string(must[[]byte](t)(json.MarshalIndent(newHistory(t).receipt(grantHeight, 1, 0), "", " ")))
	for _, edit := range [][2]string{{`"limit": "60"`, `"limit": 60`}, {`"period": 2`, `"period": 2.0`}, {`"threshold": 2`, `"threshold": 2e0`}} {
		must[*rest.Receipt](t)(Parse([]byte(strings.Replace(text, edit[0], edit[1], 1))))
	}
	for _, edit := range [][2]string{{`"limit"`, `"limit": "9", "limit"`}, {`"threshold"`, `"Threshold"`}, {`"kinds": [`, `"kinds": ["pay",`}} {
		if _, err := Parse([]byte(strings.Replace(text, edit[0], edit[1], 1))); !isInvalid(err) {
			t.Errorf("with %s: %v", edit[1], err)
		}
	}
}
