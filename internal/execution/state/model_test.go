package state

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// model is a state as a plain map, with no entry for an empty account.
type model map[ledger.Address]ledger.Amount

func (m model) addresses() []ledger.Address {
	return slices.SortedFunc(maps.Keys(m), func(a, b ledger.Address) int { return bytes.Compare(a[:], b[:]) })
}

func (m model) supply() (sum ledger.Amount) {
	for _, balance := range m {
		sum += balance
	}
	return sum
}

// hash follows docs/ledger.md, and shares no code with the package.
func (m model) hash(sorted []ledger.Address, depth int) wire.Hash {
	if len(sorted) == 0 {
		return wire.Hash{}
	}
	if depth >= 20 && len(sorted) <= 64 {
		input := []byte("larchmont/state/leaf/v1")
		for _, address := range sorted {
			input = binary.LittleEndian.AppendUint64(append(input, address[:]...), uint64(m[address]))
		}
		return sha256.Sum256(input)
	}
	cut := 0
	for cut < len(sorted) && sorted[cut][depth/8]&(0x80>>(depth%8)) == 0 {
		cut++
	}
	input := []byte("larchmont/state/branch/v1")
	for _, half := range [][]ledger.Address{sorted[:cut], sorted[cut:]} {
		hash := m.hash(half, depth+1)
		input = binary.LittleEndian.AppendUint64(append(input, hash[:]...), uint64(len(half)))
	}
	return sha256.Sum256(input)
}

func (m model) root() wire.Hash { return m.hash(m.addresses(), 0) }

// with returns the model after accounts take new balances at the bank's expense,
// and the changes that do the same to a view.
func (m model) with(balances model) (model, []Change) {
	next := maps.Clone(m)
	var changes []Change
	for _, address := range balances.addresses() {
		next[bank] += next[address] - balances[address]
		if next[address] = balances[address]; next[address] == 0 {
			delete(next, address)
		}
		changes = append(changes, Change{Address: address, After: balances[address]})
	}
	return next, append(changes, Change{Address: bank, After: next[bank]})
}

var bank = ledger.Address{0xBA, 0x4C}

const bankBalance = 1 << 40

func bankOnly() *network.Genesis {
	return &network.Genesis{Accounts: []network.Account{{Address: bank, Balance: bankBalance}}}
}

// scattered addresses fall in different buckets, as real keys do.
func scattered(i int) ledger.Address {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i)))
}

// crowded addresses share a bucket.
func crowded(i int) ledger.Address {
	address := scattered(i)
	copy(address[:], []byte{0x77, 0x77, 0x70 | address[2]&0x0F})
	return address
}

// adjacent addresses are consecutive, which makes the deepest tree that there can be.
func adjacent(i int) ledger.Address {
	address := ledger.Address(bytes.Repeat([]byte{0x77}, keyBytes))
	binary.BigEndian.PutUint32(address[keyBytes-4:], uint32(i))
	return address
}

func span(family func(int) ledger.Address, from, to int, balance ledger.Amount) model {
	m := model{}
	for i := from; i < to; i++ {
		m[family(i)] = balance
	}
	return m
}

// tester is what testing.T and rapid.T have in common.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t tester, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// openStore returns a store in which each address is its own key. No payer could find the addresses that
// make these tests' trees, but the store has to be right for them all the same.
func openStore(t tester, fs vfs.FS) *Store {
	t.Helper()
	db, err := disk.Open(disk.Config{Dir: "store", FS: fs, MemtableBytes: 1 << 20, Fatal: func(error) {}})
	must(t, err)
	store, err := OpenWithin(db, Budget{LogBytes: 16 << 10}) // So that commits meet flushes.
	must(t, err)
	store.keyOf = func(address ledger.Address) Key { return Key(address) }
	return store
}

func newStore(t tester, fs vfs.FS, genesis *network.Genesis) *Store {
	t.Helper()
	store := openStore(t, fs)
	built, err := store.BuildGenesis(context.Background(), genesis)
	must(t, err)
	finish(t, built)
	return store
}

// noteKey stands for the chain's own record, which must agree with the state after any crash.
const noteKey = "note"

func finish(t tester, im *Import) *View {
	t.Helper()
	batch := im.store.db.NewBatch()
	defer batch.Close()
	must(t, batch.Set([]byte(noteKey), im.root[:], nil))
	view, err := im.Finish(batch)
	must(t, err)
	return view
}

func commit(t tester, view *View, sync bool) {
	t.Helper()
	batch := view.store.db.NewBatch()
	defer batch.Close()
	must(t, batch.Set([]byte(noteKey), view.summary.Hash[:], nil))
	must(t, view.store.Commit(batch, view, sync))
}

func extend(t tester, view *View, m, balances model) (*View, model) {
	t.Helper()
	next, changes := m.with(balances)
	child, err := view.With(changes)
	must(t, err)
	return child, next
}

// requireState checks that a view holds exactly the accounts of a model.
func requireState(t tester, view *View, m model) {
	t.Helper()
	want := Audit{Root: m.root(), Accounts: uint64(len(m)), Supply: m.supply()}
	found, err := view.Audit(context.Background())
	must(t, err)
	if found != want || view.Root() != want.Root {
		t.Fatalf("the view has root %s and audit %+v, want %+v", view.Root(), found, want)
	}
}
