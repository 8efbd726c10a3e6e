package revisions

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Validators can hand off only under a signed plan, so a beacon genesis that never had one can be replaced at once.
// Otherwise they may have handed off where nobody saw it, and get a withdrawal delay in which to show that.
// Each node times this by itself, since a date in a file could be set back (journal/replacing-a-genesis.md).

const desertionName = "deserted"

// desertion says since when every installed file has been a deserted one.
type desertion struct {
	Since    time.Time      `json:"since"`
	Sequence uint64         `json:"sequence"` // Of the first of them.
	Plans    []network.Plan `json:"plans"`    // Those that were known then.
	// Genesis is the one that they deserted. Earlier releases left it out.
	Genesis wire.Hash `json:"genesis,omitzero"`
}

func isDeserted(revision *network.Revision) bool {
	return revision.Handoff() != nil && revision.Handoff().Deserted
}

// CheckReplaceable reports whether the time has come to replace the installed beacon genesis, which is deserted.
func (s *Store) CheckReplaceable() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkReplaceable(s.installed)
}

// checkReplaceable is that for any deserted revision. Only an engine that runs its genesis times the wait. The caller holds mu.
func (s *Store) checkReplaceable(deserted *network.Revision) error {
	if len(s.plansUnder(deserted)) == 0 {
		return nil
	}
	const why = "a plan was signed for the old beacon genesis, so its validators may have handed off unseen"
	since, stands := s.desertedSince()
	if !stands || deserted.Handoff().BeaconHash() != s.installed.Handoff().BeaconHash() {
		return errors.New(why + ", and it is not deserted here yet; " +
			"run the node on the newest file that says that they have left, and wait for a withdrawal delay")
	}
	rules := s.installed.Handoff().Beacon.Rules
	delay := float64(rules.WithdrawalDelaySlots) * float64(rules.SlotMs) * float64(time.Millisecond)
	if due := since.Add(time.Duration(min(delay, math.MaxInt64/2))); time.Now().Before(due) {
		return fmt.Errorf("%s; this node lets it be replaced from %s, when it has been deserted here for a withdrawal delay",
			why, due.UTC().Format(time.RFC3339))
	}
	return nil
}

// desertedSince reads the record. That no longer stands once any later file, installed or not, has shown that the
// signers counted on the validators again. One that is lost or damaged only makes the wait begin anew.
func (s *Store) desertedSince() (since time.Time, stands bool) {
	var record desertion
	data, err := os.ReadFile(path(s.dir, desertionName))
	if err != nil || json.Unmarshal(data, &record) != nil || record.Since.IsZero() {
		return since, false
	}
	if !record.Genesis.IsZero() && record.Genesis != s.installed.Handoff().BeaconHash() {
		return since, false
	}
	revived := func(e entry) bool { return e.Sequence >= record.Sequence && !e.deserted }
	isNew := func(plan network.Plan) bool { return !slices.Contains(record.Plans, plan) }
	return record.Since, !slices.ContainsFunc(s.forGenesisOf(s.installed), revived) && !slices.ContainsFunc(s.plansUnder(s.installed), isNew)
}

// noteDesertion follows each installation. The caller holds mu.
func (s *Store) noteDesertion() error {
	if !isDeserted(s.installed) {
		return os.RemoveAll(path(s.dir, desertionName))
	}
	if _, stands := s.desertedSince(); stands {
		return nil
	}
	data, err := json.Marshal(desertion{
		Since: time.Now(), Sequence: s.installed.Notice().Sequence, Plans: s.plansUnder(s.installed), Genesis: s.installed.Handoff().BeaconHash(),
	})
	if err != nil {
		return err
	}
	return home.WriteFile(path(s.dir, desertionName), data, 0o644)
}

// forGenesisOf is [Store.standing] without the revisions on the other side of a replacement from one.
func (s *Store) forGenesisOf(revision *network.Revision) []entry {
	return slices.DeleteFunc(s.standing(), func(e entry) bool { return e.replaces != revision.Handoff().Replaced() })
}
