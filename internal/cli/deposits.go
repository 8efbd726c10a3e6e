package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// openDeposits are those that were signed for a home's keys and may yet apply. The chain shows a deposit only while a block
// holds it, so each is saved before it is sent, and a later command sends that same transfer again.
type openDeposits []ledger.Transfer

// readOpenDeposits must come before the keys are looked up. Then a deposit that it drops, and that applied, is seen there.
func readOpenDeposits(ctx context.Context, dir home.Home, node client.Node, chainID wire.Hash) (open openDeposits, _ error) {
	data, err := os.ReadFile(dir.DepositsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &open)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, which may be deleted five minutes after the last deposit: %w", dir.DepositsFile(), err)
	}
	status, err := node.Status(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(open, func(transfer ledger.Transfer) bool {
		id := transfer.ID(chainID)
		if !transfer.Verify(id) { // It is of another chain.
			return true
		}
		if status.Head != nil && status.Head.TimeMs > transfer.ExpiresAtMs {
			return true
		}
		known, err := node.Transfer(ctx, id, 0)
		return err == nil && (known.Final || known.WouldDecline)
	}), nil
}

// find returns the open deposit for an order's key, or nil. It fails if that is not what the order asks for.
func (open openDeposits) find(owner ledger.Address, order client.Order) (*ledger.Transfer, error) {
	const keyBytes = len(bls.PublicKey{})
	for i := range open {
		transfer := &open[i]
		if !bytes.HasPrefix(transfer.Memo, order.Memo[:keyBytes]) {
			continue
		}
		if transfer.Payer != owner || transfer.Amount != order.Amount {
			return nil, fmt.Errorf("a deposit of %s from %s for validator %x may still apply, until a block is dated after %s; nothing was sent",
				transfer.Amount, transfer.Payer, order.Memo[:keyBytes], time.UnixMilli(int64(transfer.ExpiresAtMs)).UTC().Format(time.RFC3339))
		}
		return transfer, nil
	}
	return nil, nil //nolint:nilnil // None is open.
}

func (open openDeposits) save(dir home.Home) error {
	data, err := json.Marshal(open)
	if err != nil {
		return err
	}
	return home.WriteFile(dir.DepositsFile(), data, 0o600)
}
