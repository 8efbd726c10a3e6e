package archive

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// guarded is an archive beside a plain model of it: a list of blocks.
type guarded struct {
	*Archive
	t      *testing.T
	fs     *vfs.MemFS
	random *rand.Rand
	chain  []Indexed
	known  map[wire.Hash]Indexed // Every block that it has had.
	signed []signed              // Every transfer, whether it is in the chain, was undone or was never included.
}

type signed struct {
	id          wire.Hash
	expiresAtMs uint64
}

func newGuarded(t *testing.T, seed uint64) *guarded {
	g := &guarded{t: t, random: rand.New(rand.NewPCG(seed, 0)), known: map[wire.Hash]Indexed{}}
	g.open(vfs.NewCrashableMem())
	t.Cleanup(func() { mustDo(t, g.db.Close()) })
	g.change(0, g.child(nil, 0, nil))
	g.Sync()
	return g
}

// open goes on from whatever tip the disk has.
func (g *guarded) open(fs *vfs.MemFS) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: fs, MemtableBytes: 256 << 10})
	mustDo(g.t, err)
	g.Archive, g.fs, g.chain = Open(db, Options{}), fs, nil
	meta, _ := g.Meta()
	for block, found := g.known[meta.Tip]; found; block, found = g.known[block.Block.Header.Parent] {
		g.chain = append(g.chain, block)
	}
	slices.Reverse(g.chain)
}

func (g *guarded) sign(expiresAtMs uint64) signed {
	g.signed = append(g.signed, signed{wire.Sum("id", fmt.Append(nil, len(g.signed))), expiresAtMs})
	return g.signed[len(g.signed)-1]
}

func (g *guarded) child(chain []Indexed, timeMs uint64, transfers []signed) Indexed {
	header := ledger.Header{Height: uint64(len(chain)), TimeMs: timeMs, TransferCount: uint32(len(transfers)), Nonce: g.random.Uint64()}
	if len(chain) > 0 {
		header.Parent = chain[len(chain)-1].Block.Header.Hash()
	}
	block := Indexed{Block: &ledger.Block{Header: header}}
	for i, t := range transfers {
		body := &block.Block.Body
		body.Transfers = append(body.Transfers, ledger.Transfer{ExpiresAtMs: t.expiresAtMs})
		block.IDs, body.Outcomes = append(block.IDs, t.id), append(body.Outcomes, []ledger.Outcome{ledger.Applied, ledger.Declined}[i%2])
	}
	g.known[header.Hash()] = block
	return block
}

// change undoes some blocks and adds one, in one commit.
func (g *guarded) change(undone int, added Indexed) {
	batch, kept := g.NewBatch(), len(g.chain)-undone
	for _, block := range slices.Backward(g.chain[kept:]) {
		batch.RemoveCanonical(block.Block, block.IDs)
	}
	record := &Record{Hash: added.Block.Header.Hash(), Header: added.Block.Header}
	batch.PutRecord(record)
	batch.set(numberKey(tableChain, record.Header.Height), record.Hash[:])
	batch.Index(added)
	batch.SetMeta(&Meta{Tip: record.Hash})
	batch.Commit()
	g.chain = append(slices.Clip(g.chain[:kept]), added)
}

func placesIn(chain []Indexed) map[wire.Hash]Place {
	places := map[wire.Hash]Place{}
	for height, block := range chain {
		for i, id := range block.IDs {
			places[id] = Place{Height: uint64(height), Index: uint32(i), Outcome: block.Block.Body.Outcomes[i]}
		}
	}
	return places
}

func tipMs(chain []Indexed) uint64 { return chain[len(chain)-1].Block.Header.TimeMs }

// fork replaces some blocks with one that has new transfers, and some that were undone or passed over before.
func (g *guarded) fork(undone int) {
	kept := g.chain[:len(g.chain)-undone]
	timeMs, included := tipMs(kept)+1+g.random.Uint64N(1<<(8+g.random.IntN(14))), placesIn(kept)
	for range g.random.IntN(12) {
		lifeMs := []uint64{0, 1, 5000, 60_000, g.random.Uint64N(ledger.LifetimeMaxMs), ledger.LifetimeMaxMs}
		g.sign(timeMs + lifeMs[g.random.IntN(len(lifeMs))])
	}
	var transfers []signed
	for _, t := range g.signed {
		_, has := included[t.id]
		if live := timeMs <= t.expiresAtMs && t.expiresAtMs <= timeMs+ledger.LifetimeMaxMs; live && !has && g.random.IntN(3) > 0 {
			transfers = append(transfers, t)
		}
	}
	g.change(undone, g.child(kept, timeMs, transfers))
}

func (a *Archive) guard(t signed, chain []Indexed) (Place, bool) {
	return a.FindExpiring(t.id, t.expiresAtMs, t.expiresAtMs-min(t.expiresAtMs, ledger.LifetimeMaxMs), tipMs(chain))
}

func (g *guarded) compare(a *Archive, chain []Indexed, share int) {
	g.t.Helper()
	places := placesIn(chain)
	for _, t := range g.signed {
		if want, has := places[t.id]; g.random.IntN(share) == 0 {
			if got, found := a.guard(t, chain); found != has || got != want {
				g.t.Fatalf("at height %d, %+v is at %+v, found %t; the model says %+v, %t", len(chain)-1, t, got, found, want, has)
			}
		}
	}
}

func TestTheReplayGuardAgreesWithAListOfBlocksThroughForksAndCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		g := newGuarded(t, seed)
		frozen, frozenChain := g.Freeze(), g.chain
		for range 250 {
			switch roll := g.random.IntN(20); {
			case roll < 2:
				if roll == 0 { // As if release 8cc7da15 had written it.
					batch := g.NewBatch()
					batch.deleteBelow(tableTallies, g.random.Uint64N(uint64(len(g.chain)+1)))
					batch.Commit()
				}
				crashed := g.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * g.random.IntN(3), RNG: g.random})
				mustDo(t, errors.Join(frozen.Close(), g.db.Close()))
				g.open(crashed)
				frozen, frozenChain = g.Freeze(), g.chain
			case roll < 6:
				g.Sync()
			case roll < 7:
				frozen.Release()
				frozen, frozenChain = g.Freeze(), g.chain
			case roll < 10:
				g.fork(g.random.IntN(min(len(g.chain), 1<<g.random.IntN(5))))
			default:
				g.fork(0)
			}
			// Most spans stay unread for a while, so that the writer and an old reader each come first to some.
			g.compare(&frozen.Archive, frozenChain, 30)
			g.compare(g.Archive, g.chain, 1+29*min(1, g.random.IntN(10)))
		}
		frozen.Release()
	}
}

// steady adds blocks a second apart, whose transfers live for an hour or for any time up to that.
func (g *guarded) steady(blocks, rate int, spread bool) {
	for range blocks {
		timeMs, transfers := tipMs(g.chain)+1000, make([]signed, rate)
		for i := range transfers {
			if transfers[i] = g.sign(timeMs + ledger.LifetimeMaxMs); spread {
				transfers[i].expiresAtMs -= g.random.Uint64N(40_000)
			}
		}
		g.change(0, g.child(g.chain, timeMs, transfers))
	}
}

func TestFewNewIDsPassTheFiltersWhichGoWhenTheirSpansHavePassed(t *testing.T) {
	t.Parallel()
	for _, spread := range []bool{false, true} {
		g := newGuarded(t, 1)
		g.steady(60, 1000, spread)
		filters, passed, words := g.filters.Load(), 0, 0
		for i, included := range g.signed {
			if key := ledger.ExpiryKeyOf(included.expiresAtMs, wire.Sum("new", fmt.Append(nil, i))); g.mayHold(filters, &key) {
				passed++
			}
		}
		for _, f := range filters.bySpan {
			for _, layer := range *f.layers.Load() {
				words += len(layer)
			}
		}
		if count := len(g.signed); passed > count/25 || 8*words > 3*count {
			t.Errorf("of %d new ids, %d go to the disk, and the filters take %d bytes", count, passed, 8*words)
		}
		g.change(0, g.child(g.chain, tipMs(g.chain)+ledger.LifetimeMaxMs+filteredAfterMs+1<<spanBits, nil))
		if left := len(g.filters.Load().bySpan); left > 0 {
			t.Errorf("%d filters are left", left)
		}
	}
}

func TestAStartReadsOnlyTheSpansThatAreAskedAbout(t *testing.T) {
	g := newGuarded(t, 1)
	g.steady(40, 10, false)
	restarted, read := Open(g.db, Options{}), 0
	if _, found := restarted.guard(g.signed[0], g.chain); !found {
		t.Error("the first transfer is not found")
	}
	for _, f := range restarted.filters.Load().bySpan {
		read += min(f.count, 1)
	}
	if read != 1 || !restarted.IDsChecked(0, tipMs(g.chain)) {
		t.Errorf("%d spans were read", read)
	}
}

func TestALostRowStopsTheNodeAndIsNotTakenForAnAbsence(t *testing.T) {
	for _, lost := range []string{"E", "EF"} {
		g := newGuarded(t, 1)
		g.steady(3, 5, false)
		paid, height := g.signed[7], uint64(2)
		keys := map[rune][]byte{tableExpiries: appendExpiryKey(nil, paid.expiresAtMs, &paid.id), tableTallies: numberKey(tableTallies, height)}
		for _, table := range lost {
			mustDo(t, g.db.Delete(keys[table], pebble.Sync))
		}
		err := disktest.Run(func(fatal func(error)) error {
			db, err := disk.Open(disk.Config{Dir: "store", FS: disktest.Copy(g.fs), Fatal: fatal})
			if err == nil {
				Open(db, Options{}).guard(paid, g.chain)
			}
			return err
		})
		if !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("without its rows in tables %s: %v", lost, err)
		}
	}
}

func TestATransferIsNotTakenForOneThatSharesHalfOfItsID(t *testing.T) {
	g := newGuarded(t, 1)
	g.steady(1, 5, false)
	twin := g.signed[0]
	twin.id[31]++
	if _, found := g.guard(twin, g.chain); found {
		t.Error("it was found")
	}
	other := twin
	other.id[31]++
	g.change(0, g.child(g.chain, tipMs(g.chain)+1, []signed{twin, other}))
	g.signed = append(g.signed, twin, other)
	g.compare(Open(g.db, Options{}), g.chain, 1)
}

func TestNeitherTheGuardNorACommitAllocatesForEachTransfer(t *testing.T) {
	const transfers = 2000
	g := newGuarded(t, 1)
	mustDo(t, g.db.Close())
	db, err := disk.Open(disk.Config{Dir: "store", FS: g.fs, MemtableBytes: 32 << 20}) // Or Pebble's flushes would be counted.
	mustDo(t, err)
	g.Archive = Open(db, Options{})
	g.steady(3, transfers, false)
	blocks := make([]Indexed, 11)
	for i := range blocks {
		fresh := make([]signed, transfers)
		for j := range fresh {
			fresh[j] = g.sign(tipMs(g.chain) + ledger.LifetimeMaxMs)
		}
		blocks[i] = g.child(slices.Concat(g.chain, blocks[:i]), tipMs(g.chain)+1, fresh)
		blocks[i].Before = maps.All(map[ledger.Address]ledger.Amount{{}: 1})
	}
	guard := testing.AllocsPerRun(1, func() {
		for _, fresh := range g.signed[len(g.signed)-transfers:] {
			g.guard(fresh, g.chain)
		}
	})
	commit := testing.AllocsPerRun(len(blocks)-1, func() {
		g.change(0, blocks[0])
		blocks = blocks[1:]
	})
	if guard > transfers/4 || commit > transfers/4 {
		t.Errorf("for %d transfers the guard allocates %.0f times, and a commit %.0f", transfers, guard, commit)
	}
}
