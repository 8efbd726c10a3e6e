package revisions

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// This file decides which files a node installs by itself. Every rule assumes that a thief has signed the file.

// lateByMax is how long after its terminal block a node still takes a file that puts the day off. Such a file reaches some
// nodes just before that block and others just after, and they must not end on different plans. Any later, and
// a fork that was mined while the honest miners rested could replace theirs. So it bounds the sum over a run of such files too.
const lateByMax = 16 * time.Second

// Standing is what a node knows of its own chain and of the validators.
type Standing struct {
	// ServesMinedHead says that the node has no terminal block, and is caught up.
	ServesMinedHead bool
	// AtTerminal says that it has an unsettled terminal block, which was mined SinceTerminal ago.
	AtTerminal    bool
	SinceTerminal time.Duration
	// HearsQuorum says that two thirds of the stake have voted lately.
	HearsQuorum bool
	// HasNotice reports whether a threshold is far enough above the node's own head.
	HasNotice func(ledger.Work) bool
	// LacksConsent is why the node may take no plan yet, if it has left a quorum behind on an earlier beacon genesis.
	LacksConsent error
	// Roll may be nil.
	Roll *rollcall.Roll
}

// ToFollow returns the name of the file that the node is to install by itself. If there is none, an error
// says why the newest file must wait or needs the operator, unless that is installed already.
func (s *Store) ToFollow(node Standing) (name string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	installed, newest := s.kept[s.installed.Name()], s.newest()
	next := newest[0]
	if next.Sequence <= installed.Sequence {
		return "", nil
	}
	if err := s.checkOnlyPlansFollow(installed, newest); err != nil {
		return "", err
	}
	from, to := installed.plan.Threshold, next.plan.Threshold
	putsOff := to == 0 || from != 0 && to >= from
	putsOffInTime := putsOff && s.restedWith(node) <= lateByMax // Whatever the roll says, since dishonest stake can say anything.
	switch {
	case from != to && from != 0 && !slices.Contains(next.earlierPlans, installed.plan):
		return "", errors.New("it was not made from the installed plan")
	case !node.HearsQuorum:
		return "", errors.New("the node does not hear two thirds of the stake")
	case node.LacksConsent != nil:
		return "", node.LacksConsent
	case node.AtTerminal && !putsOffInTime:
		return "", errors.New("mining has ended here")
	case !node.AtTerminal && !node.ServesMinedHead: // To a node that lags, a threshold that has passed looks far ahead.
		return "", errors.New("the node is not caught up on the mined chain")
	case !putsOff && !node.HasNotice(to):
		return "", errors.New("it gives too little notice")
	}
	return next.Name(), nil
}

// checkOnlyPlansFollow looks at every file after the installed one, and not only at the newest. So once the true signers
// have published a change of keys, a thief's later files move no node. The caller holds mu.
func (s *Store) checkOnlyPlansFollow(installed entry, newest []entry) error {
	switch {
	case s.installed.Handoff().BeaconHash().IsZero():
		return errors.New("the node has no beacon genesis yet")
	case len(newest) > 1:
		return errors.New("it has a twin")
	case newest[0].Sequence-installed.Sequence > keptMax: // A thief would take the highest number, which no file could replace.
		return fmt.Errorf("its number is over %d above the installed one's", keptMax)
	case s.unread != nil && s.unread.Sequence > installed.Sequence && !s.kept[s.unread.Name()].current:
		return fmt.Errorf("file %s has not been read", s.unread.Name())
	}
	for _, e := range append(s.standing(), installed) {
		switch {
		case e.Sequence <= installed.Sequence && e.Content != installed.Content:
		case !e.plan.TerminalHash.IsZero():
			return fmt.Errorf("file %s pins a block", e.Name())
		case e.butThreshold != installed.butThreshold:
			return fmt.Errorf("file %s changes more than the plan", e.Name())
		}
	}
	return nil
}

// RivalRule returns the least threshold by which the validators of over a third of the stake will have stopped mining, or
// no rule. It counts the plans of files after the installed one, and those of earlier files too if the node left them
// by itself or hears two thirds of the stake. An operator who installs a file while stake is missing means mining to go on regardless.
//
// A thief can time a file so that only some nodes follow it. If over a third has, a few more votes could hand off under it at
// any later time, and undo all that the rest have seen mined since.
func (s *Store) RivalRule(roll *rollcall.Roll, hearsQuorum bool) handoff.Rule {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isDeserted(s.installed) || s.installed.Handoff() == nil || s.installed.Handoff().Beacon == nil {
		return handoff.Rule{}
	}
	installed, rivals := s.kept[s.installed.Name()], rollcall.Thresholds{}
	if len(s.kept) >= AnnouncedMax { // A thief may have crowded a file out, and it may end mining anywhere.
		for _, settings := range roll.Settings() {
			rivals[settings] = 1
		}
		for _, e := range s.kept {
			delete(rivals, e.digest)
		}
	}
	withEarlier := s.byItself() || hearsQuorum && roll != nil
	for _, e := range s.standing() {
		counts := withEarlier || e.Sequence >= installed.Sequence
		if counts && e.digest != installed.digest && e.plan == (network.Plan{Threshold: e.plan.Threshold}) && e.plan.Threshold != 0 {
			rivals[e.digest] = e.plan.Threshold
		}
	}
	if roll == nil && len(rivals) > 0 { // The node has just started, and any of these files may be such a one.
		return handoff.Rule{Threshold: slices.Min(slices.Collect(maps.Values(rivals)))}
	}
	return handoff.Rule{Threshold: roll.ThirdStopsAt(rivals)}
}
