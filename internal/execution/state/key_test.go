package state

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// byKey returns the model with each account under its key. It follows docs/ledger.md.
func (m model) byKey() model {
	keyed := model{}
	for address, balance := range m {
		key := sha256.Sum256(append([]byte("larchmont/state/key/v1"), address[:]...))
		key[0] = address[0]
		keyed[key] = balance
	}
	return keyed
}

// hashingStore is a store as a node has it.
func hashingStore(t *testing.T, fs vfs.FS, genesis *network.Genesis) *Store {
	t.Helper()
	store := openStore(t, fs)
	t.Cleanup(func() { must(t, store.db.Close()) })
	store.keyOf = keyOf
	built, err := store.BuildGenesis(context.Background(), genesis)
	must(t, err)
	finish(t, built)
	return store
}

func TestTheRootPlacesEachAccountByTheHashOfItsAddress(t *testing.T) {
	genesis := bankOnly()
	genesis.Filler, genesis.Deposits = network.Filler{Count: 3000, Balance: 3}, []ledger.StakeRequest{{Amount: 5}}
	m := span(func(i int) ledger.Address { return genesis.Filler.Address(uint64(i)) }, 0, 3000, 3)
	m[bank], m[ledger.StakingAccount] = bankBalance, 5
	store := hashingStore(t, vfs.NewMem(), genesis)
	requireState(t, store.Committed(), m.byKey())

	view, m := extend(t, store.Committed(), m, model{genesis.Filler.Address(7): 0, adjacent(1): 9})
	requireState(t, view, m.byKey())
	pinned, err := view.Pin()
	must(t, err)
	for _, address := range []ledger.Address{bank, adjacent(1), genesis.Filler.Address(7), genesis.Filler.Address(8)} {
		inView, viewErr := view.Balance(address)
		inSnapshot, snapshotErr := pinned.Balance(address)
		if must(t, errors.Join(viewErr, snapshotErr)); inView != m[address] || inSnapshot != m[address] {
			t.Errorf("%s holds %s and %s, want %s", address, inView, inSnapshot, m[address])
		}
	}
}

func TestPayingClustersOfNeighboursCostsNoMoreThanPayingAnyone(t *testing.T) {
	const clusters, members = 128, leafAccountsMax + 1
	clustered := func(i int) (address ledger.Address) {
		binary.BigEndian.PutUint16(address[8:], uint16(i/members))
		address[len(address)-1] = byte(i % members)
		return address
	}
	fs := &countingFS{FS: vfs.NewMem()}
	store := hashingStore(t, fs, bankOnly())
	view, _ := extend(t, store.Committed(), model{bank: bankBalance}, span(clustered, 0, clusters*members, 1))
	commit(t, view, false)
	must(t, store.slots[store.slot].Flush())

	fs.bytes.Store(0)
	draft := view.Draft()
	for cluster := range clusters {
		must(t, draft.Move(bank, clustered(cluster*members), 1))
	}
	child, err := draft.Seal()
	must(t, err)
	// An account that shares its bucket with few others takes a read of a few KB from each of two files.
	if read, parts := fs.bytes.Load()/clusters, len(child.link.step.parts); read > 8<<10 || parts > 0 {
		t.Fatalf("each transfer read %d bytes, and they wrote %d summaries below their buckets", read, parts)
	}
}
