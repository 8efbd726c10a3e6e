//go:build slow

package execution

import (
	"encoding/binary"
	"errors"
	"iter"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const busyBlockTime, busyBlockTransfers = 10 * time.Second, 100

// busy is an engine whose blocks have transfers that live for an hour. One in ownEvery is of its own clients.
type busy struct {
	*steered
	sent, ownEvery uint64
}

func (e *busy) make(kind ledger.Kind, parent ledger.Header, waiting iter.Seq2[wire.Hash, *ledger.Transfer]) *ledger.Block {
	block, err := e.chain.Build(builder.Request{
		Kind: kind, Version: chaintest.VersionOf(kind), Parent: parent.Hash(), TimeMs: e.Clock.NowMs(), FeeAccount: shop, Waiting: waiting,
	})
	e.must(err)
	e.must(e.chain.Import(chaintest.Seal(block)))
	return block
}

// step makes the next block. Every fourth that is mined is undone at once, and its transfers wait for the one after.
func (e *busy) step(kind ledger.Kind) {
	var own []*ledger.Transfer
	var relayed []ledger.Transfer
	for range busyBlockTransfers {
		e.sent++
		payment := ledger.Transfer{Payee: shop, Amount: 1, Fee: 1, ExpiresAtMs: e.Clock.NowMs() + hourMs}
		binary.BigEndian.PutUint64(payment.Reference[:], e.sent)
		if payment.Sign(e.chain.ChainID(), payerKey); e.sent%e.ownEvery == 0 {
			own = append(own, &payment)
		} else {
			relayed = append(relayed, payment)
		}
	}
	e.pool.AddRemote(relayed)
	checked, errs := e.pool.CheckAll(own)
	e.must(errors.Join(errors.Join(errs...), errors.Join(e.pool.SubmitAll(0, checked)...)))
	time.Sleep(busyBlockTime)
	parent := e.chain.Head()
	block := e.make(kind, parent, e.pool.Candidates(e.Clock.NowMs()))
	if kind == ledger.KindStaked {
		e.finalize(block)
	} else if e.sent%(4*busyBlockTransfers) == 0 {
		time.Sleep(time.Millisecond)
		e.make(kind, e.make(kind, parent, nil).Header, nil)
	}
}

// costOf counts the allocations of twenty minutes. They stand for the processor's time, and do not depend on the machine.
func (e *busy) costOf(kind ledger.Kind) float64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 20 * time.Minute / busyBlockTime {
		e.step(kind)
	}
	runtime.ReadMemStats(&after)
	return float64(after.Mallocs - before.Mallocs)
}

// costs mines for three hours, and then hands off. The pool is small, so that 16,384 mined transfers fill its memory.
func costs(t *testing.T, ownEvery uint64) (mining []float64, staking float64) {
	p2ptest.SoleBubble(t, func(t *testing.T) {
		file := testNetwork()
		file.Genesis.BlockTimeMs, file.Genesis.Accounts[0].Balance = uint64(busyBlockTime.Milliseconds())*4/5, 1<<40
		config := ordinaryConfig(t, networktest.Sign(file))
		config.Settings.Engine.PoolTransfers = 20_000
		e := &busy{steered: steer(t, config), ownEvery: ownEvery}
		for range 9 {
			mining = append(mining, e.costOf(ledger.KindWork))
		}
		e.must(e.chain.SetSettings(&network.Handoff{TerminalHash: new(e.chain.Head()).Hash()}))
		e.costOf(ledger.KindStaked)
		staking = e.costOf(ledger.KindStaked)
		t.Logf("%.0f while mining, and %.0f after", mining, staking)
	})
	return mining, staking
}

func TestAnEngineCostsLittleMoreAfterHoursOfMiningThanAfterTheHandoff(t *testing.T) {
	if mining, staking := costs(t, 50); slices.Max(mining) > 1.2*staking {
		t.Error("mining costs over a fifth more")
	}
}

// Each of its transfers goes to the shelf, and is deleted an hour later. Those two steps are all that is added.
func TestTheCostOfAnEngineThatTakesEveryTransferStopsGrowingOnceTheyExpire(t *testing.T) {
	if mining, _ := costs(t, 1); slices.Max(mining[6:]) > 1.05*slices.Max(mining[3:6]) || slices.Max(mining) > 3*mining[0] {
		t.Error("the cost grows with the blocks that are not final")
	}
}
