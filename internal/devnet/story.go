package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	pollInterval = 200 * time.Millisecond
	// setUpTimeout ends a devnet whose nodes never come up. Once it is up, it waits out any fault.
	setUpTimeout = 3 * time.Minute
	depositDepth = 3
	// withdrawalDelaySlots is short, so that people can watch a validator be paid out.
	withdrawalDelaySlots = 32
	// checkpointLifetimeMs is 30 days. With so short a delay, clients would otherwise refuse the network file within a minute.
	checkpointLifetimeMs = 30 * 24 * 60 * 60 * 1000
)

type chapter func(context.Context) error

// tell runs the story from the first block to the shadow chain.
func (d *devnet) tell(ctx context.Context) error {
	if err := errors.Join(d.makeGenesis(), d.makeHomes()); err != nil {
		return err
	}
	if err := d.startNodes(ctx); err != nil {
		return err
	}
	setUp := []chapter{d.awaitNodes, d.deposit, d.startBeacon, d.arm, d.serveWallet, d.publish}
	handoff := []chapter{d.countDown, d.awaitSettlement, d.showShadow}
	if d.Legacy == d.Nodes {
		setUp, handoff = []chapter{d.awaitNodes, d.publish}, nil
	}

	limited, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	for _, next := range setUp {
		if err := next(limited); err != nil {
			return err
		}
	}
	d.tasks.Go(func() { d.shop(ctx) })
	for _, next := range handoff {
		if err := next(ctx); err != nil {
			return err
		}
	}
	d.say("The network keeps running. Ctrl-C ends it.")
	return nil
}

// until polls until check passes. If ctx ends first, it returns why the check last failed.
func until(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !await.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// awaitEach waits until ready holds of each node's account of itself.
func awaitEach(ctx context.Context, nodes []Node, what string, ready func(rest.Handoff) bool) error {
	for _, node := range nodes {
		err := until(ctx, func() error {
			state, err := client.Node{URL: node.URL}.Handoff(ctx)
			if err == nil && !ready(state) {
				err = errors.New("timed out")
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("wait for %s to %s: %w", node.Name, what, err)
		}
	}
	return nil
}

func urls(nodes []Node) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

func (d *devnet) awaitNodes(ctx context.Context) (err error) {
	if err := awaitEach(ctx, d.manifest.Nodes, "answer", func(h rest.Handoff) bool { return !h.Sync.Syncing }); err != nil {
		return err
	}
	d.say("%d nodes are mining chain %s. Nothing on it is final.", d.Nodes, d.manifest.ChainID.Short())
	for _, node := range d.manifest.Nodes {
		d.say("    %-8s %s  %s rules, %d validator keys", node.Name, node.URL, node.Rules, node.Validators)
	}
	d.say("    Watch them all: %s/?nodes=%s", d.manifest.Nodes[0].URL, strings.Join(urls(d.manifest.Nodes), ","))
	d.upgraded, err = client.New(client.Config{URLs: urls(d.manifest.Nodes), TrustNodes: true})
	return err
}

// deposit stakes every validator with an ordinary transfer, and waits until all are buried.
func (d *devnet) deposit(ctx context.Context) error {
	d.say("Depositing stake for %d validators, by ordinary transfers.", len(d.deposits))
	first := client.Node{URL: d.manifest.Nodes[0].URL}
	var sending errgroup.Group
	sending.SetLimit(16)
	for _, memo := range d.deposits {
		sending.Go(func() error {
			transfer, err := d.upgraded.Sign(ctx, d.treasury, client.Order{Payee: ledger.StakingAccount, Amount: network.DefaultRules().MinStake, Memo: memo})
			if err != nil {
				return err
			}
			return until(ctx, func() error { _, err := first.Submit(ctx, transfer, 0); return err })
		})
	}
	return sending.Wait()
}

func (d *devnet) startBeacon(ctx context.Context) error {
	plan := operator.BeaconPlan{Depth: depositDepth, StartIn: 2 * time.Second, Rules: network.DefaultRules()}
	plan.Rules.WithdrawalDelaySlots = withdrawalDelaySlots
	err := until(ctx, func() (err error) {
		file, _, err := operator.WithBeaconGenesis(ctx, home.Home(d.manifest.Nodes[0].Home), plan)
		if err != nil {
			return err
		}
		if buried := len(file.Beacon().Validators); buried < d.Validators {
			return fmt.Errorf("only %d of %d deposits are buried", buried, d.Validators)
		}
		d.file = file
		d.file.CheckpointLifetimeMs = checkpointLifetimeMs
		return d.distribute()
	})
	if err != nil {
		return err
	}
	d.say("The beacon chain starts from the deposits up to block %d, with no payloads yet.", d.file.Beacon().DepositBlock.Height)
	return awaitEach(ctx, d.upgradedNodes(), "finalize a beacon block", func(h rest.Handoff) bool {
		return h.Consensus != nil && h.Consensus.FinalizedSlot > 0 && h.Consensus.Syncing == ""
	})
}

// distribute signs the network file and gives it to the upgraded nodes, which take it as they run.
func (d *devnet) distribute() error {
	d.sign(d.file)
	errs := []error{home.WriteNetwork(filepath.Join(d.Dir, "network.json"), d.file)}
	for _, node := range d.upgradedNodes() {
		errs = append(errs, home.WriteNetwork(home.Home(node.Home).NetworkFile(), d.file))
	}
	return errors.Join(errs...)
}

func (d *devnet) arm(ctx context.Context) error {
	state, err := client.Node{URL: d.manifest.Nodes[0].URL}.Handoff(ctx)
	if err != nil {
		return err
	}
	d.file = d.file.Next()
	d.file.Handoff.Threshold = state.Work.TotalWork + max(d.workIn(d.HandoffAfter), 1)
	if err := d.distribute(); err != nil {
		return err
	}
	d.say("The beacon chain is finalizing, so the handoff is armed: mining ends at total work %d.", d.file.Handoff.Threshold)
	digest := d.file.Handoff.Digest()
	return awaitEach(ctx, d.upgradedNodes(), "take the threshold", func(h rest.Handoff) bool { return h.Digest == digest && !h.Sync.Syncing })
}

func (d *devnet) publish(context.Context) error {
	data, err := json.MarshalIndent(d.manifest, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(d.Dir, "devnet.json")
	if err := home.WriteFile(path, append(data, '\n'), 0o600); err != nil {
		return err
	}
	d.say("Funded accounts and process ids are in %s. Try a payment:\n\n    %s pay --network %s --node %s --key %s --to %s --amount 1250 --reference %x\n",
		path, d.Program, filepath.Join(d.Dir, "network.json"), d.manifest.Nodes[0].URL,
		filepath.Join(d.Dir, payerKeyFile), d.manifest.Accounts[1].Address, ledger.Reference{15: 1})
	if d.ManifestOutput != nil {
		return json.NewEncoder(d.ManifestOutput).Encode(d.manifest)
	}
	return nil
}
