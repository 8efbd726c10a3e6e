package revisions

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The head is at 1,000, and a day of work is 500.
const headWork, dayOfWork = 1000, 500

func planned(threshold ledger.Work) *network.File {
	return networktest.Sign(&network.File{Handoff: &network.Handoff{Beacon: networktest.Beacon(1, 1), Threshold: threshold}})
}

func after(file *network.File, threshold ledger.Work, changes ...func(*network.File)) *network.File {
	next := file.Next()
	next.Handoff.Threshold = threshold
	for _, change := range changes {
		change(next)
	}
	return networktest.SignedBy(next, 0, 1)
}

func caughtUp() Standing {
	return Standing{ServesMinedHead: true, HearsQuorum: true, HasNotice: func(threshold ledger.Work) bool { return threshold > headWork+dayOfWork }}
}

// rollOf has one validator of equal stake on each file.
func rollOf(files ...*network.File) *rollcall.Roll {
	var answers []rollcall.Answer
	for _, file := range files {
		answers = append(answers, rollcall.Answer{Stake: 500, Settings: file.Handoff.Digest()})
	}
	return rollcall.Take(0, 0, answers)
}

func keeping(t *testing.T, installed *network.File, kept ...*network.File) *Store {
	t.Helper()
	var revisions []*network.Revision
	for _, file := range kept {
		revisions = append(revisions, file.Revision())
	}
	return open(t, home.Home(t.TempDir()), installed.Revision(), revisions...)
}

// wantFollowed wants the last file followed if whyNot is empty.
func wantFollowed(t *testing.T, node Standing, whyNot string, installed *network.File, kept ...*network.File) {
	t.Helper()
	name, err := keeping(t, installed, kept...).ToFollow(node)
	if whyNot == "" && name != kept[len(kept)-1].Revision().Name() || whyNot != "" && (name != "" || err == nil || !strings.Contains(err.Error(), whyNot)) {
		t.Errorf("it follows %q, because %v; want %q", name, err, whyNot)
	}
}

func TestAPlanIsFollowedIfItPutsTheDayOffOrGivesADaysNotice(t *testing.T) {
	const short = "too little notice"
	for _, c := range []struct {
		from, to ledger.Work
		whyNot   string
	}{
		{0, 1501, ""}, {0, 1500, short}, {0, 900, short}, {0, 0, ""},
		{9000, 1501, ""}, {9000, 1500, short}, {1100, 1099, short},
		{1001, 1002, ""}, {1001, 1001, ""}, {1001, 0, ""},
	} {
		installed := planned(c.from)
		next := after(installed, c.to)
		wantFollowed(t, caughtUp(), c.whyNot, installed, next)

		lagging, alone := caughtUp(), caughtUp()
		lagging.ServesMinedHead, alone.HearsQuorum = false, false
		wantFollowed(t, lagging, "not caught up", installed, next)
		wantFollowed(t, alone, "two thirds", installed, next)
	}
}

func TestAFileThatChangesMoreThanThePlanIsLeftToTheOperatorAndSoIsEveryLaterOne(t *testing.T) {
	const more = "more than the plan"
	installed := planned(0)
	for name, c := range map[string]struct {
		change func(*network.File)
		whyNot string
	}{
		"signers":   {func(f *network.File) { f.Signers = networktest.Signers(1, 1) }, more},
		"genesis":   {func(f *network.File) { f.Handoff.Beacon = networktest.Beacon(2, 1) }, more},
		"old rules": {func(f *network.File) { f.Handoff = nil }, more},
		"deserted":  {func(f *network.File) { f.Handoff.Deserted = true }, more},
		"currency":  {func(f *network.File) { f.Currency = &network.Currency{} }, more},
		"servers":   {func(f *network.File) { f.TimeServers = []string{"time.example"} }, more},
		"lifetime":  {func(f *network.File) { f.CheckpointLifetimeMs = 1 }, more},
		"pin":       {func(f *network.File) { f.Handoff.TerminalHash = wire.Hash{1} }, "pins"},
		"number":    {func(f *network.File) { f.Sequence = math.MaxUint64 - 1 }, "its number"},
	} {
		t.Run(name, func(t *testing.T) {
			manual := after(installed, 0, c.change)
			wantFollowed(t, caughtUp(), c.whyNot, installed, manual)
			wantFollowed(t, caughtUp(), c.whyNot, installed, manual, after(installed, 9000, func(f *network.File) { f.Sequence = manual.Sequence + 1 }))
		})
	}

	pinned := after(installed, 0, func(f *network.File) { f.Handoff.TerminalHash = wire.Hash{1} })
	wantFollowed(t, caughtUp(), "pins", pinned, after(pinned, 0, func(f *network.File) { f.Handoff.TerminalHash = wire.Hash{} }))
	upgraded := networktest.Sign(&network.File{Handoff: &network.Handoff{}})
	wantFollowed(t, caughtUp(), "no beacon genesis", upgraded, after(upgraded, 9000))
	day := planned(2000)
	wantFollowed(t, caughtUp(), "not made from", day, after(day, 0, func(f *network.File) { f.EarlierPlans = nil }))
}

func TestNoFileIsFollowedWhileItHasATwinOrANewerOneIsUnread(t *testing.T) {
	installed := planned(0)
	a, b := after(installed, 8000), after(installed, 9000)
	wantFollowed(t, caughtUp(), "twin", installed, a, b)
	wantFollowed(t, caughtUp(), "", installed, a, b, after(b, 9000))

	s, unread := keeping(t, installed, a), after(a, 0).Revision()
	s.NoteUnread(unread.Notice())
	if name, err := s.ToFollow(caughtUp()); name != "" || err == nil {
		t.Errorf("it follows %q, because %v", name, err)
	}
	if err := s.Keep(unread); err != nil {
		t.Fatal(err)
	}
	if name, err := s.ToFollow(caughtUp()); name != unread.Name() {
		t.Errorf("once that is read, it follows %q, because %v", name, err)
	}
}

func TestPastItsTerminalBlockANodeFollowsOnlyAPostponementThatIsPrompt(t *testing.T) {
	const ended = "mining has ended"
	installed, node := planned(headWork), caughtUp()
	off := after(installed, 0)
	node.ServesMinedHead, node.AtTerminal, node.SinceTerminal = false, true, lateByMax
	wantFollowed(t, node, "", installed, off)
	wantFollowed(t, node, ended, installed, after(installed, 900))
	node.SinceTerminal, node.Roll = time.Hour, rollOf(off, installed)
	wantFollowed(t, node, ended, installed, off)
	node.Roll = rollOf(off, off, installed)
	wantFollowed(t, node, ended, installed, off)
}

func TestAPlanIsARivalOnceOverAThirdOfTheStakeHasStoppedMiningByIt(t *testing.T) {
	none := planned(0)
	first := after(none, 2000)
	second := after(first, 2001)
	off := after(second, 0)
	deserted := after(off, 0, func(f *network.File) { f.Handoff.Deserted = true })
	for name, c := range map[string]struct {
		installed   *network.File
		withEarlier bool
		roll        *rollcall.Roll
		want        ledger.Work
	}{
		"no roll, and later files": {none, true, nil, 2000},
		"no roll, and none later":  {off, true, nil, 0},
		"exactly a third":          {none, true, rollOf(first, none, none), 0},
		"more, with later files":   {none, false, rollOf(first, first, none, none, none), 2000},
		"more, between two plans":  {none, false, rollOf(first, second, none, none, none), 2001},
		"its own":                  {first, true, rollOf(first), 0},
		"an earlier plan":          {off, true, rollOf(first, off), 2000},
		"one that it has given up": {off, false, rollOf(first, off), 0},
		"deserters'":               {deserted, true, rollOf(first), 0},
	} {
		if got := keeping(t, c.installed, first, second, off).RivalRule(c.roll, c.withEarlier).Threshold; got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestNoPlanIsFollowedWhileAnEarlierGenesisCouldHandOff(t *testing.T) {
	none, node := planned(0), caughtUp()
	s := keeping(t, none, after(none, headWork+2*dayOfWork))
	if name, err := s.ToFollow(node); name == "" {
		t.Fatal(err)
	}
	node.LacksConsent = errors.New("a quorum stays")
	if name, err := s.ToFollow(node); name != "" || !errors.Is(err, node.LacksConsent) {
		t.Errorf("it follows %q: %v", name, err)
	}
}
