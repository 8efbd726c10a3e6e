package plan

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// hashesPerMiner a second cost nothing, and leave room for uneven shares in whole hashes.
	hashesPerMiner = 200
	// hopsTypical turns a delay for each hop into a guess at the whole journey.
	hopsTypical = 1.5
	// switchTime is how long a miner takes to execute a block and start on its child.
	switchTime = 30 * time.Millisecond
)

// Mining is the pace of the work chain.
type Mining struct {
	// Difficulty makes the miners together find a block every work_block_time.
	Difficulty ledger.Work
	// Interval is the mean time in which the heaviest chain gains a block. Orphans
	// make it longer than work_block_time.
	Interval time.Duration
}

// Threshold is the work that a chain now at totalWork is expected to cross after a span.
func (m Mining) Threshold(totalWork ledger.Work, after time.Duration) ledger.Work {
	blocks := max(1, math.Round(float64(after)/float64(m.Interval)))
	// Half a block short, so that a small drift in difficulty does not cost a whole one.
	return totalWork + ledger.Work((blocks-0.5)*float64(m.Difficulty))
}

func (p *Plan) placeMiners() {
	n := &p.Network
	upgraded := shuffled(p.Random("miners", 0), p.Upgraded())[:n.Miners]
	legacy := p.Legacy()
	whole := float64(hashesPerMiner * (len(upgraded) + len(legacy)))
	var rates []float64
	var total float64
	for _, group := range []struct {
		nodes []int
		share float64
	}{{upgraded, 1 - n.LegacyWorkShare}, {legacy, n.LegacyWorkShare}} {
		for _, i := range group.nodes {
			rate := math.Ceil(whole * group.share / float64(len(group.nodes)))
			if len(legacy) == 0 {
				rate = hashesPerMiner
			}
			p.Nodes[i].HashesPerSecond = uint64(rate)
			rates, total = append(rates, rate), total+rate
		}
	}
	p.Mining = Mining{
		Difficulty: ledger.Work(max(2, math.Round(total*n.WorkBlockTime.Seconds()))),
		Interval:   chainInterval(rates, total, n),
	}
}

// chainInterval plays a long race between the miners, each extending the highest
// block that has reached it, and returns the mean time for each block of the winner.
func chainInterval(rates []float64, total float64, n *scenario.Network) time.Duration {
	const blocks, forkWidthMax = 20_000, 8
	var least, greatest float64
	if n.GossipDelay != nil {
		least, greatest = n.GossipDelay[0].Seconds(), n.GossipDelay[1].Seconds()
	} else if n.LinkDelay != nil {
		least, greatest = hopsTypical*n.LinkDelay[0].Seconds(), hopsTypical*n.LinkDelay[1].Seconds()
	}
	type block struct {
		at            float64
		miner, height int
	}
	random := rand.New(rand.NewPCG(1, 1))
	found, highest := []block{{}}, 0
	for range blocks {
		next := block{at: found[len(found)-1].at + random.ExpFloat64()*n.WorkBlockTime.Seconds()}
		for draw := random.Float64() * total; draw > rates[next.miner] && next.miner < len(rates)-1; next.miner++ {
			draw -= rates[next.miner]
		}
		// Back through the blocks that may be on their way, to a few that have surely come.
		for i, arrived := len(found)-1, 0; i >= 0 && arrived < forkWidthMax; i-- {
			b := found[i]
			if travel := least + random.Float64()*(greatest-least) + switchTime.Seconds(); i == 0 || b.miner == next.miner || b.at+travel <= next.at {
				next.height = max(next.height, b.height+1)
				arrived++
			}
		}
		found, highest = append(found, next), max(highest, next.height)
	}
	return time.Duration(found[blocks].at / float64(highest) * float64(time.Second)).Round(time.Millisecond)
}
