package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// relaunchAt turns the node and network.json into those of a chain that follows the present one.
func (n *tillNode) relaunchAt(t *testing.T, height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	file, err := home.ReadNetwork("network.json")
	noErrors(t, err)
	file.Predecessors = append(file.Predecessors, network.Predecessor{ChainID: n.chainID, Block: ledger.Ref{Height: height}})
	file.Genesis.TimeMs++
	text, err := json.Marshal(file)
	noErrors(t, err)
	writeFile(t, "network.json", string(text))
	n.chainID, n.predecessors, n.paid, n.next = file.ChainID(), file.Predecessors, 0, applies
}

func TestAfterARelaunchOnlyWhatTheExportLacksIsPaid(t *testing.T) {
	for _, name := range []string{"INVOICE", "INVOICE --network network.json", "PLAIN --save a", "INVOICE --save a"} {
		isFile := strings.Contains(name, "--save")
		for outcome, c := range map[string]struct {
			fate       fate
			height     uint64
			exit, paid int
		}{
			"paid in the exported block": {applies, 10, 0, 0},
			"paid just after it":         {applies, 11, 0, 1},
			"rejected":                   {expires, 10, 0, 1},
			"not known":                  {unanswered, 10, exitNotKnown, 0},
			"only included":              {mined, 10, exitNotKnown, 0},
		} {
			t.Run(name+", "+outcome, func(t *testing.T) {
				node, lines := enterTill(t)
				node.height.Store(c.height)
				node.expect(c.fate)
				run(t, lines.Replace(name))
				if isFile && c.paid > 0 { // A file's transfer is never replaced.
					c.exit, c.paid = exitRejected, 0
				}
				for range 2 { // What the second chain pays must stand on the third.
					node.relaunchAt(t, 10)
					node.height.Store(1)
					for range 2 {
						if said, exit := run(t, lines.Replace(name)); exit != c.exit || node.expect(applies) != c.paid {
							t.Fatalf("exit code %d with %d paid: %s", exit, node.expect(applies), said)
						} else if exit == exitNotKnown && !strings.Contains(said, "--old-node") {
							t.Fatalf("it does not say how to go on: %s", said)
						}
					}
					c.paid = 0
				}
			})
		}
	}
}

func TestANameThatAPredecessorPaidTakesNoOtherAmountAndNoNewSignature(t *testing.T) {
	node, lines := enterTill(t)
	succeed(t, lines.Replace("INVOICE"))
	node.relaunchAt(t, 10)
	refuse(t, lines.Replace("INVOICE --amount 6"), "another payment, of 5")
	for _, line := range []string{"INVOICE OFFLINE --save a", "pay --save a"} {
		if said := succeed(t, lines.Replace(line)); !strings.Contains(said, "paid before") || node.expect(applies) != 0 {
			t.Errorf("%s: with %d paid it said: %s", line, node.expect(applies), said)
		}
	}
}

func TestAnEarlierReleasesWordThatItPaidIsNoVerdictAfterARelaunch(t *testing.T) {
	node, lines := enterTill(t)
	succeed(t, lines.Replace("INVOICE --payments kept"))
	marks, _ := filepath.Glob("kept/shown/*.paid")
	noErrors(t, os.Truncate(marks[0], 0))
	node.relaunchAt(t, 10)
	leaveOpen(t, lines.Replace("INVOICE --payments kept"), "--old-node")
}

func TestARequestFromBeforeARelaunchIsLookedUpAndNeverPaid(t *testing.T) {
	for _, flags := range []string{"", " --save a", " --network network.json"} {
		for fate, want := range map[fate]struct {
			exit int
			said string
		}{applies: {0, "paid before"}, unanswered: {exitNotKnown, "--old-node"}, expires: {1, "ask the payee for another"}} {
			t.Run(want.said+flags, func(t *testing.T) {
				node, lines := enterTill(t)
				node.expect(fate)
				run(t, lines.Replace("REQUEST"))
				node.relaunchAt(t, 10)
				if said, exit := run(t, lines.Replace("REQUEST")+flags); exit != want.exit || !strings.Contains(said, want.said) || node.expect(applies) != 0 {
					t.Errorf("exit code %d with %d paid: %s", exit, node.expect(applies), said)
				}
			})
		}
	}
}
