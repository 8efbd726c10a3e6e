package core

import (
	"errors"
	"math"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestABlockThatBreaksARuleIsRefusedAndNotSaved(t *testing.T) {
	const doesNotFollow = "does not follow from its parent"
	for name, c := range map[string]struct {
		spoil func(block, parent, rival *beacon.Block)
		want  string
	}{
		"height":             {func(x, _, _ *beacon.Block) { x.Header.Height++ }, doesNotFollow},
		"position":           {func(x, _, _ *beacon.Block) { x.Header.Position.Round++ }, doesNotFollow},
		"state root":         {func(x, _, _ *beacon.Block) { x.Header.StateRoot[0]++ }, doesNotFollow},
		"boundary":           {func(x, _, _ *beacon.Block) { x.Header.Boundary.NextSet[0]++ }, doesNotFollow},
		"too soon":           {func(x, p, _ *beacon.Block) { x.Header.Slot = p.Header.Slot }, "less than 1 turn"},
		"no rank":            {func(x, _, _ *beacon.Block) { x.Header.Rank = 0 }, "no rank"},
		"proposer":           {func(x, _, _ *beacon.Block) { x.Header.Proposer[0] = (x.Header.Proposer[0] + 1) % validators }, "another validator's"},
		"a here certificate": {func(x, p, _ *beacon.Block) { x.Body.Presence = []beacon.Vote{*certificate(here(p.Header.Position, 2))} }, "here certificate"},
		"version":            {func(x, _, _ *beacon.Block) { x.Payload().Header.Version-- }, "of the rules"},
		"no payload":         {func(x, _, _ *beacon.Block) { x.Payloads = nil }, "no payload"},
		"work block":         {func(x, _, _ *beacon.Block) { x.Payload().Header.Kind = ledger.KindWork }, "not a staked block"},
		"payload gap":        {func(x, _, _ *beacon.Block) { x.Payload().Header.Parent[0]++ }, "does not extend"},
		"late":               {func(x, _, _ *beacon.Block) { x.Payload().Header.TimeMs++ }, "not timed"},
		"theft":              {func(x, _, _ *beacon.Block) { x.Payload().Body.Withdrawals = []ledger.Withdrawal{{Amount: 1}} }, "withdrawals"},

		"a finalization that is not closing":   {func(x, p, _ *beacon.Block) { x.Body.Closings = []beacon.Vote{*certificate(finalize(p))} }, "opens nothing"},
		"a closing that is a notarization":     {func(x, p, _ *beacon.Block) { x.Body.Closings = []beacon.Vote{*certificate(notarize(p))} }, "opens nothing"},
		"a closing that is a here certificate": {func(x, p, _ *beacon.Block) { x.Body.Closings = []beacon.Vote{*certificate(here(p.Header.Position, 2))} }, "opens nothing"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			parent, rival := b.opener(b.genesis, 1, transition), b.opener(b.genesis, 2)
			b.receive(parent)
			b.receive(rival)
			block := b.opener(parent, 3)
			c.spoil(block, parent, rival)
			commit(block)
			b.at(4)
			// Past the verifier, which would refuse some of these itself.
			if out := b.step(BlockReceived{Block: VerifiedBlock{block: block}, Source: Gossiped}); out.Relay || len(out.Save.Blocks) > 0 {
				t.Errorf("gossiped, it is relayed or saved: %+v", out)
			}
			out := b.step(BlockReceived{Block: VerifiedBlock{block: block}, Source: Fetched})
			if out.Refused == nil || !strings.Contains(out.Refused.Error(), c.want) || len(out.Save.Blocks) > 0 || out.Relay {
				t.Errorf("got %+v, want a refusal saying %q", out, c.want)
			}
		})
	}
}

func TestTheVerifierPassesNothingForged(t *testing.T) {
	b := newBench(t)
	for name, spoil := range map[string]func(*beacon.Block){
		"signature":                    func(x *beacon.Block) { x.Signature[0]++ },
		"reveal":                       func(x *beacon.Block) { x.Body.Reveal[0]++ },
		"proposer":                     func(x *beacon.Block) { x.Header.Proposer[0] = (x.Header.Proposer[0] + 1) % validators },
		"certificate":                  func(x *beacon.Block) { x.Certificate().Signature[0]++ },
		"no quorum":                    func(x *beacon.Block) { carrying(signed(notarize(b.genesis), 1, 2, 3))(x) },
		"a here certificate":           func(x *beacon.Block) { carrying(certificate(here(beacon.Position{}, 2)))(x) },
		"another round's notarization": func(x *beacon.Block) { x.Certificate().Statement.Position.Round++ },
		"a ninth turn":                 func(x *beacon.Block) { x.Header.TurnInSlot = beacon.TurnsPerSlot },
		"evidence":                     func(x *beacon.Block) { x.Body.Evidence = []beacon.Evidence{{Headers: make([]beacon.SignedHeader, 2)}} },
	} {
		block := b.opener(b.genesis, 1)
		spoil(block)
		commit(block)
		if _, err := b.core.Verifier().Block(block); err == nil || errors.Is(err, ErrUnknownEra) || errors.Is(err, ErrPastEra) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	block := b.opener(b.genesis, 1, transition)
	block.Payload().Body.Withdrawals = []ledger.Withdrawal{{Amount: 1}}
	if _, err := b.core.Verifier().Block(block); !errors.Is(err, beacon.ErrWrongBody) {
		t.Errorf("a swapped body: got %v", err)
	}
	if _, err := b.core.Verifier().Vote(certificate(here(beacon.Position{Era: 1}, 2))); !errors.Is(err, ErrUnknownEra) {
		t.Errorf("a vote of the next era: got %v", err)
	}
}

func TestAFutureBlockWaitsForItsSlotAndAnOrphanForItsParent(t *testing.T) {
	b := newBench(t)
	x := b.opener(b.genesis, 2)
	y := b.opener(x, 3)
	z := b.opener(y, 4)
	b.offer(x, Gossiped)
	b.at(1)
	b.wantHead(b.genesis)
	b.at(2)
	b.wantHead(x)

	if fetches := actions[Fetch](b.receive(z)); len(fetches) != 1 || fetches[0].Block != y.Header.Hash() {
		t.Fatalf("fetches %v, want the parent", fetches)
	}
	if len(actions[Fetch](b.step(Tick{}))) != 0 || len(actions[Fetch](b.at(5))) != 1 {
		t.Error("a missing block must be asked for once a slot")
	}
	b.offer(y, Fetched)
	b.wantHead(z)
}

func TestTwoBlocksOfASlotAreRelayedAndAThirdIsTakenOnlyWhenCertified(t *testing.T) {
	b := newBench(t)
	first, second := b.receive(b.opener(b.genesis, 1, variant(1))), b.receive(b.opener(b.genesis, 1, variant(2)))
	if !first.Relay || !second.Relay || len(actions[FoundEvidence](first)) != 0 || len(actions[FoundEvidence](second)) != 1 {
		t.Fatal("the first block must be relayed, and the second too as evidence")
	}
	third := b.opener(b.genesis, 1, variant(3))
	if out := b.receive(third); out.Relay || len(out.Save.Blocks) > 0 {
		t.Fatal("a third block was taken")
	}
	b.vote(certificate(notarize(third)))
	b.offer(third, Fetched)
	b.wantHead(third)
}

// pastBoundary runs era 0 to its boundary, which an exit brings about, and one round further.
func (b *bench) pastBoundary() (boundary, later *beacon.Block) {
	x := b.opener(b.genesis, 1, transition, func(x *beacon.Block) {
		x.Payload().Body.Transfers = []ledger.Transfer{registry.Exit(ledger.Address{}, bls.PublicKey{})}
	})
	b.receive(x)
	b.judge(x, ledger.Valid)
	before := b.opener(b.aged(x, ledger.Valid), 48)
	boundary = b.opener(before, 49)
	later = b.opener(boundary, 50)
	for _, block := range []*beacon.Block{before, boundary, later} {
		b.receive(block)
		b.judge(block, ledger.Valid)
	}
	if before.Header.Boundary.Reached() || !boundary.Header.Boundary.Reached() || later.Header.Boundary.Block != boundary.Header.Hash() {
		b.Fatal("the boundary is not where rule 9 puts it")
	}
	return boundary, later
}

func TestAClosingFinalizationMakesOnlyTheBoundaryFinal(t *testing.T) {
	b := newBench(t)
	boundary, later := b.pastBoundary()
	first := b.core.Verifier().Newest()
	finality := b.vote(certificate(finalize(later))).Save.Finality
	if b.choice.Finalized != boundary.Header.Ref() || b.core.Status().Position != (beacon.Position{Era: 1}) || len(finality.Eras) != 1 {
		t.Fatalf("finalized %s at %s", b.choice.Finalized, b.core.Status().Position)
	}
	if next, err := b.config.Checker.Era(first, &finality.Eras[0]); err != nil || next.Size() != validators-1 {
		t.Fatalf("the era's proof does not lead to the set without the leaver: %v", err)
	}

	// A longer fork that leaves out the finalized block cannot open the next era, so it loses.
	fork := b.opener(boundary, 51, ranked(2))
	b.fetched(fork)
	b.fetched(b.opener(fork, 52))
	b.wantHead(later)
	opener := b.block(later, 53, carrying(certificate(finalize(later))))
	b.receive(opener)
	b.wantSigned(b.judge(opener, ledger.Valid)) // Its validator has left.
	b.wantHead(opener)
}

func TestANodeStartedOnAClosingCheckpointIsInTheNextEra(t *testing.T) {
	b := newBench(t)
	_, later := b.pastBoundary()
	b.vote(certificate(finalize(later)))
	b.safety = Safety{}
	b.restart()
	fetches := actions[Fetch](b.step(Surveyed{}))
	if b.core.Status().Position != (beacon.Position{Era: 1}) || len(fetches) != 1 || fetches[0].Block != later.Header.Hash() {
		t.Fatalf("at %s, fetching %v", b.core.Status().Position, fetches)
	}
	b.offer(later, Fetched)
	b.judge(later, ledger.Valid)
	proposal, _ := b.core.Proposal(51)
	if block := must(b.core.Assemble(proposal, bls.Signature{}, b.block(later, 51).Payload(), wire.Hash{})); block.Header.Position.Era != 1 {
		t.Errorf("its block is at %s", block.Header.Position)
	}
}

func TestAnHourWithoutFinalityKeepsNoTransfersAndThenFinalizes(t *testing.T) {
	const blocks = 1800
	heapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	b := newBench(t)
	before := heapBytes()
	x := b.opener(b.genesis, 1, transition)
	for slot := beacon.Slot(2); slot <= blocks; slot++ {
		b.receive(x)
		b.judge(x, ledger.Valid)
		x = b.opener(x, slot, func(x *beacon.Block) { x.Payload().Body.Transfers = make([]ledger.Transfer, 50) })
	}
	b.receive(x)
	b.maker = nil
	if perBlock := (heapBytes() - before) / blocks; perBlock > 1500 {
		t.Errorf("%d bytes are kept for each block", perBlock)
	}

	tested := 0
	b.core.head.first(func(n *node) bool { tested++; return n.header.Height >= 777 })
	if tested > 100 {
		t.Errorf("finding an ancestor looked at %d blocks", tested)
	}
	if finality := b.vote(certificate(finalize(x))).Save.Finality; len(finality.Blocks) != blocks || b.core.Status().Blocks != 1 {
		t.Errorf("%d blocks became final, and %d stay in memory", len(finality.Blocks), b.core.Status().Blocks)
	}
}

func TestAFloodOfForksAndOrphansIsBoundedAndSparesWhatWasVotedFor(t *testing.T) {
	b := newBench(t)
	b.vote(certificate(notarize(b.genesis)))
	b.at(3)
	voted, head := b.opener(b.genesis, 1, ranked(2)), b.opener(b.genesis, 2)
	for _, block := range []*beacon.Block{voted, head} {
		b.wantSigned(b.fetched(block), notarize(block))
	}
	for i := range 1000 {
		b.offer(b.opener(b.genesis, 1, variant(i+1), ranked(3)), Fetched)
		b.offer(b.block(b.block(head, 4, variant(i)), 5), Fetched)
		b.vote(signed(beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: beacon.Round(i)}, Block: wire.Hash{1}}, 5))
		b.vote(signed(here(voted.Header.Position, beacon.Slot(i)), 5))
	}
	c := b.core
	if len(c.tree.nodes) > tipsMax+8 || len(c.inbox.held) > heldMax || len(c.inbox.fetching) > 2*heldMax || len(c.slasher.ballots) > 2*beacon.NearRounds+1 || reflect.ValueOf(*c.gate).FieldByName("here").Len() > startup.SilenceSlots+2 {
		t.Errorf("%d blocks, %d held, %d fetches, %d rounds of votes, %d slots of here votes",
			len(c.tree.nodes), len(c.inbox.held), len(c.inbox.fetching), len(c.slasher.ballots), reflect.ValueOf(*c.gate).FieldByName("here").Len())
	}
	if c.tree.nodes[voted.Header.Hash()] == nil {
		t.Error("a block that the node notarized was dropped")
	}
	b.wantHead(head)
}

// The registry reads a payload's requests before any engine has found that nobody paid them.
func TestAMadeUpDepositThatOverflowsTheSetIsRefusedAtTheBoundary(t *testing.T) {
	b := newBench(t)
	memo := bls.DepositMemo(bls.KeyFromSeed([32]byte{1}), wire.Hash{}, ledger.Address{})
	x := b.opener(b.genesis, 1, transition, func(x *beacon.Block) {
		x.Payload().Body.Requests = []ledger.StakeRequest{{Amount: math.MaxUint64, Memo: memo}}
	})
	b.receive(x)
	b.judge(x, ledger.Invalid)

	x = b.aged(x, ledger.Invalid)
	boundary := b.opener(x, 40)
	boundary.Header.Slot, boundary.Payload().Header.TimeMs = 49, b.config.Clock.StartMs(49)
	commit(boundary)
	if out := b.receive(boundary); out.Refused == nil || !strings.Contains(out.Refused.Error(), "2^64") {
		t.Errorf("got %v, want a refusal of the set", out.Refused)
	}
}

func TestOneProposersOrphansCrowdOutNeitherOthersBlocksNorCertifiedFetches(t *testing.T) {
	b := newBench(t)
	parent := b.opener(b.genesis, 3)
	b.at(4)
	for i := range heldMax {
		b.offer(b.block(b.opener(b.genesis, 1, variant(i)), 2, ranked(2)), Fetched)
	}
	b.vote(certificate(notarize(parent)))
	if fetches := actions[Fetch](b.at(5)); fetches[0].Block != parent.Header.Hash() {
		t.Error("the notarized block is fetched after the orphans' parents")
	}
	child := b.opener(parent, 4)
	b.receive(child)
	b.offer(parent, Fetched)
	b.wantHead(child)
}
