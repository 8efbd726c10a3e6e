package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// modelled is a view, and what it must hold.
type modelled struct {
	view  *View
	model model
}

// readEveryWay reads as a query, the mempool, a peer's snapshot, a builder and an audit do.
func (s modelled) readEveryWay(n int) error {
	addresses := []ledger.Address{bank, crowded(n % 100), scattered(n % 100)}
	together, err := s.view.Balances(addresses)
	if err != nil {
		return err
	}
	if unproved, err := s.view.UnprovedBalances(addresses); err != nil {
		return err
	} else if !slices.Equal(unproved, together) {
		return fmt.Errorf("read %v, and %v unproved", together, unproved)
	}
	pinned, err := s.view.Pin()
	if err != nil {
		return err
	}
	for i, address := range addresses {
		alone, errAlone := s.view.Balance(address)
		kept, errKept := pinned.Balance(address)
		if err := errors.Join(errAlone, errKept); err != nil {
			return err
		} else if want := s.model[address]; alone != want || kept != want || together[i] != want {
			return fmt.Errorf("read %s, %s and %s, want %s", alone, kept, together[i], want)
		}
	}
	next, changes := s.model.with(span(crowded, n%100, n%100+3, 5))
	if child, err := s.view.With(changes); err != nil {
		return err
	} else if child.Root() != next.root() {
		return errors.New("a child has the wrong root")
	}
	audit, err := s.view.Audit(context.Background())
	if err == nil && audit.Root != s.model.root() {
		return errors.New("an audit found the wrong root")
	}
	return err
}

func TestReadersOfEveryForkAreRightThroughReorgsAndAnImport(t *testing.T) {
	snapshot, imported := pinnedState(t)
	store := newStore(t, vfs.NewMem(), bankOnly())
	defer store.db.Close()
	states := []modelled{{store.Committed(), model{bank: bankBalance}}}
	for i := range 6 {
		parent := states[i/2]
		view, m := extend(t, parent.view, parent.model, span(families[i%2], i, 100, ledger.Amount((i+1)%4)))
		states = append(states, modelled{view, m})
	}
	im, err := store.Import(snapshot.Root())
	must(t, err)
	fetch(t, im, snapshot, 1000)

	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var reads atomic.Int64
	var importing atomic.Bool
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				n := int(reads.Add(1))
				if err := states[n%len(states)].readEveryWay(n); err != nil {
					if !errors.Is(err, ErrReplaced) || !importing.Load() {
						t.Error(err)
					}
					return
				}
			}
		})
	}
	for i := 0; (i < 100 || reads.Load() < 40) && !t.Failed(); i++ {
		commit(t, states[3*i%len(states)].view, false)
	}
	importing.Store(true)
	requireState(t, finish(t, im), imported)
}
