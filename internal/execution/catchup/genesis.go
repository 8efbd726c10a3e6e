package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
)

// getAccounts is the duty of a new store whose genesis only names its state. It takes that from its own file.
// Failing that it prefers a finalized snapshot, which is no larger, needs no replay, and is on offer when nobody
// keeps the genesis any more. Failing that too, it fetches block 0's accounts as it would any snapshot's.
func (d *syncTasks) getAccounts(ctx context.Context) error {
	if halted := d.chain.Status().Halted; halted != "" {
		return errors.New(halted)
	}
	if file := d.chain.Snapshots.GenesisFile(); file != nil {
		return d.loadGenesis(ctx, file)
	}
	if plan, final := d.chain.Plan(), d.chain.Wanted().Finalized; final != nil && d.canSkipGenesis(ctx) {
		err := d.trySnapshot(ctx, final)
		d.mode.noneButGenesis = errors.Is(err, errNoPatience)
		return d.haltIfRefused(plan, final, err)
	}
	store := d.chain.State()
	before, began := accountsIn(store.Importing()), time.Now()
	begunLater := before > 0 && store.Importing().Root() != d.chain.Genesis().State.Root
	// After a restart, the consensus layer has yet to say again what is final. What was begun waits for that.
	err := errNoResume
	if !begunLater {
		err = unlessDripped(ctx, d.canSkipGenesis, d.fetchGenesis)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	d.search.widen() // Those who keep the file may be few.
	if held := accountsIn(store.Importing()); !d.mode.snapshotFailed(time.Since(began)+retryAfter, held, held > before) {
		if d.mode.noneButGenesis = false; begunLater {
			return errors.Join(err, store.AbandonImport())
		}
	}
	return err
}

// begunSnapshot returns the import that a snapshot must resume, or nil. One of block 0's accounts binds no finalized
// snapshot. It is kept until that one's pivot has proved genuine, since anyone can make an offer.
func (s *Syncer) begunSnapshot() *state.Import {
	begun := s.chain.State().Importing()
	if begun != nil && begun.Root() == s.chain.Genesis().State.Root && s.chain.Wanted().Finalized != nil {
		return nil
	}
	return begun
}

// needsNoPeer reports whether the next duty is to load the node's own file, or may be done from its spare copies.
func (d *syncTasks) needsNoPeer(wanted *chain.Wanted) bool {
	if wanted.Accounts {
		return !d.awaitsTrusted.Load() && d.chain.Snapshots.GenesisFile() != nil
	}
	return wanted.Finalized != nil && d.chain.Spare().Newer().Blocks > 0
}

func (d *syncTasks) canSkipGenesis(context.Context) bool {
	return !d.mode.noneButGenesis && d.snapshotBeyondBlocks() < alwaysReplayBlocks && d.isOffered()
}

func (s *Syncer) fetchGenesis(ctx context.Context) error {
	block := s.chain.Head()
	accounts, err := s.chain.State().Import(block.StateRoot)
	if err != nil {
		return err
	}
	ref := block.Ref()
	offers := func(p *peers.Peer) bool { return slices.Contains(p.Snapshots, ref) }
	if err := s.fetchAccounts(ctx, hint{likely: offers}, ref, accounts); err != nil {
		return fmt.Errorf("the opening balances: %w; if no peer keeps them, put the network's network.state in the home, and restart", err)
	}
	return s.installGenesis(accounts)
}

func (s *Syncer) loadGenesis(ctx context.Context, file *state.File) error {
	named := s.chain.Genesis().State
	accounts, err := s.chain.State().Import(named.Root)
	if err != nil {
		return err
	}
	report := s.progress.begin("loading the opening balances", Accounts, named.Accounts)
	err = accounts.AddFile(ctx, file, func() { report.set(accounts.Progress()) })
	if report.end(); errors.Is(err, state.ErrBadFile) {
		s.log.Warn("network.state is damaged, so the rest of the opening balances must come from peers", "error", err)
		s.chain.Snapshots.DropGenesisFile()
	}
	if err != nil {
		return err
	}
	return s.installGenesis(accounts)
}

func (s *Syncer) installGenesis(accounts *state.Import) error {
	defer s.progress.begin("checking the opening balances", Accounts, 0).end()
	return s.chain.InstallGenesis(accounts)
}
