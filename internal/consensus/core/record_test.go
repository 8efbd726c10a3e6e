package core

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// wipe deletes the chain data, and leaves the rest of the home.
func (b *bench) wipe() { b.config.Record, b.safety = b.safety, Safety{} }

// importInto moves the node's keys to a new home.
func (b *bench) importInto(export Imported) {
	b.config.Record, b.safety = Safety{}, Safety{}
	b.config.Imported, b.config.Unrecorded, b.config.ImportedByKey = export, b.config.Keys, map[bls.PublicKey]Imported{}
	for _, key := range b.config.Keys {
		b.config.ImportedByKey[key] = export
	}
}

func didSign(out Output, statement beacon.Statement) bool {
	return slices.ContainsFunc(actions[Sign](out), func(s Sign) bool { return s.Statement == statement })
}

func didForward(out Output, statement beacon.Statement) bool {
	return slices.ContainsFunc(actions[Forward](out), func(f Forward) bool { return f.Certificate.Statement == statement })
}

// finalizeAlone has the node finalize a block whose notarization nobody else has seen.
func (b *bench) finalizeAlone() (x, rival *beacon.Block) {
	x, rival = b.opener(b.genesis, 1), b.opener(b.genesis, 2, ranked(2))
	b.vote(certificate(notarize(b.genesis)))
	b.wantSigned(b.receive(x), notarize(x))
	b.wantSigned(b.vote(signed(notarize(x), 0, 1, 2, 4)), finalize(x))
	return x, rival
}

// startInStall starts the node beside three others, who are a quorum only with it, and are still in the round of a block.
func (b *bench) startInStall(block *beacon.Block, ancestors ...*beacon.Block) Output {
	b.nowMs = b.config.Clock.StartMs(20)
	b.restart()
	for _, fetched := range slices.Concat(ancestors, []*beacon.Block{block}) {
		b.offer(fetched, Fetched)
	}
	b.step(Surveyed{})
	b.hearTimeServers()
	return over(20, 20+3*16, func(slot beacon.Slot) Output {
		out, signers := b.at(slot), []int{1, 2, 3}
		if didSign(out, here(block.Header.Position, slot)) {
			signers = append(signers, 0)
		}
		return Output{Then: slices.Concat(out.Then, b.vote(signed(here(block.Header.Position, slot), signers...)).Then)}
	})
}

func TestAWipedValidatorDoesNotNotarizeAgainstItsFinalize(t *testing.T) {
	for name, wiped := range map[string]bool{"control": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			x, rival := b.finalizeAlone()
			if wiped {
				b.wipe()
			}
			switch out := b.startInStall(rival); {
			case didSign(out, notarize(rival)):
				t.Errorf("it signed %s after %s, which is slashable", notarize(rival), finalize(x))
			case !didForward(out, notarize(x)):
				t.Error("it neither votes nor passes on the notarization, so the round is jammed")
			}
		})
	}
}

// The record is what `validator export` makes of that finalize. The old machine is then switched off.
func TestAnImportedRecordDoesNotJamTheRoundInWhichItFinalized(t *testing.T) {
	for name, imported := range map[string]bool{"control": false, "imported": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			x, _ := b.finalizeAlone()
			if imported {
				b.importInto(b.safety.Export())
			}
			if out := b.startInStall(x); !didSign(out, notarize(x)) && !didForward(out, notarize(x)) {
				t.Error("in three epochs it neither voted nor passed on the notarization, so the round is jammed")
			}
		})
	}
}

// The export is of round 1. A second home imports it, goes on until it alone sees a round's notarization, and is lost.
// A third imports it too, and cannot tell that it is not the first.
func TestAnExportThatIsImportedAgainNeverNotarizesAgainstAFinalize(t *testing.T) {
	for stalled := beacon.Round(1); stalled <= 5; stalled++ {
		b := newBenchOfVersion3(t)
		export := Safety{Position: beacon.Position{Round: 1}}.Export()
		b.importInto(export)
		b.nowMs = genesisMs - 2*slotMs
		b.restart()
		b.step(Surveyed{})
		b.at(1)
		b.vote(certificate(here(beacon.Position{}, 1))) // It resumes in round 0, so its start bars no finalize that the export allows.
		chain := []*beacon.Block{b.genesis}
		for round := range stalled {
			b.vote(certificate(notarize(chain[round])))
			chain = append(chain, b.opener(chain[round], beacon.Slot(round+1)))
			b.receive(chain[round+1])
		}
		x, rival := chain[stalled], b.opener(chain[stalled-1], beacon.Slot(stalled+1), ranked(2))
		last := b.vote(signed(notarize(x), 0, 1, 2, 4))

		b.importInto(export)
		switch voted := didSign(b.startInStall(rival, chain[1:stalled]...), notarize(rival)); {
		case voted && didSign(last, finalize(x)):
			t.Errorf("it signed %s after %s, which is slashable", notarize(rival), finalize(x))
		case !voted && stalled <= 2:
			t.Errorf("it does not vote in round %d, where a chain that needs it would stall", stalled)
		case !voted && (!b.core.Status().Abstaining || !didSign(last, finalize(x))):
			t.Errorf("in round %d it abstains without cause, or without a word", stalled)
		}
	}
}

// Those that say here may be stake that has slept since the export, and one attacker, while an earlier importer went on with the rest.
func TestAnImportedThirdOfTheStakeSitsOutEvenTheRoundOfItsExport(t *testing.T) {
	for sixths, votes := range map[int]bool{1: true, 2: false} {
		b := newBenchOfVersion3(t)
		b.config.Keys = []bls.PublicKey{{0}, {5}}[:sixths]
		b.importInto(Safety{Position: beacon.Position{Round: 1}}.Export())
		x := b.opener(b.genesis, 1)
		if voted := didSign(b.startInStall(x), notarize(x)); voted != votes {
			t.Errorf("with %d sixths it votes: %t", sixths, voted)
		}
		if status := b.core.Status(); (status.Abstaining || status.Unplaced) == votes {
			t.Errorf("with %d sixths it asks for its operator: %t", sixths, votes)
		}
	}
}

func TestAnImportedKeyFinalizesNothingInTheFirstRoundOfTheNextEra(t *testing.T) {
	export := Safety{Position: beacon.Position{Era: 3, Round: 9}}.Export()
	for position, want := range map[beacon.Position]bool{{Era: 4}: true, {Era: 4, Round: 1}: false, {Era: 5}: false} {
		if export.bars(beacon.Finalize, position) != want || export.bars(beacon.Notarize, position) {
			t.Errorf("at %s it should be barred from no notarize, and from a finalize: %t", position, want)
		}
	}
}

func TestReplayedVotesDoNotLeadASlowClockToFinalizeAgainstItsNotarize(t *testing.T) {
	for name, slowBy := range map[string]beacon.Slot{"control": 0, "slow": hourSlots} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			chain := []*beacon.Block{b.genesis}
			for slot := beacon.Slot(10); slot < 30; slot++ {
				chain = append(chain, b.opener(chain[len(chain)-1], slot))
			}
			last, x := chain[len(chain)-2], chain[len(chain)-1]
			rival := b.opener(last, x.Header.Slot, ranked(2))
			for _, block := range chain[1 : len(chain)-1] {
				b.receive(block)
				b.vote(certificate(notarize(block)))
			}
			b.receive(rival)
			if b.at(x.Header.Slot + 4); !slices.Contains(b.safety.Notarized, rival.Header.Ref()) {
				t.Fatal("it has not notarized the rival")
			}
			b.wantSigned(b.vote(certificate(notarize(x))))

			// An hour later it starts without its chain data, and its peers show it all that again, at the pace of the time.
			b.wipe()
			offset := hourSlots - slowBy
			b.nowMs = b.config.Clock.StartMs(8 + offset)
			b.restart()
			b.step(Surveyed{})
			for _, block := range chain[1:] {
				out := b.atTurn((block.Header.Slot + offset).FirstTurn() + pacemaker.WindowTurns)
				out.Then = slices.Concat(out.Then, b.offer(block, Fetched).Then, b.vote(certificate(notarize(block))).Then)
				if didSign(out, finalize(x)) {
					t.Errorf("it signed %s after %s, which is slashable", finalize(x), notarize(rival))
				}
			}
		})
	}
}

// The whole home is lost, and the keys come from a backup. In the control the others are on the same block.
func TestKeysWithNoRecordDoNotNotarizeAgainstTheirFinalize(t *testing.T) {
	for name, seen := range map[string]bool{"control": true, "unseen": false} {
		t.Run(name, func(t *testing.T) {
			b := newBenchOfVersion3(t)
			x, theirs := b.finalizeAlone()
			b.config.Unrecorded = b.config.Keys
			if b.safety = (Safety{}); seen {
				theirs = x
			}
			if out := b.startInStall(theirs); theirs != x && didSign(out, notarize(theirs)) {
				t.Errorf("it signed %s after %s, which is slashable", notarize(theirs), finalize(x))
			}
			if !b.core.Status().Abstaining {
				t.Error("it does not say that it abstains")
			}
			next := b.opener(theirs, b.core.slot+1)
			if out := b.receive(next); !didSign(out, notarize(next)) {
				t.Error("it does not vote in the next round")
			}
		})
	}
}

// Those that it finds after a blackout may be stake that slept. With its word they would pass for the network.
func TestKeysWithNoRecordSayHereOnlyWhereAThirdOfTheOthersHave(t *testing.T) {
	for name, recorded := range map[string]bool{"control": true, "no record": false} {
		t.Run(name, func(t *testing.T) {
			b := newBenchOfVersion3(t)
			x := b.opener(b.genesis, 1)
			if !recorded {
				b.config.Unrecorded = b.config.Keys
			}
			b.nowMs = b.config.Clock.StartMs(20)
			b.restart()
			b.offer(x, Fetched)
			b.step(Surveyed{})
			b.hearTimeServers()
			for slot := beacon.Slot(21); slot < 40; slot++ {
				if didSign(b.at(slot), here(x.Header.Position, slot)) != recorded {
					t.Fatalf("in slot %d it should say here: %t", slot, recorded)
				}
				b.vote(signed(here(x.Header.Position, slot), 1))
			}
			if status := b.core.Status(); status.Unplaced == recorded || status.Abstaining {
				t.Errorf("it says that it is unplaced: %t, and that it abstains: %t", status.Unplaced, status.Abstaining)
			}
			b.vote(signed(here(x.Header.Position, 39), 1, 2, 3))
			if !didSign(b.at(40), here(x.Header.Position, 40)) || b.core.Status().Unplaced {
				t.Error("it does not join a third of the others")
			}
		})
	}
}

// The chain may be long under way, though the one other that the node hears has slept since the genesis block.
// In a late launch the key was made in this home, or has been adopted.
func TestAtTheGenesisBlockTooAKeyWithNoRecordSaysHereOnlyWhereAThirdOfTheOthersHave(t *testing.T) {
	for name, recorded := range map[string]bool{"a late launch": true, "no record": false} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			if b.nowMs = b.config.Clock.StartMs(1000); !recorded {
				b.config.Unrecorded = b.config.Keys
			}
			b.safety = Safety{}
			b.restart()
			b.step(Surveyed{})
			b.hearTimeServers()
			for slot := beacon.Slot(1001); slot < 1020; slot++ {
				if didSign(b.at(slot), here(beacon.Position{}, slot)) != recorded {
					t.Fatalf("in slot %d, having heard under a third, it should say here: %t", slot, recorded)
				}
				b.vote(signed(here(beacon.Position{}, slot), 1))
			}
			if status := b.core.Status(); status.Unplaced == recorded || status.Unplaced != (status.SittingOut > 0) {
				t.Errorf("it says that it is unplaced: %t, with %d keys", status.Unplaced, status.SittingOut)
			}
			b.vote(signed(here(beacon.Position{}, 1019), 1, 2, 3))
			if !didSign(b.at(1021), here(beacon.Position{}, 1021)) { // A here in slot 1020 would be a waiver.
				t.Error("it does not join a third of the others")
			}
		})
	}
}

// The clock may be slow, and the key may have signed at the true launch.
func TestAKeyWithNoRecordWhoseNodeStartedBeforeGenesisWaitsForAThirdOfTheOthers(t *testing.T) {
	b := newBench(t)
	b.config.Unrecorded, b.safety, b.nowMs = b.config.Keys, Safety{}, b.config.Clock.GenesisMs-3*slotMs
	b.restart()
	b.step(Surveyed{})
	if out := over(0, 40, b.at); len(actions[Sign](out))+len(actions[Propose](out)) > 0 || !b.core.Status().Unplaced {
		t.Error("it signs on the word of its clock, or does not say why not")
	}
	if !didSign(b.hearOthers(41), here(beacon.Position{}, 41)) { // A here in slot 40 would be a waiver.
		t.Error("it is silent")
	}
}

func TestOnlyAKeyOfTheSetThatHasNoRecordKeepsANodeOutOfAStalledRound(t *testing.T) {
	for name, unrecorded := range map[string][]bls.PublicKey{"all have records": nil, "one outside the set has none": {{99}}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.config.Keys, b.config.Unrecorded = append(b.config.Keys, bls.PublicKey{99}), unrecorded
			x := b.opener(b.genesis, 1)
			if !didSign(b.startInStall(x), notarize(x)) {
				t.Error("it does not vote")
			}
		})
	}
}

func TestAKeyWithNoRecordSitsOutAStalledRoundAlone(t *testing.T) {
	b, copied := newBenchOfVersion3(t), []bls.PublicKey{{5}}
	b.config.Keys, b.config.Unrecorded = append(b.config.Keys, copied...), copied
	x := b.opener(b.genesis, 1)
	out := b.startInStall(x)
	if !didSign(out, notarize(x)) || b.core.Status().SittingOut != 1 || !slices.Equal(b.core.config.Unrecorded, copied) {
		t.Fatalf("the node should vote, while one key sits out and gets no record: %+v", b.core.Status())
	}
	for i, sign := range actions[Sign](out) {
		if (i == 0 || sign.Statement.Kind != beacon.Here) && !slices.Equal(sign.Except, copied) { // The first is cast alone.
			t.Errorf("the key signs %s", sign.Statement)
		}
	}
	if b.core.mayPropose(copied[0], b.core.slot) || !b.core.mayPropose(b.config.Keys[0], b.core.slot) {
		t.Error("only the key that has a record should propose")
	}
	next := b.opener(x, b.core.slot+1)
	out = b.receive(next)
	if !didSign(out, notarize(next)) || len(actions[Sign](out)[0].Except)+len(out.Save.Unrecorded) > 0 {
		t.Error("the key does not vote in the next round, or gets no record by that")
	}
}

// The disk is put back to an old image, signing record and all. It is then that of a node which was off since the image,
// so nothing can keep it from signing twice.
func TestAnOldCopyOfAWholeHomeSignsTwiceAndLosesItsSeatButNoStake(t *testing.T) {
	b := newBenchOfVersion3(t)
	b.vote(certificate(notarize(b.genesis)))
	old := b.safety
	x, rival := b.finalizeAlone()
	b.config.Record, b.safety = old, old
	if !didSign(b.startInStall(rival), notarize(rival)) {
		t.Fatal("it does not vote, so a node that was only off would not either")
	}
	genesis := &network.Beacon{Rules: network.DefaultRules()}
	genesis.FirstVersion = ledger.Version3.Number()
	for i := range 10 {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{byte(i)}, Stake: 1000})
	}
	signers := beacon.NewBitmap(10, 0)
	votes := []beacon.Vote{{Statement: finalize(x), Signers: signers}, {Statement: notarize(rival), Signers: signers}}
	block := &beacon.Block{Body: beacon.Body{Evidence: []beacon.Evidence{{Votes: votes}}}}
	state := must(registry.Rules{Rules: genesis.Rules}.Apply(must(registry.Genesis(genesis)), beacon.Ref{}, block))
	if v, _ := state.Validator(bls.PublicKey{}); v.Stage != registry.Exiting || v.Stake-v.Forfeit() != 1000 {
		t.Errorf("with a tenth of the stake, it is left with %+v", v)
	}
}

// The node alone saw the finalization that closed era 0, and has signed in era 1. The others are no quorum without it.
func TestAWipedValidatorPassesOnTheFinalizationThatClosedAnEra(t *testing.T) {
	for name, wiped := range map[string]bool{"control": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			var chain []*beacon.Block
			first := b.checkpoint
			b.onMade = func(block *beacon.Block) { chain = append(chain, block) }
			boundary, later := b.pastBoundary()
			b.vote(certificate(finalize(later)))
			b.safety = Safety{Position: beacon.Position{Era: 1}, Highest: []beacon.Vote{*certificate(finalize(later))}}
			if wiped {
				b.wipe()
				b.checkpoint = first
			}
			b.nowMs = b.config.Clock.StartMs(70)
			b.restart()
			for _, block := range chain {
				b.offer(block, Fetched)
			}
			if out := over(70, 73, b.at); !didForward(out, finalize(later)) || b.checkpoint.Header != boundary.Header {
				t.Errorf("it is at %s and keeps that finalization to itself, so the era never ends", b.core.Status().Position)
			}
		})
	}
}

// Its here would help to certify a round that is long over, and a node with no record would then vote again in those that followed.
func TestAKeyThatHasSignedInALaterEraSaysNoHereInThisOne(t *testing.T) {
	later := beacon.Position{Era: 1, Round: 3}
	record := Safety{Position: later.NextRound(), Highest: []beacon.Vote{*certificate(beacon.Statement{Kind: beacon.Notarize, Position: later, Slot: 9})}}
	for name, keep := range map[string]func(*bench){
		"control":  func(*bench) {},
		"record":   func(b *bench) { b.config.Record = record },
		"imported": func(b *bench) { b.importInto(record.Export()) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			x := b.opener(b.genesis, 1)
			keep(b)
			said := slices.ContainsFunc(actions[Sign](b.startInStall(x)), func(s Sign) bool { return s.Statement.Kind == beacon.Here })
			if said != (name == "control") {
				t.Errorf("it said here in era 0: %t", said)
			}
		})
	}
}
