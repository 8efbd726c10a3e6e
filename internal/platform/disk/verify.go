package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Verify fails if a store has lost tables or commits, as [Open] would, or if one of the further checks does.
// It writes and locks nothing, so the caller keeps the files still, and the checks may only read.
func Verify(config Config, checks ...func(*DB) error) error {
	db := &DB{config: config.withDefaults()}
	if err := CheckMarker(db.config.FS, config.Dir); err != nil {
		return db.Corrupt(err)
	}
	if err := db.openToRead(db.pebbleOptions().Merger); errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil // It is yet to be made.
	} else if err != nil {
		return db.explainOpen(err)
	}
	err := db.checkCommits()
	for _, check := range checks {
		if err == nil {
			err = check(db)
		}
	}
	return errors.Join(err, db.DB.Close())
}
