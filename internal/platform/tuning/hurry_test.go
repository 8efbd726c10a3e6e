package tuning

import (
	"slices"
	"testing"
)

func TestAHurryLendsAnIdleProcessItsCoresAndTakesNothingFromABusyOne(t *testing.T) {
	c := coreChooser{given: 8, calmLooks: 5 * calmLooksMin}
	if got := []int{c.choose(0), c.hurry(), c.choose(0), c.choose(0)}; !slices.Equal(got, []int{1, 8, 8, 1}) {
		t.Errorf("an idle process had %d cores", got)
	}
	if got := []int{c.choose(1), c.hurry(), c.choose(0), c.choose(0)}; !slices.Equal(got, []int{8, 8, 8, 8}) {
		t.Errorf("a busy process had %d cores", got)
	}
}

func TestAStarvedProcessKeepsItsCoresForTheHalfMinuteAfterItsStart(t *testing.T) {
	c, looks := newCoreChooser(8), 2
	c.choose(2 * busyCores) // Opening its stores.
	for c.choose(busyCores/2) == 8 && looks < 100 {
		looks++
	}
	if looks != 30 {
		t.Errorf("it dropped to one core at look %d", looks)
	}
}
