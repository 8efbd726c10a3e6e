package disk

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

const formatKey = "\x00format"

// Pebble refuses some stores of other releases before their format can be read, and says why only in words.
var (
	otherMerger = regexp.MustCompile(`merger name from file "([^"]*)"`)
	otherPebble = regexp.MustCompile(`written in (unknown )?format major version \d+`)
)

func (db *DB) checkFormat() error {
	found, err := db.Read([]byte(formatKey))
	switch {
	case err != nil:
		return err
	case found == nil:
		// A new store's first log is in an old format of Pebble's, in which damage passes for a
		// torn end. Flushing starts the next.
		return db.Explain(errors.Join(db.Flush(), db.Set([]byte(formatKey), []byte(db.config.Format), pebble.Sync)))
	}
	return db.migrate(string(found))
}

// otherFormat refuses a store whose format cannot be migrated to ours, with the remedy that fits.
func (db *DB) otherFormat(found string) error {
	evidence := fmt.Sprintf("holds %q", found)
	theirName, theirs := splitFormat(found)
	ourName, ours := splitFormat(db.config.Format)
	switch {
	case theirName != ourName:
		return db.refuseFormat(evidence, "run the release that wrote it, and check that no folder has been renamed")
	case theirs > ours:
		return db.refuseFormat(evidence, "a newer release wrote it and stores never migrate back, "+
			"so run that release, or restore a backup from before it")
	default:
		return db.refuseFormat(evidence, "it is too old for this release to migrate, so run an earlier release first")
	}
}

func splitFormat(format string) (name string, version int) {
	name, number, _ := strings.Cut(format, "/")
	version, _ = strconv.Atoi(number)
	return name, version
}

func (db *DB) refuseFormat(evidence, remedy string) error {
	return fmt.Errorf("%w: %s %s, and this program reads %q; %s; or delete the directory and let the node catch up",
		ErrFormat, db.config.Dir, evidence, db.config.Format, remedy)
}

// foreign returns an error if Pebble refused the store because another release wrote it. That matters:
// the remedy for corruption is to delete a store which the right release could still use.
func (db *DB) foreign(refusal error) error {
	if version := otherPebble.FindString(refusal.Error()); version != "" {
		return db.refuseFormat("was "+version+" of Pebble", "run the release that wrote it")
	}
	merger := otherMerger.FindStringSubmatch(refusal.Error())
	if merger == nil {
		return nil
	}
	// The name may only be damaged, so the store itself is asked.
	return db.peekAtFormat(&pebble.Merger{Name: merger[1], Merge: pebble.DefaultMerger.Merge})
}

// peekAtFormat refuses a store that cannot be migrated, and writes nothing, whereas Pebble rewrites some files of any
// store that it opens for writing. Any other trouble is left for that opening to explain.
func (db *DB) peekAtFormat(merger *pebble.Merger) error {
	peek := &DB{config: db.config}
	options := peek.pebbleOptions()
	options.ReadOnly, options.Merger = true, merger
	var err error
	if peek.DB, err = pebble.Open(db.config.Dir, options); err != nil {
		return nil //nolint:nilerr // See above.
	}
	found, err := peek.Read([]byte(formatKey))
	if err == nil && found != nil {
		_, _, err = peek.migrationPath(string(found))
	}
	if peek.Close() == nil && errors.Is(err, ErrFormat) {
		return err
	}
	return nil
}
