package revisions

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// checkSucceeds reports whether a node may go from the beacon genesis of one revision to that of a later one. A stopped node
// need not run those in between, if it keeps their files, and each step is one that it could have taken.
func (s *Store) checkSucceeds(from, to *network.Revision) error {
	for {
		err := s.checkStep(from, to)
		if err == nil {
			return nil
		}
		name := s.replacedBy(to, from.Notice().Sequence)
		if name == "" {
			return err
		}
		missed, err := Read(s.dir, name)
		if err == nil {
			err = s.checkStep(missed, to)
		}
		if err != nil {
			return err
		}
		to = missed
	}
}

func (s *Store) checkStep(from, to *network.Revision) error {
	old, next := from.Handoff(), to.Handoff()
	if err := handoff.CheckChange(old, next); err != nil || next.Replaced() == old.Replaced() || old.BeaconHash().IsZero() {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !next.Redraws(old) {
		return s.checkReplaceable(from)
	} else if len(s.plansUnder(from)) > 0 {
		return network.ErrPlanned
	}
	return nil
}

// replacedBy names the last kept revision, before one and after a number, that has the genesis which that one replaces. It may be empty.
func (s *Store) replacedBy(later *network.Revision, after uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range slices.Backward(s.standing()) {
		between := after < e.Sequence && e.Sequence < later.Notice().Sequence
		if between && !e.genesis.IsZero() && e.genesis == later.Handoff().Replaced().Beacon {
			return e.Name()
		}
	}
	return ""
}
