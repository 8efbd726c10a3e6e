package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The second byte of the store's keys in Pebble. Numbers in keys are big-endian, so that they sort.
const (
	recordListing = 'F' // place → its tables, oldest first
	recordLog     = 'L' // sequence number → for each kind, the length of its rows and those rows
	recordStaged  = 'S' // place, first key → rows that wait for Settle

	recordPrefixBytes = 2
	listingBytes      = 24
	lengthBytes       = 4
)

func (s *Store) recordKey(record byte) []byte { return []byte{s.config.Prefix, record} }

func (s *Store) placeKey(record byte, at place) []byte {
	return binary.BigEndian.AppendUint16(s.recordKey(record), uint16(at))
}

func (s *Store) logKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(s.recordKey(recordLog), sequence)
}

// list records the tables of one shard.
func (s *Store) list(batch *pebble.Batch, at place, tables []*table) error {
	var value []byte
	for _, t := range tables {
		for _, field := range [...]uint64{t.number, t.rows, t.spanPages} {
			value = binary.LittleEndian.AppendUint64(value, field)
		}
	}
	return batch.Set(s.placeKey(recordListing, at), value, nil)
}

func decodeListings(value []byte) (listings []listing, err error) {
	if len(value)%listingBytes != 0 {
		return nil, fmt.Errorf("a list of files has %d bytes", len(value))
	}
	for field := binary.LittleEndian.Uint64; len(value) > 0; value = value[listingBytes:] {
		listings = append(listings, listing{number: field(value), rows: field(value[8:]), spanPages: field(value[16:])})
	}
	return listings, nil
}

func changesBytes(changes [][]byte) (size int) {
	for _, rows := range changes {
		size += lengthBytes + len(rows)
	}
	return size
}

// log adds the next commit to a batch. It encodes in place, which spares a copy of a whole block's rows.
func (s *Store) log(batch *pebble.Batch, changes [][]byte) error {
	key := s.logKey(s.sequence)
	record := batch.SetDeferred(len(key), changesBytes(changes))
	copy(record.Key, key)
	appendChanges(record.Value[:0], changes)
	return record.Finish()
}

func appendChanges(value []byte, changes [][]byte) []byte {
	for _, rows := range changes {
		value = append(binary.LittleEndian.AppendUint32(value, uint32(len(rows))), rows...)
	}
	return value
}

// decodeChanges shares the memory of value.
func decodeChanges(kinds []Layout, value []byte) (changes [][]byte, err error) {
	for range kinds {
		if len(value) < lengthBytes || uint64(len(value)-lengthBytes) < uint64(binary.LittleEndian.Uint32(value)) {
			return nil, errors.New("a commit is cut short")
		}
		end := lengthBytes + int(binary.LittleEndian.Uint32(value))
		changes, value = append(changes, value[lengthBytes:end]), value[end:]
	}
	if len(value) > 0 {
		return nil, errors.New("a commit has too many kinds of row")
	}
	return changes, checkChanges(kinds, changes)
}

func checkChanges(kinds []Layout, changes [][]byte) error {
	if len(changes) != len(kinds) {
		return fmt.Errorf("a commit has %d kinds of row, not %d", len(changes), len(kinds))
	}
	for kind, rows := range changes {
		if !kinds[kind].ordered(rows) {
			return fmt.Errorf("a commit's rows of kind %d are out of order", kind)
		}
	}
	return nil
}

// scan visits one sort of record, without the two bytes that begin each key.
func (s *Store) scan(record byte, visit func(key, value []byte) error) error {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: s.recordKey(record), UpperBound: s.recordKey(record + 1)})
	if err != nil {
		return err
	}
	for more := iterator.First(); more && err == nil; more = iterator.Next() {
		err = visit(iterator.Key()[recordPrefixBytes:], iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}
