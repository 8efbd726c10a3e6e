package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const listedMax = 1 << 22

// Genesis is the chain's first block and the constants of its old rules.
type Genesis struct {
	// TimeMs is block 0's time. Mining cannot begin before it.
	TimeMs uint64 `json:"time_ms"`
	// Difficulty is block 0's difficulty and total work, and where adjustment starts.
	Difficulty ledger.Work `json:"difficulty"`
	// BlockTimeMs is the mean time that the miners together should take to find a block. The chain's
	// blocks are further apart, by the time that each takes to reach the other miners.
	BlockTimeMs uint64 `json:"block_time_ms"`
	// MinFee is the least fee under the first rules; see [ledger.Version.MinFee].
	MinFee ledger.Amount `json:"min_fee"`

	Accounts []Account `json:"accounts" ssz-max:"4194304"`
	// Deposits count as made in block 0: their amounts start in the staking account.
	Deposits []ledger.StakeRequest `json:"deposits,omitempty" ssz-max:"4194304"`
	Filler   Filler                `json:"filler,omitzero"`

	// State, unless zero, takes the place of those three. [File.ChainID] hashes it apart from the rest.
	State State `json:"state,omitzero" ssz:"-"`

	dropped *droppedAccounts `ssz:"-"` // See [File.DropAccounts].
}

// droppedAccounts is what followed from a list of accounts that is no longer there.
type droppedAccounts struct {
	chainID wire.Hash
	supply  ledger.Amount
}

// DropAccounts frees the list of opening balances, which takes 40 MB for each million, and is needed only to fill a new store.
// The file keeps its chain id and its supply, but can no longer be encoded.
func (f *File) DropAccounts() {
	f.Genesis.dropped = &droppedAccounts{chainID: f.ChainID(), supply: f.Genesis.Supply()}
	f.Genesis.Accounts = nil
}

// State names opening balances that are too many to list. Nodes take them from a state file or from peers.
type State struct {
	// Root is block 0's state root. Accounts' keys do not depend on the chain id, so that is not circular.
	Root     wire.Hash     `json:"root"`
	Accounts uint64        `json:"accounts"`
	Supply   ledger.Amount `json:"supply"`
}

func (s State) String() string {
	return fmt.Sprintf("%d accounts that hold %s, under root %s", s.Accounts, s.Supply, s.Root)
}

// NamesState reports whether the opening balances are named and not listed.
func (g *Genesis) NamesState() bool { return g.State != State{} }

// Account is an opening balance.
type Account struct {
	Address ledger.Address `json:"address"`
	Balance ledger.Amount  `json:"balance"`
}

// Filler stands for accounts too many to list, so that a test network can have state of real size.
// They can be paid, but nobody knows their keys.
type Filler struct {
	Count   uint64        `json:"count"`
	Balance ledger.Amount `json:"balance"`
}

// Address returns account number i. Addresses rise with i, so a store can ingest them without
// sorting, and are otherwise as scattered and incompressible as real keys.
func (f Filler) Address(i uint64) ledger.Address {
	var index [8]byte
	binary.BigEndian.PutUint64(index[:], i)
	address := ledger.Address(wire.Sum("larchmont/filler/v1", index[:]))
	stride := math.MaxUint64 / f.Count
	binary.BigEndian.PutUint64(address[:], i*stride+binary.BigEndian.Uint64(address[:])%stride)
	return address
}

// Holds reports whether address is one of the filler accounts.
func (f Filler) Holds(address ledger.Address) bool {
	if f.Count == 0 {
		return false
	}
	i := binary.BigEndian.Uint64(address[:]) / (math.MaxUint64 / f.Count)
	return i < f.Count && f.Address(i) == address
}

// Staked is the staking account's opening balance.
func (g *Genesis) Staked() ledger.Amount {
	var staked ledger.Amount
	for _, d := range g.Deposits {
		staked += d.Amount
	}
	return staked
}

// Supply is what all balances sum to, for ever. A checked file cannot overflow it.
func (g *Genesis) Supply() ledger.Amount {
	if g.dropped != nil {
		return g.dropped.supply
	}
	supply, _ := g.supply()
	return supply
}

func (g *Genesis) supply() (supply ledger.Amount, fits bool) {
	overflow, sum := bits.Mul64(g.Filler.Count, uint64(g.Filler.Balance))
	add := func(amount ledger.Amount) {
		var carry uint64
		sum, carry = bits.Add64(sum, uint64(amount), 0)
		overflow |= carry
	}
	add(g.State.Supply)
	for _, a := range g.Accounts {
		add(a.Balance)
	}
	for _, d := range g.Deposits {
		add(d.Amount)
	}
	return ledger.Amount(sum), overflow == 0
}

func (g *Genesis) check() error {
	switch {
	case g.Difficulty == 0 || g.BlockTimeMs == 0:
		return errors.New("difficulty and block_time_ms must be at least 1")
	case len(g.Accounts) > listedMax || len(g.Deposits) > listedMax:
		return fmt.Errorf("at most %d accounts and deposits can be listed", listedMax)
	case g.Filler.Count > 0 && g.Filler.Balance == 0:
		return errors.New("filler accounts need a balance")
	case !g.NamesState():
	case g.State.Root.IsZero() || g.State.Accounts == 0 || uint64(g.State.Supply) < g.State.Accounts:
		return errors.New("state needs a root, a count of accounts, and a supply of at least 1 for each")
	case len(g.Accounts) > 0 || len(g.Deposits) > 0 || g.Filler.Count > 0:
		return errors.New("it names a state, so it can list no accounts, deposits or filler")
	}
	if _, fits := g.supply(); !fits {
		return errors.New("the balances must sum to less than 2^64")
	}
	seen, shared := map[ledger.Address]bool{}, sharedPrefixes(g.Accounts)
	for i, a := range g.Accounts {
		if seen[a.Address] || a.Address.Reserved() || g.Filler.Holds(a.Address) || a.Balance == 0 {
			return fmt.Errorf("account %d, %s, must be listed once, with a balance, and not be a reserved or filler account", i+1, a.Address)
		}
		if shared[prefixOf(a)] {
			seen[a.Address] = true
		}
	}
	for i, d := range g.Deposits {
		if len(d.Memo) > ledger.MemoBytesMax {
			return fmt.Errorf("the memo of deposit %d is over %d bytes", i+1, ledger.MemoBytesMax)
		}
	}
	return nil
}

func prefixOf(a Account) uint64 { return binary.BigEndian.Uint64(a.Address[:]) }

// sharedPrefixes finds the accounts that may be listed twice, in a sixth of the memory that a set of them all would take.
func sharedPrefixes(accounts []Account) map[uint64]bool {
	prefixes, shared := make([]uint64, len(accounts)), map[uint64]bool{}
	for i, a := range accounts {
		prefixes[i] = prefixOf(a)
	}
	slices.Sort(prefixes)
	for i := 1; i < len(prefixes); i++ {
		if prefixes[i] == prefixes[i-1] {
			shared[prefixes[i]] = true
		}
	}
	return shared
}
