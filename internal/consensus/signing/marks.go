package signing

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// A mark is an empty file whose name says that a record covers a key, for as long as the key's file stays in place.
type mark struct {
	key string
	// files is made of the record's id, and the births of its file and of the key's. A copy of either has another.
	files uint64
	// The rest shows a file that was moved out and back, which changes it and its folder, and adds no neighbour.
	// New rights change only the file, and a new key only the folder.
	keyChangedNs, folderChangedNs uint64
	neighbours                    int
}

const markFormat = "%x.%x.%x.%d"

func (m mark) path(dir home.Home) string {
	return filepath.Join(dir.SigningDir(), m.key+"."+fmt.Sprintf(markFormat, m.files, m.keyChangedNs, m.folderChangedNs, m.neighbours))
}

// holds reports whether an earlier mark is still good, given the one that its key would get now.
func (m mark) holds(earlier mark) bool {
	moved := m.keyChangedNs != earlier.keyChangedNs && m.folderChangedNs != earlier.folderChangedNs && m.neighbours <= earlier.neighbours
	return m.files == earlier.files && !moved
}

// readMarks returns a home's marks by their keys.
func readMarks(dir home.Home) (map[string][]mark, error) {
	entries, err := os.ReadDir(dir.SigningDir())
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	marks := map[string][]mark{}
	for _, entry := range entries {
		key, rest, _ := strings.Cut(entry.Name(), ".")
		m := mark{key: key}
		if _, err := fmt.Sscanf(rest, markFormat, &m.files, &m.keyChangedNs, &m.folderChangedNs, &m.neighbours); err == nil {
			marks[key] = append(marks[key], m)
		}
	}
	return marks, err
}

func replaceMarks(dir home.Home, old, fresh []mark) error {
	if len(old)+len(fresh) == 0 {
		return nil
	}
	for _, m := range fresh {
		if err := os.WriteFile(m.path(dir), nil, 0o600); err != nil {
			return err
		}
	}
	for _, m := range old {
		if err := os.Remove(m.path(dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return syncNames(dir)
}

// A marker makes and checks the marks of one record.
type marker struct {
	dir    home.Home
	record uint64
}

func (p page) marker(dir home.Home) marker {
	return marker{dir: dir, record: p.ID ^ birthNs(dir.SigningRecord())}
}

// current returns the marks that keys would get now.
func (r marker) current(keys []bls.PublicKey) []mark {
	entries, _ := os.ReadDir(r.dir.ValidatorDir())
	m := mark{neighbours: len(entries)}
	if folder, err := os.Stat(r.dir.ValidatorDir()); err == nil {
		m.folderChangedNs = uint64(folder.ModTime().UnixNano())
	}
	marks := make([]mark, len(keys))
	for i, path := range keystore.Find(r.dir.ValidatorDir(), keys) {
		m.key, m.files, m.keyChangedNs = keys[i].String(), r.record+birthNs(path), changeNs(path)
		marks[i] = m
	}
	return marks
}

func (r marker) uncovered(keys []bls.PublicKey) (uncovered []bls.PublicKey) {
	marks, _ := readMarks(r.dir) // Those that cannot be read cover nothing.
	for i, m := range r.current(keys) {
		if !slices.ContainsFunc(marks[m.key], m.holds) {
			uncovered = append(uncovered, keys[i])
		}
	}
	return uncovered
}

// cover leaves each key with one mark, which is of its file as it is now.
func (r marker) cover(keys []bls.PublicKey) error {
	marks, err := readMarks(r.dir)
	var old, fresh []mark
	for _, m := range r.current(keys) {
		if !slices.Contains(marks[m.key], m) {
			old, fresh = append(old, marks[m.key]...), append(fresh, m)
		}
	}
	return errors.Join(err, replaceMarks(r.dir, old, fresh))
}

// Marks are those that a home had at one moment.
type Marks struct {
	byKey map[string][]mark
	err   error
}

// ReadMarks returns the home's marks as they are now.
func ReadMarks(dir home.Home) *Marks {
	byKey, err := readMarks(dir)
	return &Marks{byKey: byKey, err: err}
}

// endAllBut takes away those of all other keys than these.
func (m *Marks) endAllBut(dir home.Home, keys []bls.PublicKey) error {
	if m == nil || m.err != nil {
		m = ReadMarks(dir)
	}
	marks := maps.Clone(m.byKey)
	for _, key := range keys {
		delete(marks, key.String())
	}
	return errors.Join(m.err, replaceMarks(dir, slices.Concat(slices.Collect(maps.Values(marks))...), nil))
}
