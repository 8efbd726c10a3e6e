package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func readJSON(t *testing.T, path string, into any) {
	t.Helper()
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) && strings.HasPrefix(path, outsideVectors) {
		t.Skipf("%s is other people's data, and is not kept in this repository", path)
	}
	if err := errors.Join(err, json.Unmarshal(data, into)); err != nil {
		t.Fatal(err)
	}
}

const outsideVectors = "../../../shared/vectors/"

func TestTransfersMatchTheInterfaceVectors(t *testing.T) {
	var vectors []struct {
		ChainID  wire.Hash  `json:"chain_id"`
		Seed     wire.Bytes `json:"payer_seed"`
		PayeeKey wire.Hash  `json:"payee_public_key"`
		ID       wire.Hash
		Transfer json.RawMessage
	}
	readJSON(t, "testdata/transfers.json", &vectors)
	for i, v := range vectors {
		var transfer Transfer
		if err := json.Unmarshal(v.Transfer, &transfer); err != nil {
			t.Fatal(err)
		}
		again := transfer
		if again.Sign(v.ChainID, ed25519.NewKeyFromSeed(v.Seed)) != v.ID || !reflect.DeepEqual(again, transfer) {
			t.Errorf("vector %d: signing gives another id, payer or signature", i)
		}
		if transfer.Payee != Address(v.PayeeKey) || transfer.Check() != nil || !transfer.Verify(v.ID) || transfer.Verify(transfer.ID(wire.Hash{})) {
			t.Errorf("vector %d is judged wrongly", i)
		}
		var want, got map[string]any
		encoded, _ := json.Marshal(transfer)
		if errors.Join(json.Unmarshal(v.Transfer, &want), json.Unmarshal(encoded, &got)) != nil || !reflect.DeepEqual(want, got) {
			t.Errorf("vector %d is written as %s", i, encoded)
		}
	}
}

// verifyBothWays fails the test if a signature fares differently alone and in a batch.
func verifyBothWays(t *testing.T, key, message, signature []byte) bool {
	t.Helper()
	var batch SignatureBatch
	companion := Transfer{Amount: 1}
	batch.Add(&companion, companion.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(make([]byte, 32))))
	alone := verify(key, message, signature)
	if len(signature) != len(Signature{}) {
		return alone // No transfer can carry it.
	}
	batch.claims = append(batch.claims, claim{key: Address(key), message: message, signature: Signature(signature)})
	together := holdOnEveryPath(t, batch.claims)
	if all, each := batch.Verify(); together != alone || all != alone || !all && (!each[0] || each[1]) {
		t.Errorf("signature %x: alone %v, in a batch %v %v %v", signature, alone, together, all, each)
	}
	return alone
}

func TestSingleAndBatchAgreeOnSpeccheckCases(t *testing.T) {
	var cases []struct {
		Message, Signature wire.Bytes
		Key                wire.Bytes `json:"pub_key"`
	}
	readJSON(t, outsideVectors+"speccheck_cases.json", &cases)
	var accepted []int
	for i, c := range cases {
		if verifyBothWays(t, c.Key, c.Message, c.Signature) {
			accepted = append(accepted, i)
		}
	}
	// ZIP-215 refuses only a scalar out of range (6, 7) and a hash over a re-encoded R (8).
	if want := []int{0, 1, 2, 3, 4, 5, 9, 10, 11}; !reflect.DeepEqual(accepted, want) {
		t.Errorf("accepted cases %v, want %v", accepted, want)
	}
}

func TestWycheproofVectors(t *testing.T) {
	var file struct {
		TestGroups []struct {
			PublicKey struct{ Pk wire.Bytes }
			Tests     []struct {
				TcID            int
				Comment, Result string
				Msg, Sig        wire.Bytes
			}
		}
	}
	readJSON(t, outsideVectors+"wycheproof_ed25519_test.json", &file)
	differences := map[int]string{
		151: "R is a non-canonical encoding of a point, which RFC 8032 refuses and ZIP-215 accepts",
	}
	checked := 0
	for _, group := range file.TestGroups {
		for _, c := range group.Tests {
			_, differs := differences[c.TcID]
			if want := (c.Result == "valid") != differs; verifyBothWays(t, group.PublicKey.Pk, c.Msg, c.Sig) != want {
				t.Errorf("case %d (%s): want %v", c.TcID, c.Comment, want)
			}
			checked++
		}
	}
	if checked == 0 {
		t.Fatal("no vectors were read")
	}
}

func TestNobodyCanSignForAReservedAccount(t *testing.T) {
	for _, account := range []Address{StakingAccount, BurnAccount} {
		if _, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&account)); err == nil {
			t.Errorf("%q is a curve point", account[:])
		}
		if err := (&Transfer{Payer: account, Amount: 1}).Check(); !errors.Is(err, ErrBadAddress) {
			t.Errorf("%q may pay: %v", account[:], err)
		}
	}
}

func TestAddressCatchesEverySingleTypingError(t *testing.T) {
	text := StakingAccount.String()
	for i := range text {
		for _, c := range "qpzry9x8gf2tvdw0s3jn54khce6mua7l1" {
			typed := text[:i] + string(c) + text[i+1:]
			if _, err := ParseAddress(typed); (err == nil) != (typed == text) {
				t.Fatalf("%s: %v", typed, err)
			}
		}
	}
	groups, _ := bech32.ConvertBits(StakingAccount[:], 8, 5, true)
	oldChecksum, _ := bech32.Encode("larch", groups)
	if _, err := ParseAddress(oldChecksum); !errors.Is(err, ErrBadAddress) {
		t.Errorf("plain bech32 passed: %v", err)
	}
}

func TestAmountsAndLifetimesAtTheirEdges(t *testing.T) {
	for _, bad := range []Transfer{{Amount: 0}, {Amount: math.MaxUint64, Fee: 1}} {
		if err := bad.Check(); !errors.Is(err, ErrBadAmount) {
			t.Errorf("amount %d, fee %d: %v", bad.Amount, bad.Fee, err)
		}
	}
	transfer := Transfer{ExpiresAtMs: LifetimeMaxMs + 10}
	for timeMs, want := range map[uint64]bool{9: false, 10: true, LifetimeMaxMs + 10: true, LifetimeMaxMs + 11: false, math.MaxUint64: false} {
		if transfer.LiveAt(timeMs) != want {
			t.Errorf("live at %d: want %v", timeMs, want)
		}
	}
}

func TestBodyHashCoversSignatures(t *testing.T) {
	block := Block{Body: Body{Transfers: []Transfer{{Amount: 1}}, Outcomes: []Outcome{Applied}}}
	block.CommitBody(block.Body.IDs(wire.Hash{}))
	if err := block.CheckBody(); err != nil {
		t.Fatal(err)
	}
	block.Body.Transfers[0].Signature[0] ^= 1
	if !errors.Is(block.CheckBody(), ErrWrongBody) {
		t.Fatal("a relay could spoil a signature and keep the block's hash")
	}
}

func FuzzBlockHasOneEncoding(f *testing.F) {
	f.Add(wire.MustMarshal(&Block{Body: Body{
		Transfers: []Transfer{{Memo: []byte("memo")}, {}}, Outcomes: []Outcome{Applied, Declined},
		Requests: []StakeRequest{{Memo: []byte("exit")}}, Withdrawals: []Withdrawal{{Amount: 1}},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var block Block
		if wire.Unmarshal(data, &block) == nil && !bytes.Equal(wire.MustMarshal(&block), data) {
			t.Fatal("two encodings of one block")
		}
	})
}

func FuzzTransferJSON(f *testing.F) {
	seed, _ := json.Marshal(Transfer{Amount: 1, Memo: []byte("memo")})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var transfer, again Transfer
		if json.Unmarshal(data, &transfer) != nil || transfer.Check() != nil {
			return
		}
		if err := wire.Unmarshal(wire.MustMarshal(&transfer), &again); err != nil || again.ID(wire.Hash{}) != transfer.ID(wire.Hash{}) {
			t.Fatalf("the id changed on the wire: %v", err)
		}
	})
}
