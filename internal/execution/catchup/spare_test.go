package catchup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const lastMined = 5

// spareOn gives a chain its spare copies on a disk of their own.
func spareOn(disk vfs.FS, network *chaintest.Network) func(*chain.Config) {
	return func(c *chain.Config) { c.Spare = sparecopy.Open(disk, "spare", network.ChainID, nil) }
}

// lostHistory returns blocks that no store holds any longer, and the disk with their spare copies.
func lostHistory(network *chaintest.Network, payloads int) ([]*ledger.Block, *vfs.MemFS) {
	disk := vfs.NewCrashableMem()
	node := network.Node(chaintest.ThresholdAt(lastMined), spareOn(disk, network))
	defer node.Close()
	return history(node, lastMined, payloads), disk.CrashClone(vfs.CrashCloneCfg{})
}

// restore starts an engine whose store has only some blocks. A nil disk has no spare copies, as in an earlier release.
func restore(t *testing.T, network *chaintest.Network, blocks []*ledger.Block, disk vfs.FS, config Config, boot ...*engine) *engine {
	settings := chaintest.ThresholdAt(lastMined)
	node := replay(network.Node(settings), blocks)
	if disk != nil {
		node = node.Restart(settings, spareOn(disk, network))
	}
	e := prepare(t, node, config, boot...)
	return e.run(e.host.Run, e.peers.Run, e.syncer.Run, node.Run)
}

func TestAnEngineThatWasPutBackCatchesUpFromItsOwnSpareCopies(t *testing.T) {
	for name, c := range map[string]struct {
		kept   int
		config Config
	}{
		"to a payload":                    {kept: lastMined + 3},
		"to before the terminal block":    {kept: 2},
		"to nothing":                      {},
		"so far that it wants a snapshot": {kept: lastMined + 3, config: Config{SnapshotBeyondBlocks: 100}},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network := chaintest.NewNetwork(t)
				blocks, disk := lostHistory(network, headersMax+100)
				e, last := restore(t, network, blocks[:c.kept], disk, c.config), chaintest.Last(blocks)
				_ = e.Follow(last, last)
				time.Sleep(snapshotPatience)
				e.awaitFinal(last)
			})
		})
	}
}

func TestAnEngineWithNoSpareCopiesCatchesUpFromThoseOfAPeerThatIsBehindItself(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		blocks, disk := lostHistory(network, 300)
		keeper := prepare(t, network.Node(chaintest.ThresholdAt(lastMined), spareOn(disk, network)), Config{})
		keeper.run(keeper.host.Run, keeper.peers.Run, keeper.Run) // It fetches nothing.
		restore(t, network, blocks[:2], nil, Config{}, keeper).awaitFinal(chaintest.Last(blocks))
	})
}

func TestTwoEnginesMakeUpForEachOthersDamagedSpareCopies(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		blocks, disk := lostHistory(network, 600)
		var engines []*engine
		for i := range 2 {
			own := disk.CrashClone(vfs.CrashCloneCfg{})
			disktest.Flip(t, own, disktest.Files(t, own, "spare")[".blocks"][i], 8*30_000)
			engines = append(engines, restore(t, network, blocks[:lastMined+3], own, Config{}, engines...))
		}
		last := chaintest.Last(blocks)
		for _, e := range engines {
			_ = e.Follow(last, last)
		}
		for _, e := range engines {
			e.awaitFinal(last)
		}
	})
}

func TestKnownIssueEnginesWhoseSpareCopiesHaveInterleavedHolesDoNotCatchUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		blocks, _ := lostHistory(network, 100)
		var engines []*engine
		for _, holes := range [][]uint64{{40, 80}, {30, 60}} {
			disk := vfs.NewMem()
			copies := sparecopy.Open(disk, "spare", network.ChainID, nil)
			for _, block := range blocks {
				if !slices.Contains(holes, block.Header.Height) {
					copies.Put(block.Header.Hash(), block)
				}
			}
			copies.Close()
			engines = append(engines, restore(t, network, blocks[:lastMined+3], disk, Config{}, engines...))
		}
		last := chaintest.Last(blocks)
		for _, e := range engines {
			_ = e.Follow(last, last)
		}
		var symptom error
		if time.Sleep(3 * time.Minute); engines[0].Status().Tip.Height < last.Header.Height {
			symptom = fmt.Errorf("it is at height %d of %d", engines[0].Status().Tip.Height, last.Header.Height)
		}
		knownissue.Shows(t, symptom)
	})
}

func TestAMinedChainThatEveryStoreHasLostIsTakenUpAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, disk := chaintest.NewNetwork(t), vfs.NewMem()
		miner := network.Node(nil, spareOn(disk, network))
		blocks := miner.Extend(ledger.KindWork, miner.GenesisBlock(), 300)
		miner.Close()

		node := network.Node(nil)
		node.Take(blocks[:10]...)
		node.Extend(ledger.KindWork, blocks[9], 3) // It mines on from the backup.
		e := prepare(t, node.Restart(nil, spareOn(disk, network)), Config{})
		e.run(e.host.Run, e.peers.Run, e.syncer.Run, e.Run).awaitHead(chaintest.Last(blocks))
	})
}

// The newest payloads are only in consensus stores, which cannot supply them to an engine that is far behind.
func TestAnEngineGetsAsFarAsItsOwnFinalityThoughNoHeadersLeadThereFromTheNewest(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		blocks, disk := lostHistory(network, 300)
		elsewhere := replay(network.Node(chaintest.ThresholdAt(lastMined)), blocks)
		newest := chaintest.Last(elsewhere.Extend(ledger.KindStaked, chaintest.Last(blocks), 3))
		e := restore(t, network, blocks[:lastMined+3], disk, Config{})
		_ = e.Follow(newest, newest)
		// The power cut took the last mark of finality.
		p2ptest.Await(t, "it has all but the last of its own blocks", func() bool { return e.Has(blocks[len(blocks)-2].Header.Hash()) })
	})
}

func TestAnEngineSaysSoWhenNoCopyOfAFinalBlockCanBeFound(t *testing.T) {
	for name, peers := range map[string]int{"alone": 0, "among peers": 2} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network := chaintest.NewNetwork(t)
				blocks, disk := lostHistory(network, 30)
				var engines []*engine
				for range peers + 1 {
					engines = append(engines, restore(t, network, blocks[:lastMined+3], nil, Config{}, engines...))
				}
				e, last := engines[0], chaintest.Last(blocks)
				_ = e.Follow(last, last)
				time.Sleep(missingAfter / 2)
				if said := e.Status().Syncing.Text; strings.Contains(said, "missing") {
					t.Errorf("before its peers could have started, it says: %s", said)
				}
				time.Sleep(missingAfter / 2)
				e.awaitSyncing("final blocks are missing: it is at height 8")

				restore(t, network, nil, disk, Config{}, e)
				e.awaitFinal(last)
			})
		})
	}
}

func TestADamagedNewestBlockIsMendedFromItsSpareCopyWithNoPeer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, disk, settings := chaintest.NewNetwork(t), vfs.NewMem(), chaintest.ThresholdAt(lastMined)
		node := network.Node(settings, spareOn(disk, network))
		last := chaintest.Last(history(node, lastMined, 4))
		if err := node.DB.Flush(); err != nil {
			t.Fatal(err)
		}
		node.Close()
		blobs := disktest.Files(t, node.FS, "engine")[".blob"]
		disktest.Flip(t, node.FS, blobs[len(blobs)-1], 100)
		node = node.Restart(settings, spareOn(disk, network))
		if node.CheckState() == nil {
			t.Fatal("the newest bodies are not damaged, so the test shows nothing")
		}
		e := start(t, node)
		p2ptest.Await(t, "the bodies are mended", func() bool { return e.CheckState() == nil })
		e.Propose(last)
	})
}

// One consensus store has the newest beacon block, blinded. Only another node's engine has its body.
func TestTheBodyOfAPayloadThatIsNotFinalComesFromAPeersEngine(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		blocks, _ := lostHistory(network, 5)
		holder := restore(t, network, blocks, nil, Config{})
		newest := chaintest.Last(holder.Extend(ledger.KindStaked, chaintest.Last(blocks), 1))
		e := restore(t, network, blocks, nil, Config{}, holder)
		e.awaitPeers(1)
		e.WantBody(newest.Header)
		p2ptest.Await(t, "it has executed the payload", func() bool { return e.Block(newest.Header.Hash()) != nil })
	})
}
