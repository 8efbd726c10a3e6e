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
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// savedDeposits are the last that were signed for each of a home's keys. The chain shows a deposit only while a block
// holds it, so each is saved before it is sent, and a later command sends that same transfer again.
type savedDeposits []ledger.Transfer

func readDeposits(dir home.Home, chainID wire.Hash) (saved savedDeposits, _ error) {
	data, err := os.ReadFile(dir.DepositsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, without which a key may be staked twice: %w", dir.DepositsFile(), err)
	}
	ofOtherChain := func(transfer ledger.Transfer) bool { return !transfer.Verify(transfer.ID(chainID)) }
	return slices.DeleteFunc(saved, ofOtherChain), nil
}

func (saved savedDeposits) save(dir home.Home) error {
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return home.WriteFile(dir.DepositsFile(), data, 0o600)
}

// sign returns a transfer for each order. Deposits are on disk by then.
func (s staking) sign(ctx context.Context, nodes *client.Client, orders []client.Order) (transfers []ledger.Transfer, _ error) {
	for _, order := range orders {
		sameKey := func(saved ledger.Transfer) bool {
			return bytes.HasPrefix(saved.Memo, order.Memo[:len(bls.PublicKey{})])
		}
		if at := slices.IndexFunc(s.saved, sameKey); at >= 0 {
			if stands, err := s.stands(ctx, nodes.Nodes()[0], s.saved[at], order); err != nil {
				return nil, fmt.Errorf("validator %x: %w; nothing was sent", order.Memo[:len(bls.PublicKey{})], err)
			} else if stands {
				transfers = append(transfers, s.saved[at])
				continue
			}
		}
		transfer, err := nodes.Sign(ctx, s.owner, order)
		if err != nil {
			return nil, err
		}
		transfers, s.saved = append(transfers, transfer), append(slices.DeleteFunc(s.saved, sameKey), transfer)
	}
	if !s.deposits {
		return transfers, nil
	}
	return transfers, s.saved.save(s.dir)
}

// stands reports whether a saved deposit is to be sent again for an order. Another takes its place only once it is rejected, or with
// --again. A head that has declined it, or is past its expiry, is no verdict: it may be on a branch that loses.
func (s staking) stands(ctx context.Context, node client.Node, saved ledger.Transfer, order client.Order) (bool, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return false, err
	}
	known, _ := node.Transfer(ctx, saved.ID(s.chainID), 0) // A failure is no verdict.
	if status.Finalized != nil && status.Finalized.TimeMs > saved.ExpiresAtMs {
		known, _ = node.Submit(ctx, saved, 0) // Only this shows an expiry.
	}
	expiry := time.UnixMilli(int64(saved.ExpiresAtMs)).UTC()
	var doubt string
	switch {
	case known.Status == rest.Rejected:
		return false, nil
	case known.Final:
		doubt = "has been paid"
	case known.WouldDecline:
		doubt = "was declined by a block that may be undone"
	case status.Head != nil && status.Head.TimeMs > saved.ExpiresAtMs:
		doubt = "has expired, but may be in a block that this node lacks"
	case time.Until(expiry).Milliseconds() > ledger.LifetimeMaxMs:
		doubt = "was signed on a fast clock, and may apply in the hour before " + expiry.Format(time.RFC3339)
	case saved.Payer != s.owner.Address() || saved.Amount != order.Amount:
		return false, fmt.Errorf("a deposit of %s from %s may still apply, until a block is dated after %s",
			saved.Amount, saved.Payer, expiry.Format(time.RFC3339))
	default:
		return true, nil
	}
	if s.again {
		return false, nil
	}
	return false, fmt.Errorf("its earlier deposit %s. To pay another, give --again: of two for one key, the second is refunded after the handoff", doubt)
}
