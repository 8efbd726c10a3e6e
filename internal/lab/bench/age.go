package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	ageStepAccounts = 8192
	// agedBlockTimeMs makes a rate the size of a block.
	agedBlockTimeMs = 1000
)

// ageReplayGuard gives a chain its first hour of blocks, or what it lacks of them. Their transfers live as long as any
// can, so the guard must still know them all. Each pays its own payer, fee and all, so no balance changes. They are
// unsigned, which the chain must have been told to overlook: signing them would take longer than all the rest.
func ageReplayGuard(ctx context.Context, c *chain.Chain, payer ledger.Address, rate int) error {
	for rate > 0 && c.Head().Height < ledger.LifetimeMaxMs/agedBlockTimeMs {
		timeMs, transfers := c.Head().TimeMs+agedBlockTimeMs, make([]ledger.Transfer, rate)
		for i := range transfers {
			transfers[i] = ledger.Transfer{Payer: payer, Payee: payer, Amount: 1, Fee: 1, ExpiresAtMs: timeMs + ledger.LifetimeMaxMs}
			binary.BigEndian.PutUint64(transfers[i].Reference[:], uint64(i))
		}
		if _, err := mine(c, timeMs, payer, transfers); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

// age leaves a store at genesis as long use would: it changes that many accounts, picked at random,
// and changes them back. The root stays the same, so the same blocks follow it.
func (w *workload) age(ctx context.Context, dir string, accounts uint64, random *rand.Rand) error {
	filler := w.opening.Genesis.Filler
	count := w.within.fillers(filler)
	if accounts == 0 || count < 2 {
		return nil
	}
	db, err := disk.Open(chain.StoreConfig(dir))
	if err != nil {
		return err
	}
	store, err := state.Open(db)
	for done := uint64(0); done < accounts && err == nil; done += ageStepAccounts {
		err = errors.Join(stir(db, store, filler, count, random), ctx.Err())
	}
	return errors.Join(err, db.Close())
}

func stir(db *disk.DB, store *state.Store, filler network.Filler, count uint64, random *rand.Rand) error {
	// One from each of an even number of equal runs, so that none comes twice and the total holds.
	changes := make([]state.Change, min(ageStepAccounts, count&^1))
	run := count / uint64(len(changes))
	for i := range changes {
		changes[i].Address = filler.Address(uint64(i)*run + random.Uint64N(run))
		if changes[i].After = filler.Balance + 1; i%2 == 1 {
			changes[i].After = filler.Balance - 1
		}
	}
	genesis := store.Committed()
	stirred, err := genesis.With(changes)
	for _, view := range []*state.View{stirred, genesis} {
		if err == nil {
			batch := db.NewBatch()
			err = errors.Join(store.Commit(batch, view, false), batch.Close())
		}
	}
	return err
}
