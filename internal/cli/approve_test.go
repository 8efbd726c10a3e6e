package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// board is a treasury of two of three officers, who each have a payments folder.
type board struct {
	t    *testing.T
	node *tillNode
}

func enterBoard(t *testing.T) board {
	node, _ := enterTill(t)
	var keys []string
	for _, officer := range []string{"ana", "ben", "cai"} {
		keys = append(keys, succeed(t, "keys new "+officer+".key"))
	}
	succeed(t, "grant found board.json --threshold 2 --keys "+strings.Join(keys, ","))
	return board{t, node}
}

// propose takes flags in which SHOP and OTHER are two payees, and FIRST and SECOND two references.
func (b board) propose(officer, file, flags string) (said string, code int) {
	flags = strings.NewReplacer("SHOP", ledger.Address{1}.String(), "OTHER", ledger.Address{2}.String(),
		"FIRST", strings.Repeat("1", 32), "SECOND", strings.Repeat("2", 32)).Replace(flags)
	return run(b.t, fmt.Sprintf("pay --under board.json --key %s.key --payments %[1]s --save %s --sign-only --network network.json %s", officer, file, flags))
}

func (b board) approve(officer, file string) (said string, code int) {
	proposal, err := readTransfer(file)
	noErrors(b.t, err)
	return run(b.t, fmt.Sprintf("approve %s --key %s.key --payments %[2]s --id %s", file, officer, proposal.ID(b.node.chainID)))
}

// pays has Ana propose and Ben approve, and both learn the outcome.
func (b board) pays(flags string) {
	b.t.Helper()
	if said, code := b.propose("ana", "first.json", flags); code != 0 {
		b.t.Fatal(said)
	} else if said, code = b.approve("ben", "first.json"); code != 0 {
		b.t.Fatal(said)
	}
	succeed(b.t, "pay --save first.json --payments ana")
	succeed(b.t, "pay --save first.json --payments ben")
}

func TestNoOfficerSignsTwiceForAPayeeAndReferenceInWhicheverStep(t *testing.T) {
	const alone, behind = "--to SHOP --amount 7 --reference FIRST", "--to OTHER --amount 1 --split SHOP=7 --reference FIRST"
	for name, c := range map[string]struct {
		first, second string
		isNew         bool
	}{
		"the same":               {alone, alone + " --memo again", false},
		"behind another step":    {alone, behind, false},
		"first paid behind one":  {behind, alone, false},
		"with another reference": {alone, strings.Replace(behind, "FIRST", "SECOND", 1), true},
		"to another payee":       {alone, "--to OTHER --amount 7 --reference FIRST", true},
	} {
		t.Run(name, func(t *testing.T) {
			b := enterBoard(t)
			b.pays(c.first)
			if said, code := b.propose("cai", "second.json", c.second); code != 0 {
				t.Fatal(said)
			}
			for _, officer := range []string{"ana", "ben"} {
				if said, code := b.approve(officer, "second.json"); (code == 0) != c.isNew || !c.isNew && !strings.Contains(said, "paid already") {
					t.Errorf("%s's approval had exit code %d: %s", officer, code, said)
				}
				for range 2 { // A refusal must leave nothing for a repeat to go on with.
					if said, code := b.propose(officer, officer+".json", c.second); (code == 0) != c.isNew {
						t.Errorf("%s's own proposal had exit code %d: %s", officer, code, said)
					}
				}
			}
			run(t, "pay --save second.json --payments cai --timeout 100ms")
			if paid := b.node.expect(applies); (paid == 2) != c.isNew {
				t.Errorf("%d payments were made", paid)
			}
		})
	}
}

func TestNoOfficerApprovesWhatWasPaidBeforeARelaunch(t *testing.T) {
	const invoice = "--to SHOP --amount 7 --reference FIRST"
	for height, isExported := range map[uint64]bool{10: true, 11: false} {
		t.Run(fmt.Sprint(height), func(t *testing.T) {
			b := enterBoard(t)
			b.node.height.Store(height)
			b.pays(invoice)
			b.node.relaunchAt(t, 10)
			if said, code := b.propose("cai", "second.json", invoice); code != 0 {
				t.Fatal(said)
			}
			if said, code := b.approve("ben", "second.json"); (code != 0) != isExported || isExported != strings.Contains(said, "paid already") {
				t.Errorf("the approval had exit code %d: %s", code, said)
			}
			// The proposer has filed a copy that lacks the approval.
			if said, code := b.propose("ana", "again.json", invoice); code != 0 || isExported != strings.Contains(said, "paid before") {
				t.Errorf("the first proposer's repeat had exit code %d: %s", code, said)
			}
		})
	}
}

func TestAnApproverIsToldWhoGetsTheMoneyOfAHold(t *testing.T) {
	owner, taker := ledger.Address{1}, ledger.Address{2}
	for kind, gainer := range map[ledger.StepKind]ledger.Address{ledger.StepCapture: taker, ledger.StepRelease: owner, ledger.StepReturn: owner} {
		said := describeStep(ledger.Step{Kind: kind, From: owner, To: taker, Amount: 5, Held: 5})
		if !strings.Contains(said, "to "+gainer.String()) || strings.Count(said, " to ") != 1 {
			t.Errorf("the money goes to %s, and it says: %s", gainer, said)
		}
	}
}

func TestNoPayeeOfAProposalGoesWithoutItsMark(t *testing.T) {
	b := enterBoard(t)
	flags := "--to OTHER --amount 1 --reference FIRST"
	for i := range 7 {
		flags += fmt.Sprintf(" --split %s=1", ledger.Address{3, byte(i)})
	}
	if said, code := b.propose("ana", "padded.json", flags+" --split SHOP=7"); code != exitFailed || !strings.Contains(said, "no room") {
		t.Errorf("the proposal had exit code %d: %s", code, said)
	}

	f, err := readGrantFile("board.json")
	file, unread := home.ReadNetwork("network.json")
	seed, unopened := home.ReadSecret("ana.key")
	noErrors(t, err, unread, unopened)
	cheat, order := client.KeyFromSeed(seed), client.Order{Reference: ledger.Reference{1}, UniqueReference: true}
	for i := range 9 {
		order.Steps = append(order.Steps, ledger.Step{Kind: ledger.StepPay, From: f.Owner, To: ledger.Address{3, byte(i)}, Amount: 1, Under: f.Grant})
	}
	padded, err := client.SignOffline(t.Context(), file, cheat, order.Marked(cheat.Address()))
	noErrors(t, err, saveTransfer("padded.json", padded))
	if said, code := b.approve("ben", "padded.json"); code != exitFailed || !strings.Contains(said, "no room") {
		t.Errorf("the approval had exit code %d: %s", code, said)
	}
}
