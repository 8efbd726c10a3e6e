package fairshare

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// Order returns the items so that the parties take turns: the first item of each, then the second of
// each, and so on. The seed orders the parties, so one with many items is no likelier to come first.
func Order[T any, Party comparable](items []T, seed maphash.Seed, partyOf func(T) Party) []T {
	type ranked struct {
		item T
		turn int
		lot  uint64
	}
	turns, all := map[Party]int{}, make([]ranked, len(items))
	for i, item := range items {
		party := partyOf(item)
		all[i] = ranked{item: item, turn: turns[party], lot: maphash.Comparable(seed, party)}
		turns[party]++
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.lot, b.lot)) })
	ordered := make([]T, len(all))
	for i := range all {
		ordered[i] = all[i].item
	}
	return ordered
}

// Crowded returns the items of a party that has as many as any other.
func Crowded[T any, Party comparable](items []T, partyOf func(T) Party) (most []T) {
	counts, countMax := map[Party]int{}, 0
	var largest Party
	for _, item := range items {
		party := partyOf(item)
		if counts[party]++; counts[party] > countMax {
			largest, countMax = party, counts[party]
		}
	}
	for _, item := range items {
		if partyOf(item) == largest {
			most = append(most, item)
		}
	}
	return most
}
