package faulty

import (
	"math/rand/v2"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// crookedValidator rewrites what an honest consensus process has signed, on its way out.
type crookedValidator struct {
	orders   *orders
	home     home.Home
	beaconID beacon.ID
	keys     map[bls.PublicKey]*bls.SecretKey
	next     driver.Outbox
	engine   engineapi.Engine
}

func newCrookedValidator(h home.Home, orders *orders) (*crookedValidator, error) {
	v := &crookedValidator{orders: orders, home: h, keys: map[bls.PublicKey]*bls.SecretKey{}}
	password, err := h.Password()
	if err != nil {
		return nil, err
	}
	keys, err := keystore.Load(h.ValidatorDir(), password)
	for _, key := range keys {
		v.keys[key.PublicKey()] = key
	}
	return v, err
}

// wrap is called as the beacon chain starts, which is the first time that the network file is sure to have its genesis.
func (v *crookedValidator) wrap(next driver.Outbox) driver.Outbox {
	file, err := home.ReadNetwork(v.home.NetworkFile())
	if err != nil {
		panic(err)
	}
	v.next, v.beaconID = next, beacon.NewID(file.ChainID(), file.Beacon())
	return v
}

// PublishSign leaves signs of life alone.
func (v *crookedValidator) PublishSign(sign *beacon.SignOfLife) { v.next.PublishSign(sign) }

// PublishBlock publishes what orders say in place of an honest proposal.
func (v *crookedValidator) PublishBlock(honest *beacon.Block) {
	block := honest
	if v.namesWithheld(honest.Payload()) {
		v.orders.credit(scenario.WithholdTerminal, "proposals on the withheld block", 1)
	} else if payload := honest.Payload(); payload != nil && !payload.IsBlinded() && v.orders.has(scenario.InvalidPayload) {
		block = v.withPayload(block, v.invalid(payload))
	}
	v.next.PublishBlock(block)
	if !v.orders.has(scenario.Equivocate) {
		return
	}
	// No rule reads the signal, so the twin is just as valid.
	twin := *block
	twin.Header.Signal[0]++
	v.sign(&twin)
	v.orders.credit(scenario.Equivocate, "second blocks for a slot", 1)
	v.next.PublishBlock(&twin)
}

// Cast votes both ways if so ordered.
func (v *crookedValidator) Cast(honest beacon.Statement, except ...bls.PublicKey) {
	statements := []beacon.Statement{honest}
	if v.orders.has(scenario.Equivocate) && honest.Kind != beacon.Here {
		// All cheats alter the hash alike, so their stake adds up behind one rival.
		twin := honest
		twin.Block[0]++
		statements = slices.Insert(statements, rand.IntN(2), twin)
		v.orders.credit(scenario.Equivocate, "votes for a second block", 1)
	}
	for _, statement := range statements {
		v.next.Cast(statement, except...)
	}
}

func (v *crookedValidator) sign(block *beacon.Block) {
	root := block.Header.Root(v.beaconID)
	block.Signature = v.keys[block.Header.Proposer].Sign(root[:])
}

func (v *crookedValidator) withPayload(block *beacon.Block, payload *ledger.Block) *beacon.Block {
	changed := *block
	changed.Payloads, changed.Header.Payload = []ledger.Block{*payload}, payload.Header.Hash()
	v.sign(&changed)
	return &changed
}

func (v *crookedValidator) namesWithheld(payload *ledger.Block) bool {
	hidden, found := v.withheld()
	return found && payload != nil && payload.Header.Parent == hidden.Hash()
}

// invalid returns a payload to propose in place of an honest one. Half of the time it tries a replay.
func (v *crookedValidator) invalid(honest *ledger.Block) *ledger.Block {
	if rand.IntN(2) == 0 {
		if payload := replaying(v.engine, honest); payload != nil {
			v.orders.credit(scenario.InvalidPayload, "replays of an earlier transfer proposed", 1)
			return payload
		}
	}
	v.orders.credit(scenario.InvalidPayload, "invalid payloads proposed", 1)
	return spoiled(*honest)
}

// spoiled returns the payload with one flaw that only executing it can find.
func spoiled(payload ledger.Block) *ledger.Block {
	body := &payload.Body
	switch flaw := rand.IntN(5); {
	case flaw == 0 && len(body.Transfers) > 0:
		body.Transfers = slices.Clone(body.Transfers)
		body.Transfers[0].Signature[0]++
	case flaw == 1 && len(body.Transfers) > 0:
		body.Transfers = append(slices.Clone(body.Transfers[:len(body.Transfers)-1]), body.Transfers[0])
		payload.Header.OutcomesRoot[0]++
	case flaw == 2:
		payload.Header.AncestorsRoot[0]++
	default:
		payload.Header.StateRoot[0]++
	}
	payload.Header.BodyHash = body.Hash()
	return &payload
}
