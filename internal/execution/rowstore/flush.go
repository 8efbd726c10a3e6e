package rowstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// A table is rewritten when the rows above it come to one part in a ratio. Shards fill at the same
	// pace, so each has its own ratio, from this to twice this, or all would be rewritten at once.
	tableRatioMin = 24
	// writersMax overlaps the waits for fsync.
	writersMax = 4
)

// Flush moves all that has been committed from the log into files, and waits for that.
func (s *Store) Flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaitFlush(); s.failure == nil && s.logBytes > 0 {
		s.startFlush()
		s.awaitFlush()
	}
	return s.failure
}

// awaitFlush and startFlush are called with mu held.
func (s *Store) awaitFlush() {
	for s.flushing {
		s.flushed.Wait()
	}
}

func (s *Store) startFlush() {
	from := s.Version().clone()
	for i := range from.stacks {
		from.stacks[i].frozen, from.stacks[i].recent = from.stacks[i].recent, nil
	}
	s.version.Store(from)
	s.flushing = true
	sequence, logBytes := s.sequence, s.logBytes
	go func() {
		err := s.flush(from, sequence)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.flushing, s.failure = false, s.db.Explain(err)
		s.logBytes -= logBytes
		s.flushed.Broadcast()
	}()
}

// flush puts the frozen runs of a version into tables. They hold the commits before sequence.
func (s *Store) flush(from *Version, sequence uint64) error {
	tables, retired := make([][]*table, len(from.stacks)), make([][]*table, len(from.stacks))
	var group errgroup.Group
	group.SetLimit(writersMax)
	for i := range from.stacks {
		group.Go(func() (err error) {
			tables[i], retired[i], err = s.merge(place(i), &from.stacks[i])
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		err = s.record(from, tables, sequence)
	}
	if err != nil {
		// The next start knows whether they were listed.
		for i := range tables {
			if kept := len(from.stacks[i].tables) - len(retired[i]); len(tables[i]) > kept {
				err = errors.Join(err, tables[i][kept].file.Close())
			}
		}
		return err
	}
	s.mu.Lock()
	next := s.Version().clone()
	for i := range next.stacks {
		if stack := &next.stacks[i]; len(stack.frozen) > 0 { // Another may have been loaded meanwhile.
			stack.tables, stack.frozen = tables[i], nil
		}
	}
	s.version.Store(next)
	s.mu.Unlock()
	return s.retire(slices.Concat(retired...))
}

// merge writes a shard's frozen runs and some of its tables as one, and returns its tables after that.
func (s *Store) merge(at place, from *stack) (tables, retired []*table, err error) {
	if err := s.closed(); err != nil || len(from.frozen) == 0 {
		return from.tables, nil, err
	}
	layout, kept := s.config.Kinds[at.kind()], len(from.tables)
	var rows uint64
	for _, run := range from.frozen {
		rows += uint64(layout.count(run.rows))
	}
	for kept > 0 && rows*cmp.Or(layout.Ratio, tableRatioMin)*uint64(Shards+at.shard()) > from.tables[kept-1].rows*Shards {
		kept--
		rows += from.tables[kept].rows
	}
	if kept == 0 || rows > filterRowsMax {
		rows = 0 // The lowest table usually has the key.
	}
	written, err := s.writeTable(at, from.stream(layout, kept, from.frozen), rows)
	if tables = slices.Clip(from.tables[:kept]); written != nil {
		tables = append(tables, written)
	}
	return tables, from.tables[kept:], err
}

// record lists the tables that a flush has left, in place of the log that it has emptied.
func (s *Store) record(from *Version, tables [][]*table, sequence uint64) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	err := errors.Join(s.db.SyncDir(), batch.DeleteRange(s.logKey(0), s.logKey(sequence), nil))
	for i := range tables {
		if len(from.stacks[i].frozen) > 0 {
			err = errors.Join(err, s.list(batch, place(i), tables[i]))
		}
	}
	if err != nil {
		return err
	}
	return s.db.Commit(batch, pebble.Sync)
}
