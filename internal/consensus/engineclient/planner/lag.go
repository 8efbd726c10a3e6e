package planner

// lagMs is how long an engine may take to follow a finalization. One that keeps up needs a single call, and is asked
// again within refreshMs.
const lagMs = 3 * refreshMs

// lagging times how long the engine takes to reach a payload that is final. It is a payload that was final some time ago,
// since under load even a sound engine is nearly always a block behind the newest. A verdict of Syncing would not do as a
// sign, because any proposer can make a block that no engine can judge.
type lagging struct {
	// owedHeight is the ledger height that was final at owedSinceMs, and owedFor is the beacon height that it was read for.
	owedHeight, owedFor, owedSinceMs uint64
	lags                             bool
}

// Lags reports whether the engine lacks a payload that has been final for seconds, or was that late with the last one
// that was timed. Such an engine may answer every call, but its node cannot vote for a block.
func (p *Planner) Lags() bool { return p.lags }

func (p *Planner) timeLag() {
	isLate := p.nowMs > p.owedSinceMs+lagMs
	if p.engine.finalized < p.owedHeight {
		p.lags = p.lags || isLate
		return
	}
	if height := p.choice.FinalizedHeight; height > p.owedFor {
		if finality := p.finalityUpTo(height); finality != nil {
			p.owedHeight, p.owedFor = finality.Header.Height, height
		}
	}
	p.lags, p.owedSinceMs = isLate && p.engine.finalized < p.owedHeight && p.lags, p.nowMs
}
