package core

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// closeEras ends that many quiet eras, and returns the block that opens the next.
func (b *bench) closeEras(count int) *beacon.Block {
	opener := b.genesis
	for range count {
		boundary := b.opener(opener, opener.Header.Slot+4096)
		closing := certificate(finalize(boundary))
		opener = b.block(boundary, boundary.Header.Slot+1, carrying(closing))
		b.receive(boundary)
		b.vote(closing)
		b.receive(opener)
	}
	b.vote(certificate(finalize(opener)))
	return opener
}

// doubleVote has validator 3 in both votes, and one other in each.
func doubleVote() []beacon.Vote {
	return []beacon.Vote{
		*signed(beacon.Statement{Kind: beacon.Notarize, Block: wire.Hash{1}}, 2, 3),
		*signed(beacon.Statement{Kind: beacon.Finalize, Block: wire.Hash{2}}, 3, 4),
	}
}

// underEachVersion plays a test of evidence with a maker of benches. Under version 4 only two certificates convict, so there
// validator 3 has a quorum by itself.
func underEachVersion(t *testing.T, play func(t *testing.T, newBench func(*testing.T) *bench)) {
	t.Run("version 3", func(t *testing.T) { play(t, newBenchOfVersion3) })
	t.Run("newest", func(t *testing.T) {
		play(t, func(t *testing.T) *bench { return newBenchWith(t, [validators]ledger.Amount{10, 10, 10, 100, 10, 10}) })
	})
}

// offendAt shows the node a double vote. Two certificates come as evidence, since as votes they would move it to their fork.
func (b *bench) offendAt(position beacon.Position) {
	votes := doubleVote()
	votes[0].Statement.Position, votes[1].Statement.Position = position, position
	if b.core.sparesAccidents() {
		b.step(must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes})))
		return
	}
	b.vote(&votes[0])
	b.vote(&votes[1])
}

func (b *bench) evidenceFor(parent *node, slot beacon.Slot) []beacon.Evidence {
	return b.core.evidenceFor(parent, Propose{Duty: beacon.Duty{Slot: slot}, Version: parent.state.ChildVersion(false)})
}

// wantNextBlockToSlash has the core propose on its head, and take its own block as a peer would.
func (b *bench) wantNextBlockToSlash(offender int) {
	b.Helper()
	b.vote(certificate(b.core.head.opening()))
	proposal, _ := b.core.Proposal(b.core.slot + 1)
	block := must(b.core.Assemble(proposal, bls.Signature{}, nil, wire.Hash{}))
	b.receive(block)
	b.wantHead(block)
	for i := range validators {
		if v, _ := b.core.head.state.Validator(bls.PublicKey{byte(i)}); v.Slashed != (i == offender) {
			b.Errorf("validator %d is slashed: %t", i, v.Slashed)
		}
	}
}

func TestCompactBlocksAreLimitedAndConvictButAreOtherwiseUnknownUntilReconstructed(t *testing.T) {
	b := newBench(t)
	b.at(1)
	var first *beacon.Block
	for n, wantRelay := range []bool{true, true, false} {
		block := b.opener(b.genesis, 1, variant(n))
		first = cmp.Or(first, block)
		out := b.step(VerifiedCompactBlock{signed: block.SignedHeader()})
		if accused := len(actions[FoundEvidence](out)); out.Relay != wantRelay || (accused == 1) != (n == 1) || len(out.Then) != accused || len(out.Save.Blocks) > 0 {
			t.Errorf("compact block %d gave %+v", n, out)
		}
	}
	b.wantHead(b.genesis)
	b.offer(first, Fetched)
	b.wantHead(first)
}

func TestConflictingVotesArePunishedThoughErasPassBeforeAnHonestProposersTurn(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		for _, vote := range doubleVote() {
			b.vote(&vote)
		}
		b.closeEras(4)
		b.wantNextBlockToSlash(3)
	})
}

func TestConflictingVotesThatComeToLightErasLaterArePunished(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		evidence := &beacon.Evidence{Votes: doubleVote(), Sets: []beacon.Set{b.core.Verifier().Newest().Set}}
		b.closeEras(4)
		b.step(must(b.core.Verifier().Evidence(evidence)))
		b.wantNextBlockToSlash(3)
	})
}

// A key without a proof of possession can be made to cancel an honest one, so that a stranger signs for both.
func TestEvidenceThatCountsAnUnregisteredKeyConvictsNobody(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		set := b.core.Verifier().Newest().Set
		set.Members = slices.Clone(set.Members)
		set.Members[4].Key = bls.PublicKey{99}
		evidence := beacon.Evidence{Votes: doubleVote(), Sets: []beacon.Set{set}}
		block := b.opener(b.genesis, 1)
		block.Body.Evidence = []beacon.Evidence{evidence}
		commit(block)
		// It is refused at the door, before any of its keys is parsed: a set can list thousands.
		verifier := *b.core.Verifier()
		verifier.checker.Scheme = wary{t: t, key: set.Members[4].Key}
		if _, err := verifier.Evidence(&evidence); !errors.Is(err, beacon.ErrUnknownSigner) {
			t.Errorf("by itself: got %v", err)
		}
		if _, err := verifier.Block(block); !errors.Is(err, beacon.ErrUnknownSigner) {
			t.Errorf("a block with it: got %v", err)
		}
		// The chain's rule does not rest on that.
		if out := b.step(VerifiedEvidence{evidence: &evidence}); out.Relay {
			t.Error("it was kept for a block")
		}
		b.at(1)
		if out := b.step(BlockReceived{Block: VerifiedBlock{block: block}}); out.Refused == nil || !strings.Contains(out.Refused.Error(), "not registered") {
			t.Errorf("a block with it: got %v", out.Refused)
		}
	})
}

// wary fails the test if it is asked to add up the keys of a set that holds this one.
type wary struct {
	zeroScheme

	t   *testing.T
	key bls.PublicKey
}

func (s wary) SignedByAll(committee *beacon.Committee, _ beacon.Bitmap, _ wire.Hash, _ bls.Signature) bool {
	if _, member := committee.Index(s.key); member {
		s.t.Error("an aggregate with a made-up key was checked")
	}
	return true
}

func TestEvidenceCannotBeRepeatedOnceItHasBeenActedOn(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		accusing := func(block *beacon.Block) { block.Body.Evidence = []beacon.Evidence{{Votes: doubleVote()}} }
		first := b.opener(b.genesis, 1, accusing)
		b.receive(first)
		b.wantHead(first)
		second := b.opener(first, 2)
		accusing(second)
		commit(second)
		if out := b.receive(second); out.Relay || out.Refused == nil || !strings.Contains(out.Refused.Error(), "no stake") {
			t.Errorf("relayed: %t, refused: %v", out.Relay, out.Refused)
		}
	})
}

// Until its era has a final block, the finalized registry has the newcomer in no set.
func TestANewcomerWhoVotesBothWaysInItsFirstRoundIsConvicted(t *testing.T) {
	b := newBench(t)
	secret := bls.KeyFromSeed([32]byte{1})
	deposit := b.opener(b.genesis, 1, transition, func(block *beacon.Block) {
		memo := bls.DepositMemo(secret, wire.Hash{}, ledger.Address{})
		block.Payload().Body.Requests = []ledger.StakeRequest{{Amount: b.config.Rules.MinStake, Memo: memo}}
	})
	b.receive(deposit)
	b.judge(deposit, ledger.Valid)
	boundary := b.opener(b.aged(deposit, ledger.Valid), 50)
	b.receive(boundary)
	b.judge(boundary, ledger.Valid)
	closing := certificate(finalize(boundary))
	b.vote(closing)

	accused := 0
	for _, vote := range doubleVote() {
		vote.Statement.Position.Era, vote.Signers = 1, beacon.NewBitmap(validators+1, validators)
		accused += len(actions[FoundEvidence](b.vote(&vote)))
	}
	if b.core.dropSpentEvidence(); accused != 1 {
		t.Fatalf("%d accusations", accused)
	}
	opener := b.block(boundary, 51, carrying(closing))
	b.fetched(opener) // The newcomer is a quorum by itself, so its votes have ended this round.
	if early, due := b.evidenceFor(b.core.tree.root, 51), b.evidenceFor(b.core.tree.nodes[opener.Header.Hash()], 52); len(early) != 0 || len(due) != 1 {
		t.Errorf("%d would go in the block that opens the era, and %d in the next", len(early), len(due))
	}
}

func TestARivalToAnErasClosingFinalizationIsNoticed(t *testing.T) {
	b := newBench(t)
	boundary := b.opener(b.genesis, 4096)
	b.receive(boundary)
	b.vote(certificate(finalize(boundary)))
	if era := b.core.Status().Position.Era; era != 1 {
		t.Fatalf("the node is in era %d", era)
	}
	rival := finalize(boundary)
	rival.Block = wire.Hash{1}
	if len(actions[FoundEvidence](b.vote(certificate(rival)))) != 1 {
		t.Error("nobody is accused")
	}
}

func TestEveryOffenderIsConvictedHoweverManyCameBefore(t *testing.T) {
	const members, alone = 300, 100
	genesis := &network.Beacon{Rules: network.DefaultRules()}
	genesis.FirstVersion = ledger.Version3.Number()
	for i := range members {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{byte(i), byte(i >> 8)}, Stake: 1})
	}
	c := must(New(newBench(t).config, 0, Genesis(must(registry.Genesis(genesis))), Safety{}))
	offend := func(signers ...int) {
		votes := doubleVote()
		votes[0].Signers, votes[1].Signers = beacon.NewBitmap(members, signers...), beacon.NewBitmap(members, signers...)
		if !c.Step(0, must(c.Verifier().Evidence(&beacon.Evidence{Votes: votes}))).Relay {
			t.Fatalf("the evidence against %v was dropped", signers)
		}
	}
	for i := range alone {
		offend(i)
	}
	offend(alone, alone+1, alone+2)
	if picked := (&bench{core: c}).evidenceFor(c.tree.root, 1); len(picked) == 0 || picked[0].Votes[0].Signers.Count() != 3 {
		t.Error("the largest offence waits behind the small ones")
	}
}

// Evidence that brings its own set can be half a megabyte, and a block is relayed before it joins any chain.
func TestABlockIsRelayedWithASetOnlyIfItsEvidenceCostsAStake(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		withSet := func(b *bench) []beacon.Evidence {
			return []beacon.Evidence{{Votes: doubleVote(), Sets: []beacon.Set{b.core.Verifier().Newest().Set}}}
		}
		padding := func(*bench) []beacon.Evidence {
			return []beacon.Evidence{{Sets: []beacon.Set{{Members: make([]beacon.Member, beacon.MembersMax)}}}}
		}
		for name, c := range map[string]struct {
			evidence       func(*bench) []beacon.Evidence
			spent, relayed bool
		}{
			"no evidence":                {evidence: func(*bench) []beacon.Evidence { return nil }, relayed: true},
			"evidence that costs":        {evidence: withSet, relayed: true},
			"evidence that has been met": {evidence: withSet, spent: true},
			"false evidence":             {evidence: padding},
		} {
			for _, compact := range []bool{false, true} {
				b := newBench(t)
				if c.spent {
					slashing := b.opener(b.genesis, 1, func(block *beacon.Block) { block.Body.Evidence = withSet(b) })
					b.receive(slashing)
					b.vote(certificate(finalize(slashing)))
				}
				b.at(3)
				block := b.block(b.genesis, 3, transition, func(block *beacon.Block) { block.Payload().CommitBody(nil) })
				block.Header.Parent, block.Header.Height, block.Body.Evidence = wire.Hash{1}, 9, c.evidence(b)
				commit(block)

				var event Event
				var err error
				if compact {
					event, err = b.core.Verifier().CompactBlock(&beacon.CompactBlock{Block: *block})
				} else {
					var verified VerifiedBlock
					verified, err = b.core.Verifier().Block(block)
					event = BlockReceived{Block: verified, Source: Gossiped}
				}
				if relayed := err == nil && b.step(event).Relay; relayed != c.relayed {
					t.Errorf("%s (compact: %t) is relayed: %t (%v)", name, compact, relayed, err)
				}
				// The block is on a made-up parent, so it is for this node to make the offender pay.
				if kept := len(b.core.evidenceFor(b.core.tree.root, Propose{Duty: beacon.Duty{Slot: 4}, Version: b.core.verifier.Newest().Version})) > 0; kept != (c.relayed && block.Body.Evidence != nil) {
					t.Errorf("%s (compact: %t) is kept for the node's own blocks: %t", name, compact, kept)
				}
			}
		}
	})
}

// Evidence that brings its own set is void once any of its signers is paid out. Between that block and its finality,
// an offender can hand in such evidence against itself, which no block will ever carry.
func TestEvidenceThatIsAboutToLapseShieldsNobody(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		const offender, leaver = 3, 5
		for name, decoy := range map[string]bool{"with a decoy": true, "without": false} {
			t.Run(name, func(t *testing.T) {
				b := newBench(t)
				firstSet := b.core.Verifier().Newest().Set
				accept := func(block *beacon.Block) *beacon.Block {
					b.receive(block)
					b.judge(block, ledger.Valid)
					return block
				}
				closeEra := func(parent *beacon.Block, boundarySlot, openerSlot beacon.Slot) *beacon.Block {
					boundary := accept(b.opener(parent, boundarySlot))
					closing := certificate(finalize(boundary))
					b.vote(closing)
					return accept(b.block(boundary, openerSlot, carrying(closing)))
				}
				exit := accept(b.opener(b.genesis, 1, transition, func(block *beacon.Block) {
					block.Payload().Body.Transfers = []ledger.Transfer{registry.Exit(ledger.Address{}, bls.PublicKey{leaver})}
				}))
				left := closeEra(b.aged(exit, ledger.Valid), 50, 2000)
				opener := closeEra(left, 4200, 4201)
				b.vote(certificate(finalize(opener)))
				payout := accept(b.opener(opener, left.Header.Slot+beacon.Slot(b.config.Rules.WithdrawalDelaySlots)))

				if votes := doubleVote(); decoy {
					votes[0].Signers, votes[1].Signers = beacon.NewBitmap(validators, offender), beacon.NewBitmap(validators, offender, leaver)
					b.step(must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes, Sets: []beacon.Set{firstSet}})))
				}
				b.offendAt(payout.Header.Position.NextRound())
				b.vote(certificate(finalize(payout)))

				picked := b.core.evidenceFor(b.core.head, Propose{Duty: beacon.Duty{Slot: payout.Header.Slot + 1}, Version: b.core.verifier.Newest().Version})
				next := accept(b.opener(payout, payout.Header.Slot+1, func(block *beacon.Block) { block.Body.Evidence = picked }))
				b.wantHead(next)
				if v, _ := b.core.head.state.Validator(bls.PublicKey{offender}); !v.Slashed {
					t.Error("it voted both ways, and keeps its stake")
				}
			})
		}
	})
}

func TestAnOffenderHasTwoChargesRelayedAtMost(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		own := []beacon.Set{b.core.Verifier().Newest().Set}
		for n, c := range []struct {
			sets []beacon.Set
			kept bool
		}{{own, true}, {own, false}, {nil, true}, {nil, false}, {own, false}} {
			votes := doubleVote()
			votes[1].Statement.Block = wire.Hash{2, byte(n)}
			if kept := b.step(must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes, Sets: c.sets}))).Relay; kept != c.kept {
				t.Errorf("piece %d is kept: %t", n, kept)
			}
			b.core.dropSpentEvidence()
		}
		b.wantNextBlockToSlash(3)
	})
}

// Votes of the era before need no set until the next era opens. If this one outlasted the withdrawal delay, one of
// their signers has been paid out, and they lapse at that moment.
func TestVotesOfTheEraBeforeThatAreAboutToLapseShieldNobody(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		const offender, leaver = 3, 5
		for name, decoy := range map[string]bool{"with a decoy": true, "without": false} {
			t.Run(name, func(t *testing.T) {
				b := newBench(t)
				accept := func(block *beacon.Block) *beacon.Block {
					b.receive(block)
					b.judge(block, ledger.Valid)
					return block
				}
				closeEra := func(parent *beacon.Block, slot beacon.Slot) *beacon.Block {
					boundary := accept(b.opener(parent, slot))
					closing := certificate(finalize(boundary))
					b.vote(closing)
					return accept(b.block(boundary, slot+1, carrying(closing)))
				}
				exit := accept(b.opener(b.genesis, 1, transition, func(block *beacon.Block) {
					block.Payload().Body.Transfers = []ledger.Transfer{registry.Exit(ledger.Address{}, bls.PublicKey{leaver})}
				}))
				left := closeEra(b.aged(exit, ledger.Valid), 50)
				opener := closeEra(left, 4200+beacon.Slot(b.config.Rules.WithdrawalDelaySlots))

				if votes := doubleVote(); decoy {
					votes[0].Signers, votes[1].Signers = beacon.NewBitmap(validators, offender), beacon.NewBitmap(validators, offender, leaver)
					b.step(must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes})))
				}
				b.offendAt(opener.Header.Position.NextRound())
				b.vote(certificate(finalize(opener)))

				picked := b.core.evidenceFor(b.core.head, Propose{Duty: beacon.Duty{Slot: opener.Header.Slot + 1}, Version: b.core.verifier.Newest().Version})
				b.wantHead(accept(b.opener(opener, opener.Header.Slot+1, func(block *beacon.Block) { block.Body.Evidence = picked })))
				if v, _ := b.core.head.state.Validator(bls.PublicKey{offender}); !v.Slashed {
					t.Error("it voted both ways, and keeps its stake")
				}
			})
		}
	})
}

func TestAnOffenderHasOneChargeOfEachTermRelayedInAnEra(t *testing.T) {
	underEachVersion(t, func(t *testing.T, newBench func(*testing.T) *bench) {
		b := newBench(t)
		own := []beacon.Set{b.core.Verifier().Newest().Set}
		accept := func(block *beacon.Block) *beacon.Block {
			b.receive(block)
			b.judge(block, ledger.Valid)
			return block
		}
		exit := accept(b.opener(b.genesis, 1, transition, func(block *beacon.Block) {
			block.Payload().Body.Transfers = []ledger.Transfer{registry.Exit(ledger.Address{}, bls.PublicKey{5})}
		}))
		boundary := accept(b.opener(b.aged(exit, ledger.Valid), 50))
		closing := certificate(finalize(boundary))
		b.vote(closing)
		opener := accept(b.block(boundary, 51, carrying(closing)))
		b.vote(certificate(finalize(opener)))
		for n, c := range []struct {
			era  beacon.Era
			sets []beacon.Set
			kept bool
		}{{0, own, true}, {0, own, false}, {0, nil, true}, {0, nil, false}, {0, own, false}, {1, nil, true}, {1, nil, false}, {0, nil, false}} {
			votes := doubleVote()
			votes[0].Statement.Position.Era, votes[1].Statement.Position.Era = c.era, c.era
			votes[1].Statement.Block = wire.Hash{2, byte(n)}
			if kept := b.step(must(b.core.Verifier().Evidence(&beacon.Evidence{Votes: votes, Sets: c.sets}))).Relay; kept != c.kept {
				t.Errorf("piece %d is kept: %t", n, kept)
			}
			b.core.dropSpentEvidence()
		}
		picked := b.core.evidenceFor(b.core.head, Propose{Duty: beacon.Duty{Slot: 52}, Version: b.core.verifier.Newest().Version})
		b.wantHead(accept(b.opener(opener, 52, func(block *beacon.Block) { block.Body.Evidence = picked })))
		if v, _ := b.core.head.state.Validator(bls.PublicKey{3}); !v.Slashed {
			t.Error("it voted both ways, and keeps its stake")
		}
	})
}
