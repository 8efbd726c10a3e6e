package planner

const (
	// surveyAnswers is how many chosen peers must be level with this node, if none vouches for its head.
	surveyAnswers = 3
	// PatienceSlots is how long the node waits on something that brings no block. It is the span of
	// silence in rule 13, "Head or syncing", so by then nothing from its own disk can earn it a lease.
	PatienceSlots = 8
)

// patience runs out unless the verified chain keeps growing fast. Each block buys a sixth of a slot, and
// the network makes fewer than three in a slot, unless its links are very short. So a node that is really
// catching up keeps its patience, and one that is only being handed each new block as it appears does not.
type patience struct {
	slotMs, untilMs, height uint64
}

func newPatience(nowMs, slotMs, height uint64) patience {
	return patience{slotMs: slotMs, untilMs: nowMs + PatienceSlots*slotMs, height: height}
}

// lapsed is told the height of the highest verified block.
func (p *patience) lapsed(nowMs, height uint64) bool {
	if height > p.height {
		earnedMs := min(height-p.height, 6*PatienceSlots) * p.slotMs / 6
		p.untilMs, p.height = min(p.untilMs+earnedMs, nowMs+PatienceSlots*p.slotMs), height
	}
	return nowMs > p.untilMs
}

// A tally counts the peers that this node chose, by what they say. Callers are left out, since
// anyone can call, under any number of names.
type tally struct {
	silent int // Yet to answer.
	ahead  int // Claim blocks that we lack, and have not failed to show them.
	level  int // Have nothing that we lack.
	// vouching are those of the level ones that have checked their own heads against their peers.
	vouching int
}

// A survey decides when a node that has just started, or reconnected, has asked around enough.
type survey struct {
	patience  patience
	heardByMs uint64 // When to stop waiting for silent peers. It is zero until one chosen peer has answered.
	endedMs   uint64
	outcome   outcome
}

type outcome uint8

const (
	open outcome = iota
	confirmed
	timedOut
)

// review returns the survey's outcome, and is called only while that is open.
//
// A peer or two that are level with us prove little, since they may have been away as long as we
// have. It takes three, or one that vouches for its head.
func (s *survey) review(nowMs, height uint64, t tally, selfSufficient bool) outcome {
	if s.heardByMs == 0 && t.ahead+t.level > 0 {
		s.heardByMs = nowMs + s.patience.slotMs/2
	}
	heard := t.silent == 0 || s.heardByMs != 0 && nowMs > s.heardByMs
	enough := t.level >= surveyAnswers || t.vouching > 0 || selfSufficient
	if t.level > 0 && t.ahead == 0 {
		s.patience.height = max(s.patience.height, height) // These are new blocks, so they buy nothing, however fast they come.
	}
	switch {
	case heard && enough && t.level >= t.ahead:
		s.outcome, s.endedMs = confirmed, nowMs
	case s.patience.lapsed(nowMs, height):
		s.outcome = timedOut
	}
	return s.outcome
}
