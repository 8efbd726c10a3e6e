package tuning

const (
	// busyCores is low enough that one core still executes a block within some tens of milliseconds.
	// It is high enough that a second with two blocks and a compaction, at 1,000 transfers a second, stays below it.
	busyCores = 0.4
	// calmLooksMin covers the gaps between blocks, and a few missed slots.
	calmLooksMin = 10
	// startLooks covers catching up after a restart. On a full machine that uses little processor time, since it waits for it.
	startLooks = 30
)

// coreChooser gives a nearly idle process one core. With more, Go wakes a second thread for each
// message, which finds nothing to do and goes back to sleep: a seventh of a node's CPU at 104 transfers a second.
type coreChooser struct {
	given     int
	calmLooks int
}

func newCoreChooser(given int) coreChooser {
	return coreChooser{given: given, calmLooks: calmLooksMin - startLooks}
}

// choose is told how many cores were used since the last look.
func (c *coreChooser) choose(usedCores float64) int {
	if c.calmLooks++; usedCores > busyCores {
		c.calmLooks = min(c.calmLooks, 0)
	}
	if c.calmLooks >= calmLooksMin {
		return 1
	}
	return c.given
}
