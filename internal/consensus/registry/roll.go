package registry

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// roll is the validators in order of deposit, kept as changes to an earlier roll. It is immutable.
//
// Every unfinalized block holds one, and a proposer can make up requests on forks that are never
// executed. A copy each would let it fill a node's memory; this costs about what it had to send.
type roll struct {
	earlier *roll // Nil if records is the whole roll.
	records []Validator
	places  []int // Of the records, if there is an earlier roll.
	size    int
	// layered counts the records above the last whole roll. It stays below size, which bounds both
	// the work of reading and what old layers keep alive.
	layered int
}

func wholeRoll(validators []Validator) *roll {
	return &roll{records: validators, size: len(validators)}
}

// list returns a copy of all the validators.
func (r *roll) list() []Validator {
	var layers []*roll
	for layer := r; layer != nil; layer = layer.earlier {
		layers = append(layers, layer)
	}
	validators := make([]Validator, r.size)
	copy(validators, layers[len(layers)-1].records)
	for _, layer := range slices.Backward(layers) {
		for i, place := range layer.places {
			validators[place] = layer.records[i]
		}
	}
	return validators
}

// revised returns the roll of these validators, which it may keep.
func (r *roll) revised(validators []Validator) *roll {
	before, next := r.list(), &roll{earlier: r, size: len(validators)}
	if len(validators) < len(before) {
		return wholeRoll(validators)
	}
	for place, v := range validators {
		switch {
		case place < len(before) && v.Key != before[place].Key: // One was paid out, and the rest moved up.
			return wholeRoll(validators)
		case place >= len(before) || v != before[place]:
			next.records, next.places = append(next.records, v), append(next.places, place)
		}
	}
	if len(next.records) == 0 {
		return r
	}
	next.records = slices.Clone(next.records) // Without the room that appending left spare.
	if next.layered = r.layered + len(next.records); next.layered >= next.size {
		return wholeRoll(validators)
	}
	return next
}

// get returns a key's newest record.
func (r *roll) get(key bls.PublicKey) (v Validator, registered bool) {
	for ; r != nil; r = r.earlier {
		if i := find(r.records, key); i >= 0 {
			return r.records[i], true
		}
	}
	return Validator{}, false
}

func find(validators []Validator, key bls.PublicKey) int {
	for i := range validators {
		if validators[i].Key == key {
			return i
		}
	}
	return -1
}
