package revisions

import (
	"encoding/json"
	"os"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	followedName = "followed"
	// restMin is the least that a late file counts for, since a miner can postdate a terminal block.
	restMin = time.Second
)

// followed is what the node has done by itself since its operator last installed a file.
type followed struct {
	// Names are the file that it last set out to install, and the one before, in case that failed.
	Names []string `json:"names"`
	// Rested is how long in all it had had a terminal block when files came that put the day off.
	Rested time.Duration `json:"rested"`
}

// readFollowed takes a record that is lost or damaged for an install by hand.
func readFollowed(dir home.Home) (record followed) {
	if data, err := os.ReadFile(path(dir, followedName)); err != nil || json.Unmarshal(data, &record) != nil {
		return followed{}
	}
	return record
}

// byItself reports whether the node, and not its operator, installed the file that it runs.
// The operator's command changes the record, so it is read each time. The caller holds mu.
func (s *Store) byItself() bool {
	return slices.Contains(readFollowed(s.dir).Names, s.installed.Name())
}

// restedWith returns how long the miners will have rested if a file is followed now. The caller holds mu.
func (s *Store) restedWith(node Standing) (rested time.Duration) {
	if s.byItself() {
		rested = readFollowed(s.dir).Rested
	}
	if node.AtTerminal {
		rested += min(max(node.SinceTerminal, restMin), lateByMax+restMin)
	}
	return rested
}

// NoteFollowing records that the node is about to install the file that [Store.ToFollow] has named.
func (s *Store) NoteFollowing(name string, node Standing) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := followed{Names: []string{name}, Rested: s.restedWith(node)}
	if s.byItself() {
		record.Names = append(record.Names, s.installed.Name())
	}
	return record.write(s.dir)
}

// NoteByHand records that the operator has installed a file, which the node may have followed already.
func NoteByHand(dir home.Home, name string) error {
	if !slices.Contains(readFollowed(dir).Names, name) {
		return nil
	}
	return followed{}.write(dir) // If it were deleted, a restore would bring back the backup's.
}

func (f followed) write(dir home.Home) error {
	data, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return home.WriteFile(path(dir, followedName), data, 0o644)
}
