package disk

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// blobSuffix ends the name of a file in which Pebble keeps values apart from their keys.
const blobSuffix = ".blob"

func holdsReplaceable(path string) bool { return strings.HasSuffix(path, blobSuffix) }

// keepApart puts the values of [Config].Replaceable in blob files, which Pebble writes once and never compacts.
//
// Damage to one of Pebble's ordinary tables cannot be mended by writing the rows again, since the next
// compaction still has to read the damaged ones. A compaction never reads a blob, so a damaged value
// troubles only its readers, and only until its key is written again. A blob file is removed once all
// of its values have been deleted, which suits a table that is pruned in the order in which it was written.
func keepApart(options *pebble.Options) {
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: math.MaxInt32, TargetGarbageRatio: 1,
		}
	}
}

// CheckReplaceable fails if a value has gone with a file that is missing or short. A store opens without it, so this is a check for [Verify].
// Such a file stays listed long after its values have been written again, so it is only a reason to read them all.
func CheckReplaceable(db *DB) error {
	for blob := range db.DebugCurrentVersion().BlobFiles.All() { // Pebble has no other list of them.
		path := db.Path(blob.Physical.FileNum.String() + blobSuffix)
		if info, err := db.config.FS.Stat(path); err != nil || uint64(info.Size()) < blob.Physical.Size {
			return db.readAllValues(path)
		}
	}
	return nil
}

func (db *DB) readAllValues(damaged string) error {
	rows, err := db.NewIter(nil)
	if err != nil {
		return db.Explain(err)
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		_, err = ReplaceableValue(rows)
	}
	if err = cmp.Or(err, rows.Close()); err != nil {
		return db.Corrupt(fmt.Errorf("%s is missing or short: %w", damaged, err))
	}
	return nil
}

// cutFiles ends Pebble's files at the edges of some tables, and leaves every value in place but those of [Config].Replaceable.
//
// A file that reached from the end of one table into the next would span all the keys that the first is yet to get.
// Compactions would then rewrite those at each level, where now they only move whole files down.
func (c Config) cutFiles(from []byte) (policy pebble.SpanPolicy, until []byte, _ error) {
	if len(from) == 0 || from[0] != c.Replaceable {
		policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	}
	for _, table := range slices.Concat(c.Ascending, []byte{c.Replaceable}) {
		for _, edge := range [][]byte{{table}, {table + 1}} {
			if bytes.Compare(from, edge) < 0 && (until == nil || bytes.Compare(edge, until) < 0) {
				until = edge
			}
		}
	}
	return policy, until, nil
}

// ReplaceableValue returns the value at which an iterator stands in the [Config].Replaceable table, or why
// it cannot be read. Pebble 2.1.7 panics while it reports that a blob file's footer is damaged. It holds
// no lock at that point, so that one panic is turned back into the error that it was meant to be.
func ReplaceableValue(row *pebble.Iterator) (value []byte, err error) {
	defer func() {
		switch why := recover(); why {
		case nil:
		case "unknown metadata type: <nil>":
			err = fmt.Errorf("%w: the footer of a blob file is damaged", pebble.ErrCorruption)
		default:
			panic(why)
		}
	}()
	return row.ValueAndErr()
}
