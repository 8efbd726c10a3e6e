package chain_test

import (
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A paid is a transfer, and the height of its block.
type paid struct {
	ledger.Transfer
	height uint64
}

// BenchmarkReadsOfHistory asks about random old transfers, on a real disk, and checks each answer. It reports processor time.
func BenchmarkReadsOfHistory(b *testing.B) {
	for _, load := range []struct {
		name              string
		blocks, transfers int
	}{{"small blocks", 10_000, 52}, {"large blocks", 300, 5000}} {
		b.Run(load.name, func(b *testing.B) {
			node, busiest, samples := longHistory(b, load.blocks, load.transfers)
			tip := node.Head().Height
			feed := func(account ledger.Address, from uint64) bool {
				page, err := node.Feed(query.FeedQuery{Accounts: []ledger.Address{account}, From: query.Cursor{Height: from}, CountMax: 100})
				return err == nil && (len(page.Entries) > 0 || page.More)
			}
			status := func(p *paid, expiresAtMs uint64) bool {
				found, err := node.TransferStatus(p.ID(node.ChainID()), expiresAtMs)
				return err == nil && found.Block != nil && found.Block.Header.Height == p.height
			}
			timeRead(b, "status by id", samples, func(p *paid) bool { return status(p, 0) })
			timeRead(b, "status by id and expiry", samples, func(p *paid) bool { return status(p, p.ExpiresAtMs) })
			timeRead(b, "status of an unknown id", samples, func(p *paid) bool {
				p.Amount++
				found, err := node.TransferStatus(p.ID(node.ChainID()), 0)
				return err == nil && !found.Held()
			})
			timeRead(b, "receipt", samples, func(p *paid) bool { _, err := node.Prove(p.ID(node.ChainID()), nil); return err == nil })
			timeRead(b, "old balance", samples, func(p *paid) bool { _, _, err := node.BalanceAt(p.height-1, p.Payer); return err == nil })
			timeRead(b, "statement of a payer", samples, func(p *paid) bool { return feed(p.Payer, 0) })
			timeRead(b, "statement of the busiest merchant", samples, func(p *paid) bool { return feed(busiest, min(p.height, tip-9)) })
			timeRead(b, "feed of the last blocks", samples, func(*paid) bool { return feed(busiest, tip-3) })
		})
	}
}

func timeRead(b *testing.B, name string, samples []paid, isRight func(*paid) bool) {
	spentUs := func() float64 {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
	}
	b.Run(name, func(b *testing.B) {
		began := spentUs()
		for b.Loop() {
			if sample := samples[rand.IntN(len(samples))]; !isRight(&sample) {
				b.Fatalf("a wrong answer about block %d", sample.height)
			}
		}
		b.ReportMetric((spentUs()-began)/float64(b.N), "cpu-µs/op")
	})
}

// longHistory has payers drawn evenly, and merchants of whom a few are far busier than the rest.
func longHistory(b *testing.B, blocks, transfersPerBlock int) (_ *chaintest.Node, busiest ledger.Address, samples []paid) {
	const merchants = 40_000
	net := chaintest.NewNetwork(b)
	net.Genesis.Filler = network.Filler{Count: 2_000_000, Balance: 1_000_000}
	net.NowMs.Add(uint64(blocks) * 500)
	db, err := disk.Open(chain.StoreConfig(b.TempDir()))
	check(b, err)
	b.Cleanup(func() { check(b, db.Close()) })
	node := net.Node(chaintest.ThresholdAt(1), func(c *chain.Config) { c.DB, c.Verified = db, chain.Unchecked })
	head := node.Propose(node.Mine(node.GenesisBlock()))
	for range blocks {
		node.MustFollow(head, nil)
		transfers := scattered(net.Genesis.Filler, &head.Header, transfersPerBlock)
		for i := range transfers {
			transfers[i].Payee = net.Genesis.Filler.Address(uint64(math.Pow(merchants, rand.Float64())))
		}
		head = node.Make(ledger.KindStaked, head, 500, transfers...)
		for range 1 + transfersPerBlock/100 {
			samples = append(samples, paid{head.Body.Transfers[rand.IntN(len(head.Body.Transfers))], head.Header.Height})
		}
	}
	node.MustFollow(head, head)
	return node, net.Genesis.Filler.Address(1), samples
}
