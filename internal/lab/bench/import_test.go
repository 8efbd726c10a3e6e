package bench

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func smallImport(t *testing.T) ImportOptions {
	return ImportOptions{
		Dir: t.TempDir(), StateBytes: 2000 * accountBytes, Blocks: 4, BlockTransfers: 150, Seed: 1, Cores: 2,
		Logger: slog.New(slog.DiscardHandler),
	}
}

func TestImportRunsSpreadTrafficWithDeclinesAndNewAccounts(t *testing.T) {
	options := smallImport(t)
	options.AgedAccounts, options.Build = 1, true
	result, err := Import(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if result.Transfers != 600 || result.Declined == 0 || result.Accounts <= 2001 || result.AccountsTouched < 500 {
		t.Fatalf("got %+v", result)
	}
}

func TestASliceHasTheBucketsOfTheWholeState(t *testing.T) {
	options := smallImport(t)
	options.StateBytes, options.SliceOfBytes, options.Admit, options.AgedAccounts = 16e6, 4e9, true, 1
	result, err := Import(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	w, err := prepare(t.Context(), options)
	if err == nil {
		err = w.withEngine(t.Context(), w.genesisDir(), func(e *engine) error {
			siblings, _, err := e.chain.State().Committed().Prove(w.opening.Genesis.Accounts[0].Address)
			if depth := len(siblings) / 40; depth <= 20 || result.StateBytes > 2*options.StateBytes {
				t.Errorf("a payer's leaf is at depth %d, in a store of %d bytes", depth, result.StateBytes)
			}
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportGivesNoFigureForAForgedSignature(t *testing.T) {
	options := smallImport(t)
	w, err := prepare(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	block, err := w.block(options.Blocks)
	if err != nil {
		t.Fatal(err)
	}
	// At difficulty 1 any hash is a seal, so only the signature is wrong.
	block.Body.Transfers[7].Signature[0]++
	block.Header.BodyHash = block.Body.Hash()
	if err := os.WriteFile(w.blockPath(options.Blocks), wire.MustMarshal(block), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Import(t.Context(), options); err == nil || !strings.Contains(err.Error(), ledger.ErrBadSignature.Error()) {
		t.Fatalf("got %v", err)
	}
}

func TestAnAgedChainStillRefusesTheFirstTransferOfItsHour(t *testing.T) {
	options := ImportOptions{Dir: t.TempDir(), StateBytes: 10_000, Blocks: 1, BlockTransfers: 5, AgedRate: 1, Cores: 1, Logger: slog.New(slog.DiscardHandler)}
	if _, err := Import(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	w, err := prepare(t.Context(), options)
	if err == nil {
		err = w.withEngine(t.Context(), w.genesisDir(), func(e *engine) error {
			payer, head := w.file.Genesis.Accounts[0].Address, e.chain.Head()
			again := ledger.Transfer{Payer: payer, Payee: payer, Amount: 1, Fee: 1, ExpiresAtMs: genesisTimeMs + agedBlockTimeMs + ledger.LifetimeMaxMs}
			fresh := again
			fresh.Amount++
			block, err := e.chain.Build(builder.Request{Parent: head.Hash(), TimeMs: head.TimeMs + agedBlockTimeMs, Candidates: []ledger.Transfer{again, fresh}})
			if err == nil && (len(block.Body.Transfers) != 1 || block.Body.Transfers[0].Amount != fresh.Amount) {
				t.Errorf("the next block took %+v", block.Body.Transfers)
			}
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
