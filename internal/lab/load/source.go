package load

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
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
	// batcher is nil in a load whose transfers go one to a call.
	batcher *batcher
}

func newSource(m *Merchants, block int) *source {
	l := m.Plan.Loads[block]
	s := &source{
		Merchants: m, block: block, load: l, nextFresh: m.Host,
		random: m.Plan.Random("load", block*m.Plan.ClientHosts+m.Host),
		payers: newZipf(len(m.Accounts.Payers), l.PayerSkew),
		payees: newZipf(len(m.Accounts.Merchants), l.PayeeSkew),
	}
	if l.Batch > 0 {
		s.batcher = &batcher{
			Merchants: m, load: block, size: l.Batch,
			gathering: newCrowdLock(), byNode: map[int]*batch{},
		}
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
	// entry is the upgraded node that is tried first.
	entry  int
	repeat bool
	reads  int
	// merchant indexes the payee. If it keeps nodes of its own, till lists them, and failures counts those tried in vain.
	merchant int
	till     []int
	failures int
	// batcher is set until the first call, if that is to be shared.
	batcher *batcher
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
			p.Kind, p.key, p.draft.Amount = record.Conflict, fresh[s.nextFresh], plan.ConflictAmount
		}
		s.nextFresh += s.Plan.ClientHosts
		return pair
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
			Fee:         plan.FeeOf(s.load),
			ExpiresAtMs: uint64(at.Add(s.load.Lifetime.Duration).UnixMilli()),
		},
		key:    s.Accounts.Payers[s.payers.draw(s.random)],
		entry:  s.upgraded[s.random.IntN(len(s.upgraded))],
		repeat: s.random.Float64() < s.load.RetryShare,
		reads:  int(*s.load.ReadsPerTransfer + s.random.Float64()),
	}
	binary.BigEndian.PutUint64(p.draft.Reference[:8], s.random.Uint64())
	binary.BigEndian.PutUint64(p.draft.Reference[8:], s.random.Uint64())
	return p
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
	t.Sign(signFor, p.key)
	if p.Flaw == record.BadSignature {
		t.Signature[t.Reference[0]%ed25519.SignatureSize] ^= 1
	}
	p.body, _ = json.Marshal(t) // No field of a transfer can fail to encode.
	if p.Flaw == record.Truncated {
		p.body = p.body[:1+int(t.Reference[0])%(len(p.body)-1)]
	}
	p.ID, p.Payer, p.Payee = t.ID(chainID).String(), t.Payer.String(), t.Payee.String()
	p.Amount, p.Fee, p.ExpiresAtMs = uint64(t.Amount), uint64(t.Fee), int64(t.ExpiresAtMs)
	p.Memo = hex.EncodeToString(t.Memo)
	p.Reference, p.Signature = hex.EncodeToString(t.Reference[:]), hex.EncodeToString(t.Signature[:])
}
