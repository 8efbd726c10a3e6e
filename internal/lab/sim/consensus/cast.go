package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// conduct is how a host behaves.
type conduct uint8

const (
	honest      conduct = iota
	forgetful           // Honest, but may come back with an old or empty disk.
	twin                // Runs two ordinary nodes on the same keys.
	withholder          // Shows its blocks and votes late, or to some.
	spoiler             // Never votes, and times its blocks to split the others' votes. Nothing that it does is slashable.
	equivocator         // Proposes two blocks, and signs every vote there is.
	forger              // Proposes invalid payloads, and transitions from anything.
	ambusher            // Hides its best opener until honest votes are being cast for a rival; see ambush.go.
	crowder             // Sends a block for every rank that it has, ahead of time, to split votes at a window's edge.
	scatterer           // Opens a round three times over, and shows one node a block that the rest have no room for.
	lingerer            // Has every first rank of a long run of rounds, and makes each last; see linger.go.
	whisperer           // Shows a first rank's block to one node, without whose vote no backup's is notarized; see whisper.go.
	usurper             // Keeps a notarization back until its own rank of the next round seems due; see usurp.go.
	dropper             // A crowder that aggregates too, and drops honest votes so that their ranks look absent; see drop.go.
)

func (c conduct) attacks() bool { return c >= twin }

type validator struct {
	network.Validator

	host int
	// joinsMs and exitsMs are when its requests are made; zero for a founder, and for one that stays.
	joinsMs, exitsMs uint64
}

// cast is who takes part in a run.
type cast struct {
	quick      bool // See [world.quicken].
	hosts      []conduct
	validators []validator
	// version is that of the genesis, which is the newest unless it is set.
	version ledger.Version
	// These are as in [network.Rules].
	noticeSlots, eraSlots uint64
	// daySlots replaces the constant, if it is set.
	daySlots uint64
	// withdrawalDelaySlots is three epochs unless it is set.
	withdrawalDelaySlots uint64
}

// equalCast has honest hosts with one equal validator each.
func equalCast(hosts int) cast {
	c := cast{hosts: make([]conduct, hosts)}
	for host := range hosts {
		c.add(host, 1)
	}
	return c
}

func (c *cast) add(host int, stake ledger.Amount) *validator {
	number := byte(len(c.validators) + 1)
	v := network.Validator{Key: bls.PublicKey{number}, Owner: ledger.Address{number}, Stake: stake}
	c.validators = append(c.validators, validator{Validator: v, host: host})
	return &c.validators[len(c.validators)-1]
}

// drawCast picks hosts, stakes and set changes, and then makes faulty as many hosts as can be.
func drawCast(r *rand.Rand, changesUntilMs uint64) cast {
	c := equalCast(4 + r.IntN(9))
	stakeMax := []uint64{1, 1, 8}[r.IntN(3)]
	stake := func() ledger.Amount { return ledger.Amount(1 + r.Uint64N(stakeMax)) }
	someTime := func() uint64 { return genesisMs + r.Uint64N(changesUntilMs-genesisMs) }
	for i := range c.validators {
		c.validators[i].Stake = stake()
	}
	for range r.IntN(2) * r.IntN(2*len(c.hosts)) {
		c.add(r.IntN(len(c.hosts)), stake())
	}
	// Changes are few enough to leave room for faulty hosts in every set that they can lead to.
	changesMax := 1 + len(c.validators)/4
	for range r.IntN(changesMax + 1) {
		c.validators[r.IntN(len(c.validators))].exitsMs = someTime()
	}
	for range r.IntN(changesMax + 1) {
		c.add(r.IntN(len(c.hosts)), stake()).joinsMs = someTime()
	}

	kinds := [][]conduct{
		{forgetful}, {forgetful}, {forgetful}, {forgetful}, {twin}, {withholder}, {equivocator}, {forger}, {spoiler},
		{ambusher}, {crowder, scatterer},
		{forgetful, twin, withholder, spoiler, equivocator, forger, ambusher, crowder, scatterer},
	}
	faults := kinds[r.IntN(len(kinds))]
	for _, host := range r.Perm(len(c.hosts)) {
		c.hosts[host] = faults[r.IntN(len(faults))]
		if in, out := c.worstCase(func(h int) bool { return c.hosts[h] != honest }); 2*in >= out {
			c.hosts[host] = honest
		}
	}
	return c
}

// worstCase returns the most stake that some hosts can have in any set, and the least that the others can.
func (c *cast) worstCase(picked func(host int) bool) (in, out ledger.Amount) {
	for _, v := range c.validators {
		if picked(v.host) {
			in += v.Stake
		} else if v.joinsMs == 0 && v.exitsMs == 0 {
			out += v.Stake
		}
	}
	return in, out
}

func (c *cast) keys(host int) (keys []bls.PublicKey) {
	for _, v := range c.validators {
		if v.host == host {
			keys = append(keys, v.Key)
		}
	}
	return keys
}

func (c *cast) founders() (founders []network.Validator) {
	for _, v := range c.validators {
		if v.joinsMs == 0 {
			founders = append(founders, v.Validator)
		}
	}
	return founders
}

type timedRequest struct {
	ledger.StakeRequest

	atMs uint64
}

// requests returns the deposits and the exits, which have no amount, in order. Each real one is
// followed by a stranger's copy, which must do nothing but get its money back.
func (c *cast) requests() (requests []timedRequest) {
	add := func(atMs uint64, request ledger.StakeRequest) {
		copied := request
		copied.Payer = ledger.Address{0xff}
		requests = append(requests, timedRequest{request, atMs}, timedRequest{copied, atMs})
	}
	for _, v := range c.validators {
		if v.joinsMs > 0 {
			add(v.joinsMs, ledger.StakeRequest{Payer: v.Owner, Amount: v.Stake, Memo: depositMemo(v.Key, v.Owner)})
		}
		if v.exitsMs > 0 {
			add(v.exitsMs, ledger.StakeRequest{Payer: v.Owner, Memo: registry.Exit(v.Owner, v.Key).Memo})
		}
	}
	slices.SortStableFunc(requests, func(a, b timedRequest) int { return cmp.Compare(a.atMs, b.atMs) })
	return requests
}

// leastQuorum returns those of the available members whose stake is nearest above 2/3, which is
// exactly 2/3 whenever some of them add up to that.
func leastQuorum(committee *beacon.Committee, available beacon.Bitmap) beacon.Bitmap {
	var total ledger.Amount
	for _, member := range committee.Members {
		total += member.Stake
	}
	// subsets[s] is some choice of members whose stakes sum to s.
	subsets := make([]beacon.Bitmap, total+1)
	subsets[0] = beacon.NewBitmap(committee.Size())
	for i := range available.All() {
		stake := committee.Members[i].Stake
		for sum := total; sum >= stake; sum-- {
			if subsets[sum] == nil && subsets[sum-stake] != nil {
				subsets[sum] = subsets[sum-stake].Union(beacon.NewBitmap(committee.Size(), i))
			}
		}
	}
	for sum, subset := range subsets {
		if subset != nil && 3*ledger.Amount(sum) >= 2*total {
			return subset
		}
	}
	return available
}
