package bench

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// accountBytes is a little under what one account takes in a new store, so that
	// the state is at least as large as was asked for.
	accountBytes  = 41
	merchantsMax  = 40_000
	payerBalance  = 1_000_000_000
	fillerBalance = 1000
	genesisTimeMs = 1_700_000_000_000
	blockTimeMs   = 2000
	lifetimeMs    = 10 * 60 * 1000
)

var feeAccount = ledger.Address{1}

// traffic is a network whose accounts pay each other.
type traffic struct {
	file    *network.File
	chainID wire.Hash
	payers  []ed25519.PrivateKey
	// All who pay or are paid are in the slice, which has that many filler accounts.
	within  slice
	fillers uint64
}

func newTraffic(stateBytes, payersMax uint64, within slice) *traffic {
	accounts := max(stateBytes/accountBytes, 2)
	if within != wholeState { // Payers are added to its share of the filler, and each takes a search.
		payersMax = min(payersMax, accounts*uint64(within)/uint64(wholeState)/128)
	}
	t := &traffic{payers: make([]ed25519.PrivateKey, min(accounts/2, payersMax)), within: within}
	listed := make([]network.Account, len(t.payers))
	inParallel(len(t.payers), func(i int) {
		seed := wire.Sum("larchmont/bench/payer", binary.LittleEndian.AppendUint64(nil, uint64(i)))
		for t.payers[i] = ed25519.NewKeyFromSeed(seed[:]); !within.holds(ledger.AddressOf(t.payers[i])); {
			t.payers[i] = ed25519.NewKeyFromSeed(t.payers[i][ed25519.SeedSize:])
		}
		listed[i] = network.Account{Address: ledger.AddressOf(t.payers[i]), Balance: payerBalance}
	})
	t.file = &network.File{Genesis: network.Genesis{
		TimeMs: genesisTimeMs, Difficulty: 1, BlockTimeMs: blockTimeMs, MinFee: 1, Accounts: listed,
		Filler: network.Filler{Count: accounts - uint64(len(listed)), Balance: fillerBalance},
	}}
	t.chainID, t.fillers = t.file.ChainID(), within.fillers(t.file.Genesis.Filler)
	return t
}

// transfers returns signed transfers for a block of that time. One in a hundred is an overdraft.
func (t *traffic) transfers(random *rand.Rand, count int, timeMs uint64) []ledger.Transfer {
	transfers, keys := make([]ledger.Transfer, count), make([]ed25519.PrivateKey, count)
	for i := range transfers {
		// Cubing gives the busiest hundredth of payers a fifth of the transfers.
		keys[i] = t.payers[int(float64(len(t.payers))*math.Pow(random.Float64(), 3))]
		transfer := &transfers[i]
		transfer.Payee, transfer.ExpiresAtMs = t.payee(random), timeMs+lifetimeMs
		transfer.Amount, transfer.Fee = ledger.Amount(1+random.IntN(5000)), ledger.Amount(1+random.IntN(3))
		if random.IntN(100) == 0 {
			transfer.Amount += 2 * payerBalance
		}
		fill(random, transfer.Reference[:])
	}
	inParallel(count, func(i int) { transfers[i].Sign(t.chainID, keys[i]) })
	return transfers
}

// payee is a merchant, by Zipf's law, 70 times in 100; any account at all 25 times;
// and otherwise an address that has never been used.
func (t *traffic) payee(random *rand.Rand) (address ledger.Address) {
	filler := t.file.Genesis.Filler
	switch kind := random.IntN(100); {
	case kind < 70:
		merchants := min(t.fillers, merchantsMax)
		rank := uint64(math.Pow(float64(merchants), random.Float64())) - 1
		// Multiplying by a prime keeps the busiest merchants from being neighbours on disk.
		return filler.Address(rank * 7919 % merchants * (t.fillers / merchants))
	case kind < 95:
		return filler.Address(random.Uint64N(t.fillers))
	}
	fill(random, address[:])
	address[0] = byte(slice(address[0]) % t.within)
	return address
}

func fill(random *rand.Rand, words []byte) {
	for ; len(words) > 0; words = words[8:] {
		binary.LittleEndian.PutUint64(words, random.Uint64())
	}
}

func inParallel(count int, do func(i int)) {
	var group sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < count; i += workers {
				do(i)
			}
		})
	}
	group.Wait()
}
