package execution

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The home that it is restored into has meanwhile taken a transfer of its own.
func TestABackupHoldsTheTransfersThatWereCalledPending(t *testing.T) {
	for name, running := range map[string]bool{"of a running engine": true, "of a stopped one": false} {
		t.Run(name, func(t *testing.T) {
			file := earlierNetwork()
			original, other := openWired(t, testConfig(t, file)), openWired(t, testConfig(t, file))
			other.transfer.Amount++
			other.transfer.Sign(other.chain.ChainID(), payerKey)
			original.submit()
			other.submit()
			other.stop()
			if running {
				defer original.goRun(original.run)()
			} else {
				original.stop()
			}
			var saved bytes.Buffer
			_, err := backup.Write(t.Context(), original.Home, &saved)
			original.must(errors.Join(err, os.RemoveAll(other.Home.DataDir(home.EnginePart))))
			original.must(backup.Restore(other.Home, &saved))
			restored := openWired(t, other.Config)
			for _, transfer := range []ledger.Transfer{original.transfer, other.transfer} {
				if _, kept := restored.pool.Get(transfer.ID(restored.chain.ChainID())); !kept {
					t.Errorf("the transfer of %d is lost", transfer.Amount)
				}
			}
		})
	}
}

// The word may have stayed in a service's flags or environment, where the restore cannot see it.
func TestAnEarlierWordToGiveUpHistoryDoesNotApplyToARestoredStore(t *testing.T) {
	config := testConfig(t, testNetwork())
	config.Settings.Engine.GiveUpHistoryBelow = 501
	var saved bytes.Buffer
	built := BuildGenesis(t.Context(), config)
	_, err := backup.Write(t.Context(), config.Home, &saved)
	if err := errors.Join(built, err, os.RemoveAll(config.Home.DataDir(home.EnginePart)), backup.Restore(config.Home, &saved)); err != nil {
		t.Fatal(err)
	}
	for i, word := range []uint64{501, 501, 0, 501} {
		config.Settings.Engine.GiveUpHistoryBelow = word
		if err := BuildGenesis(t.Context(), config); (err != nil) != (i < 2) {
			t.Errorf("start %d, with the word at %d: %v", i, word, err)
		}
	}
}
