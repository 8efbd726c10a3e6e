package revisions

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// follows does what the engine does with a new file, and reports whether it was installed.
func follows(t *testing.T, s *Store, node Standing, file *network.File) bool {
	t.Helper()
	revision := file.Revision()
	if err := s.Keep(revision); err != nil {
		t.Fatal(err)
	}
	name, _ := s.ToFollow(node)
	if name == "" {
		return false
	}
	if err := s.NoteFollowing(name, node); err != nil {
		t.Fatal(err)
	}
	if err := s.SetInstalled(revision); err != nil {
		t.Fatal(err)
	}
	return true
}

func restarted(t *testing.T, s *Store) *Store { return open(t, s.dir, s.Installed()) }

func atTerminalFor(rest time.Duration) Standing {
	node := caughtUp()
	node.ServesMinedHead, node.AtTerminal, node.SinceTerminal = false, true, rest
	return node
}

// Each file allows one more block, and comes as late as it may. The thief's own miner never rests.
func TestARunOfLatePostponementsRestsTheMinersNoLongerThanOneMay(t *testing.T) {
	for name, c := range map[string]struct {
		node Standing
		want int
	}{
		"while it mines":      {caughtUp(), 40},
		"each at the last":    {atTerminalFor(lateByMax), 1},
		"each after a part":   {atTerminalFor(lateByMax / 4), 4},
		"on postdated blocks": {atTerminalFor(-time.Second), int(lateByMax / restMin)},
	} {
		file, followed := planned(headWork), 0
		for s := keeping(t, file); followed < 40; s = restarted(t, s) {
			if file = after(file, file.Handoff.Threshold+1); !follows(t, s, c.node, file) {
				break
			}
			followed++
		}
		if followed != c.want {
			t.Errorf("%s: it followed %d files, and not %d", name, followed, c.want)
		}
	}
}

func TestAFileThatIsInstalledByHandAllowsALatePostponementAgain(t *testing.T) {
	day := planned(headWork)
	s, late := keeping(t, day), after(day, headWork+1)
	byHand := after(late, headWork+2)
	if !follows(t, s, atTerminalFor(lateByMax), late) || s.SetInstalled(byHand.Revision()) != nil ||
		!follows(t, s, atTerminalFor(lateByMax), after(byHand, 0)) {
		t.Error("one of the three files was not installed")
	}
}

// Half the stake is left on the day's plan, and the node does not hear two thirds.
func TestARestartDoesNotMakeANodeForgetThePlanThatItLeftByItself(t *testing.T) {
	day := planned(2000)
	off := after(day, 0)
	byItself, byHand := keeping(t, day), keeping(t, day)
	if !follows(t, byItself, caughtUp(), off) || byHand.SetInstalled(off.Revision()) != nil {
		t.Fatal("the file was not installed")
	}
	for s, want := range map[*Store]ledger.Work{byItself: 2000, byHand: 0} {
		s = restarted(t, s)
		if before, since := s.RivalRule(nil, false), s.RivalRule(rollOf(day, off), false); before.Threshold != want || since.Threshold != want {
			t.Errorf("it heeds %d before its first roll and %d with it, and not %d", before.Threshold, since.Threshold, want)
		}
		if rule := s.RivalRule(rollOf(off, off, day), false); rule.Threshold != 0 {
			t.Errorf("it heeds a plan that only a third has: %v", rule)
		}
	}
}

// Two fifths of the stake follow a plan. The thief keeps that file from the rest, with others that have no plan.
func TestAThiefCannotHideAPlanThatAThirdOfTheStakeHas(t *testing.T) {
	none := planned(0)
	plan := after(none, 2000)
	var later []*network.File
	for last := plan; len(later) < keptMax-1; later = append(later, last) {
		last = after(last, 0)
	}
	split, few := rollOf(plan, plan, none, none, none), rollOf(plan, none, none)
	for name, kept := range map[string][]*network.File{
		"not hidden":                   {plan},
		"behind all that peers list":   later[:AnnouncedMax],
		"from a node that has no room": later,
	} {
		s := keeping(t, none, kept...)
		if rule := s.RivalRule(split, true); rule.Threshold == 0 || rule.Threshold > 2000 {
			t.Errorf("%s: its rival is %v", name, rule)
		}
		if rule := s.RivalRule(few, true); rule.Threshold != 0 {
			t.Errorf("%s: a third of the stake is a rival: %v", name, rule)
		}
		if rule := s.RivalRule(rollOf(none, &network.File{}), true); rule.Threshold != 0 {
			t.Errorf("%s: stake that was never heard is a rival: %v", name, rule)
		}
	}
	if rule := keeping(t, none, later[:2]...).RivalRule(split, true); rule.Threshold != 0 {
		t.Errorf("a file that is only on its way stops the node: %v", rule)
	}
}

// Of seven equal stakes, three took the call-off in time, two are stranded like this node, and two are dishonest.
func TestAPostponementThatDishonestStakeClaimsLetsNoPrivateForkUndoAPayment(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, thief := net.Node(chaintest.ThresholdAt(3)), net.Node(nil)
	paid := node.Mine(node.GenesisBlock(), net.Pay(0, net.Address(1), 1))
	terminal := chaintest.Last(node.Extend(ledger.KindWork, paid, 2))
	fork := thief.Extend(ledger.KindWork, thief.GenesisBlock(), 6)

	day := planned(headWork)
	off, stranded := after(day, 0), atTerminalFor(time.Hour)
	offer := func(roll ...*network.File) {
		if stranded.Roll = rollOf(roll...); follows(t, keeping(t, day), stranded, off) {
			if err := node.SetSettings(&network.Handoff{}); err != nil {
				t.Fatal(err)
			}
		}
		for _, block := range fork {
			_ = node.Import(block) // Those past the threshold are refused while it stands.
		}
	}
	offer(off, off, off, day, day, day, day)
	node.WantHead(terminal)
	offer(off, off, off, day, day, off, off)
	node.WantHead(terminal)
}
