package plan

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// What the load pays. A fresh payer can afford ConflictAmount once, and its load's fee twice. Fee is the minimum.
const (
	Fee            ledger.Amount = 1
	AmountMax      ledger.Amount = 50_000
	ConflictAmount ledger.Amount = 1000
)

// FeeOf is what each transfer of a load pays.
func FeeOf(l scenario.Load) ledger.Amount { return Fee * ledger.Amount(max(l.Fee, 1)) }

const (
	payersUsual  = 4000
	payerBalance = 1e14 // Two billion of the largest transfers.
	// payersMoneyMax keeps the supply below 2^64, however many they are.
	payersMoneyMax = 1e19
	fillerBalance  = 1000
	// bytesPerAccount is a little under what an account takes in the engine's store.
	bytesPerAccount = 41
)

// Accounts are those that the load uses.
type Accounts struct {
	// Payers never run short.
	Payers []ed25519.PrivateKey
	// Fresh holds, for each load block, payers to be used for one conflicting pair.
	Fresh [][]ed25519.PrivateKey
	// Duster pays for the faults `dust` and `churn`, and is nil in a scenario without them.
	Duster ed25519.PrivateKey
	// Merchants are filler accounts, scattered over the whole state.
	Merchants []ledger.Address
	Filler    network.Filler
}

// Accounts derives the accounts.
func (p *Plan) Accounts() *Accounts {
	n := &p.Network
	total := n.Accounts + n.State.Bytes/bytesPerAccount
	a := &Accounts{Fresh: make([][]ed25519.PrivateKey, len(p.Loads))}
	for i := range cmp.Or(n.Payers, min(payersUsual, max(total/10, 2))) {
		a.Payers = append(a.Payers, p.accountKey("payer", int(i)))
	}
	listed := len(a.Payers)
	for i, l := range p.Loads {
		// The terminal block may come late, and the load then runs longer.
		span := l.Until.Expected(n.HandoffAfter.Duration) - l.From.Expected(n.HandoffAfter.Duration)
		if l.From.Anchor != l.Until.Anchor {
			span = max(span, 0) + n.HandoffAfter.Duration + time.Minute
		}
		for range int(math.Ceil(1.5 * l.Rate * l.ConflictShare * span.Seconds())) {
			a.Fresh[i] = append(a.Fresh[i], p.accountKey("payer", listed))
			listed++
		}
	}
	if slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Action.Pays() }) {
		a.Duster = p.accountKey("payer", listed)
		listed++
	}
	a.Filler = network.Filler{Count: max(total-min(total, uint64(listed)), n.Merchants), Balance: fillerBalance}
	stride := a.Filler.Count / n.Merchants
	for _, i := range p.Random("merchants", 0).Perm(int(n.Merchants)) {
		a.Merchants = append(a.Merchants, a.Filler.Address(uint64(i)*stride))
	}
	return a
}

// NetworkFile returns the upgraded nodes' file, with the work chain and the beacon
// chain both starting at the given time, the threshold not yet armed, and no signature.
func (p *Plan) NetworkFile(a *Accounts, start time.Time) *network.File {
	genesis := network.Genesis{
		TimeMs:      uint64(start.UnixMilli()),
		Difficulty:  p.Mining.Difficulty,
		BlockTimeMs: uint64(p.Network.WorkBlockTime.Milliseconds()),
		MinFee:      Fee,
		Deposits:    make([]ledger.StakeRequest, len(p.Stakes)),
		Filler:      a.Filler,
	}
	fund := func(keys []ed25519.PrivateKey, balance ledger.Amount) {
		for _, key := range keys {
			genesis.Accounts = append(genesis.Accounts, network.Account{Address: ledger.AddressOf(key), Balance: balance})
		}
	}
	fund(a.Payers, min(payerBalance, payersMoneyMax/ledger.Amount(len(a.Payers))))
	if a.Duster != nil {
		fund([]ed25519.PrivateKey{a.Duster}, payerBalance)
	}
	for i, keys := range a.Fresh {
		fund(keys, ConflictAmount+2*FeeOf(p.Loads[i]))
	}

	beacon := &network.Beacon{TimeMs: genesis.TimeMs, Rules: network.DefaultRules(), Validators: make([]network.Validator, len(p.Stakes))}
	beacon.SlotMs = uint64(p.Network.Slot.Milliseconds())
	if rules := p.Network.Rules; rules > 0 {
		beacon.FirstVersion = rules
	}
	beacon.NoticeSlots = cmp.Or(p.Network.NoticeSlots, beacon.NoticeSlots)
	if slots := cmp.Or(p.Network.EraSlots, p.Network.NoticeSlots); slots > 0 {
		beacon.EpochSlots, beacon.EraSlots = slots/2, slots
	}
	for _, node := range p.Select(func(n *Node) bool { return n.Stake > 0 }) {
		owner := p.FeeAccount(node)
		for _, v := range p.Nodes[node].Validators {
			// A deposit in genesis is part of the chain id, so its proof signs a zero one.
			memo := bls.DepositMemo(p.ValidatorKey(v), [32]byte{}, owner)
			genesis.Deposits[v] = ledger.StakeRequest{Payer: owner, Amount: p.Stakes[v], Memo: memo}
			beacon.Validators[v] = network.Validator{Key: bls.PublicKey(memo[:bls.PublicKeySize]), Owner: owner, Stake: p.Stakes[v]}
		}
	}
	signers := network.Signers{Needed: 1, Keys: []ledger.Address{ledger.AddressOf(p.NetworkKey())}}
	file := &network.File{Sequence: 1, Signers: signers, Genesis: genesis, Handoff: &network.Handoff{Beacon: beacon}}
	// With the real withdrawal delay a change of the set takes most of an hour, and few rehearsals would see one.
	if slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Churn || f.Action == scenario.Equivocate }) {
		file.CheckpointLifetimeMs = uint64(file.CheckpointLifetime().Milliseconds())
		beacon.WithdrawalDelaySlots = registry.SeedsPerDelay * beacon.EpochSlots
	}
	return file
}

// NetworkKey is the one key that signs the network file.
func (p *Plan) NetworkKey() ed25519.PrivateKey { return p.accountKey("network file", 0) }
