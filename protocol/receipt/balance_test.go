//go:build cgo

package receipt

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var saver = ledger.Address{9}

// leafAfter is the whole state after a block: the saver has 100, and 1 more for each block.
func leafAfter(height uint64) []byte {
	row := saver.Row()
	return binary.LittleEndian.AppendUint64(row[:], 100+height)
}

func rootAfter(height uint64) wire.Hash {
	return wire.Sum("larchmont/state/leaf/v1", leafAfter(height))
}

// newTrailingHistory has payloads whose roots trail.
func newTrailingHistory(t *testing.T) *history {
	h := newHistory(t)
	for height := range h.blocks {
		block := h.block(height, 0)
		if height >= workBlocks {
			block.Header.Version = ledger.Version4
		}
		block.Header.StateRoot = rootAfter(block.Header.StateHeight())
		h.blocks[height] = block
	}
	return h
}

// balanceProof claims that the state after one height is that after a block, under a header that an era has finalized.
func (h *history) balanceProof(block int, state uint64, final ledger.Header, era beacon.Era) rest.BalanceProof {
	header := h.beaconHeader(era)
	header.Payload = final.Hash()
	proof := BlockProof{Block: h.blocks[block].Header, Ancestry: Ancestry{Final: final, Finality: h.sign(beacon.Finalize, header, quorum...)}}
	if uint64(block) < final.Height {
		proof.Ancestry.Path = merkle.Prove(h.ancestors(int(final.Height)), block)
	}
	return rest.BalanceProof{Block: wire.MustMarshal(&proof), Leaf: leafAfter(state)}
}

// The TypeScript SDK is held to the same vectors. A true proof gives 100 more than its block's height.
func TestABalanceIsProvedOnlyAtTheBlockThatItsRootCovers(t *testing.T) {
	h := newTrailingHistory(t)
	v, tip, forged := h.caughtUp(nil), *h.tip(), *h.tip()
	forged.StateRoot = rootAfter(1000)
	vectors := struct {
		Address ledger.Address               `json:"address"`
		Node    map[string]rest.Finality     `json:"node"`
		Valid   map[string]rest.BalanceProof `json:"valid"`
		Invalid map[string]rest.BalanceProof `json:"invalid"`
	}{saver, map[string]rest.Finality{}, map[string]rest.BalanceProof{
		"two blocks back":    h.balanceProof(3, 3, tip, lastEra),
		"the terminal block": h.balanceProof(2, 2, h.blocks[3].Header, lastEra),
		"under retired keys": h.balanceProof(3, 3, tip, 0),
	}, map[string]rest.BalanceProof{
		"the finalized block, by its header's root": h.balanceProof(5, 3, tip, lastEra),
		"its parent, by the same root":              h.balanceProof(4, 3, tip, lastEra),
		"a block, by its own header's root":         h.balanceProof(3, 1, tip, lastEra),
		"a block, by its child's root":              h.balanceProof(3, 2, h.blocks[4].Header, lastEra),
		"a mined block, by a later root":            h.balanceProof(2, 3, tip, lastEra),
		"a true block, by a root of retired keys":   h.balanceProof(3, 1000, forged, 0),
	}}
	for name, proof := range vectors.Valid {
		if got, err := v.VerifyBalance(t.Context(), h, saver, &proof); err != nil || uint64(got.Balance) != 100+got.Block.Height {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
	for name, proof := range vectors.Invalid {
		if got, err := v.VerifyBalance(t.Context(), h, saver, &proof); !isInvalid(err) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}

	for _, height := range []uint64{3, tip.Height} {
		vectors.Node[fmt.Sprint("/v1/finality?height=", height)] = must[rest.Finality](t)(h.Finality(t.Context(), &height))
	}
	const path = "testdata/balances.json"
	want := append(must[[]byte](t)(json.MarshalIndent(vectors, "", " ")), '\n')
	if *rewrite {
		if err := os.WriteFile(path, want, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(must[[]byte](t)(os.ReadFile(path)), want) {
		t.Errorf("%s is out of date; if the layout was meant to change, run this test with -rewrite and update docs/api.md", path)
	}
}
