package store

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// evidenceRow includes any set that the evidence brings. That need not be the era's, and its votes are good under no other.
func evidenceRow(evidence *beacon.Evidence) (key, value []byte) {
	value = wire.MustMarshal(evidence)
	hash := wire.Sum("larchmont/stored-evidence/v1", value)
	return evidenceTable.key(uint64(evidence.Era()), hash[:]...), value
}

func putEvidence(batch *pebble.Batch, save core.Save) (err error) {
	for _, evidence := range save.Evidence {
		key, value := evidenceRow(evidence)
		err = errors.Join(err, batch.Set(key, value, nil))
	}
	for _, evidence := range save.Spent {
		key, _ := evidenceRow(evidence)
		err = errors.Join(err, batch.Delete(key, nil))
	}
	return err
}

// Evidence returns all that waits for a block. There are only a few pieces for each validator.
func (s *Store) Evidence() (waiting []*beacon.Evidence) {
	for _, value := range s.rows(evidenceTable, 0, math.MaxUint64, rising) {
		waiting = append(waiting, decode[beacon.Evidence](s, value))
	}
	return waiting
}
