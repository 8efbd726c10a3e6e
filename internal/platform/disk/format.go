package disk

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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
		db.marked = true
		// A new store's first log is in an old format of Pebble's, in which damage passes for a
		// torn end. Flushing starts the next.
		return db.Explain(errors.Join(db.Flush(), db.Set([]byte(formatKey), []byte(db.config.Format), pebble.Sync)))
	}
	return db.migrate(string(found))
}

// Extend adds to a batch the mark of [Config.Extended].
func (db *DB) Extend(batch *pebble.Batch) error {
	return batch.Set([]byte(formatKey), []byte(db.config.Extended), nil)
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
		return db.refuseFormat(evidence, "it is too old for this release to migrate, so run the release that wrote it")
	}
}

func splitFormat(format string) (name string, version int) {
	name, number, _ := strings.Cut(format, "/")
	version, _ = strconv.Atoi(number)
	return name, version
}

// refuseFormat must not advise deleting the store. Every node meets this error on the same day, and if all their
// operators did that, the validators would begin a second beacon chain from the genesis.
func (db *DB) refuseFormat(evidence, remedy string) error {
	return fmt.Errorf("%w: %s %s, and this program reads %q; %s; do not delete it, since no peer may be able to replace it",
		ErrFormat, db.config.Dir, evidence, db.config.Format, remedy)
}

// CheckFormat returns the [ErrFormat] that [Open] would, if any. It writes and locks nothing, so the store may be
// another process's. Any other trouble, such as a store that is missing or cannot be read, is left for Open.
func CheckFormat(config Config) error {
	db := &DB{config: config.withDefaults()}
	return db.peekAtFormat(db.pebbleOptions().Merger)
}

// peekAtFormat only reads, whereas Pebble rewrites some files of any store that it opens for writing.
//
// Pebble itself refuses some stores of other releases. Those must be told from corrupt ones, for which the remedy is
// to delete what the right release could still use.
func (db *DB) peekAtFormat(merger *pebble.Merger) error {
	if err := db.openToRead(merger); err != nil {
		if version := otherPebble.FindString(err.Error()); version != "" {
			return db.refuseFormat("was "+version+" of Pebble", "run the release that wrote it")
		}
		if name := otherMerger.FindStringSubmatch(err.Error()); name != nil && name[1] != merger.Name {
			// The name may only be damaged, so the store itself is asked.
			return db.peekAtFormat(&pebble.Merger{Name: name[1], Merge: pebble.DefaultMerger.Merge})
		}
		return nil
	}
	found, err := db.Read([]byte(formatKey))
	if err == nil && found != nil {
		_, _, err = db.migrationPath(string(found))
	}
	if db.DB.Close() == nil && errors.Is(err, ErrFormat) {
		return err
	}
	return nil
}

func (db *DB) openToRead(merger *pebble.Merger) (err error) {
	options := db.pebbleOptions()
	options.FS, options.ReadOnly, options.Merger = unlocked{db.config.FS}, true, merger
	// The store's owner may remove a file meanwhile, which Pebble takes for corruption.
	options.EventListener = &pebble.EventListener{BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {}}
	db.DB, err = pebble.Open(db.config.Dir, options)
	return err
}

// unlocked leaves the store's lock to its owner, which would otherwise fail to start during a peek.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (u unlocked) Unwrap() vfs.FS { return u.FS }
