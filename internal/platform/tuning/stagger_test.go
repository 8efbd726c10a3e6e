package tuning

import "testing"

func TestStaggeredBuffersDifferAndKeepToTheirBudget(t *testing.T) {
	const budget = 12 << 20
	least, most := int64(budget), int64(0)
	for range 1000 {
		bytes := Stagger(budget)
		least, most = min(least, bytes), max(most, bytes)
	}
	if least < 8<<20 || least > 9<<20 || most < 11<<20 || most > budget {
		t.Errorf("buffers had from %d to %d bytes, want them spread from 8 to 12 MiB", least, most)
	}
}
