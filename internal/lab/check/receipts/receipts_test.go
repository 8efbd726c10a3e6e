package receipts

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

// vectors are the ones that docs/receipts.md offers to anyone who writes a verifier.
type vectors struct {
	Network         json.RawMessage
	ChainID         hexBytes `json:"chain_id"`
	Node            map[string]json.RawMessage
	Valid           []Receipt
	Invalid         map[string]Receipt
	Closing         Receipt
	RetiredForgery  Receipt                    `json:"retired_forgery"`
	FalseFinalities map[string]json.RawMessage `json:"false_finalities"`
	FalseChanges    map[string]string          `json:"false_changes"`
}

func readVectors(t *testing.T) *vectors {
	t.Helper()
	text, err := os.ReadFile("../../../../protocol/receipt/testdata/receipts.json")
	v := &vectors{}
	if err := errors.Join(err, json.Unmarshal(text, v)); err != nil {
		t.Fatal(err)
	}
	return v
}

func (v *vectors) node(path string, answer any) error { return json.Unmarshal(v.Node[path], answer) }

// lyingAt is a node that gives one answer to every path with that prefix.
func (v *vectors) lyingAt(prefix string, lie []byte) Node {
	return func(path string, answer any) error {
		if strings.HasPrefix(path, prefix) {
			return json.Unmarshal(lie, answer)
		}
		return v.node(path, answer)
	}
}

func (v *vectors) verifierIn(t *testing.T, era uint64) *Verifier {
	t.Helper()
	verifier, err := NewVerifier(v.ChainID, v.Network)
	if err == nil {
		_, err = verifier.reach(v.node, era)
	}
	if err != nil {
		t.Fatal(err)
	}
	return verifier
}

func TestTrueReceiptsOfEveryOutcomePassInEveryEra(t *testing.T) {
	v := readVectors(t)
	outcomes := map[string]bool{}
	for era := range uint64(3) {
		for i, r := range v.Valid {
			if err := v.verifierIn(t, era).Verify(v.node, &r); err != nil {
				t.Errorf("receipt %d, from era %d: %v", i, era, err)
			}
			outcomes[r.Outcome] = true
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the vectors have only the outcomes %v", outcomes)
	}
	if err := v.verifierIn(t, 2).Verify(v.lyingAt("/", nil), &v.Closing); err != nil {
		t.Errorf("the finalization that opened the era needs no node: %v", err)
	}
}

func TestEveryForgeryIsCalledFalse(t *testing.T) {
	v := readVectors(t)
	refuse := func(name string, era uint64, node Node, r Receipt) {
		if err := v.verifierIn(t, era).Verify(node, &r); !errors.Is(err, ErrFalse) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if len(v.Invalid) == 0 || len(v.FalseChanges) == 0 || len(v.FalseFinalities) == 0 {
		t.Fatal("the vectors lack a kind of forgery")
	}
	for name, r := range v.Invalid {
		refuse(name, 0, v.node, r)
	}
	for name, change := range v.FalseChanges {
		refuse(name, 0, v.lyingAt("/v1/eras", fmt.Appendf(nil, `{"changes": [%q]}`, change)), v.Closing)
	}
	refuse("retired keys", 2, v.node, v.RetiredForgery)
	for name, finality := range v.FalseFinalities {
		if err := v.verifierIn(t, 2).Verify(v.lyingAt("/v1/finality", finality), &v.RetiredForgery); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestNoByteOfAProofCanBeChangedOrCutOff(t *testing.T) {
	v := readVectors(t)
	verifier := v.verifierIn(t, 0)
	for _, r := range v.Valid[1:3] {
		whole := r.Proof
		for i := range whole {
			whole[i] ^= 1
			r.Proof = whole
			changed := verifier.Verify(v.lyingAt("/", nil), &r)
			whole[i] ^= 1
			r.Proof = whole[:i]
			if changed == nil || verifier.Verify(v.lyingAt("/", nil), &r) == nil {
				t.Fatalf("byte %d of the proof that a transfer was %s does not matter", i, r.Outcome)
			}
		}
	}
}

func TestAGenesisThatNamesAVersionHasTheIDThatTheDocumentsGive(t *testing.T) {
	var vector struct {
		ChainID hexBytes `json:"chain_id"`
		Want    hexBytes `json:"versioned_beacon_id"`
		Network struct {
			Handoff struct{ Beacon beaconGenesis }
		}
	}
	text, err := os.ReadFile("../../../../protocol/network/testdata/chain_id.json")
	text = bytes.Replace(text, []byte(`"suspension_slots": 43200`), []byte(`"version": 3, "era_slots": 64`), 1)
	if err := errors.Join(err, json.Unmarshal(text, &vector)); err != nil {
		t.Fatal(err)
	}
	if got := hash("larchmont/beacon-id/v1", vector.ChainID, vector.Network.Handoff.Beacon.hash()); !bytes.Equal(got, vector.Want) {
		t.Errorf("got %x, want %x", got, vector.Want)
	}
}
