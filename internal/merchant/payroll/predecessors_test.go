package payroll

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/relaunch"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// oldModels answer for the chains that have been exported.
type oldModels map[wire.Hash]*model

func (o oldModels) Settle(_ context.Context, old network.Predecessor, transfers []ledger.Transfer) (statuses []rest.TransferStatus, _ error) {
	for _, t := range transfers {
		status := relaunch.LeftOut(t.ID(old.ChainID))
		if height := o[old.ChainID].heights[status.ID]; height > 0 && height <= old.Block.Height {
			status.Status, status.Reason, status.Block = rest.Finalized, "", &rest.BlockRef{Height: height}
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

// relaunchAt moves a payroll to a chain that begins with what the old one had paid up to a height.
func relaunchAt(t *testing.T, p *Payroll, old *model, height uint64) *model {
	next := newModel()
	next.relaunches, next.nowMs, next.received = old.relaunches+1, old.nowMs, old.received
	all, err := readRecord(p.Dir, old.ChainID(), employer.Address())
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range all {
		if old.heights[s.Hash] > height {
			next.received[s.Payee] -= s.Amount
		}
	}
	p.Predecessors = append(p.Predecessors, network.Predecessor{ChainID: old.ChainID(), Block: ledger.Ref{Height: height}})
	p.Chain, p.Dir = next, filepath.Join(p.Dir, "..", "..", next.ChainID().String(), "wages")
	return next
}

func TestEachRowIsPaidOnceThroughKillsAndTwoRelaunches(t *testing.T) {
	for seed := range uint64(60) {
		random, m, olds := rand.New(rand.NewPCG(seed, 1)), newModel(), oldModels{}
		p := newPayroll(t, m, pays(ann, 5), pays(ann, 5), pays(bob, 7), pays(bob, 70), pays(bob, 700), pays(ann, 100))
		p.Dir = filepath.Join(t.TempDir(), m.ChainID().String(), "wages")
		for range 2 {
			m.steps = random.IntN(16)
			_, _ = p.Pay(t.Context())
			olds[m.ChainID()] = m
			m = relaunchAt(t, p, m, 1+random.Uint64N(6))

			p.OldChains = relaunch.OldNodes{}
			if _, err := p.Check(t.Context()); err != nil && (!errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "--old-node")) {
				t.Fatalf("seed %d, with no old node: %v", seed, err)
			}
			p.OldChains = olds
		}
		for range 2 {
			if report, err := p.Pay(t.Context()); err != nil || report.Finalized != 6 || m.received[ann] != 110 || m.received[bob] != 777 {
				t.Fatalf("seed %d: %v, with %v received: %v", seed, report, m.received, err)
			}
			p.OldChains = relaunch.OldNodes{} // What they said is kept.
		}
	}
}

func TestAfterARelaunchNothingIsSignedOverAnOpenTransferOrUnderAMistypedName(t *testing.T) {
	for name, want := range map[string]string{"wages": "--old-node", "wagse": "could pay someone twice"} {
		m := newModel()
		p := newPayroll(t, m, pays(ann, 5))
		p.Dir, m.steps = filepath.Join(t.TempDir(), m.ChainID().String(), "wages"), 2 // It is saved and paid, and not heard of.
		_, _ = p.Pay(t.Context())
		m = relaunchAt(t, p, m, 1)
		p.Dir, p.OldChains = filepath.Join(p.Dir, "..", name), relaunch.OldNodes{}
		if _, err := p.Pay(t.Context()); err == nil || !strings.Contains(err.Error(), want) || m.received[ann] != 5 {
			t.Errorf("%s: with %s received: %v", name, m.received[ann], err)
		}
	}
}
