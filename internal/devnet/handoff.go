package devnet

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	countdownInterval = 5 * time.Second
	shopInterval      = 250 * time.Millisecond
	shadowBlocksShown = 2
)

var errNotYet = errors.New("not yet")

// watch polls whichever upgraded node is alive until done holds.
func (d *devnet) watch(ctx context.Context, done func(rest.Handoff) bool) error {
	return until(ctx, func() error {
		return d.upgraded.AnyNode(ctx, func(node client.Node) error {
			state, err := node.Handoff(ctx)
			if err == nil && !done(state) {
				err = errNotYet
			}
			return err
		})
	})
}

// shop makes background payments between the shoppers, at any node.
func (d *devnet) shop(ctx context.Context) {
	for range await.Ticks(ctx, shopInterval) {
		if transfer, err := d.purchase(ctx); err == nil {
			node := client.Node{URL: d.manifest.Nodes[rand.IntN(d.Nodes)].URL}
			_, _ = node.Submit(ctx, transfer, 0) // The node may have been killed on purpose.
		}
	}
}

func (d *devnet) purchase(ctx context.Context) (ledger.Transfer, error) {
	payer, payee := d.shoppers[rand.IntN(len(d.shoppers))], d.shoppers[rand.IntN(len(d.shoppers))]
	return d.upgraded.Sign(ctx, payer, client.Order{Payee: payee.Address(), Amount: ledger.Amount(1 + rand.IntN(5000))})
}

func (d *devnet) countDown(ctx context.Context) error {
	var said time.Time
	return d.watch(ctx, func(state rest.Handoff) bool {
		if state.Terminal != nil {
			d.say("TERMINAL BLOCK %d (%s). Upgraded nodes will mine no more.", state.Terminal.Height, state.Terminal.Hash.Short())
			return true
		}
		if threshold := d.file.Handoff.Threshold; time.Since(said) > countdownInterval && state.Work.TotalWork < threshold {
			said = time.Now()
			d.say("Block %d, work %d of %d: about %d s to go, with payments flowing.",
				state.Sync.Height, state.Work.TotalWork, threshold, (threshold-state.Work.TotalWork)/d.workIn(time.Second))
		}
		return false
	})
}

// awaitSettlement times one payment that is sent just as mining ends.
func (d *devnet) awaitSettlement(ctx context.Context) error {
	sent := time.Now()
	var paying sync.WaitGroup
	defer paying.Wait()
	paying.Go(func() {
		transfer, err := d.purchase(ctx)
		if err != nil {
			return
		}
		if status, err := d.upgraded.Settle(ctx, transfer); err == nil {
			d.say("A payment sent at the terminal block is %s, after %.1f s.", status.Status, time.Since(sent).Seconds())
		}
	})
	return d.watch(ctx, func(state rest.Handoff) bool {
		if state.Terminal == nil || !state.Terminal.Settled {
			return false
		}
		d.say("THE HANDOFF IS FINAL, %.1f s after the terminal block. Blocks 0 to %d can never revert.", time.Since(sent).Seconds(), state.Sync.FinalizedHeight)
		return true
	})
}

func (d *devnet) showShadow(ctx context.Context) error {
	if d.Legacy == 0 {
		return nil
	}
	legacy := d.legacyNodes()[0]
	return until(ctx, func() error {
		tree, err := client.Node{URL: legacy.URL}.Tree(ctx) // It names no head, since its peers have handed off.
		if err != nil || len(tree.Blocks) == 0 {
			return cmp.Or(err, errNotYet)
		}
		shadow := tree.Blocks[len(tree.Blocks)-1]
		status, err := d.upgraded.Status(ctx)
		if err != nil || status.Terminal == nil || status.Finalized == nil || shadow.Height < status.Terminal.Height+shadowBlocksShown {
			return errNotYet
		}
		d.say("%s, on the old rules, has mined on to block %d (%s): a shadow chain that no upgraded node follows.", legacy.Name, shadow.Height, shadow.Hash.Short())
		d.say("The real chain is final at block %d (%s). Payments sent to %s still reach it.", status.Finalized.Height, status.Finalized.Hash.Short(), legacy.Name)
		return nil
	})
}
