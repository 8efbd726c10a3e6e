package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// No node answers for an id, and no time passes, so only the salt can tell these apart.
func TestEqualOrdersAndEqualPayrollRowsNeverShareAnID(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		now, errSeen := time.Now(), errors.New("seen")
		for _, order := range []Order{{}, {Start: now}, {Expires: now.Add(time.Minute)}, {Expires: now.Add(-time.Minute)}} {
			order.Payee, order.Amount, order.Reference, order.Memo = shop, 3, ledger.Reference{3}, []byte("tea")
			ids, expiries := map[wire.Hash]bool{}, map[uint64]bool{}
			save := func(_ string, signed []ledger.Transfer) ([]ledger.Transfer, error) {
				for _, transfer := range signed {
					if ids[transfer.ID(wire.Hash{})], expiries[transfer.ExpiresAtMs] = true, true; !order.Describes(&transfer) {
						t.Errorf("%+v is not what was ordered", transfer)
					}
				}
				return nil, errSeen
			}
			for range 60 {
				c := v.connect(t, nil, refusing(rest.CodeSyncing))
				if err := c.PayAll(ctx, payer, slices.Values([]Order{order, order}), save, nil); !errors.Is(err, errSeen) {
					t.Fatal(err)
				}
			}
			if fixed := !order.Start.IsZero() || !order.Expires.IsZero(); len(ids) != 120 || fixed && len(expiries) != 1 {
				t.Errorf("120 orders got %d ids and %d expiries", len(ids), len(expiries))
			}
		}
	})
}

func TestARequestThatIsPaidInItsLastMomentsLivesToItsEnd(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.connect(t, nil, refusing(rest.CodeUnknownTransfer))
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond)))
		expires := time.Now().Add(800 * time.Millisecond)
		transfer, err := c.Sign(ctx, customer, Order{Payee: shop, Amount: 3, Reference: ledger.Reference{3}, Expires: expires})
		if err != nil || int64(transfer.ExpiresAtMs) != expires.UnixMilli() {
			t.Errorf("it expires at %d, and its request at %d: %v", transfer.ExpiresAtMs, expires.UnixMilli(), err)
		}
	})
}

func TestDepositsExitsRefundsAndSharedBundlesTakeNoSalt(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		me, other := payer.Address(), KeyFromSeed([32]byte{77}).Address()
		sale, _ := (&ledger.Transfer{Payer: other, Payee: me, Amount: 100}).SaleAt(0)
		for name, order := range map[string]Order{
			"deposit": {Payee: ledger.StakingAccount, Amount: ledger.DepositMin, Memo: make([]byte, ledger.DepositMemoBytes)},
			"exit":    {Payee: me, Amount: 1, Memo: append([]byte(ledger.ExitPrefix), make([]byte, 48)...)},
			"stay":    {Payee: me, Amount: 1, Memo: append([]byte(ledger.StayPrefix), make([]byte, 48)...)},
			"refund":  {Steps: []ledger.Step{sale.Refund(1, ledger.Reference{1})}},
			"shared":  {Steps: []ledger.Step{{Kind: ledger.StepPay, From: other, To: me, Amount: 1}}, Start: time.Now()},
		} {
			order.Reference, order.UniqueReference = ledger.Reference{1}, name == "deposit" || name == "shared"
			a, errA := SignOffline(ctx, &v.Network, payer, order)
			b, errB := SignOffline(ctx, &v.Network, payer, order)
			if errA != nil || errB != nil || !bytes.Equal(a.Memo, order.Memo) || a.ID(wire.Hash{}) == b.ID(wire.Hash{}) {
				t.Errorf("%s: %+v and %+v: %v, %v", name, a, b, errA, errB)
			}
		}
	})
}

func TestAMemoLeavesRoomForItsSaltAndMatchesWithoutOne(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		for _, memo := range []string{"", "tea", "tea ~ABCDEFGHIJKL", strings.Repeat("x", ledger.SaltedMemoBytesMax)} {
			order := Order{Payee: shop, Amount: 1, Reference: ledger.Reference{1}, Memo: []byte(memo)}
			signed, err := SignOffline(ctx, &v.Network, payer, order)
			if saved := order.unsigned(payer); err != nil || string(ledger.Unsalted(signed.Memo)) != memo || !order.Describes(&saved) {
				t.Errorf("%q was signed as %q: %v", memo, signed.Memo, err)
			}
		}
		for _, memo := range []string{"~", "tea ~for Saturday", "tea ~ABCDE1GHIJKL", "tea~ABCDEFGHIJKL"} {
			if got := ledger.Unsalted([]byte(memo)); string(got) != memo {
				t.Errorf("%q is shown as %q", memo, got)
			}
		}
		long := Order{Payee: shop, Amount: 1, Reference: ledger.Reference{1}, Memo: make([]byte, ledger.SaltedMemoBytesMax+1)}
		if _, err := SignOffline(ctx, &v.Network, payer, long); err == nil || !strings.Contains(err.Error(), "shorten it") {
			t.Errorf("a memo with no room: %v", err)
		}
	})
}

func TestAMemoThatEndsLikeASaltIsShownWholeWithNoReferenceToo(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		for memo, isSalted := range map[string]bool{"tea": false, "tea ~APPROXIMATED": true} {
			signed, err := SignOffline(ctx, &v.Network, payer, Order{Payee: shop, Amount: 1, Memo: []byte(memo)})
			if err != nil || string(ledger.Unsalted(signed.Memo)) != memo || (string(signed.Memo) != memo) != isSalted {
				t.Errorf("%q was signed as %q: %v", memo, signed.Memo, err)
			}
		}
	})
}

// Only the expiry would tell them apart, and at a fixed time it has a thousand values.
func TestOrdersThatTakeNoSaltAreKeptApartByTheirNamesOrRefused(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		other := KeyFromSeed([32]byte{77}).Address()
		shared := Order{Steps: []ledger.Step{{Kind: ledger.StepPay, From: other, To: shop, Amount: 1}}, Start: time.Now()}
		deposit := Order{Payee: ledger.StakingAccount, Amount: ledger.DepositMin, Memo: make([]byte, ledger.DepositMemoBytes)}
		for _, order := range []Order{shared, {Steps: shared.Steps}, deposit} {
			order.Reference = ledger.Reference{1}
			if _, err := SignOffline(ctx, &v.Network, payer, order); !errors.Is(err, errReferenceMayRepeat) {
				t.Errorf("%+v: %v", order, err)
			}
		}
		count := Order{Steps: []ledger.Step{{Kind: ledger.StepCount, From: other, To: other}}, Reference: ledger.Reference{1}}
		if _, err := SignOffline(ctx, &v.Network, payer, count); err != nil {
			t.Errorf("what the ledger does once: %v", err)
		}
		ids, instalment := map[wire.Hash]bool{}, shared
		instalment.Reference, instalment.UniqueReference = ledger.Reference{1}, true
		for i := range scatterMs + 1 {
			instalment.Memo = fmt.Append(nil, "instalment ", i)
			for _, order := range []Order{shared, instalment} {
				bundle, err := SignOffline(ctx, &v.Network, payer, order)
				if err != nil || ids[bundle.ID(wire.Hash{})] {
					t.Fatalf("%+v is not a new bundle: %v", bundle, err)
				}
				ids[bundle.ID(wire.Hash{})] = true
			}
		}
	})
}

func TestAMemoWithNoRoomForItsSaltIsPaidOnlyIfItsTransferWasSaved(t *testing.T) {
	old, stale, fresh := SaveIn(t.TempDir()), SaveIn(t.TempDir()), SaveIn(t.TempDir())
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		b, c := newBank(t, v)
		long := shift
		long.Memo = bytes.Repeat([]byte("x"), ledger.SaltedMemoBytesMax+1)
		saveUnsalted := func(save Save, life time.Duration) {
			transfer := long.unsigned(payer)
			transfer.Fee, transfer.ExpiresAtMs = 1, uint64(time.Now().Add(life).UnixMilli())
			if signed, err := Cosign(ctx, v.Network.ChainID(), payer, transfer); err != nil {
				t.Fatal(err)
			} else if _, err := save("0-0", []ledger.Transfer{signed}); err != nil {
				t.Fatal(err)
			}
		}
		payAll := func(order Order, save Save) (ended rest.Stage, err error) {
			err = c.PayAll(ctx, payer, slices.Values([]Order{order}), save, func(_ int, r Result) { ended = r.Status.Status })
			return ended, err
		}
		saveUnsalted(old, time.Minute)
		saveUnsalted(stale, -time.Minute)
		for range 2 {
			if ended, err := payAll(long, old); err != nil || ended != rest.Finalized {
				t.Errorf("saved: %q, %v", ended, err)
			}
			if ended, err := payAll(long, stale); err != nil || ended != rest.Rejected {
				t.Errorf("saved and expired: %q, %v", ended, err)
			}
			if _, err := c.Pay(ctx, payer, long, fresh); !errors.Is(err, errNoRoomForSalt) || len(b.ids) != 1 {
				t.Errorf("new: %d were paid, %v", len(b.ids), err)
			}
		}
		for range 2 {
			if ended, err := payAll(shift, fresh); err != nil || ended != rest.Finalized || len(b.ids) != 2 {
				t.Errorf("corrected: %q, %d were paid, %v", ended, len(b.ids), err)
			}
		}
	})
}
