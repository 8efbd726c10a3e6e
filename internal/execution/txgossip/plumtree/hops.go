package plumtree

// hopSample is how many transfers pass between looks at how far they have come.
const hopSample = 256

// hopCounts knows how few hops make a transfer low-hop here. That is a share and not a number of hops,
// so it suits a network of any size, and peers that lie about hops raise its cost only until the next look.
type hopCounts struct {
	byHops [hopsMax + 1]int // Halved at each look.
	since  int
	// Every transfer with fewer than hops fits in the share. Of those with exactly hops, partial in 256 do.
	hops    uint8
	partial Key
}

func (y *hopCounts) count(hops uint8, percent int) {
	y.byHops[hops]++
	if y.since++; y.since < hopSample {
		return
	}
	total := 0
	for _, count := range y.byHops {
		total += count
	}
	room := total * percent / 100
	for y.hops = 0; y.hops < hopsMax && y.byHops[y.hops] <= room; y.hops++ {
		room -= y.byHops[y.hops]
	}
	y.partial = Key(256 * room / max(1, y.byHops[y.hops]))
	y.since = 0
	for i := range y.byHops {
		y.byHops[i] /= 2
	}
}

func (y *hopCounts) isLowHop(hops uint8) bool { return hops < y.hops }

// isEarly also fills what is left of the share, by lot, from those with one hop more.
func (y *hopCounts) isEarly(hops uint8, lot Key) bool {
	return hops < y.hops || (hops == y.hops && lot%256 < y.partial)
}
