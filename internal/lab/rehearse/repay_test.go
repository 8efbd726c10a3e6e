package rehearse

import (
	"testing"

	"pgregory.net/rapid"
)

func TestNodesOnASlowMachineGetTheWorkOfTheirCoresAndNoMore(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const own = 4
		d, done, lent := debt{own: own, spare: own * lentMax}, 0.0, 0
		for second, speed := range rapid.SliceOfN(rapid.Float64Range(0.4, 1), 1, 200).Draw(t, "speeds") {
			done += float64(own+lent) * speed
			lent = d.afterSecond(speed)
			if behind := float64(own*(second+1)) - done; behind < -1e-9 || behind > own*lentMax {
				t.Fatalf("after %d s the nodes are %.2f s of a core behind", second+1, behind)
			}
		}
	})
}

func TestAMachineOfTheReferenceSpeedOrMoreLendsNothing(t *testing.T) {
	d := debt{own: 4, spare: 8}
	for _, speed := range []float64{1, 1.6, 1, 0.5} {
		if lent := d.afterSecond(speed); lent != 0 {
			t.Errorf("at a speed of %v it lent %d cores", speed, lent)
		}
	}
}
