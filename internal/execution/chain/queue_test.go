package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func deposits(net *chaintest.Network, count int) []ledger.Transfer {
	transfers := make([]ledger.Transfer, count)
	for i := range transfers {
		transfers[i] = net.Pay(0, ledger.StakingAccount, ledger.DepositMin)
	}
	return transfers
}

func TestNoBlockCanPayTheStakingAccountAnythingButADeposit(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(nil)
	noKey := ledger.Transfer{
		Payee: ledger.StakingAccount, Amount: ledger.DepositMin, Fee: 1, Memo: []byte("oops"), ExpiresAtMs: chaintest.GenesisMs + minuteMs,
	}
	for _, dust := range []ledger.Transfer{net.Pay(0, ledger.StakingAccount, ledger.DepositMin-1), net.Sign(0, noKey)} {
		block := node.Mine(node.GenesisBlock(), dust)
		if len(block.Body.Transfers) > 0 {
			t.Fatal("an honest miner included it")
		}
		forced := chaintest.Altered(block, func(b *ledger.Block) {
			b.Body.Transfers, b.Body.Outcomes = []ledger.Transfer{dust}, []ledger.Outcome{ledger.Declined}
			b.CommitBody(b.Body.IDs(net.ChainID))
		})
		wantError(t, node.Import(forced), ledger.ErrBadAmount)
	}
}

func TestAFullQueueDeclinesDepositsUntilAPayloadMakesRoom(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(1)
	maker, node := net.Node(settings, vouch), net.Node(settings, vouch)
	terminal := maker.Mine(maker.GenesisBlock())
	full := maker.Propose(terminal, deposits(net, ledger.QueueMax+2)...)
	next := maker.Propose(full, deposits(net, ledger.RequestsMax+1)...)
	for block, want := range map[*ledger.Block]int{full: ledger.QueueMax, next: ledger.RequestsMax} {
		if got := slices.Index(block.Body.Outcomes, ledger.Declined); got != want {
			t.Errorf("block %d applied %d deposits, want %d", block.Header.Height, got, want)
		}
	}
	node.Take(terminal)
	wantError(t, node.Import(chaintest.Altered(full, func(b *ledger.Block) {
		b.Body.Outcomes[ledger.QueueMax] = ledger.Applied
		b.CommitBody(b.Body.IDs(net.ChainID))
	})), blocktree.ErrInvalid)
	node.Take(full, next)
}

// The deposit block lies hours before the snapshot, and the node gets the beacon genesis only afterwards.
func TestASnapshotBringsTheQueueAndNotTheBlocksThatFilledIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	server, node := net.Node(&network.Handoff{}, snapshotsEvery(50)), net.Node(&network.Handoff{})
	blocks := []*ledger.Block{server.GenesisBlock()}
	blocks = append(blocks, server.Mine(blocks[0], deposits(net, 1)...))
	blocks = append(blocks, server.Mine(blocks[1], deposits(net, 70)...))
	for len(blocks) <= 190 {
		blocks = append(blocks, server.Make(ledger.KindWork, chaintest.Last(blocks), minuteMs))
	}
	terminal := chaintest.Last(blocks)
	settings := withDeposit(&network.Handoff{Threshold: terminal.Header.TotalWork}, blocks[1])
	settings.Beacon.Refunds = []ledger.Withdrawal{{Payee: net.Address(0), Amount: ledger.DepositMin}}
	check(t, server.SetSettings(settings))

	pivot := server.Snapshots.Offered()[0]
	anchor, err := server.Pivot(pivot.Hash())
	check(t, err)
	if len(anchor.Hashes) > 60 {
		t.Fatalf("the anchor reaches back %d blocks, where an hour is 60", len(anchor.Hashes))
	}
	anchor.Queue = anchor.Queue[1:]
	if node.CheckPivot(anchor, pivot.Hash()) == nil {
		t.Fatal("a pivot that leaves out a deposit was taken")
	}
	install(t, node, server)
	backfill(t, node, server)
	wantError(t, node.SetSettings(withDeposit(&network.Handoff{}, blocks[1])), handoff.ErrWrongGenesis)
	check(t, node.SetSettings(settings))

	transition := server.Propose(terminal)
	next := server.Propose(transition)
	node.Take(append(blocks[pivot.Height+1:], transition, next)...)
	node.MustFollow(next, next)
	if first, second := len(transition.Body.Requests), len(next.Body.Requests); first != 64 || second != 6 {
		t.Fatalf("the first payloads handed over %d and %d deposits", first, second)
	}
}

func TestAPrunedNodeServesSnapshotsWhileOldDepositsAreStillQueued(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(1)
	server := net.Node(settings, vouch, snapshotsEvery(10), func(c *chain.Config) { c.Retention = 1 })
	blocks := finalize(server, mined(server, 1), 230)
	flood := deposits(net, 40*ledger.RequestsMax)
	for i := range flood {
		flood[i].ExpiresAtMs = chaintest.Last(blocks).Header.TimeMs + minuteMs
		flood[i] = net.Sign(0, flood[i])
	}
	last := server.Propose(chaintest.Last(blocks), flood...)
	floodHeight := last.Header.Height
	for range 35 {
		last = server.Make(ledger.KindStaked, last, 30*minuteMs)
		server.MustFollow(last, last)
	}
	check(t, server.Upkeep())
	if from := server.Status().HistoryFrom; from <= floodHeight || last.Header.StakeCursor.Height != floodHeight {
		t.Fatalf("history begins at %d and the queue at %v, so this shows nothing", from, last.Header.StakeCursor)
	}
	node := net.Node(settings)
	pivot := install(t, node, server)
	backfill(t, node, server)
	for height := pivot.Height + 1; height <= last.Header.Height; height++ {
		node.Take(server.Block(server.HashAt(height)))
	}
}

// layers is a real chain and the real registry, which meet only in the payloads.
type layers struct {
	t        *testing.T
	net      *chaintest.Network
	node     *chaintest.Node
	rules    registry.Rules
	settings *network.Handoff
	random   *rand.Rand
	keys     []bls.PublicKey
	memos    [][chaintest.Payers][]byte // Of each key's deposit, by payer.
}

// layersTip is a ledger block, and the registry after the beacon block that carried it.
type layersTip struct {
	block *ledger.Block
	state *registry.State
	slot  beacon.Slot
	// held is what the chain's transfers have paid the staking account less its withdrawals, and
	// known is the part of that which the registry has been told of.
	held, known ledger.Amount
}

// transfers makes deposits, good and bad, and exits, by their owners or not.
func (l *layers) transfers(parent *ledger.Block, count int) (transfers []ledger.Transfer) {
	for range count {
		payer, key := l.random.IntN(chaintest.Payers), l.random.IntN(len(l.keys))
		t := ledger.Transfer{Payee: ledger.StakingAccount, Memo: l.memos[key][payer]}
		t.Amount = l.rules.MinStake + ledger.Amount(l.random.IntN(50))
		switch kind := l.random.IntN(8); {
		case count > ledger.RequestsMax || kind == 0: // Too little. Floods are of these, which need no signature check.
			t.Amount = l.rules.MinStake - 1 - ledger.Amount(l.random.IntN(8)/7)*ledger.DepositMin
		case kind == 1:
			t.Memo = l.memos[key][l.random.IntN(chaintest.Payers)]
		case kind == 2:
			t.Amount = 5 * chaintest.Funds
		case kind <= 5:
			t = registry.Exit(l.net.Address(payer), l.keys[key])
		}
		t.Fee, t.ExpiresAtMs = 1, parent.Header.TimeMs+30*minuteMs
		transfers = append(transfers, l.net.Sign(payer, t))
	}
	return transfers
}

func deposited(block *ledger.Block) (sum ledger.Amount) {
	for i, t := range block.Body.Transfers {
		if t.Payee == ledger.StakingAccount && block.Body.Outcomes[i] == ledger.Applied {
			sum += t.Amount
		}
	}
	return sum
}

// openLayers mines deposits on both sides of the deposit block, with a losing fork on each side.
func openLayers(t *testing.T, version ledger.Version, seed uint64) (*layers, layersTip) {
	l := &layers{t: t, net: chaintest.NewNetwork(t), random: rand.New(rand.NewPCG(seed, 0))}
	genesis := &network.Beacon{Rules: network.Rules{EpochSlots: 1, MinStake: 2 * ledger.DepositMin, WithdrawalDelaySlots: 6, FirstVersion: version.Number()}}
	l.rules = registry.NewRules(l.net.ChainID, genesis.Rules)
	for i := range byte(12) {
		secret, memos := bls.KeyFromSeed([32]byte{i}), [chaintest.Payers][]byte{}
		for payer := range memos {
			memos[payer] = bls.DepositMemo(secret, l.net.ChainID, l.net.Address(payer))
		}
		l.keys, l.memos = append(l.keys, secret.PublicKey()), append(l.memos, memos)
	}
	l.node = l.net.Node(&network.Handoff{}, snapshotsEvery(16))
	tip := layersTip{block: l.node.GenesisBlock()}
	for height := 1; height <= 8; height++ {
		if height%4 == 2 {
			l.node.Mine(tip.block, l.transfers(tip.block, 9)...)
		}
		tip.block = l.node.Mine(tip.block, l.transfers(tip.block, 8)...)
		if tip.held += deposited(tip.block); height == 4 {
			genesis.DepositBlock, tip.known = tip.block.Header.Ref(), tip.held
		}
	}
	requests, err := l.node.StakeRequests(genesis.DepositBlock.Hash)
	check(t, err)
	genesis.Validators, genesis.Refunds = handoff.Derive(&network.File{Genesis: l.net.Genesis}, genesis.Rules, requests)
	l.settings = &network.Handoff{Beacon: genesis, Threshold: tip.block.Header.TotalWork}
	check(t, l.node.SetSettings(l.settings))
	tip.state, err = registry.Genesis(genesis)
	check(t, err)
	return l, tip
}

// forkBy has two quorums of a set conflict. They share one member, and as few others as they can.
func forkBy(set *beacon.Committee, offender bls.PublicKey) (fork beacon.Evidence) {
	next := 0
	for block := range byte(2) {
		vote := beacon.Vote{Signers: set.Pick([]bls.PublicKey{offender})}
		vote.Statement = beacon.Statement{Kind: beacon.Finalize, Position: beacon.Position{Era: set.Era}, Block: [32]byte{block}}
		for ; !set.IsQuorum(vote.Signers); next++ {
			vote.Signers.Add(next % set.Size())
		}
		fork.Votes = append(fork.Votes, vote)
	}
	return fork
}

// extend makes a payload and its beacon block, and reconciles the layers.
func (l *layers) extend(parent layersTip) layersTip {
	count := []int{0, 1, 2, 3, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 65, 80, 150}[l.random.IntN(17)]
	block, err := l.node.Build(builder.Request{
		Kind: ledger.KindStaked, Version: parent.state.Current().Version, Parent: parent.block.Header.Hash(),
		TimeMs:      parent.block.Header.TimeMs + 3*minuteMs + uint64(l.random.IntN(1000)),
		FeeAccount:  l.net.Address(l.random.IntN(chaintest.Payers)),
		Withdrawals: parent.state.Withdrawals(), Candidates: l.transfers(parent.block, count),
	})
	check(l.t, err)
	l.node.Take(block)
	l.node.MustFollow(block, nil)
	tip := layersTip{block: block, slot: parent.slot + 1, held: parent.held + deposited(block), known: parent.known}
	carrier := &beacon.Block{Header: beacon.Header{Slot: tip.slot}, Payloads: []ledger.Block{*block}}
	if parent.state.Next() != nil && l.random.IntN(2) == 0 {
		carrier.Body.Closings = []beacon.Vote{{Statement: beacon.Statement{Kind: beacon.Finalize}}}
	}
	offence := beacon.Header{Slot: parent.slot, Proposer: l.keys[l.random.IntN(len(l.keys))]}
	if v, found := parent.state.Validator(offence.Proposer); found && !v.Slashed && v.Stage == registry.Active && l.random.IntN(8) == 0 {
		rival := offence
		rival.Height++
		carrier.Body.Evidence = []beacon.Evidence{{Headers: []beacon.SignedHeader{{Header: offence}, {Header: rival}}}}
		if set := parent.state.Current(); set.Version.SlashesOnlyForks() {
			carrier.Body.Evidence = []beacon.Evidence{forkBy(set, offence.Proposer)}
		}
	}
	tip.state, err = l.rules.Apply(parent.state, beacon.Ref{}, carrier)
	check(l.t, err)
	for _, request := range block.Body.Requests {
		tip.known += request.Amount
	}
	for _, w := range block.Body.Withdrawals {
		tip.held, tip.known = tip.held-w.Amount, tip.known-w.Amount
	}
	balance, _, err := l.node.Balance(query.ViewHead, ledger.StakingAccount)
	check(l.t, err)
	drained := block.Body.Queue.Waiting == 0
	if balance != tip.held || tip.state.Staked() != tip.known || drained && balance != tip.known+deposited(block) {
		l.t.Fatalf("at %s the staking account holds %d of %d, and the registry knows %d of %d",
			block.Header.Ref(), balance, tip.held, tip.state.Staked(), tip.known)
	}
	return tip
}

// replaceNode now and then restarts the node, or puts in its place one that starts from its snapshot.
func (l *layers) replaceNode(final *ledger.Block) {
	switch {
	case l.random.IntN(4) == 0 && len(l.node.Snapshots.Offered()) > 0:
		fresh := l.net.Node(l.settings, snapshotsEvery(16))
		pivot := install(l.t, fresh, l.node)
		backfill(l.t, fresh, l.node)
		for height := pivot.Height + 1; height <= final.Header.Height; height++ {
			fresh.Take(l.node.Block(l.node.HashAt(height)))
		}
		l.node.Close()
		l.node = fresh
	case l.random.IntN(6) == 0:
		l.node = l.node.Restart(l.settings, snapshotsEvery(16))
	}
	l.node.MustFollow(final, final)
}

func TestTheLayersAgreeOnEveryUnitOfStakeThroughForksRestartsAndSnapshots(t *testing.T) {
	// Version 3 convicts lone offenders, and so burns every part of a stake from none to all.
	for seed, version := range []ledger.Version{ledger.Version3, ledger.Version3, ledger.NewestVersion, ledger.NewestVersion} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, first := openLayers(t, version, uint64(seed))
			unfinal := []layersTip{first}
			for range 150 {
				if l.random.IntN(6) == 0 { // A fork from any block that is not final.
					unfinal = unfinal[:1+l.random.IntN(len(unfinal))]
				}
				tip := l.extend(unfinal[len(unfinal)-1])
				if unfinal = append(unfinal, tip); l.random.IntN(5) > 0 {
					continue
				}
				l.node.MustFollow(tip.block, tip.block)
				l.node.WantHead(tip.block) // The balances sum to the supply.
				var err error
				tip.state, err = registry.Decode(tip.state.Summary(), tip.state.Tables())
				check(t, err)
				unfinal = []layersTip{tip}
				l.replaceNode(tip.block)
			}
		})
	}
}

func TestAWorkBlockDeclinesADepositBelowThePriceOfItsPlace(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker, node := net.Node(&network.Handoff{}), net.Node(&network.Handoff{})
	cheap := maker.Mine(maker.GenesisBlock(), deposits(net, ledger.QueueMax-1)...)
	block := maker.Mine(cheap, append(deposits(net, 1),
		net.Pay(0, ledger.StakingAccount, 2*ledger.DepositMin-1), net.Pay(0, ledger.StakingAccount, 2*ledger.DepositMin))...)
	if want := []ledger.Outcome{ledger.Applied, ledger.Declined, ledger.Applied}; !slices.Equal(block.Body.Outcomes, want) {
		t.Fatalf("the outcomes are %v, want %v", block.Body.Outcomes, want)
	}
	node.Take(cheap)
	wantError(t, node.Import(chaintest.Altered(block, func(b *ledger.Block) {
		b.Body.Outcomes[1] = ledger.Applied
		b.CommitBody(b.Body.IDs(net.ChainID))
	})), blocktree.ErrInvalid)
	node.Take(block)
}

// afterAFlood mines deposits that each pay the price of their place, for as long as that much money lasts, and then the others'.
// It returns how many of those were applied.
func afterAFlood(t *testing.T, money ledger.Amount, others int, each ledger.Amount) (applied int) {
	net := chaintest.NewNetwork(t)
	node := net.Node(&network.Handoff{})
	var flood, later []ledger.Transfer
	for place := uint32(0); ledger.PlacePrice(ledger.KindWork, place) <= money; place++ {
		price := ledger.PlacePrice(ledger.KindWork, place)
		flood, money = append(flood, net.Pay(0, ledger.StakingAccount, price)), money-price
	}
	for range others {
		later = append(later, net.Pay(1, ledger.StakingAccount, each))
	}
	for _, outcome := range node.Mine(node.Mine(node.GenesisBlock(), flood...), later...).Body.Outcomes {
		if outcome == ledger.Applied {
			applied++
		}
	}
	return applied
}

func TestATenthOfTheMoneyDoesNotShutOutManySmallerValidatorsWhoComeLater(t *testing.T) {
	const money, offered = 10_296 * ledger.DepositMin, 64*ledger.DepositMin - 1
	const others = int(9*money/offered) + 1
	if applied := afterAFlood(t, money, others, offered); applied != others {
		t.Errorf("deposits of %s in all let in %d of %d, of %s each", money, applied, others, offered)
	}
}

// The money would fill the set with stakes of half their size. Going by size alone, it would take twice as much to keep them out.
func TestWhoeverComesFirstShutsOutValidatorsWithUnderA4096thOfItsMoney(t *testing.T) {
	const money, offered = ledger.QueueMax * ledger.DepositMin, 2*ledger.DepositMin - 1
	if afterAFlood(t, money, 10, offered) != 0 {
		t.Error("a deposit under the stated share got a place; correct docs/limits.md")
	}
}
