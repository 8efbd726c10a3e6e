package mempool

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// drainedCrowd leaves one transfer waiting for each of so many payers, and then empties their accounts.
func (b *bench) drainedCrowd(payers int) {
	for i := range payers {
		transfer := b.unsigned(200)
		binary.BigEndian.PutUint32(transfer.Payer[1:], uint32(i))
		b.mustSubmit(transfer)
		b.balances[transfer.Payer] = 0
	}
}

func TestAPoolWithRoomKeepsTransfersWhoseFundingWasOrphanedToo(t *testing.T) {
	for name, c := range map[string]struct{ size, count int }{
		"control":     {200_000, ledger.TransfersMax - 2},
		"a payroll":   {200_000, ledger.TransfersMax + 2},
		"nearly full": {100, 98},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, c.size, fs)
			funding := b.unsigned(2)
			funding.Payee = ledger.Address{1}
			lost := b.block(funding)
			b.HeadMoved(nil, lost)
			payroll := b.fill(1, c.count)
			b.balances[funding.Payee] = 0
			b.HeadMoved(lost, b.block())
			b.tick()
			b.restart(fs)
			b.tick()

			b.balances[funding.Payee] = 1_000_000
			b.HeadMoved(nil, b.block(funding))
			b.tick()
			if len(payroll) != c.count || len(b.candidates()) != c.count {
				t.Errorf("%d were taken, and a block could have %d", len(payroll), len(b.candidates()))
			}
		})
	}
}

func TestACrowdThatCannotPayDelaysNoPayerWhoseMoneyIsBack(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			b := newBench(t, 10*auditsMax, fs)
			b.drainedCrowd(6 * auditsMax)
			if restart {
				b.flush()
				b.restart(fs)
			}
			for i := 0; i < 6 && !restart; i++ {
				b.tick()
			}
			wantTrusted := func(when string, want int) {
				if b.tick(); b.backlog() != want {
					t.Errorf("%s, %d transfers have their turns, want %d", when, b.backlog(), want)
				}
			}
			orphan, funding := b.unsigned(1), b.unsigned(3)
			funding.Payee = ledger.Address{2}
			b.balances[funding.Payee] = 0
			b.HeadMoved(b.block(orphan, b.unsigned(2)), nil)
			wantTrusted("after the reorg", 1)
			b.balances[funding.Payee] = 1_000_000
			b.HeadMoved(nil, b.block(funding))
			wantTrusted("after the funding", 2)
		})
	}
}

func TestAPoolFullOfPayersWhoCannotPayHasRoomForOrphansAndShortLivedTransfers(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	b.drainedCrowd(10)
	b.tick()
	orphan, fleeting := b.unsigned(1), b.unsigned(2)
	fleeting.ExpiresAtMs = b.nowMs + relayLifeMinMs
	b.HeadMoved(b.block(orphan), nil)
	if err := b.submit(fleeting); err != nil || !b.Has(b.id(orphan)) {
		t.Errorf("a client is told %v, and the orphan is back: %t", err, b.Has(b.id(orphan)))
	}
}
