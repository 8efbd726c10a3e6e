package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A node proposes nothing in any case until a round can be opened, and then only if one of its ranks has a window.
// So here it has the certificate and every rank, and each case ends with the proposal that was being held back.
func TestWhatHoldsAProposerBackDoesSoThoughItsRoundCanBeOpened(t *testing.T) {
	const started, released = 10, 40
	alone := func(b *bench) Output { return over(started, released, b.at) }
	for name, c := range map[string]struct {
		rules     ledger.Version
		before    func(b *bench)
		meanwhile func(b *bench) Output
	}{
		"a clock that nobody has confirmed": {ledger.NewestVersion, func(*bench) {}, alone},
		"a clock that only fetched history agrees with": {ledger.NewestVersion, func(*bench) {}, func(b *bench) Output {
			x := b.genesis
			return over(started+2, released, func(slot beacon.Slot) Output {
				x = b.opener(x, slot)
				out := b.at(slot)
				out.Then = append(append(out.Then, b.offer(x, Fetched).Then...), b.atTurn(slot.FirstTurn()+pacemaker.WindowTurns).Then...)
				return out
			})
		}},
		"probation": {
			ledger.Version3, // Under which a second copy of a key is slashed.
			func(b *bench) { b.config.OnProbation = b.config.Keys },
			func(b *bench) Output { return over(started, released, b.hearOthers) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchUnder(t, c.rules, [validators]ledger.Amount{10, 10, 10, 10, 10, 10})
			b.at(started)
			b.hostAll()
			b.config.Keys = b.core.config.Keys
			c.before(b)
			b.restart()
			b.step(Surveyed{})
			b.vote(certificate(notarize(b.genesis)))
			if proposals := actions[Propose](c.meanwhile(b)); len(proposals) > 0 {
				t.Fatalf("it proposed in slot %d", proposals[0].Slot)
			}
			b.step(ProbationEnded{Keys: b.config.Keys})
			b.vote(certificate(b.core.head.opening()))
			if len(actions[Propose](over(released, released+20, b.hearOthers))) == 0 {
				t.Error("nor does it propose afterwards, so this shows nothing")
			}
		})
	}
}
