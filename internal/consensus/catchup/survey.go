package catchup

import "time"

const (
	// surveyAnswers is how many chosen peers must be level with this node, if none vouches for its head.
	surveyAnswers = 3
	// patienceSlots is how long the node waits on something that brings no block. It is the span of
	// silence in rule 13, "Head or syncing", so by then nothing from its own disk can earn it a lease.
	patienceSlots = 8
)

// patience runs out unless the verified chain keeps growing fast. Each block buys a sixth of a slot, and
// the network makes fewer than three in a slot. So a node that is really catching up keeps its patience,
// and one that is only being handed each new block as it appears does not.
type patience struct {
	slot   time.Duration
	until  time.Time
	height uint64
}

func newPatience(now time.Time, slot time.Duration, height uint64) patience {
	return patience{slot: slot, until: now.Add(patienceSlots * slot), height: height}
}

// lapsed is told the height of the highest verified block.
func (p *patience) lapsed(now time.Time, height uint64) bool {
	if height > p.height {
		earned := time.Duration(min(height-p.height, 6*patienceSlots)) * p.slot / 6
		p.until, p.height = now.Add(min(p.until.Sub(now)+earned, patienceSlots*p.slot)), height
	}
	return now.After(p.until)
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

// A survey decides when a node that has just started, or reconnected, has asked around enough. It
// does no I/O and reads no clock.
type survey struct {
	patience   patience
	answeredAt time.Time // When the first chosen peer answered.
	outcome    outcome
}

type outcome uint8

const (
	open outcome = iota
	confirmed
	timedOut
)

// review returns the survey's outcome, which is final once it is not open. selfSufficient says that
// the node's own validators are a quorum, so that nothing can have been certified without them.
//
// A peer or two that are level with us prove little, since they may have been away as long as we
// have. It takes three, or one that vouches for its head.
func (s *survey) review(now time.Time, height uint64, t tally, selfSufficient bool) outcome {
	if s.outcome != open {
		return s.outcome
	}
	if s.answeredAt.IsZero() && t.ahead+t.level > 0 {
		s.answeredAt = now
	}
	heard := t.silent == 0 || !s.answeredAt.IsZero() && now.Sub(s.answeredAt) > s.patience.slot/2
	enough := t.level >= surveyAnswers || t.vouching > 0 || selfSufficient
	switch {
	case heard && enough && t.level >= t.ahead:
		s.outcome = confirmed
	case s.patience.lapsed(now, height):
		s.outcome = timedOut
	}
	return s.outcome
}
