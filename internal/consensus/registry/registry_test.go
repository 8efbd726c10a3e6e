package registry

import (
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	stake      = 100
	delaySlots = 50
	// backup is a rank whose blocks add nothing to the seed.
	backup = beacon.FirstRank + 1
)

func key(n int) bls.PublicKey { return bls.PublicKey{byte(n), byte(n >> 8)} }

func owner(n int) ledger.Address { return ledger.Address{byte(n), byte(n >> 8)} }

func deposit(n int, amount ledger.Amount) ledger.StakeRequest {
	k := key(n)
	return ledger.StakeRequest{Payer: owner(n), Amount: amount, Memo: k[:]}
}

// exit has no amount, by which [history.add] tells it from a deposit.
func exit(n, payer int) ledger.StakeRequest {
	return ledger.StakeRequest{Payer: owner(payer), Memo: Exit(owner(payer), key(n)).Memo}
}

func doubleProposalIn(slot beacon.Slot, n int) beacon.Evidence {
	header := beacon.Header{Slot: slot, Proposer: key(n)}
	rival := header
	rival.Height++
	return beacon.Evidence{Headers: []beacon.SignedHeader{{Header: header}, {Header: rival}}}
}

// forkBy has two quorums of a set conflict. They share one member, and as few others as they can.
func forkBy(set *beacon.Committee, n int) beacon.Evidence {
	var quorums [2][]int
	members := slices.Clone(set.Members)
	for i := range quorums {
		keys := []bls.PublicKey{key(n)}
		for quorums[i] = []int{n}; !set.IsQuorum(set.Pick(keys)); members = append(members[1:], members[0]) {
			keys, quorums[i] = append(keys, members[0].Key), append(quorums[i], int(members[0].Key[0]))
		}
	}
	return conflict(set.Set, quorums[0], quorums[1])
}

// offence is the least that a validator can be convicted by. Under version 4 one that has no seat needs another in its place.
func (h *history) offence(slot beacon.Slot, n int) beacon.Evidence {
	set := h.state.Current()
	if !set.Version.SlashesOnlyForks() {
		return doubleProposalIn(slot, n)
	} else if _, seated := set.Index(key(n)); !seated {
		n = int(set.Members[n%set.Size()].Key[0])
	}
	return forkBy(set, n)
}

func underEachVersion(t *testing.T, play func(*testing.T, ledger.Version)) {
	for version := ledger.Version3; version <= ledger.NewestVersion; version++ {
		t.Run(version.String(), func(t *testing.T) { play(t, version) })
	}
}

// history is one chain, on which a deposit's memo is just its key.
type history struct {
	rules Rules
	state *State
	slot  beacon.Slot
	paid  map[ledger.Address]ledger.Amount
	// stalled says that no round is opened but by the blocks that a test adds.
	stalled bool
}

func newHistory(validators int) *history { return newHistoryUnder(ledger.NewestVersion, validators) }

// newHistoryUnder is for tests that convict by a lone offence, which takes version 3.
func newHistoryUnder(version ledger.Version, validators int) *history {
	genesis := &network.Beacon{Rules: network.Rules{EpochSlots: 16, MinStake: stake, WithdrawalDelaySlots: delaySlots, FirstVersion: version.Number()}}
	for n := range validators {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: key(n), Owner: owner(n), Stake: stake})
	}
	state, err := Genesis(genesis)
	if err != nil {
		panic(err)
	}
	parse := func(memo []byte, _, _ [32]byte) (bls.PublicKey, error) {
		if len(memo) != bls.PublicKeySize {
			return bls.PublicKey{}, bls.ErrBadDeposit
		}
		return bls.PublicKey(memo), nil
	}
	return &history{rules: Rules{Rules: genesis.Rules, ParseDeposit: parse}, state: state, paid: make(map[ledger.Address]ledger.Amount)}
}

func (h *history) add(slot beacon.Slot, body beacon.Body, requests ...ledger.StakeRequest) {
	payload := ledger.Block{Body: ledger.Body{Withdrawals: h.state.Withdrawals()}}
	for _, r := range requests {
		if r.Amount == 0 {
			payload.Body.Transfers = append(payload.Body.Transfers, ledger.Transfer{Payer: r.Payer, Payee: r.Payer, Memo: r.Memo})
		} else {
			payload.Body.Requests = append(payload.Body.Requests, r)
		}
	}
	for _, w := range payload.Body.Withdrawals {
		h.paid[w.Payee] += w.Amount
	}
	// These tests leave out the blocks in which nothing happens, two to a slot, but their reveals count.
	before := transition{Rules: h.rules, State: *h.state}
	for skipped := 2 * h.slot; skipped < 2*slot && !h.stalled; skipped++ {
		before.reveals.count(skipped/2+1, h.rules.EpochSlots)
		before.mix = wire.Sum("", before.mix[:])
		if skipped+1 < 2*slot { // The block itself opens the last round.
			before.countRound(false)
		}
	}
	block := &beacon.Block{Header: beacon.Header{Slot: slot, Rank: backup}, Body: body, Payloads: []ledger.Block{payload}}
	state, err := h.rules.Apply(&before.State, beacon.Ref{Slot: h.slot, Hash: wire.Hash{1}}, block)
	if err != nil {
		panic(err)
	}
	h.state, h.slot = state, slot
}

func (h *history) at(slot beacon.Slot, requests ...ledger.StakeRequest) {
	h.add(slot, beacon.Body{}, requests...)
}

func (h *history) openEra(slot beacon.Slot) {
	h.add(slot, beacon.Body{Closings: []beacon.Vote{{Statement: beacon.Statement{Kind: beacon.Finalize}}}})
}

func (h *history) wantStage(t *testing.T, n int, want Stage) {
	t.Helper()
	if v, registered := h.state.Validator(key(n)); !registered || v.Stage != want {
		t.Fatalf("in slot %d validator %d is %s (registered: %t), want %s", h.slot, n, v.Stage, registered, want)
	}
}

func TestAValidatorJoinsExitsAndIsPaidAfterTheDelay(t *testing.T) {
	h := newHistory(3)
	h.at(4, deposit(7, 150))
	h.at(51)
	h.wantStage(t, 7, Queued)
	h.at(52)
	h.wantStage(t, 7, Joining)
	h.openEra(53)
	h.wantStage(t, 7, Active)
	if set := h.state.Current(); set.Era != 1 || set.AnchorSlot != 52 || set.Total() != 450 {
		t.Fatalf("the new set is %+v", set.Set)
	}

	h.at(54, exit(7, 1))
	h.wantStage(t, 7, Active)
	h.at(55, exit(7, 7))
	h.at(102) // The era is old enough, but the change is not.
	h.wantStage(t, 7, Exiting)
	h.at(103)
	h.at(500) // It votes until the era is closed, so its delay has not begun.
	h.wantStage(t, 7, Leaving)
	h.openEra(501)
	h.at(500 + delaySlots)
	h.wantStage(t, 7, Left)
	h.at(501 + delaySlots)
	h.at(502 + delaySlots)
	if _, registered := h.state.Validator(key(7)); registered || h.paid[owner(7)] != 150 || h.paid[owner(1)] != 0 {
		t.Fatalf("registered: %t, paid: %v", registered, h.paid)
	}
}

func TestWhatIsNotAGoodDepositIsRefunded(t *testing.T) {
	h := newHistory(3)
	duplicate := deposit(0, 300)
	duplicate.Payer = owner(9)
	h.at(1, deposit(7, stake-1), ledger.StakeRequest{Payer: owner(8), Amount: 200, Memo: []byte("oops")}, duplicate, exit(55, 10))
	want := []ledger.Withdrawal{{Payee: owner(7), Amount: stake - 1}, {Payee: owner(8), Amount: 200}, {Payee: owner(9), Amount: 300}}
	if !slices.Equal(h.state.Withdrawals(), want) {
		t.Errorf("got %v, want %v", h.state.Withdrawals(), want)
	}
	if _, err := h.rules.Apply(h.state, beacon.Ref{}, &beacon.Block{Payloads: make([]ledger.Block, 1)}); err == nil {
		t.Error("a payload that leaves out the refunds was taken")
	}
}

func TestABlockFullOfOthersExitsDelaysNoExitAndLeavesNothingOwed(t *testing.T) {
	h := newHistory(3)
	h.at(1, append(slices.Repeat([]ledger.StakeRequest{exit(1, 9)}, ledger.TransfersMax-1), exit(2, 2))...)
	h.wantStage(t, 1, Active)
	h.wantStage(t, 2, Exiting)
	if owed := h.state.Withdrawals(); len(owed) > 0 {
		t.Errorf("%d payouts are due", len(owed))
	}
	// A payee cannot have a customer retire a validator by asking for a memo.
	payment := Exit(owner(1), key(1))
	payment.Payee = owner(9)
	if _, isExit := ParseExit(&payment); isExit {
		t.Error("a payment to someone else passed for an exit")
	}
}

func TestChurnIsLimitedButEjectionIsNot(t *testing.T) {
	h := newHistoryUnder(ledger.Version3, 64)
	for n := range 5 {
		h.add(beacon.Slot(1+n), beacon.Body{Evidence: []beacon.Evidence{doubleProposalIn(1, 20+n), doubleProposalIn(1, 20+n)}}, deposit(100+n, stake), exit(10+n, 10+n))
	}
	h.at(53)
	for n := range 5 {
		h.wantStage(t, 20+n, Ejected)
		if n < 2 {
			h.wantStage(t, 10+n, Leaving)
			h.wantStage(t, 100+n, Joining)
		} else {
			h.wantStage(t, 10+n, Exiting)
			h.wantStage(t, 100+n, Queued)
		}
	}
	h.openEra(54)
	h.at(54 + delaySlots)
	h.at(55 + delaySlots)
	if size := h.state.Current().Size(); size != 64-5 || len(h.paid) != 2 || h.paid[owner(10)] != stake || h.paid[owner(11)] != stake {
		t.Errorf("%d are in the set, and it has paid %v", size, h.paid)
	}
}

func TestALeaverIsSlashableUntilItIsPaid(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		h := newHistoryUnder(version, 3)
		first := h.state.Current()
		h.at(1, exit(0, 0))
		h.at(49)
		h.openEra(50)
		offence := conflict(first.Set, []int{0}, []int{0})
		if version.SlashesOnlyForks() {
			offence = forkBy(first, 0)
		}
		offence.Sets = nil
		h.add(49+delaySlots, beacon.Body{Evidence: []beacon.Evidence{offence}})
		h.at(49 + 2*delaySlots) // Its accomplices have a whole delay in which to be found.
		h.at(50 + 2*delaySlots)
		if h.paid[ledger.BurnAccount] != stake || h.paid[owner(0)] != 0 {
			t.Errorf("paid %v", h.paid)
		}
		h.wantStage(t, 1, Active) // It has the offender's place in the new set.
	})
}

func TestAQuietEraEndsAt4096SlotsAndItsScheduleRunsOn32More(t *testing.T) {
	h := newHistory(50)
	first := h.state
	if h.at(4095); h.state.Next() != nil || h.state.tables != first.tables {
		t.Fatal("a block without changes must share its parent's tables")
	}
	h.at(4096)
	h.openEra(4097)
	differ := 0
	for slot := beacon.Slot(4098); slot < 4096+64; slot++ {
		if h.state.Proposer(h.rules, beacon.Duty{Slot: slot}) != first.Proposer(h.rules, beacon.Duty{Slot: slot}) {
			if differ++; slot < 4096+32 {
				t.Fatalf("the schedules part already in slot %d", slot)
			}
		}
	}
	if differ < 16 {
		t.Errorf("the new seed changed only %d of 32 turns", differ)
	}
}

func TestStakeIsConservedAndNoSetIsEmptyWhateverIsAsked(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		rapid.Check(t, func(t *rapid.T) {
			h, someone := newHistoryUnder(version, 3), rapid.IntRange(0, 5)
			held := h.state.Staked()
			for range 60 {
				before, root, slot := h.state, h.state.Root(), h.slot+beacon.Slot(rapid.IntRange(1, 20).Draw(t, "gap"))
				switch n := someone.Draw(t, "validator"); rapid.IntRange(0, 3).Draw(t, "step") {
				case 0:
					amount := ledger.Amount(rapid.IntRange(stake-1, stake+1).Draw(t, "amount"))
					h.at(slot, deposit(n, amount))
					held += amount
				case 1:
					h.at(slot, exit(n, n))
				case 2:
					h.accuse(t, slot, n)
				default:
					if h.state.Next() != nil {
						h.openEra(slot)
					}
				}
				left := held
				for _, amount := range h.paid {
					left -= amount
				}
				decoded, err := Decode(h.state.Summary(), h.state.Tables())
				if err != nil || decoded.Root() != h.state.Root() || decoded.Staked() != left {
					t.Fatalf("%d is left, the registry accounts for %d (decoding: %v)", left, h.state.Staked(), err)
				}
				if again, _ := Decode(before.Summary(), before.Tables()); again.Root() != root {
					t.Fatal("a block changed its parent's state")
				}
				for _, member := range h.state.Current().Members {
					if v, registered := h.state.Validator(member.Key); !registered || v.Stage == Queued || v.Stage == Left {
						t.Fatalf("a member of the set is %s (registered: %t)", v.Stage, registered)
					}
				}
			}
		})
	})
}

// accuse adds a block that slashes a validator, or finds it refused if there is nothing to slash.
func (h *history) accuse(t *rapid.T, slot beacon.Slot, n int) {
	body := beacon.Body{Evidence: []beacon.Evidence{h.offence(slot, n)}}
	if slices.ContainsFunc(body.Evidence[0].Offenders(nil), func(key bls.PublicKey) bool {
		v, registered := h.state.Validator(key)
		return registered && v.Joined && !v.Slashed
	}) {
		h.add(slot, body)
	} else if _, err := h.rules.Apply(h.state, beacon.Ref{}, &beacon.Block{Header: beacon.Header{Slot: slot, Rank: backup}, Body: body}); err == nil {
		t.Fatal("evidence that costs no stake was taken")
	}
}

// Otherwise a verifier would refuse a valid block, or an old offence would go unpunished.
func TestEvidenceMayCountWhoeverHasVotedAndNobodyWhoIsOffAnAncestorsKeyring(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		rapid.Check(t, func(t *rapid.T) {
			h, voted := newHistoryUnder(version, 3), map[int]bool{}
			h.rules.WithdrawalDelaySlots = rapid.SampledFrom([]uint64{1, 50, 500}).Draw(t, "delay")
			var rings []beacon.Keyring
			var newestEras []beacon.Era // That each ring's state knew.
			for range 50 {
				committees := h.state.Committees()
				rings, newestEras = append(rings, h.state.Keyring()), append(newestEras, committees[len(committees)-1].Era)
				slot, n := h.slot+beacon.Slot(rapid.IntRange(1, 40).Draw(t, "gap")), rapid.IntRange(0, 5).Draw(t, "validator")
				switch step := rapid.IntRange(0, 3).Draw(t, "step"); {
				case step == 0:
					h.at(slot, deposit(n, stake))
				case step == 1:
					h.accuse(t, slot, n)
				case step == 2 && h.state.Next() != nil:
					h.openEra(slot)
				default:
					h.at(slot, exit(n, n))
				}
				for n := range 6 {
					_, member := h.state.Current().Index(key(n))
					v, registered := h.state.Validator(key(n))
					voted[n] = member || voted[n] && registered && v.Stage != Queued
					admitted := h.rules.Slashing(h.state, h.state.ChildVersion(false), h.slot).Admits(&beacon.Evidence{
						Votes: []beacon.Vote{{Signers: beacon.NewBitmap(1, 0)}}, Sets: []beacon.Set{{Members: []beacon.Member{{Key: key(n)}}}},
					})
					if voted[n] && !admitted {
						t.Fatalf("validator %d has voted and is %s, but cannot be counted", n, v.Stage)
					}
					for i, ring := range rings {
						if admitted && newestEras[i] >= h.state.Current().Era && ring[key(n)] == nil {
							t.Fatalf("validator %d is counted, but was off the keyring at block %d", n, i)
						}
					}
				}
			}
		})
	})
}

func FuzzDecode(f *testing.F) {
	h := newHistory(2)
	f.Add(h.state.Summary(), h.state.Tables())
	h.at(4096, exit(0, 0))
	f.Add(h.state.Summary(), h.state.Tables())
	f.Fuzz(func(t *testing.T, summary, tables []byte) {
		state, err := Decode(summary, tables)
		if err != nil {
			return
		}
		state.Proposer(h.rules, beacon.Duty{Slot: 1})
		if again, err := Decode(state.Summary(), state.Tables()); err != nil || again.Root() != state.Root() {
			t.Fatalf("it does not survive encoding again: %v", err)
		}
	})
}

func BenchmarkApply(b *testing.B) {
	for name, requests := range map[string][]ledger.StakeRequest{"no change": nil, "a deposit": {deposit(2000, stake)}} {
		b.Run(name, func(b *testing.B) {
			h := newHistory(1500)
			start := h.state
			b.ReportAllocs()
			for b.Loop() {
				h.state = start
				h.at(1, requests...)
				h.state.Root()
			}
		})
	}
}

// Nothing need have been paid for these requests: a losing fork is never executed.
func TestABlockKeepsMemoryForWhatItChangedAndNotForTheWholeTable(t *testing.T) {
	const blocks, validators = 200, 1500
	heapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	h := newHistory(validators)
	h.at(4096) // A chain passes a boundary only once without finality.
	before, kept := heapBytes(), make([]*State, blocks)
	for n := range kept {
		requests := []ledger.StakeRequest{deposit(validators+n, stake)}
		for spread := n; spread < validators; spread += blocks {
			requests = append(requests, exit(spread, spread))
		}
		h.at(h.slot+1, requests...)
		kept[n] = h.state
	}
	perBlock := (heapBytes() - before) / blocks
	if t.Logf("%d bytes are kept for each block", perBlock); perBlock > 5000 {
		t.Fail()
	}
	for n, state := range kept {
		if v, _ := state.Validator(key(blocks / 2)); (v.Stage == Exiting) != (n >= blocks/2) || state.Staked() < ledger.Amount(validators+n+1)*stake {
			t.Fatalf("after block %d the validator is %s, and %d is staked", n, v.Stage, state.Staked())
		}
	}
}
