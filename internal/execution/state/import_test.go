package state

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// pinnedState returns a pinned state of several chunks, some deep inside a stuffed
// bucket, whose store has since moved on.
func pinnedState(t testing.TB) (*Snapshot, model) {
	store := newStore(t, vfs.NewMem(), bankOnly())
	balances := span(adjacent, 0, ChunkAccountsMax+100, 1)
	maps.Copy(balances, span(crowded, 0, 200, 2))
	maps.Copy(balances, span(scattered, 0, 6, 3))
	view, m := extend(t, store.Committed(), model{bank: bankBalance}, balances)
	later, _ := extend(t, view, m, span(adjacent, 50, 150, 0))
	commit(t, later, false)
	pinned, err := view.Pin()
	must(t, err)
	commit(t, view, false)
	t.Cleanup(func() { must(t, errors.Join(pinned.Close(), store.db.Close())) })
	return pinned, m
}

// fetch adds up to limit chunks, each after a trip through its encoding.
func fetch(t tester, im *Import, from *Snapshot, limit int) {
	t.Helper()
	for wanted := im.Wanted(); len(wanted) > 0 && limit > 0; wanted, limit = im.Wanted(), limit-1 {
		sent, err := from.Chunk(wanted[len(wanted)/2])
		must(t, err)
		encoded := wire.MustMarshal(sent)
		if len(encoded) > ChunkBytesMax {
			t.Fatalf("a chunk takes %d bytes", len(encoded))
		}
		var chunk Chunk
		must(t, wire.Unmarshal(encoded, &chunk))
		must(t, im.Add(&chunk))
	}
}

func TestImportResumesAndReplacesTheStateOnlyWhenComplete(t *testing.T) {
	pinned, m := pinnedState(t)
	fs := vfs.NewMem()
	store := newStore(t, fs, bankOnly())
	old, oldModel := extend(t, store.Committed(), model{bank: bankBalance}, span(scattered, 100, 200, 9))
	commit(t, old, false)
	im, err := store.Import(pinned.Root())
	must(t, err)
	fetch(t, im, pinned, 3)
	wanted := im.Wanted()
	if _, err := im.Finish(nil); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("got %v", err)
	}

	must(t, store.db.Close())
	store = openStore(t, fs)
	defer store.db.Close()
	old = store.Committed()
	requireState(t, old, oldModel)
	im, err = store.Import(pinned.Root())
	must(t, err)
	if done, total := im.Progress(); !slices.Equal(im.Wanted(), wanted) || done == 0 || done >= total || total != uint64(len(m)) {
		t.Fatalf("resumed at %d of %d, wanting %v, not %v", done, total, im.Wanted(), wanted)
	}
	fetch(t, im, pinned, 1000)
	first, err := pinned.Chunk(Subtree{})
	must(t, err)
	must(t, im.Add(first))
	view := finish(t, im)
	requireState(t, view, m)

	if _, err := old.Balance(bank); !errors.Is(err, ErrReplaced) {
		t.Fatalf("a replaced view answered: %v", err)
	}
	if err := im.Add(first); !errors.Is(err, ErrReplaced) {
		t.Fatalf("a finished import took a chunk: %v", err)
	}
	view, m = extend(t, view, m, span(adjacent, ChunkAccountsMax-5, ChunkAccountsMax+200, 4))
	requireState(t, view, m)
}

func TestImportOfAnotherRootStartsClean(t *testing.T) {
	pinned, _ := pinnedState(t)
	small := newStore(t, vfs.NewMem(), bankOnly())
	defer small.db.Close()
	other, err := small.Committed().Pin()
	must(t, err)
	defer other.Close()

	store := openStore(t, vfs.NewMem())
	defer store.db.Close()
	abandoned, err := store.Import(pinned.Root())
	must(t, err)
	fetch(t, abandoned, pinned, 1000)
	im, err := store.Import(other.Root())
	must(t, err)
	if _, err := abandoned.Finish(nil); !errors.Is(err, ErrReplaced) {
		t.Fatalf("got %v", err)
	}
	fetch(t, im, other, 1)
	requireState(t, finish(t, im), model{bank: bankBalance})
}

func TestAlteredChunksAreRefused(t *testing.T) {
	pinned, _ := pinnedState(t)
	for name, alter := range map[string]func(c *Chunk){
		"balance":         func(c *Chunk) { c.Rows[keyBytes]++ },
		"address":         func(c *Chunk) { c.Rows[keyBytes-1]++ },
		"account dropped": func(c *Chunk) { c.Rows = c.Rows[rowBytes:] },
		"account doubled": func(c *Chunk) { c.Rows = append(c.Rows[:rowBytes:rowBytes], c.Rows...) },
		"row cut short":   func(c *Chunk) { c.Rows = c.Rows[:len(c.Rows)-1] },
		"no rows":         func(c *Chunk) { c.Rows = nil },
		"sibling hash":    func(c *Chunk) { c.Siblings[0].Hash[0]++ },
		"sibling count":   func(c *Chunk) { c.Siblings[0].Accounts++ },
		"sibling dropped": func(c *Chunk) { c.Siblings = c.Siblings[1:] },
		"moved":           func(c *Chunk) { c.Subtree.Prefix[0] ^= 0x80 },
		"too deep":        func(c *Chunk) { c.Subtree.Depth = 257 },
		"true but partial": func(c *Chunk) {
			cut := len(c.Rows) / 2
			right := summarize(c.Subtree.child(1), c.Rows[cut:], func(Subtree, Summary) {})
			c.Subtree, c.Rows, c.Siblings = c.Subtree.child(0), c.Rows[:cut], append(c.Siblings, right)
		},
	} {
		chunk, err := pinned.Chunk(subtreeOf(Key(adjacent(0)), 241))
		must(t, err)
		must(t, chunk.Verify(pinned.Root()))
		alter(chunk)
		if err := chunk.Verify(pinned.Root()); !errors.Is(err, ErrBadChunk) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// FuzzChunk feeds the same bytes to both ends of a snapshot sync.
func FuzzChunk(f *testing.F) {
	pinned, m := pinnedState(f)
	for _, address := range []Subtree{{}, subtreeOf(Key(bank), 1), subtreeOf(Key(adjacent(ChunkAccountsMax)), 241)} {
		chunk, err := pinned.Chunk(address)
		must(f, err)
		f.Add(wire.MustMarshal(chunk))
	}
	f.Add(wire.MustMarshal(&Chunk{Subtree: Subtree{Depth: 300}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var chunk Chunk
		if wire.Unmarshal(data, &chunk) != nil {
			return
		}
		served, err := pinned.Chunk(chunk.Subtree)
		if !errors.Is(err, ErrNoChunk) {
			must(t, err)
			must(t, served.Verify(pinned.Root()))
		}
		if chunk.Verify(pinned.Root()) == nil && (served == nil || !slices.Equal(chunk.Rows, served.Rows)) {
			t.Fatalf("a chunk of %s verified, and is not one of the state's %d accounts", chunk.Subtree, len(m))
		}
	})
}

// The chunks come within a second of each other, as they do from several peers.
func TestNoCrashTakesBackProgressThatAnImportHasShown(t *testing.T) {
	pinned, _ := pinnedState(t)
	fs := vfs.NewCrashableMem()
	store := newStore(t, fs, bankOnly())
	defer store.db.Close()
	im, err := store.Import(pinned.Root())
	must(t, err)
	for len(im.Wanted()) > 0 {
		fetch(t, im, pinned, 1)
		crashed := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		shown, _ := im.Progress()
		if kept, _ := crashed.Importing().Progress(); kept != shown {
			t.Errorf("it showed %d accounts, and a crash left %d", shown, kept)
		}
		must(t, crashed.db.Close())
	}
}
