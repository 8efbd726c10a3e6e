package load

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	stdjson "encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// zipf draws ranks with weight 1/rank^exponent. The standard library's needs an exponent above 1.
type zipf struct{ cumulative []float64 }

func newZipf(ranks int, exponent float64) zipf {
	z := zipf{cumulative: make([]float64, ranks)}
	var sum float64
	for i := range z.cumulative {
		sum += math.Pow(float64(i+1), -exponent)
		z.cumulative[i] = sum
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulative, random.Float64()*z.cumulative[len(z.cumulative)-1])
	return rank
}

// source draws one host's arrivals for one load block.
type source struct {
	*Merchants
	block          int
	load           scenario.Load
	random         *rand.Rand
	payers, payees zipf
	nextFresh      int
	fee            ledger.Amount
	// Each of these is set once the rules have them, in a load that has a share of them.
	hasBundles, hasGrants atomic.Bool
	// batcher is nil in a load whose transfers go one to a call.
	batcher  *batcher
	sleepMin time.Duration
	// suggested is zero in a load that pays a fixed fee.
	suggested atomic.Uint64
}

// followSuggestions asks a node for its suggested fee every second, until ctx ends.
func (s *source) followSuggestions(ctx context.Context) {
	const feeMax = 100 * plan.Fee // As in the libraries.
	for range await.Ticks(ctx, time.Second) {
		var status struct {
			SuggestedFee ledger.Amount `json:"suggested_fee"`
		}
		if s.Client.Get(ctx, s.upgraded[rand.IntN(len(s.upgraded))], "/v1/status", &status) == nil {
			s.suggested.Store(uint64(min(status.SuggestedFee, feeMax)))
		}
	}
}

func newSource(m *Merchants, block int) *source {
	l := m.Plan.Loads[block]
	s := &source{
		Merchants: m, block: block, load: l, nextFresh: m.Host, fee: plan.FeeOf(l),
		random: m.Plan.Random("load", block*m.Plan.ClientHosts+m.Host),
		payers: newZipf(len(m.Accounts.Payers), l.PayerSkew),
		payees: newZipf(len(m.Accounts.Merchants), l.PayeeSkew),
	}
	if l.Batch > 0 {
		s.sleepMin = groupEvery
		s.batcher = &batcher{Merchants: m, load: block, size: l.Batch, byNode: map[int]*batch{}}
	}
	return s
}

func (s *source) gap() time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(s.Plan.ClientHosts) / s.load.Rate * float64(time.Second))
}

// payment is a transfer and its merchant's intentions.
type payment struct {
	*record.Transfer
	draft ledger.Transfer
	key   ed25519.PrivateKey
	body  []byte
	// cosigners include whoever else must sign a bundle. sequel, unless nil, returns what is sent once it has applied.
	cosigners []ed25519.PrivateKey
	sequel    func(context.Context) []*payment
	// otherQuorum, unless nil, signs the repeats in place of cosigners.
	otherQuorum []ed25519.PrivateKey
	// entry is the upgraded node that is tried first.
	entry  int
	repeat bool
	reads  int
	// merchant indexes the payee. If it keeps nodes of its own, till lists them, and failures counts those tried in vain.
	merchant int
	till     []int
	failures int
	// askAgainAt holds when each node that has sent Retry-After may next be asked.
	askAgainAt map[int]time.Time
	// callers counts the goroutines that may still add an answer.
	callers atomic.Int32
	// batcher is set if the first call is to be shared. What that came to is in shared, until the merchant has acted on it.
	batcher *batcher
	shared  *submission
	// early is true if it was first sent before the terminal block was seen.
	early bool
}

// arrive draws what arrives at a time. It leaves the signing to the merchant, so
// that the schedule never waits for it.
func (s *source) arrive(at time.Time) []*payment {
	kind := s.random.Float64()
	p := s.draw(at)
	switch fresh := s.Accounts.Fresh[s.block]; {
	case kind < s.load.InvalidShare:
		flaws := []string{record.BadSignature, record.WrongChain, record.Expired, record.Overflow, record.Truncated}
		p.Kind, p.Flaw, p.ViaLegacy = record.Invalid, flaws[s.random.IntN(len(flaws))], false
	case kind < s.load.InvalidShare+s.load.ConflictShare && s.nextFresh < len(fresh):
		pair := []*payment{p, s.draw(at)}
		pair[1].entry = s.another(s.random.IntN, p.entry)
		for _, p := range pair {
			p.Kind, p.key = record.Conflict, fresh[s.nextFresh]
			p.draft.Amount, p.draft.Fee = plan.ConflictAmount, plan.FeeOf(s.load)
		}
		s.nextFresh += s.Plan.ClientHosts
		return pair
	case s.hasGrants.Load() && s.random.Float64() < s.load.GrantShare:
		s.grant(p, at)
	case s.hasBundles.Load() && s.random.Float64() < s.load.BundleShare:
		s.bundle(p, at)
	}
	s.route(p)
	return []*payment{p}
}

// route gives a payment its merchant's own nodes, and a place in a batch, if the load has those. An
// invalid transfer goes alone, since one that is cut short would spoil the whole call.
func (s *source) route(p *payment) {
	if p.ViaLegacy {
		return
	}
	if p.Kind == record.Ordinary {
		p.batcher = s.batcher
	}
	if s.load.NodesPerMerchant == 0 {
		return
	}
	for random := s.Plan.Random("till", p.merchant); len(p.till) < s.load.NodesPerMerchant; {
		if node := s.upgraded[random.IntN(len(s.upgraded))]; !slices.Contains(p.till, node) {
			p.till = append(p.till, node)
		}
	}
	p.entry = p.till[0]
}

func (s *source) draw(at time.Time) *payment {
	viaLegacy := s.random.Float64() < s.load.ViaLegacyShare
	merchant := s.payees.draw(s.random)
	p := &payment{
		Transfer: &record.Transfer{Kind: record.Ordinary, Load: s.block, ArrivalMs: at.UnixMilli(), ViaLegacy: viaLegacy},
		merchant: merchant,
		draft: ledger.Transfer{
			Payee:       s.Accounts.Merchants[merchant],
			Amount:      ledger.Amount(math.Pow(float64(plan.AmountMax), s.random.Float64())),
			Fee:         max(plan.FeeOf(s.load), ledger.Amount(s.suggested.Load())),
			ExpiresAtMs: uint64(at.Add(s.load.Lifetime.Duration).UnixMilli()),
		},
		key:    s.Accounts.Payers[s.drawPayer()],
		entry:  s.upgraded[s.random.IntN(len(s.upgraded))],
		repeat: s.random.Float64() < s.load.RetryShare,
		reads:  int(*s.load.ReadsPerTransfer + s.random.Float64()),
	}
	binary.BigEndian.PutUint64(p.draft.Reference[:8], s.random.Uint64())
	binary.BigEndian.PutUint64(p.draft.Reference[8:], s.random.Uint64())
	if s.load.FullMemos {
		p.draft.Memo = bytes.Repeat(p.draft.Reference[:], ledger.MemoBytesMax/len(p.draft.Reference))
	}
	p.Impatient = float64(binary.BigEndian.Uint16(p.draft.Reference[14:])) < *s.load.ImpatientShare*(1<<16)
	return p
}

// drawPayer gives a few keys a large share of a scenario with many payers, as custodians and payrolls have.
// The skew alone would leave the busiest of 262,144 with a thousandth, and no limit for one payer would ever be met.
func (s *source) drawPayer() int {
	const busyPayers, busyShare = 4, 0.1
	if s.Plan.Network.Payers > busyPayers && s.random.Float64() < busyShare {
		return s.random.IntN(busyPayers)
	}
	if !s.Plan.Network.PayersInTurn {
		return s.payers.draw(s.random)
	}
	// All of a host's loads share the turn, and hosts keep out of each other's way.
	return (int(s.turn.Add(1))*s.Plan.ClientHosts + s.Host) % len(s.Accounts.Payers)
}

// another draws an upgraded node other than the given one, if there is one.
func (m *Merchants) another(intN func(int) int, node int) int {
	for {
		if other := m.upgraded[intN(len(m.upgraded))]; other != node || len(m.upgraded) == 1 {
			return other
		}
	}
}

// sign makes the bytes to send, flaw and all, and fills in the record.
func (p *payment) sign(chainID wire.Hash, genesisMs uint64) {
	t, signFor := &p.draft, chainID
	switch p.Flaw {
	case record.WrongChain:
		signFor[0]++
	case record.Expired:
		t.ExpiresAtMs = genesisMs - uint64(time.Minute.Milliseconds())
	case record.Overflow:
		t.Amount = math.MaxUint64
	}
	t.Payer = ledger.AddressOf(p.key)
	if t.Bundle == nil {
		t.Signature = signCheaply(p.key, t.ID(signFor))
	} else {
		for _, key := range append(p.cosigners, p.key) {
			_, _ = t.Cosign(signFor, key) // It refuses a key that is not needed.
		}
	}
	if p.Flaw == record.BadSignature {
		t.Signature[t.Reference[0]%ed25519.SignatureSize] ^= 1
	}
	marshal := json.Marshal
	if t.Bundle != nil {
		marshal = stdjson.Marshal // The other writes the zeros that a step or a grant leaves out.
	}
	p.body, _ = marshal(t) // No field of a transfer can fail to encode.
	if p.Flaw == record.Truncated {
		p.body = p.body[:1+int(t.Reference[0])%(len(p.body)-1)]
	}
	p.ID, p.Payer, p.Payee = t.ID(chainID).String(), t.Payer.String(), t.Payee.String()
	p.Amount, p.Fee, p.ExpiresAtMs = uint64(t.Amount), uint64(t.Fee), int64(t.ExpiresAtMs)
	if t.Bundle != nil {
		text, _ := stdjson.Marshal(t.Bundle) // It leaves out zeros, as nodes do.
		_ = json.Unmarshal(text, &p.Bundle)  // If they differ, the checker finds that nobody signed it.
	}
	p.Memo = hex.EncodeToString(t.Memo)
	p.Reference, p.Signature = hex.EncodeToString(t.Reference[:]), hex.EncodeToString(t.Signature[:])
}

// repeatedBody is the same transfer, though other keys of a grant may have signed it.
func (p *payment) repeatedBody(chainID wire.Hash) []byte {
	if p.otherQuorum == nil {
		return p.body
	}
	t := p.draft
	t.Bundle = &ledger.Bundle{Steps: t.Bundle.Steps}
	for _, key := range slices.Concat(p.otherQuorum, []ed25519.PrivateKey{p.key}) {
		_, _ = t.Cosign(chainID, key) // It refuses a key that is not needed.
	}
	body, _ := stdjson.Marshal(t)
	return body
}
