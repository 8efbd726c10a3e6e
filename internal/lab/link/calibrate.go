package link

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Mesh is the shape of a gossip network.
type Mesh struct {
	Nodes int
	// Degree is how many peers a node relays to, and Fanout how many an origin sends to.
	Degree, Fanout int
}

// Calibrate finds the delays of single links under which a message, over all its
// hops, reaches most nodes within the wanted range and few much sooner. It models
// only the mesh: a node's own slowness comes on top, and shows in the measurement.
func Calibrate(m Mesh, wanted Range) Range {
	width := float64(wanted.Max - wanted.Min)
	early, late := float64(wanted.Min)+0.05*width, float64(wanted.Max)-0.05*width
	best, bestMiss := wanted, math.Inf(1)
	// Spread is proportional to the links' delays, so only their ratio needs searching.
	for tenths := 2; tenths <= 10; tenths++ {
		ratio := float64(tenths) / 10
		p5, p95 := m.spread(ratio, 1)
		scale := (early + late) / (p5 + p95)
		if miss := math.Abs(p5*scale - early); miss < bestMiss {
			best, bestMiss = Range{time.Duration(ratio * scale), time.Duration(scale)}, miss
		}
	}
	return best
}

// Spread is the modelled 5th and 95th percentile of arrival with the given links.
func (m Mesh) Spread(links Range) Range {
	p5, p95 := m.spread(float64(links.Min), float64(links.Max))
	return Range{time.Duration(p5), time.Duration(p95)}
}

func (m Mesh) spread(least, greatest float64) (p5, p95 float64) {
	const samplesMin = 5000
	random := rand.New(rand.NewPCG(1, 1)) // Fixed, so that all hosts agree.
	draw := func() float64 { return least + random.Float64()*(greatest-least) }
	var arrivals []float64
	for len(arrivals) < samplesMin {
		arrivals = append(arrivals, m.flood(random, draw)...)
	}
	slices.Sort(arrivals)
	return arrivals[len(arrivals)*5/100], arrivals[len(arrivals)*95/100]
}

// flood returns when a message from node 0 first reaches each other node of a random mesh.
func (m Mesh) flood(random *rand.Rand, draw func() float64) []float64 {
	type edge struct {
		from, to int
		delay    float64
	}
	var edges []edge
	for from := range m.Nodes {
		degree := m.Degree
		if from == 0 {
			degree = m.Fanout
		}
		chosen := []int{from}
		for len(chosen) <= min(degree, m.Nodes-1) {
			if to := random.IntN(m.Nodes); !slices.Contains(chosen, to) {
				chosen = append(chosen, to)
				edges = append(edges, edge{from, to, draw()})
			}
		}
	}
	arrival := slices.Repeat([]float64{math.Inf(1)}, m.Nodes)
	arrival[0] = 0
	for improved := true; improved; {
		improved = false
		for _, e := range edges {
			if at := arrival[e.from] + e.delay; at < arrival[e.to] {
				arrival[e.to], improved = at, true
			}
		}
	}
	return slices.DeleteFunc(arrival[1:], func(at float64) bool { return math.IsInf(at, 1) })
}
