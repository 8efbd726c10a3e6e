package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// When windows skipped the ranks whose turns they covered, eight silent validators could have all the windows of
// a round after a large block. Nobody else would propose, ever.
func TestEveryRankGetsAWindowHoweverManyBeforeItAreSilent(t *testing.T) {
	const size = 200
	for _, silentRanks := range [][]beacon.Rank{{1, 9, 17, 25, 33, 41, 49}, {1, 9, 17, 25, 33, 41, 49, 57}} {
		genesis := &network.Beacon{TimeMs: genesisMs, Rules: network.DefaultRules()}
		everyone := beacon.NewBitmap(size)
		for i := range size {
			genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{byte(i)}, Stake: 10})
			everyone.Add(i)
		}
		b := newBench(t)
		b.checkpoint, b.nowMs, b.config.Keys = Genesis(must(registry.Genesis(genesis))), genesisMs-2*slotMs, nil
		b.genesis, b.maker = &beacon.Block{Header: b.checkpoint.Header}, must(New(b.config, b.nowMs, b.checkpoint, Safety{}))
		for _, v := range genesis.Validators {
			if !slices.ContainsFunc(silentRanks, func(rank beacon.Rank) bool {
				return b.checkpoint.State.Current().Draw(beacon.Duty{Position: beacon.Position{Round: 2}, Rank: rank}).Key == v.Key
			}) {
				b.config.Keys = append(b.config.Keys, v.Key)
			}
		}
		b.restart()
		b.step(Surveyed{})
		b.at(1)
		x := b.block(b.genesis, 1, carrying(&beacon.Vote{Statement: notarize(b.genesis), Signers: everyone}))
		b.offer(x, Gossiped)
		b.core.head.timing.Transfers = ledger.TransfersMax
		b.vote(&beacon.Vote{Statement: notarize(x), Signers: everyone})
		if len(b.proposalsUntil(beacon.Slot(48).FirstTurn())) == 0 {
			t.Errorf("with ranks %v silent, nobody proposes in three epochs", silentRanks)
		}
	}
}

// A peer can have a node fetch any number of a first rank's blocks, so that another waits whenever one is found invalid.
func TestASeriesOfInvalidBlocksDoesNotKeepABackupFromBeingExecuted(t *testing.T) {
	for _, junkBlocks := range []int{1, 200} {
		b := newBench(t)
		x := b.opener(b.genesis, 1, transition)
		b.receive(x)
		b.judge(x, ledger.Valid)
		b.vote(certificate(notarize(x)))
		b.at(4)
		backup, asked := b.early(x, 2), []Execute(nil)
		junk := func(n int) *beacon.Block { return b.opener(x, 2, variant(n)) }
		asked = append(asked, actions[Execute](b.offer(junk(0), Fetched))...)
		asked = append(asked, actions[Execute](b.offer(backup, Gossiped))...)
		var voted []Sign
		for n := 1; n < 200 && len(asked) > 0 && len(voted) == 0; n++ {
			// The engine takes half a second for each, and works only on the wanted chain.
			b.nowMs += 500
			job, verdict := b.core.wanted.hash, ledger.Invalid
			if n < junkBlocks {
				asked = append(asked, actions[Execute](b.offer(junk(n), Fetched))...)
			}
			if !slices.ContainsFunc(asked, func(e Execute) bool { return e.Block.Hash == job }) {
				t.Fatal("the wanted block was not asked for")
			}
			if job == backup.Header.Hash() {
				verdict = ledger.Valid
			}
			out := b.step(Executed{Block: job, Verdict: verdict})
			asked = append(asked, actions[Execute](out)...)
			voted = slices.DeleteFunc(actions[Sign](out), func(s Sign) bool { return s.Statement != notarize(backup) })
		}
		if len(voted) == 0 || b.core.slot > 6 {
			t.Errorf("with %d invalid blocks, the backup has %d votes in slot %d", junkBlocks, len(voted), b.core.slot)
		}
	}
}

// Each node is given blocks of its own, so none is notarized, and only a backup can settle the round.
func TestEverBetterOpenersDoNotPutOffABackup(t *testing.T) {
	for _, count := range []int{2, 100} {
		b, x := opened(t)
		b.vote(certificate(notarize(x)))
		openers := b.rivals(x, 2, count)
		b.at(2)
		b.hostAll()
		proposed := false
		for i := 0; b.core.slot < 2+4; i++ {
			proposals := append(actions[Propose](b.offer(openers[min(i, count-1)], Fetched)), b.proposalsUntil(b.core.turn+4)...)
			proposed = proposed || slices.ContainsFunc(proposals, func(p Propose) bool { return p.Parent == x.Header.Hash() && p.Rank > beacon.FirstRank })
		}
		if !proposed {
			t.Errorf("with %d openers, no backup proposes in four slots", count)
		}
	}
}

// The others may need this node's vote to end the round, and it will never cast that now.
func TestANotarizationThatCameInABlockIsPassedOn(t *testing.T) {
	for _, source := range []Source{Gossiped, Fetched} {
		b, x := opened(t)
		out := b.offer(b.opener(x, 5, ranked(20)), source)
		if b.core.certificates.position.Round != 2 || out.Relay {
			t.Fatal("the block must move the node up, and not be relayed")
		}
		if forwards := actions[Forward](out); len(forwards) != 1 || forwards[0].Certificate.Statement != notarize(x) {
			t.Errorf("it passes on %v", forwards)
		}
	}
}

func TestInAStallOnlyOverAThirdOfTheStakeConfirmsTheTime(t *testing.T) {
	b, x := opened(t)
	b.at(100)
	before := b.core.Status().ConfirmedMs
	for _, c := range []struct {
		vote   *beacon.Vote
		wantMs uint64
	}{
		{signed(here(x.Header.Position, 100), 1, 2), before},
		{signed(here(x.Header.Position, 200), 1, 2, 3), before},
		{signed(here(x.Header.Position, 100), 3), b.config.Clock.StartMs(100)},
	} {
		if b.vote(c.vote); b.core.Status().ConfirmedMs != c.wantMs {
			t.Errorf("after %s the confirmed time is %d, want %d", c.vote.Statement, b.core.Status().ConfirmedMs, c.wantMs)
		}
	}
	if b.step(ClockJumped{ByMs: 5000}); b.core.Status().ConfirmedMs != 0 {
		t.Error("it outlasts a jump of the clock")
	}
}
