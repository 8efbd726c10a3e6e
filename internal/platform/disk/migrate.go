package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// migratingKey is present while a migration is under way. It holds the format that the store is
	// leaving, a zero byte, and the cursor from which the next step goes on.
	migratingKey = "\x00migrating"
	// migrationLogEvery shows an operator that a long migration has not hung.
	migrationLogEvery = 10 * time.Second
)

// A Migration turns a store of one format into the next, in steps small enough to hold in memory.
//
// Each step is committed together with its cursor, so after a power cut the store holds a whole number
// of steps, and the next start goes on from there. The first step also marks the store with the new
// format, so the release that wrote it will never read a store that is half converted.
type Migration struct {
	From, To string
	// Step reads the store, and adds some of the changes to batch. The cursor is empty at first, and then
	// what the step before returned. It returns nil when nothing is left to do.
	Step func(store pebble.Reader, batch *pebble.Batch, cursor []byte) (next []byte, err error)
}

// migrate brings a store that is marked with format found to the format that this program reads.
func (db *DB) migrate(found string) error {
	path, cursor, err := db.migrationPath(found)
	if err != nil {
		return err
	}
	for _, migration := range path {
		if err := db.run(migration, cursor); err != nil {
			return fmt.Errorf("migrate %s from %s to %s: %w", db.config.Dir, migration.From, migration.To, err)
		}
		cursor = nil
	}
	return nil
}

// migrationPath also returns the cursor of the first migration, if that has been begun. The whole path is found before
// any step is made, so that a store which cannot reach this format is left as it was.
func (db *DB) migrationPath(found string) (path []Migration, cursor []byte, err error) {
	progress, err := db.Read([]byte(migratingKey))
	if err != nil {
		return nil, nil, err
	}
	from := found
	if leaving, rest, begun := bytes.Cut(progress, []byte{0}); begun {
		from, cursor = string(leaving), rest
	}
	path, reachable := db.config.migrationsFrom(from)
	if !reachable || progress != nil && (len(path) == 0 || path[0].To != found) {
		return nil, nil, db.otherFormat(found)
	}
	return path, cursor, nil
}

func (c Config) migrationsFrom(format string) (path []Migration, reachable bool) {
	for format != c.Format && (c.Extended == "" || format != c.Extended) {
		i := slices.IndexFunc(c.Migrations, func(m Migration) bool { return m.From == format })
		if i < 0 || len(path) == len(c.Migrations) {
			return nil, false
		}
		path, format = append(path, c.Migrations[i]), c.Migrations[i].To
	}
	return path, true
}

func (db *DB) run(migration Migration, cursor []byte) (err error) {
	log := db.config.Logger.With("dir", db.config.Dir, "from", migration.From, "to", migration.To)
	log.Info("migrating the store; it is safe to stop, but earlier releases will no longer open it")
	for steps, loggedAt := 1, time.Now(); ; steps++ {
		if cursor, err = db.step(migration, cursor); err != nil {
			return db.Explain(err)
		}
		if cursor == nil {
			log.Info("migrated the store")
			return db.Sync()
		}
		if time.Since(loggedAt) >= migrationLogEvery {
			log.Info("still migrating the store", "steps", steps)
			loggedAt = time.Now()
		}
	}
}

// step does not sync. Commits reach the disk in order, so a power cut loses only steps that can be made again.
func (db *DB) step(migration Migration, cursor []byte) (next []byte, err error) {
	batch := db.NewBatch()
	defer batch.Close()
	if next, err = migration.Step(db.DB, batch, cursor); err != nil {
		return nil, err
	}
	if next == nil {
		err = batch.Delete([]byte(migratingKey), nil)
	} else {
		err = batch.Set([]byte(migratingKey), slices.Concat([]byte(migration.From), []byte{0}, next), nil)
	}
	if err := errors.Join(err, batch.Set([]byte(formatKey), []byte(migration.To), nil)); err != nil {
		return nil, err
	}
	return next, db.Commit(batch, pebble.NoSync)
}

// IsExtended reports whether the store, as a snapshot has it, is in the last format that its [Config] names.
func (db *DB) IsExtended(snapshot pebble.Reader) (bool, error) {
	found, err := db.ReadIn(snapshot, []byte(formatKey))
	return string(found) == cmp.Or(db.config.Extended, db.config.Format), err
}
