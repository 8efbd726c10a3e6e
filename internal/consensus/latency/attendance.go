package latency

import (
	"cmp"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// samplesMax is how many participation samples lateness is judged by. About one comes in each slot.
	samplesMax = 20
	// missesMin of those make a validator late. One lost packet should not.
	missesMin = 4
	// absentSlots with votes, and none of its own, make a validator absent.
	absentSlots = 5
	// namedMax bounds a report, and the labels of the metrics that are made from it.
	namedMax = 10
)

// Attendance finds the late and the absent. Its zero value is ready, and its methods are safe for concurrent use.
//
// Most nodes never see a single vote. A certificate leaves as soon as it has two thirds, so it lacks some who were prompt,
// and holds the slow ones for whom it had to wait. But a participation sample is all the votes that an aggregator had half a
// slot after the first. So whoever votes, and yet is often missing from the samples, is late.
type Attendance struct {
	mu        sync.Mutex // Guards the fields below, which begin anew in each era.
	committee *beacon.Committee
	open      beacon.Round // The first with no certificate.
	samples   []turnout    // Of notarize votes, one for each statement, oldest first.
	slots     []turnout    // Of all votes, one for each slot, oldest first.
}

type turnout struct {
	statement beacon.Statement
	signers   beacon.Bitmap
	sampled   bool
}

// Count takes a verified aggregate of a committee's votes, and whether that is a participation sample.
func (a *Attendance) Count(vote beacon.Vote, committee *beacon.Committee, sample bool) {
	s := vote.Statement
	if s.Position.Era != committee.Era {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.committee == nil || a.committee.Era != committee.Era {
		a.committee, a.open, a.samples, a.slots = committee, 0, nil, nil
	}
	if s.Kind != beacon.Here && s.Position.Round >= a.open && committee.IsQuorum(vote.Signers) {
		a.open = s.Position.Round + 1
	}
	if len(a.slots) == 0 || s.Slot >= a.slots[0].statement.Slot {
		a.slots = merge(a.slots, turnout{beacon.Statement{Slot: s.Slot}, vote.Signers, sample}, absentSlots)
	}
	if sample && s.Kind == beacon.Notarize {
		a.samples = merge(a.samples, turnout{s, vote.Signers, sample}, samplesMax)
	}
}

// merge joins aggregates of one statement, so a hostile aggregator's thin sample is mended by an honest one's.
func merge(list []turnout, more turnout, lengthMax int) []turnout {
	i := slices.IndexFunc(list, func(t turnout) bool { return t.statement == more.statement })
	if i < 0 {
		return appendBounded(list, more, lengthMax)
	}
	list[i].signers, list[i].sampled = list[i].signers.Union(more.signers), list[i].sampled || more.sampled
	return list
}

// Lags is who lags at one moment. Its zero value names nobody.
type Lags struct {
	committee    *beacon.Committee
	late, absent beacon.Bitmap
}

// Lags judges the validators by what has been counted.
func (a *Attendance) Lags() Lags {
	a.mu.Lock()
	defer a.mu.Unlock()
	// Without a sample, the slowest third would look absent however prompt it was.
	if !slices.ContainsFunc(a.slots, func(t turnout) bool { return t.sampled }) {
		return Lags{}
	}
	size := a.committee.Size()
	lags := Lags{committee: a.committee, late: beacon.NewBitmap(size), absent: beacon.NewBitmap(size)}
	present := beacon.NewBitmap(size)
	for _, slot := range a.slots {
		present = present.Union(slot.signers)
	}
	for i := range size {
		if !present.Has(i) && len(a.slots) == absentSlots {
			lags.absent.Add(i)
		}
	}
	// A stalled round gives only one sample, however long it waits.
	stalled := func(s beacon.Statement) bool {
		return s.Position.Round >= a.open && s.Slot+1 < a.slots[len(a.slots)-1].statement.Slot
	}
	misses := make([]uint8, size)
	for _, sample := range a.samples {
		for i := range present.Without(sample.signers).All() {
			if misses[i]++; misses[i] >= missesMin || stalled(sample.statement) {
				lags.late.Add(i)
			}
		}
	}
	return lags
}

// WithoutLate names only the absent.
func (l Lags) WithoutLate() Lags {
	l.late = l.late.Without(l.late)
	return l
}

// Of returns [rest.LagLate], [rest.LagAbsent] or nothing.
func (l Lags) Of(key bls.PublicKey) string {
	if l.committee == nil {
		return ""
	}
	switch i, member := l.committee.Index(key); {
	case member && l.late.Has(i):
		return rest.LagLate
	case member && l.absent.Has(i):
		return rest.LagAbsent
	}
	return ""
}

// Describe fills in a report's late and absent validators.
func (l Lags) Describe(report *rest.Latency) {
	if l.committee != nil {
		report.Late, report.Absent = l.laggards(l.late), l.laggards(l.absent)
	}
}

func (l Lags) laggards(picked beacon.Bitmap) rest.Laggards {
	members := l.committee.Members
	places := slices.SortedFunc(picked.All(), func(i, j int) int {
		return cmp.Or(cmp.Compare(members[j].Stake, members[i].Stake), cmp.Compare(i, j))
	})
	laggards := rest.Laggards{Validators: len(places), Stake: l.committee.Stake(picked)}
	for _, i := range places[:min(len(places), namedMax)] {
		laggards.Keys = append(laggards.Keys, members[i].Key[:])
	}
	return laggards
}
