package mempool

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The keys crowd both ends of the cells, so that runs wrap round.
func TestATableIsAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var flat table[int]
		model := map[uint64]int{}
		for step, draw := range rapid.SliceOfN(rapid.Uint64Range(0, 1023), 500, 1000).Draw(t, "keys") {
			key := (draw%8-4)<<56 + draw/16*2
			if draw&8 == 0 || step%2 == 0 {
				flat.put(key, step)
				model[key] = step
			} else {
				flat.delete(key)
				delete(model, key)
			}
			want, has := model[key]
			if got, found := flat.get(key); got != want || found != has || flat.count != len(model) {
				t.Fatalf("key %x has %d, %t, among %d", key, got, found, flat.count)
			}
		}
		for key, want := range model {
			if flat.at(key) != want {
				t.Fatalf("key %x is lost", key)
			}
		}
		if !slices.Equal(slices.Sorted(flat.valuesFrom(300)), slices.Sorted(maps.Values(model))) {
			t.Fatal("it yields other values")
		}
	})
}
