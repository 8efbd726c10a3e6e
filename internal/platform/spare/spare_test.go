package spare

import (
	"slices"
	"testing"
)

func TestAListHasOnlyZerosWhateverItHeldBefore(t *testing.T) {
	var lists Lists[int]
	for _, count := range []int{10, 3, 14, 0, 100, 7, 100} {
		list := lists.Take(count)
		if !slices.Equal(*list, make([]int, count)) {
			t.Fatalf("a list of %d is %v", count, *list)
		}
		for i := range *list {
			(*list)[i] = 1 + i
		}
		lists.Return(list)
	}
}
