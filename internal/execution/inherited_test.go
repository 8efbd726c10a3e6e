package execution

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// bury adds a full block. The pool is shown it first, and so vouches for signatures that would take long to make.
func (w wired) bury() {
	head, transfers := w.chain.Head(), slices.Repeat([]ledger.Transfer{w.transfer}, ledger.TransfersMax)
	for i := range transfers {
		binary.BigEndian.PutUint64(transfers[i].Reference[:], head.Height<<32|uint64(i))
	}
	block := w.block(head, transfers...)
	if len(block.Body.Transfers) != len(transfers) {
		w.t.Fatalf("the block took only %d", len(block.Body.Transfers))
	}
	w.pool.HeadMoved(nil, []blocktree.Contents{{Block: block, IDs: block.Body.IDs(w.chain.ChainID())}})
	w.must(w.chain.Import(block))
}

// As the first release left it, the mined transfer is only in its block, and the journal's folder is there.
func TestAnUpgradeKeepsEveryMinedTransferThatIsNotFinal(t *testing.T) {
	const buriedUnder = 1 << 19
	file := testNetwork()
	file.Genesis.TimeMs -= 10_000
	file.Genesis.Accounts[0].Balance = 1 << 30
	config := testConfig(t, networktest.Sign(file))
	old := openWired(t, config)
	id := old.transfer.ID(old.chain.ChainID())
	old.must(old.chain.Import(old.block(old.chain.Head(), old.transfer)))
	for range buriedUnder / ledger.TransfersMax {
		old.bury()
	}
	old.stop()
	old.must(os.RemoveAll(config.Home.MempoolDir()))
	old.must(os.Mkdir(filepath.Join(config.Home.DataDir(home.EnginePart), "pool"), 0o700))
	openWired(t, config).stop()

	// Without the chain's data, only the log can have it.
	old.must(os.RemoveAll(config.Home.DataDir(home.EnginePart)))
	upgraded := openWired(t, config)
	defer upgraded.stop()
	defer upgraded.goRun(upgraded.pool.Run)()
	p2ptest.Await(t, "the transfer waits for a block again", func() bool { return upgraded.pool.Has(id) })
}

func TestTheFirstReleaseRefusesAHomeWhoseTransfersItWouldNotFind(t *testing.T) {
	config := testConfig(t, earlierNetwork())
	first := disk.Config{Dir: config.Home.DataDir(home.EnginePart), Format: "engine/10"}
	db, err := disk.Open(first)
	if err != nil || db.Close() != nil {
		t.Fatal(err)
	}
	upgraded := openWired(t, config)
	upgraded.submit()
	upgraded.stop()
	if err := disk.CheckFormat(first); !errors.Is(err, disk.ErrFormat) {
		t.Errorf("it says %v", err)
	}
}
