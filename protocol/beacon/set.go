package beacon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// MembersMax is the size of the largest set. The `ssz-max` tags of [Set] and [Vote] follow from it.
const MembersMax = 8192

// Member is a validator as voting sees it.
type Member struct {
	Key   bls.PublicKey `json:"key"`
	Stake ledger.Amount `json:"stake"`
}

// Set is who votes in one era, as it is hashed and sent. [NewCommittee] makes it ready for use.
type Set struct {
	Era        Era            `json:"era"`
	AnchorSlot Slot           `json:"anchor_slot"`  // Of the last era's boundary, which fixed this set.
	Seed       wire.Hash      `json:"seed"`         // Draws the proposers.
	Version    ledger.Version `json:"rule_changes"` // Of the rules of the era's blocks.
	Members    []Member       `json:"members" ssz-max:"8192"`
}

// GenesisSet returns the set of era 0.
func GenesisSet(genesis *network.Beacon) Set {
	set := Set{Seed: genesis.Hash(), Version: genesis.Version(), Members: make([]Member, len(genesis.Validators))}
	for i, v := range genesis.Validators {
		set.Members[i] = Member{Key: v.Key, Stake: v.Stake}
	}
	return set
}

// Committee is a checked [Set] with the sums and curve points that voting needs. It is immutable
// and safe for concurrent use; so must the embedded set be treated.
type Committee struct {
	Set

	hash wire.Hash
	// stakeThrough[i] is the stake of members 0 to i.
	stakeThrough []ledger.Amount
	index        map[bls.PublicKey]int
	// Keys are parsed on first use: it takes 0.1 s, and most eras that a node syncs past never need it.
	keys func() ([]*bls.ParsedKey, error)
	// allKeys returns their sum. It is nil if only some of them are parsed.
	allKeys func() *bls.ParsedKey
}

// NewCommittee checks that a set has members, each with its own key and some stake.
func NewCommittee(set Set) (*Committee, error) {
	if len(set.Members) == 0 || len(set.Members) > MembersMax {
		return nil, fmt.Errorf("a validator set has 1 to %d members, not %d", MembersMax, len(set.Members))
	}
	c := &Committee{
		Set:          set,
		hash:         wire.Sum("larchmont/set/v1", wire.MustMarshal(&set)),
		stakeThrough: make([]ledger.Amount, len(set.Members)),
		index:        make(map[bls.PublicKey]int, len(set.Members)),
	}
	var total ledger.Amount
	for i, member := range set.Members {
		var fits bool
		if total, fits = total.Add(member.Stake); !fits || member.Stake == 0 {
			return nil, errors.New("stakes must be above zero and sum to less than 2^64")
		}
		if _, listed := c.index[member.Key]; listed {
			return nil, fmt.Errorf("validator %s is in the set twice", member.Key)
		}
		c.stakeThrough[i], c.index[member.Key] = total, i
	}
	c.keys = sync.OnceValues(c.parseKeys)
	c.allKeys = sync.OnceValue(func() *bls.ParsedKey {
		keys, _ := c.keys() // The caller has seen any error.
		return bls.AggregateKeys(keys)
	})
	return c, nil
}

func (c *Committee) parseKeys() ([]*bls.ParsedKey, error) {
	keys := make([]*bls.ParsedKey, len(c.Members))
	for i, member := range c.Members {
		var err error
		if keys[i], err = member.Key.Parse(); err != nil {
			return nil, fmt.Errorf("validator %d of era %d: %w", i, c.Era, err)
		}
	}
	return keys, nil
}

// Hash is what the last era's boundary recorded of this set.
func (c *Committee) Hash() wire.Hash { return c.hash }

// Size returns the number of members.
func (c *Committee) Size() int { return len(c.Members) }

// Keys returns the members' keys as curve points, in order. The caller must not change the slice.
func (c *Committee) Keys() ([]*bls.ParsedKey, error) { return c.keys() }

// Index returns a validator's place in the set.
func (c *Committee) Index(key bls.PublicKey) (index int, member bool) {
	index, member = c.index[key]
	return index, member
}

// Pick returns the bitmap of those keys that are members.
func (c *Committee) Pick(keys []bls.PublicKey) Bitmap {
	picked := NewBitmap(c.Size())
	for _, key := range keys {
		if i, member := c.index[key]; member {
			picked.Add(i)
		}
	}
	return picked
}

// Total returns the stake of the whole set.
func (c *Committee) Total() ledger.Amount { return c.stakeThrough[c.Size()-1] }

// Stake sums the stake of the picked members.
func (c *Committee) Stake(picked Bitmap) (stake ledger.Amount) {
	for i := range picked.All() {
		if i < c.Size() {
			stake += c.Members[i].Stake
		}
	}
	return stake
}

// Quorum returns the least stake that makes a certificate: 3*stake >= 2*total, without overflow.
func (c *Committee) Quorum() ledger.Amount { return c.Total() - c.Total()/3 }

// IsQuorum reports whether the picked members hold at least 2/3 of the stake.
func (c *Committee) IsQuorum(picked Bitmap) bool { return c.Stake(picked) >= c.Quorum() }

// Blocks reports whether the picked members hold more than 1/3, so that the rest are no quorum.
func (c *Committee) Blocks(picked Bitmap) bool { return c.Total()-c.Stake(picked) < c.Quorum() }

// Draw returns the member whom this set's seed gives a duty, with chances in proportion to stake.
func (c *Committee) Draw(duty Duty) Member {
	lot := wire.Sum("larchmont/proposer/v1", c.Seed[:], duty.subject())
	// The remainder of 128 bits favours no unit of stake by more than 2^-64.
	unit := bits.Rem64(binary.LittleEndian.Uint64(lot[:]), binary.LittleEndian.Uint64(lot[8:]), uint64(c.Total()))
	return c.Members[c.Owner(ledger.Amount(unit))]
}

// Owner returns the place of the member who owns a unit of stake, counting the set's units from zero.
func (c *Committee) Owner(unit ledger.Amount) int {
	i, _ := slices.BinarySearch(c.stakeThrough, unit+1)
	return i
}
