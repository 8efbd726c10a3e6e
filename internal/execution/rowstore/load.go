package rowstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// loadBytesMin is the least that Load makes a file of. A small store needs none.
	loadBytesMin = 4 << 10
	// ingestBytesMin is the size from which staged rows skip Pebble's log and compactions, and go into
	// it as a finished table. Fewer are not worth a file.
	ingestBytesMin = 128 << 10
	// exciseBytesMin is the size from which a shard's staged rows are freed without waiting for the rest.
	exciseBytesMin = 8 << 20
)

// Load fills a shard that has had no rows since the store was
// cleared. Several shards may load at once. The rows are as durable as a commit.
func (s *Store) Load(kind, shard int, rows Stream) error {
	head, ended, err := rows.take(loadBytesMin)
	if len(head) == 0 || err != nil {
		return s.db.Explain(err)
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if ended {
		changes := make([][]byte, len(s.config.Kinds))
		changes[kind] = head
		return s.Commit(batch, changes)
	}
	at := placeOf(kind, shard)
	written, err := s.writeTable(at, rows.after(head), 0)
	if err != nil {
		return s.db.Explain(err)
	}
	if err = errors.Join(s.db.SyncDir(), s.list(batch, at, []*table{written})); err == nil {
		err = s.db.Commit(batch, pebble.NoSync)
	}
	if err != nil {
		return s.db.Explain(errors.Join(err, written.file.Close()))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.Version().clone()
	next.stacks[at].tables = []*table{written}
	s.version.Store(next)
	return nil
}

// Stage puts rows aside for [Store.LoadStaged], which is how a store is loaded in any order. They are
// on disk no later than batch is. No other staged row may lie between them, but they may be staged twice.
func (s *Store) Stage(batch *pebble.Batch, kind int, rows []byte) (err error) {
	for layout := s.config.Kinds[kind]; len(rows) > 0 && err == nil; {
		shard, own, rest := layout.cutShard(rows)
		key := append(s.placeKey(recordStaged, placeOf(kind, shard)), layout.key(own, 0)...)
		if rows = rest; len(own) < ingestBytesMin {
			err = batch.Set(key, own, nil)
		} else {
			err = s.ingest(key, own)
		}
	}
	return s.db.Explain(err)
}

func (s *Store) ingest(key, value []byte) error {
	table, path, err := s.db.NewTable(fmt.Sprintf("rows-%x", key))
	if err != nil {
		return err
	}
	if err := errors.Join(table.Set(key, value), table.Close()); err != nil {
		return err
	}
	return s.db.Ingest(context.Background(), []string{path})
}

// LoadStaged loads all that has been staged. It frees each
// shard's staged rows as it goes, and after a crash goes on from where it was.
func (s *Store) LoadStaged() error {
	var group errgroup.Group
	group.SetLimit(writersMax)
	for i, stack := range s.Version().stacks {
		at := place(i)
		group.Go(func() error {
			staged := pebble.KeyRange{Start: s.placeKey(recordStaged, at), End: s.placeKey(recordStaged, at+1)}
			if len(stack.tables) == 0 {
				if err := s.loadStaged(at, staged); err != nil {
					return err
				}
			}
			if tables := s.Version().stacks[at].tables; len(tables) == 0 || tables[0].offset(tables[0].pages()) < exciseBytesMin {
				return nil
			}
			return s.excise(staged)
		})
	}
	err := group.Wait()
	if err == nil {
		err = s.excise(pebble.KeyRange{Start: s.recordKey(recordStaged), End: s.recordKey(recordStaged + 1)})
	}
	return s.db.Explain(err)
}

func (s *Store) loadStaged(at place, staged pebble.KeyRange) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: staged.Start, UpperBound: staged.End})
	if err != nil {
		return err
	}
	advance := iterator.First
	err = s.Load(at.kind(), at.shard(), func() ([]byte, error) {
		more := advance()
		if advance = iterator.Next; !more {
			return nil, iterator.Error()
		}
		return iterator.ValueAndErr()
	})
	return errors.Join(err, iterator.Close())
}
