package driver

import (
	"runtime"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// depositsRemembered is twice the requests in the longest run of blocks that a peer sends.
const depositsRemembered = 2 * 64 * ledger.RequestsMax

// deposits checks proofs of possession before the core asks for them. Each is a pairing, and no vote
// could be cast while the core checked a block's 64. It only remembers what a pure function said:
// if the core asks about a proof that was skipped or forgotten, that is checked on the spot.
type deposits struct {
	rules    registry.Rules
	verdicts *lru.Cache[wire.Hash, verdict]
}

type verdict struct {
	key bls.PublicKey
	err error
}

func newDeposits(rules registry.Rules) *deposits {
	verdicts, _ := lru.New[wire.Hash, verdict](depositsRemembered) // It fails only for a size below 1.
	return &deposits{rules: rules, verdicts: verdicts}
}

// parse stands in for [registry.Rules.ParseDeposit].
func (d *deposits) parse(memo []byte, chainID, payer [32]byte) (bls.PublicKey, error) {
	name := wire.Sum("larchmont/checked-deposit/v1", chainID[:], payer[:], memo)
	v, known := d.verdicts.Get(name)
	if !known {
		v.key, v.err = d.rules.ParseDeposit(memo, chainID, payer)
		d.verdicts.Add(name, v)
	}
	return v.key, v.err
}

// check returns once the core can take a payload, which may be nil, without a pairing.
func (d *deposits) check(payload *ledger.Block) {
	var checkers errgroup.Group
	checkers.SetLimit(min(runtime.GOMAXPROCS(0), checkersMax))
	for _, request := range d.rules.Deposits(payload) {
		checkers.Go(func() error {
			_, err := d.parse(request.Memo, d.rules.ChainID, request.Payer)
			return err
		})
	}
	_ = checkers.Wait() // A bad proof is refunded, and is no fault of the block's.
}
