package balances

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A node's two parts learn what is final one after the other, so an export may have to look again.
const (
	looksMax    = 5
	lookAgainIn = 500 * time.Millisecond
)

var (
	errNothingFinal = errors.New("no balance is final on this node, since it has not finalized the handoff")
	errPartsDiffer  = errors.New("a store lacks the last finalized block; run the node until both its parts have caught up")
	errNotReached   = errors.New("this node has finalized only up to block")
)

// Source says what to export.
type Source struct {
	// Home is that of a node, which may be running or not.
	Home home.Home
	// Height, unless zero, names a finalized block other than the last.
	Height uint64
	// Lapsing, unless nil, is given its holds. Its BeforeMs says when a new chain is expected to take bundles.
	Lapsing *LapsingHolds
	Logger  *slog.Logger
	// Written hears how many accounts have been.
	Written func(done, total uint64)
}

// Exported describes an export. All nodes give the same for the same block.
type Exported struct {
	ChainID wire.Hash  `json:"chain_id"`
	Block   ledger.Ref `json:"block"`
	TimeMs  uint64     `json:"time_ms"`
	// State is what importing it gives. It differs from the block's own by the money that was Returned from the staking account.
	State    network.State `json:"state"`
	Returned ledger.Amount `json:"returned"`
	// WaitingDeposits counts those, within that sum, that had yet to make validators.
	WaitingDeposits int `json:"waiting_deposits"`
}

type exporter struct {
	Source
	network *network.File
	out     io.Writer
	// restored says that the stakes are a backup's.
	restored bool
}

// Export writes the accounts after a finalized block, in key order.
func Export(ctx context.Context, from Source, out io.Writer) (*Exported, error) {
	file, err := home.ReadNetwork(from.Home.NetworkFile())
	if err != nil {
		return nil, err
	}
	if file.Beacon() == nil {
		return nil, errNothingFinal
	}
	e := exporter{Source: from, network: file, out: out}
	exported, err := e.look(ctx)
	for look := 1; errors.Is(err, errPartsDiffer) && look < looksMax && await.Sleep(ctx, lookAgainIn); look++ {
		exported, err = e.look(ctx)
	}
	if errors.Is(err, errPartsDiffer) || errors.Is(err, errNothingFinal) || errors.Is(err, errNoStore) || errors.Is(err, errNotReached) {
		exported, err = e.exportRestored(ctx, err)
	}
	if err == nil {
		e.markHome(exported.Block.Height)
	}
	return exported, err
}

// exportRestored is for a home whose consensus store cannot say whose the stakes are. It gives that refusal, unless a backup can.
func (e *exporter) exportRestored(ctx context.Context, refusal error) (*Exported, error) {
	stakes, found := restoredStakes(e.Home)
	if !found {
		return nil, refusal
	}
	e.restored = true
	exported, err := e.exportWith(ctx, stakes)
	switch {
	case errors.Is(err, errPartsDiffer):
		return nil, refusal
	case err != nil && (errors.Is(refusal, errPartsDiffer) || errors.Is(refusal, errNotReached)): // Those may name a later block than the backup's.
		return nil, errors.Join(refusal, err)
	}
	return exported, err
}

// look reads the stakes first. The consensus layer keeps only its newest, and the engine can go back to their block.
func (e *exporter) look(ctx context.Context) (*Exported, error) {
	stakes, err := e.stakes(ctx)
	if err != nil || stakes.Block.IsZero() {
		return nil, cmp.Or(err, errNothingFinal)
	}
	return e.exportWith(ctx, stakes)
}

func (e *exporter) exportWith(ctx context.Context, stakes admin.Stakes) (_ *Exported, err error) {
	store, release, err := backup.BorrowStore(ctx, e.Home)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := findStore(store.Dir); err != nil && store.Removed() {
		return nil, disk.ErrRemoved
	} else if err != nil {
		return nil, err
	}
	config := chain.StoreConfig(store.Dir)
	config.Logger, config.Removed, config.IfCorrupt = e.Logger, store.Removed, "export from another node"
	db, err := compat.OpenUnmigrated(config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	history := archive.New(db)
	block, err := e.chooseBlock(ctx, history, stakes)
	if err != nil {
		return nil, err
	}
	live, err := state.Open(db)
	if err != nil {
		return nil, err
	}
	rebuilt, err := snapshot.Rebuild(ctx, db, live, history, block, func() bool { return true })
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rebuilt.Close()) }()
	waiting := branch.QueueAfter(history, &block.Header)
	for _, deposit := range waiting {
		stakes.Claims = append(stakes.Claims, ledger.Withdrawal{Payee: deposit.Payer, Amount: deposit.Amount})
	}
	accounts, returned, err := payOut(rebuilt.Accounts(), stakes.Claims)
	if err != nil {
		return nil, err
	}
	exported := &Exported{ChainID: e.network.ChainID(), Block: block.Ref(), TimeMs: block.Header.TimeMs, Returned: returned, WaitingDeposits: len(waiting)}
	if e.Lapsing != nil {
		if err := e.Lapsing.find(ctx, history, block, rebuilt.Accounts()); err != nil {
			return nil, err
		}
	}
	exported.State, err = e.write(ctx, accounts, network.Predecessor{ChainID: exported.ChainID, Block: exported.Block})
	return exported, err
}

func (e *exporter) chooseBlock(ctx context.Context, history *archive.Archive, stakes admin.Stakes) (*archive.Record, error) {
	last := history.Record(stakes.Block)
	if last == nil || !history.IsCanonical(last) {
		return nil, errPartsDiffer
	}
	if e.restored && (e.Height == 0 || e.Height > last.Header.Height) {
		return nil, refuseBeyondBackup(last.Header.Height, finalHeight(history))
	}
	if e.Height == 0 {
		return last, e.checkIsLast(ctx, history, last)
	}
	if e.Height > last.Header.Height {
		return nil, fmt.Errorf("%w %d", errNotReached, last.Header.Height)
	}
	// The stakes are the same at an earlier block, if none has come, gone or been forfeited since.
	forfeits := slices.ContainsFunc(stakes.Claims, func(w ledger.Withdrawal) bool { return w.Payee == ledger.BurnAccount })
	for last.Header.Height > e.Height {
		block, parent := history.Block(last), history.Record(last.Header.Parent)
		if forfeits || block == nil || parent == nil || parent.Header.Kind != ledger.KindStaked ||
			len(block.Body.Requests)+len(block.Body.Withdrawals) > 0 {
			return nil, fmt.Errorf("this node no longer knows whose the stakes were before block %d; name that one, or a later", last.Header.Height)
		}
		if last = parent; ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return last, nil
}

func finalHeight(history *archive.Archive) uint64 {
	meta, _ := history.Meta()
	if final := history.Record(meta.Finalized); final != nil {
		return final.Header.Height
	}
	return 0
}

// refuseBeyondBackup also names the ledger's last final block, since the restore may be long past.
func refuseBeyondBackup(listed, final uint64) error {
	var later string
	if final > listed {
		later = fmt.Sprintf(". But the ledger here is final to block %d, and to export that the node must catch up first", final)
	}
	return fmt.Errorf("the backup that was restored here goes only to block %d; to do without the payments after it, give that as --height%s",
		listed, later)
}

// checkIsLast refuses a block if the node has called a later one final, since the export would lack final payments.
// The watermark shows that even of stores that were put back. It is no fault while finality is moving on.
func (e *exporter) checkIsLast(ctx context.Context, history *archive.Archive, block *archive.Record) error {
	reached, err := query.WatermarkHeight(e.Home.WatermarkFile(), e.network.ChainID())
	if reached = max(reached, finalHeight(history)); err != nil || reached <= block.Header.Height {
		return err
	}
	if again, err := e.stakes(ctx); err != nil || again.Block != block.Hash {
		return err
	}
	return fmt.Errorf("%w: it had finalized block %d; to do without the payments after block %d, give that as --height",
		errPartsDiffer, reached, block.Header.Height)
}

// payOut empties the staking account.
func payOut(accounts *state.View, claims []ledger.Withdrawal) (*state.View, ledger.Amount, error) {
	staked, err := accounts.Balance(ledger.StakingAccount)
	if err != nil {
		return nil, 0, err
	}
	payer, unclaimed := apply.New(accounts, apply.Terms{}), staked
	for _, claim := range claims {
		if err := payer.Withdraw(claim); err != nil {
			return nil, 0, fmt.Errorf("return the stakes: %w", err)
		}
		unclaimed -= claim.Amount
	}
	if unclaimed != 0 {
		return nil, 0, fmt.Errorf("the staking account holds %s that this node knows no owner of; export from another", unclaimed)
	}
	accounts, err = payer.Seal()
	return accounts, staked, err
}

func (e *exporter) write(ctx context.Context, accounts *state.View, origin network.Predecessor) (network.State, error) {
	written := network.State{Root: accounts.Root()}
	pinned, err := accounts.Pin()
	if err != nil {
		return written, err
	}
	defer pinned.Drain()
	text := append(appendTitle(nil, append(slices.Clone(e.network.Predecessors), origin)), keyHeading+",balance\n"...)
	err = pinned.Each(func(rows []byte) error {
		for row := range slices.Chunk(rows, state.RowBytes) {
			balance := binary.LittleEndian.Uint64(row[keyBytes:])
			text = append(strconv.AppendUint(append(hex.AppendEncode(text, row[:keyBytes]), ','), balance, 10), '\n')
			written.Accounts, written.Supply = written.Accounts+1, written.Supply+ledger.Row(row).Worth(ledger.Amount(balance))
		}
		_, err := e.out.Write(text)
		text = text[:0]
		e.Written(written.Accounts, accounts.Accounts())
		return cmp.Or(err, ctx.Err())
	})
	if supply := e.network.Genesis.Supply(); err == nil && written.Supply != supply {
		err = fmt.Errorf("the balances add up to %s, and the chain began with %s", written.Supply, supply)
	}
	return written, err
}
