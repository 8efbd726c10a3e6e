package catchup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestADamagedOldBlockIsFetchedAgainAndStaysMended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		sound, node := network.Node(nil), network.Node(nil)
		blocks := sound.Extend(ledger.KindWork, sound.GenesisBlock(), 5)
		node.Take(blocks...)
		if err := node.DB.Flush(); err != nil {
			t.Fatal(err)
		}
		node.Close()
		blobs := disktest.Files(t, node.FS, "engine")[".blob"]
		disktest.Flip(t, node.FS, blobs[len(blobs)-1], 100)

		node = node.Restart(nil)
		if _, _, err := node.BlockAt(2); !errors.Is(err, readiness.ErrSyncing) || !node.Status().Syncing.IsZero() {
			t.Fatalf("only the read of the block should wait, and it gets %v", err)
		}
		forged := chaintest.Altered(blocks[1], func(b *ledger.Block) { b.Body.Transfers[0].Amount++ })
		if forged.Header = blocks[1].Header; !errors.Is(node.Repair(forged), ledger.ErrWrongBody) {
			t.Fatal("it took another body")
		}
		mending := start(t, node, start(t, sound))
		p2ptest.Await(t, "it has the block again", func() bool { return len(node.Damaged()) == 0 })
		mending.stop()
		if block, _, err := node.Restart(nil).BlockAt(2); err != nil || block.Header != blocks[1].Header {
			t.Fatalf("after a restart: %v", err)
		}
	})
}

// withDamagedBlock returns two nodes with one chain. The second's block 2 is damaged, and it has yet to read that.
func withDamagedBlock(t *testing.T) (sound, damaged *chaintest.Node, block *ledger.Block) {
	network := chaintest.NewNetwork(t)
	sound, damaged = network.Node(nil), network.Node(nil)
	blocks := sound.Extend(ledger.KindWork, sound.GenesisBlock(), 5)
	damaged.Take(blocks...)
	if err := damaged.DB.Flush(); err != nil {
		t.Fatal(err)
	}
	damaged.Close()
	blobs := disktest.Files(t, damaged.FS, "engine")[".blob"]
	disktest.Flip(t, damaged.FS, blobs[len(blobs)-1], 100)
	return sound, damaged.Restart(nil), blocks[1]
}

func TestReadingOneTransferOfADamagedBlockHasItFetchedAgain(t *testing.T) {
	_, node, block := withDamagedBlock(t)
	id := block.Body.Transfers[0].ID(node.ChainID())
	status, err := node.TransferStatus(id, 0)
	if err != nil || !status.Held() {
		t.Fatalf("%+v, %v", status, err)
	}
	if _, err = node.TransferAt(id, status); !errors.Is(err, readiness.ErrSyncing) || len(node.Damaged()) != 1 {
		t.Errorf("it says %v, and will fetch %d blocks", err, len(node.Damaged()))
	}
}

// A full block takes that long at 2 Mbit/s.
func TestADamagedBlockThatTakesLongToComeIsMended(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		sound, node, _ := withDamagedBlock(t)
		if _, _, err := node.BlockAt(2); !errors.Is(err, readiness.ErrSyncing) {
			t.Fatal(err)
		}
		slow := prepare(t, sound, Config{})
		tamper(slow, "blocks/1", func(ctx context.Context, wanted *span) (*blockList, error) {
			await.Sleep(ctx, 20*time.Second)
			return slow.honest().blocks(ctx, wanted)
		})
		start(t, node, slow.startServing())
		for began := time.Now(); len(node.Damaged()) > 0; time.Sleep(time.Second) {
			if time.Since(began) > 5*time.Minute {
				t.Fatal("it still lacks the block")
			}
		}
	})
}

func TestABlockThatFailedOneReadNeedsNoPeer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		_, node, block := withDamagedBlock(t)
		if _, _, err := node.BlockAt(2); !errors.Is(err, readiness.ErrSyncing) {
			t.Fatal(err)
		}
		// The bit is put back in place, since the store has the file open.
		blobs := disktest.Files(t, node.FS, "engine")[".blob"]
		path := blobs[len(blobs)-1]
		file, err := node.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteAt([]byte{disktest.Read(t, node.FS, path)[100/8] ^ 1<<(100%8)}, 100/8)
		if err = errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		start(t, node)
		p2ptest.Await(t, "it serves the block again", func() bool { return node.Block(block.Header.Hash()) != nil })
	})
}
