// Package rollcall adds up the validators' stake by network file, release and owner. It is pure. The consensus
// process, which hears the validators, calls [Take]. The engine, which keeps the files, calls [Roll.Tally].
package rollcall

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Answer is what is known of one validator. Its text is as a stranger sent it.
type Answer struct {
	Owner            ledger.Address
	Stake            ledger.Amount
	Settings         wire.Hash
	Release, Contact []byte
	Voting           bool
}

// Roll is the answers of a set, in groups that have no file yet. It is immutable.
type Roll struct {
	TakenAtMs  uint64           `json:"taken_at_ms"`
	Era        uint64           `json:"era"`
	VotesHeard bool             `json:"votes_heard"`
	Groups     []rest.RollGroup `json:"groups"`
	Heard      rest.Heard       `json:"heard,omitzero"`
	// Own picks the founders whose keys this node signs with, as Heard does those that it hears.
	Own wire.Bytes `json:"own,omitempty"`
}

// Take groups the answers of an era's set.
func Take(nowMs, era uint64, answers []Answer) *Roll {
	roll := &Roll{TakenAtMs: nowMs, Era: era, VotesHeard: slices.ContainsFunc(answers, func(a Answer) bool { return a.Voting })}
	places := make(map[rest.RollGroup]int)
	releases := make(map[string]rest.RollGroup) // Each text is read once, since there are few.
	for _, a := range answers {
		group, read := releases[string(a.Release)]
		if !read {
			release, variant := splitRelease(a.Release)
			group.Release, group.Variant = Printable(release), variant
			releases[string(a.Release)] = group
		}
		group.Owner, group.Settings, group.Contact, group.Absent = a.Owner, a.Settings, Printable(string(a.Contact)), roll.VotesHeard && !a.Voting
		place, found := places[group]
		if !found {
			place = len(roll.Groups)
			places[group], roll.Groups = place, append(roll.Groups, group)
		}
		roll.Groups[place].Validators++
		roll.Groups[place].Stake += a.Stake
	}
	return roll
}

// Printable replaces whatever could break a line, steer a terminal or turn text round.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) || r == unicode.ReplacementChar {
			return '?'
		}
		return r
	}, text)
}

// Tally counts the roll against the files that a node keeps.
func (r *Roll) Tally(files Files) *rest.RollCall {
	call := &rest.RollCall{
		TakenAtMs: r.TakenAtMs, Era: r.Era, VotesHeard: r.VotesHeard, WantedFile: files.Wanted.Name, Laggards: []rest.RollGroup{},
		Heard: r.Heard,
	}
	byFile, byRelease, byOwner := shares{}, shares{}, shares{}
	for _, group := range r.Groups {
		group.File = files.nameOf(group.Settings, group.Variant)
		var ready ledger.Amount
		if group.File == files.Wanted.Name && !group.Absent {
			ready = group.Stake
		} else {
			call.Laggards = append(call.Laggards, group)
		}
		call.Validators += group.Validators
		call.TotalStake += group.Stake
		call.ReadyStake += ready
		byFile.add(group.File, &group, ready)
		byRelease.add(group.Release, &group, ready)
		byOwner.add(group.Owner.String(), &group, ready)
	}
	call.ByFile, call.ByRelease, call.ByOwner = byFile.sorted(), byRelease.sorted(), byOwner.sorted()
	slices.SortStableFunc(call.Laggards, func(a, b rest.RollGroup) int { return cmp.Compare(b.Stake, a.Stake) })
	return call
}

type shares map[string]rest.RollShare

func (s shares) add(name string, group *rest.RollGroup, ready ledger.Amount) {
	sum := s[name]
	s[name] = rest.RollShare{Name: name, Validators: sum.Validators + group.Validators, Stake: sum.Stake + group.Stake, ReadyStake: sum.ReadyStake + ready}
}

func (s shares) sorted() []rest.RollShare {
	list := make([]rest.RollShare, 0, len(s))
	for _, share := range s {
		list = append(list, share)
	}
	slices.SortFunc(list, func(a, b rest.RollShare) int {
		return cmp.Or(cmp.Compare(b.Stake, a.Stake), cmp.Compare(a.Name, b.Name))
	})
	return list
}

// Settings lists the digests of the handoff settings that have been heard, some more than once. The roll may be nil.
func (r *Roll) Settings() (digests []wire.Hash) {
	if r == nil {
		return nil
	}
	for i := range r.Groups {
		if settings := r.Groups[i].Settings; !settings.IsZero() {
			digests = append(digests, settings)
		}
	}
	return digests
}

// Thresholds are where some handoff settings end mining, by their digests.
type Thresholds map[wire.Hash]ledger.Work

// ThirdStopsAt returns the least of the thresholds by which over a third of the stake has ended mining, or zero. The roll may be nil.
func (r *Roll) ThirdStopsAt(thresholds Thresholds) ledger.Work {
	for _, work := range slices.Sorted(maps.Values(thresholds)) {
		stake, total := r.stakeWith(func(theirs wire.Hash) bool { return thresholds[theirs] != 0 && thresholds[theirs] <= work })
		if stake > total/3 {
			return work
		}
	}
	return 0
}

func (r *Roll) stakeWith(settings func(wire.Hash) bool) (stake, total ledger.Amount) {
	if r == nil {
		return 0, 0
	}
	for i := range r.Groups {
		if total += r.Groups[i].Stake; settings(r.Groups[i].Settings) {
			stake += r.Groups[i].Stake
		}
	}
	return stake, total
}
