//go:build cgo

package bls

import (
	"errors"
	"testing"
)

func testKeys(t testing.TB, count int) (secrets []*SecretKey, keys []*ParsedKey) {
	t.Helper()
	for i := range count {
		secret := KeyFromSeed([32]byte{byte(i), byte(i >> 8)})
		key, err := secret.PublicKey().Parse()
		if err != nil {
			t.Fatal(err)
		}
		secrets, keys = append(secrets, secret), append(keys, key)
	}
	return secrets, keys
}

func TestSummedSecretSignsLikeItsParts(t *testing.T) {
	secrets, keys := testKeys(t, 20)
	message := []byte("notarize")
	var signatures []Signature
	for _, secret := range secrets {
		signatures = append(signatures, secret.Sign(message))
	}
	sum, err := Aggregate(signatures)
	if err != nil || sum != SumSecretKeys(secrets).Sign(message) {
		t.Fatalf("the aggregate differs from the summed key's signature (error %v)", err)
	}
	if !AggregateKeys(keys).Verify(message, sum) {
		t.Error("the aggregate does not verify")
	}
	if AggregateKeys(keys[1:]).Verify(message, sum) || AggregateKeys(keys).Verify([]byte("finalize"), sum) {
		t.Error("the aggregate verifies for other signers or another message")
	}
}

func TestAKeyVerifiesOnlyItsOwnSignatureOverTheSameMessage(t *testing.T) {
	secrets, _ := testKeys(t, 2)
	key, message := secrets[0].PublicKey(), []byte("propose")
	if !key.Verify(message, secrets[0].Sign(message)) {
		t.Error("the genuine signature does not verify")
	}
	if key.Verify(message, secrets[1].Sign(message)) || key.Verify(message, secrets[0].Sign([]byte("reveal"))) {
		t.Error("another key's signature verifies, or one over another message")
	}
}

func TestIdentityVerifiesNothing(t *testing.T) {
	_, keys := testKeys(t, 1)
	identity := AggregateParsed(nil).Bytes()
	if AggregateKeys(nil).Verify(nil, identity) || keys[0].Verify(nil, identity) {
		t.Error("the identity passed as a signature")
	}
	if _, err := AggregateKeys(nil).Bytes().Parse(); !errors.Is(err, ErrBadKey) {
		t.Errorf("the identity parsed as a key: %v", err)
	}
}

func TestDepositProofBindsKeyChainAndPayer(t *testing.T) {
	secret, chain, payer := GenerateKey(), [32]byte{1}, [32]byte{2}
	memo := DepositMemo(secret, chain, payer)
	public := secret.PublicKey()
	if key, err := ParseDepositMemo(memo, chain, payer); err != nil || key != public {
		t.Fatalf("got %v, %v", key, err)
	}
	other := GenerateKey().PublicKey()
	ordinary := secret.Sign(depositMessage(public, chain, payer))
	for name, c := range map[string]struct {
		memo         []byte
		chain, payer [32]byte
	}{
		"another chain":      {memo, [32]byte{3}, payer},
		"another payer":      {memo, chain, [32]byte{3}},
		"another key":        {append(other[:], memo[PublicKeySize:]...), chain, payer},
		"ordinary signature": {append(public[:], ordinary[:]...), chain, payer},
		"short":              {memo[1:], chain, payer},
	} {
		if _, err := ParseDepositMemo(c.memo, c.chain, c.payer); !errors.Is(err, ErrBadDeposit) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzParseDepositMemo(f *testing.F) {
	var chain, payer [32]byte
	genuine := DepositMemo(KeyFromSeed([32]byte{}), chain, payer)
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, memo []byte) {
		if _, err := ParseDepositMemo(memo, chain, payer); (err == nil) != (string(memo) == string(genuine)) {
			t.Fatalf("memo %x: %v", memo, err)
		}
	})
}

func BenchmarkCertificate(b *testing.B) {
	secrets, keys := testKeys(b, 1000)
	message := []byte("notarize")
	secret, key := SumSecretKeys(secrets), AggregateKeys(keys)
	signature := secret.Sign(message)
	for name, step := range map[string]func(){
		"sign":           func() { secret.Sign(message) },
		"parse":          func() { _, _ = signature.Parse() },
		"add 1,000 keys": func() { AggregateKeys(keys) },
		"verify":         func() { key.Verify(message, signature) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
		})
	}
}
