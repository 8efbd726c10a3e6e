package rollcall

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var (
	old, day, unknown = wire.Hash{1}, wire.Hash{2}, wire.Hash{3}
	files             = Files{Kept: []File{{Name: "1-legacy"}, {Name: "3-old", Settings: old}, dayFile}, Wanted: dayFile}
	dayFile           = File{Name: "4-day", Settings: day}
	alice, bob        = ledger.Address{1}, ledger.Address{2}
)

func TestTheStakeIsAddedUpByFileReleaseAndOwner(t *testing.T) {
	v1, v2 := []byte("v1"), []byte("v2")
	call := Take(7, 1, []Answer{
		{Owner: alice, Stake: 40, Settings: day, Release: v2, Voting: true},
		{Owner: alice, Stake: 5, Settings: day, Release: v2},
		{Owner: bob, Stake: 15, Settings: old, Release: v1, Contact: []byte("bob@example.org"), Voting: true},
		{Owner: bob, Stake: 15, Settings: old, Release: v1, Contact: []byte("bob@example.org"), Voting: true},
		{Owner: bob, Stake: 14, Settings: unknown, Release: v2, Voting: true},
		{Owner: bob, Stake: 11},
	}).Tally(files)
	if call.WantedFile != "4-day" || call.TotalStake != 100 || call.ReadyStake != 40 || call.Validators != 6 {
		t.Errorf("%+v", call)
	}
	share := func(name string, validators int, stake, ready ledger.Amount) rest.RollShare {
		return rest.RollShare{Name: name, Validators: validators, Stake: stake, ReadyStake: ready}
	}
	for _, list := range [][2][]rest.RollShare{
		{call.ByFile, {share("4-day", 2, 45, 40), share("3-old", 2, 30, 0), share(unknown.String(), 1, 14, 0), share("", 1, 11, 0)}},
		{call.ByRelease, {share("v2", 3, 59, 40), share("v1", 2, 30, 0), share("", 1, 11, 0)}},
		{call.ByOwner, {share(bob.String(), 4, 55, 0), share(alice.String(), 2, 45, 40)}},
	} {
		if !slices.Equal(list[0], list[1]) {
			t.Errorf("got %+v, want %+v", list[0], list[1])
		}
	}
	largest := rest.RollGroup{Owner: bob, Validators: 2, Stake: 30, Settings: old, File: "3-old", Release: "v1", Contact: "bob@example.org"}
	if len(call.Laggards) != 4 || call.Laggards[0] != largest || !call.Laggards[3].Absent {
		t.Errorf("the laggards are %+v", call.Laggards)
	}
}

func TestNobodyIsAbsentWhileNoVotesAreHeard(t *testing.T) {
	call := Take(7, 0, []Answer{{Stake: 3, Settings: day}, {Stake: 1}}).Tally(files)
	if call.VotesHeard || call.ReadyStake != 3 || len(call.Laggards) != 1 || call.Laggards[0].Absent {
		t.Errorf("%+v", call)
	}
}

func TestAStrangersTextStaysOnOneLine(t *testing.T) {
	text := []byte("Zoë\n\t\x1b[2J\u202e\u2028\xff <b>")
	if group := Take(7, 0, []Answer{{Release: text, Contact: text}}).Groups[0]; group.Contact != "Zoë???[2J??? <b>" || group.Release != group.Contact {
		t.Errorf("%+v", group)
	}
}

func TestStakeIsNotCreditedWithAFileThatOnlyHasItsHandoffSettings(t *testing.T) {
	before, after := File{"4-day", day, "0000000a"}, File{"5-signers", day, "0000000b"}
	call := Take(7, 0, []Answer{
		{Stake: 8, Settings: day, Release: WithVariant("v1", before.Variant)},
		{Stake: 4, Settings: day, Release: WithVariant("", after.Variant)},
		{Stake: 2, Settings: day, Release: []byte("v1")}, // An earlier release.
		{Stake: 1, Settings: day, Release: WithVariant("v1", "0000000c")},
	}).Tally(Files{Kept: []File{before, after}, Wanted: after})
	var names []string
	for _, share := range call.ByFile {
		names = append(names, share.Name)
	}
	if want := []string{"4-day", "5-signers", "4-day or later", day.String()}; call.ReadyStake != 4 || !slices.Equal(names, want) {
		t.Errorf("%d of the stake is ready, and the files are %q", call.ReadyStake, names)
	}
	if releases := call.ByRelease; len(releases) != 2 || releases[0].Name != "v1" || releases[1].Name != "" {
		t.Errorf("the releases are %+v", releases)
	}
}
