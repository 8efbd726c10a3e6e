package rehearse

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	system "github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// outcomesWithin is past the 120 s in which outcomes must follow the return of finality.
	outcomesWithin = 124 * time.Second
	catchUpWithin  = 2 * time.Minute
	chainsAtOnce   = 8
	chainTries     = 3
	auditsOfEach   = 200
	// lingerFor keeps a host's nodes up while other hosts take their last readings.
	lingerFor = 20 * time.Second
	// chainKeepers is how many hosts record the finalized chain in full. The second is a spare.
	chainKeepers = 2
)

// drain waits until every transfer has its outcome and every node has caught up.
// It only stops waiting if they do not: the checker says what that means.
func (r *run) drain(ctx context.Context) {
	if r.manyHosts() {
		await.Sleep(ctx, r.Drain)
		return
	}
	// A run may end before its terminal block, or with nothing open, and must still see the handoff through.
	if r.plan.RunUntil.Anchor != scenario.Terminal {
		r.awaitTerminal(ctx)
	}
	threeEpochs := time.Duration(3*r.file.Beacon().EpochSlots) * r.plan.Network.Slot.Duration
	waitFor(ctx, threeEpochs+outcomesWithin, func() bool {
		_, open, _ := r.merchants.Progress()
		_, final := r.timeline.finality.time()
		return open == 0 && final
	})
	var finalized uint64
	for _, n := range r.nodes {
		finalized = max(finalized, n.status().Finalized.Height)
	}
	since := time.Now().UnixMilli()
	waitFor(ctx, catchUpWithin, func() bool {
		return !slices.ContainsFunc(r.nodes, func(n *node) bool {
			s := n.status()
			return s.AskedMs < since || s.Down || !s.Legacy && (s.Syncing || s.Finalized.Height < finalized)
		})
	})
}

func waitFor(ctx context.Context, limit time.Duration, done func() bool) {
	for deadline := time.Now().Add(limit); !done() && time.Now().Before(deadline) && await.Sleep(ctx, statusInterval); {
	}
}

// audit reads the busiest accounts, and those that only fees and stake touch.
func (r *run) audit(ctx context.Context) {
	addresses := []string{ledger.StakingAccount.String(), ledger.BurnAccount.String()}
	for i := range auditsOfEach {
		if i < len(r.plan.Nodes) {
			addresses = append(addresses, r.plan.FeeAccount(i).String())
		}
		if i < len(r.accounts.Payers) {
			addresses = append(addresses, ledger.AddressOf(r.accounts.Payers[i]).String())
		}
		if i < len(r.accounts.Merchants) {
			addresses = append(addresses, r.accounts.Merchants[i].String())
		}
	}
	r.merchants.Audit(ctx, addresses)
}

// finish reads what the nodes hold, and writes the record.
func (r *run) finish(ctx context.Context, healed time.Time) error {
	ended := time.Now()
	r.say("reading each node's chain")
	var readers errgroup.Group
	readers.SetLimit(chainsAtOnce)
	for _, n := range r.nodes {
		readers.Go(func() error { r.readNode(ctx, n); return nil })
	}
	_ = readers.Wait()
	blocks := r.archive.Blocks()
	if !r.hasClients() {
		blocks = slices.DeleteFunc(blocks, func(b record.Block) bool { return r.keptElsewhere(&b, ended) })
	} else if r.HostIndex >= chainKeepers {
		r.thin(blocks, ended)
	}
	var eras []record.Era
	if r.HostIndex == 0 {
		eras = r.readEras(ctx)
	}
	if ctx.Err() != nil {
		r.problem(record.Interrupted)
	}

	r.mu.Lock()
	host := &r.record.Hosts[0]
	host.HealedMs, host.EndMs = healed.UnixMilli(), ended.UnixMilli()
	if terminal, seen := r.timeline.terminal.time(); seen {
		host.TerminalMs = terminal.UnixMilli()
	}
	for _, n := range r.nodes {
		r.record.Nodes = append(r.record.Nodes, n.seen)
	}
	if r.record.Blocks = blocks; r.HostIndex == 0 {
		r.record.Setup, r.record.Eras = r.setup(ctx), eras
	}
	err := record.Write(r.OutDir, &r.record)
	r.mu.Unlock()
	if err == nil && r.manyHosts() {
		r.say("wrote the record; staying up while the other hosts finish")
		await.Sleep(ctx, lingerFor)
	}
	return err
}

// keptElsewhere is true of the blocks that a host without clients can leave to the
// others: all but the forks around the threshold, and the very newest.
func (r *run) keptElsewhere(b *record.Block, ended time.Time) bool {
	const forkDepthMax = 8
	if b.Kind == "work" {
		return b.TotalWork+forkDepthMax*uint64(r.plan.Mining.Difficulty) < r.threshold()
	}
	return b.TimeMs < ended.Add(-lingerFor).UnixMilli()
}

// thin leaves to the chain's keepers the contents of the blocks that have long been final.
// Were they final here alone, the nodes' chains would still show it.
func (r *run) thin(blocks []record.Block, ended time.Time) {
	for i := range blocks {
		b := &blocks[i]
		final := slices.ContainsFunc(r.nodes, func(n *node) bool {
			return b.Height < uint64(n.seen.FinalizedCount) && n.seen.Chain[b.Height].Hash == b.Hash
		})
		if final && b.TimeMs < ended.Add(-lingerFor).UnixMilli() {
			b.Partial, b.Transfers, b.Withdrawals = true, nil, nil
		}
	}
}

func (r *run) readNode(ctx context.Context, n *node) {
	err := r.archive.ReadChain(ctx, &n.seen)
	tries := chainTries
	if n.status().Legacy {
		waitFor(ctx, catchUpWithin, func() bool {
			n.seen.GaveTree, n.seen.LastCause = r.archive.ReadTree(ctx, n.Index), r.client.SyncCause(ctx, n.Index)
			return n.seen.LacksOnlyTheHandoff()
		})
		tries = 1
	}
	if n.engine.isDamaged() {
		// This may be the first read of the damage, and the node then has to fetch what it has lost.
		tries = int(catchUpWithin / time.Second)
	}
	for try := 1; err != nil && try < tries && await.Sleep(ctx, time.Second); try++ {
		err = r.archive.ReadChain(ctx, &n.seen)
	}
	if err != nil {
		n.seen.ChainError = err.Error()
	}
	log, _ := os.ReadFile(n.engine.logPath) // A log that cannot be read excuses nothing.
	n.seen.TookSnapshot = bytes.Contains(log, []byte(catchup.InstallingSnapshot))
	n.seen.StateBytes = treeBytes(n.home.DataDir(home.EnginePart))
	if n.seen.Signatures, err = readSignatures(n.home.SignatureLog()); err != nil {
		r.problem("the signature log of node %d is unreadable: %v", n.Index, err)
	}
}

func readSignatures(path string) (signatures []record.Signature, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		var s record.Signature
		if line[len(line)-1] != '\n' {
			break // It is being written.
		}
		if err := json.Unmarshal(line, &s); err != nil {
			return signatures, err
		}
		signatures = append(signatures, s)
	}
	return signatures, err
}

func (r *run) setup(ctx context.Context) *record.Setup {
	expect, gossip, hop := r.plan.Expect, span(r.plan.Network.GossipDelay), span(r.plan.Network.LinkDelay)
	s := &record.Setup{
		Name: r.plan.Name, Seed: r.plan.Seed, Scenario: r.plan.Text, Network: r.fileText,
		Commit:    commit(ctx, cmp.Or(r.release, r.own).node),
		HostCount: r.plan.Hosts, ChainID: r.chainID.String(), Threshold: r.threshold(),
		SlotMs: int64(r.file.Beacon().SlotMs), EpochSlots: int64(r.file.Beacon().EpochSlots),
		BlockTimeMs: int64(r.file.Genesis.BlockTimeMs),
		StartMs:     r.timeline.start.UnixMilli(), ForecastMs: r.timeline.forecast.UnixMilli(),
		GossipDelayMs: [2]int64{gossip.Min.Milliseconds(), gossip.Max.Milliseconds()},
		LinkDelayMs:   [2]int64{hop.Min.Milliseconds(), hop.Max.Milliseconds()},
		Expect: record.Expect{
			WaitP99Ms: expect.WaitP99.Milliseconds(), WaitMaxMs: expect.WaitMax.Milliseconds(), HandoffGapMs: expect.HandoffGap.Milliseconds(),
			CatchUpTimeMs: expect.CatchUpTime.Milliseconds(), CalmWaitMs: expect.CalmWait.Milliseconds(),
			RecoveryMs: expect.Recovery.Milliseconds(), WorkRateShare: expect.WorkRateShare,
			TerminalCandidates: expect.TerminalCandidates, ShadowBlocks: expect.ShadowBlocks, CatchUpBlocks: expect.CatchUpBlocks,
			LongestSilenceMs: expect.LongestSilence.Milliseconds(), RSSMB: expect.RSSMB, BusyAnswers: expect.BusyAnswers,
			Eras: expect.Eras, Snapshots: expect.Snapshots, IdleSyncingMs: expect.IdleSyncing.Milliseconds(),
		},
		Genesis: r.genesis(),
	}
	for _, l := range r.plan.Loads {
		s.Expect.LoadWaitP99Ms = append(s.Expect.LoadWaitP99Ms, l.WaitP99.Milliseconds())
	}
	for _, n := range r.plan.Nodes {
		s.Nodes = append(s.Nodes, record.NodeSetup{
			Host: n.Host, Legacy: n.Legacy, Miner: n.HashesPerSecond > 0, Validators: len(n.Validators), Stake: uint64(n.Stake),
			FeeAccount: r.plan.FeeAccount(n.Index).String(), HashesPerSecond: n.HashesPerSecond,
			Prunes: r.prunes(n.Index),
		})
	}
	return s
}

func (r *run) genesis() record.Genesis {
	g := &r.file.Genesis
	balances := map[string]uint64{ledger.StakingAccount.String(): uint64(g.Staked())}
	for _, account := range g.Accounts {
		balances[account.Address.String()] = uint64(account.Balance)
	}
	for _, merchant := range r.accounts.Merchants {
		balances[merchant.String()] = uint64(g.Filler.Balance)
	}
	return record.Genesis{
		Supply: uint64(g.Supply()), Balances: balances,
		Untouched:      (g.Filler.Count - uint64(len(r.accounts.Merchants))) * uint64(g.Filler.Balance),
		StakingAccount: ledger.StakingAccount.String(), BurnAccount: ledger.BurnAccount.String(),
	}
}

// commit names the source of the nodes' program, which need not be this one's. A build that has no stamp, as
// under `go run`, was most likely made from the checkout that the lab runs in.
func commit(ctx context.Context, nodeProgram string) string {
	build := struct{ Commit string }{system.Commit()} // Simulated nodes are part of this program.
	if output, err := exec.CommandContext(ctx, nodeProgram, "version", "--json").Output(); err == nil {
		_ = json.Unmarshal(output, &build) // It is only a label.
	}
	if build.Commit != system.Unknown {
		return build.Commit
	}
	git := exec.CommandContext(ctx, "git", "describe", "--always", "--dirty=+dirty", "--abbrev=40", "--exclude=*")
	head, err := git.Output()
	if err != nil {
		return system.Unknown
	}
	return strings.TrimSpace(string(head))
}
