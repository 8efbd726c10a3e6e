package bls

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"
)

// The tests in this file need no secret, so they hold the pure Go build to the same answers as blst.

func TestWycheproofVectors(t *testing.T) {
	data, err := os.ReadFile("../../../shared/vectors/wycheproof_bls_sig_g2_pop_verify_test.json")
	if err != nil {
		t.Skipf("the Wycheproof vectors are not beside the repository: %v", err)
	}
	var file struct {
		NumberOfTests int
		TestGroups    []struct {
			PublicKey struct{ Pk string }
			Tests     []struct{ Comment, Msg, Sig, Result string }
		}
	}
	if err := json.Unmarshal(data, &file); err != nil {
		t.Fatal(err)
	}
	ran := 0
	for _, group := range file.TestGroups {
		for _, test := range group.Tests {
			var key PublicKey
			var signature Signature
			message, err := hex.DecodeString(test.Msg)
			err = errors.Join(err, key.UnmarshalText([]byte(group.PublicKey.Pk)), signature.UnmarshalText([]byte(test.Sig)))
			if valid := err == nil && key.Verify(message, signature); valid != (test.Result == "valid") {
				t.Errorf("%s: valid is %v, want %s", test.Comment, valid, test.Result)
			}
			claim := Claim{Key: key, Message: message, Signature: signature}
			if valid := err == nil && VerifyAll([]Claim{claim, claim}); valid != (test.Result == "valid") {
				t.Errorf("%s: twice in a batch, valid is %v, want %s", test.Comment, valid, test.Result)
			}
			ran++
		}
	}
	if ran == 0 || ran != file.NumberOfTests {
		t.Errorf("ran %d of %d vectors", ran, file.NumberOfTests)
	}
}

func TestTheIdentityIsNeitherAKeyNorASignatureOfNobody(t *testing.T) {
	const compressedIdentity = 0xc0
	if _, err := (PublicKey{compressedIdentity}).Parse(); err == nil {
		t.Error("the identity parsed as a key")
	}
	if AggregateKeys(nil).Verify(nil, Signature{compressedIdentity}) {
		t.Error("the sum of no keys verified the identity")
	}
}
