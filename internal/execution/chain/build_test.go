package chain_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestALateBuilderStopsButNotWithAnEmptyBlock(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(nil)
	// Building trusts the pool for signatures, so one will do for all.
	backlog := slices.Repeat([]ledger.Transfer{network.Pay(0, network.Address(1), 1)}, ledger.TransfersMax+1)
	for i := range backlog {
		binary.BigEndian.PutUint64(backlog[i].Reference[8:], uint64(i))
	}
	expired := make([]ledger.Transfer, 4096)
	for name, c := range map[string]struct {
		candidates []ledger.Transfer
		until      time.Time
		atLeast    time.Duration
		want       uint32
	}{
		"in time":                         {backlog, time.Now().Add(time.Hour), 0, ledger.TransfersMax},
		"with room to spare":              {backlog[:1000], time.Now().Add(time.Hour), 0, 1000},
		"late, with none left":            {backlog[:512], time.Now(), 0, 512},
		"late":                            {backlog, time.Now(), 0, 512},
		"late, behind some it cannot use": {slices.Concat(expired, backlog), time.Now(), 0, 512},
		"late, but with time of its own":  {backlog, time.Now(), time.Hour, ledger.TransfersMax},
	} {
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1,
			FeeAccount: ledger.BurnAccount, Candidates: c.candidates, FillUntil: c.until, FillAtLeast: c.atLeast,
		})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if block.Header.TransferCount != c.want {
			t.Errorf("%s: it holds %d transfers, want %d", name, block.Header.TransferCount, c.want)
		}
		if full := len(c.candidates) > int(c.want); block.Header.IsFull() != full || !block.Header.Signals(node.Digest()) {
			t.Errorf("%s: its signal is %s", name, block.Header.Signal)
		}
	}
}

// A refund of a bad deposit is a withdrawal. It pays no fee, and so must not compete with transfers.
func TestNoFloodLeavesARefundOutOfABlock(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(chaintest.ThresholdAt(1))
	terminal := node.Mine(node.GenesisBlock(), deposits(network, 1)...)
	flood := slices.Repeat([]ledger.Transfer{network.Pay(1, network.Address(2), 1)}, 2048)
	for i := range flood {
		binary.BigEndian.PutUint64(flood[i].Reference[8:], uint64(i))
		flood[i].Fee *= 2
	}
	refund := []ledger.Withdrawal{{Payee: network.Address(0), Amount: ledger.DepositMin}}
	for name, request := range map[string]builder.Request{"full": {TransfersMax: 512}, "late": {FillUntil: time.Now()}} {
		request.Version = ledger.NewestVersion
		request.Kind, request.Parent, request.TimeMs = ledger.KindStaked, terminal.Header.Hash(), terminal.Header.TimeMs+1
		request.Candidates, request.Withdrawals = flood, refund
		block, err := node.Build(request)
		if err != nil || block.Header.TransferCount != 512 || !slices.Equal(block.Body.Withdrawals, refund) {
			t.Errorf("a block that is %s: %v", name, err)
		}
	}
}

func TestABlockDeclinesNoPaymentThatAnotherOfItsTransfersFunds(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(nil)
	const all = chaintest.Funds
	first, second := network.Pay(0, network.Address(1), all/2), network.Pay(1, network.Address(2), all+all/4)
	third, small, hopeless := network.Pay(2, network.Address(3), 2*all), network.Pay(2, network.Address(3), 1), network.Pay(3, network.Address(0), 9*all)
	for name, c := range map[string]struct {
		room              int
		waiting, wantHeld []ledger.Transfer
		wantDeclined      int
	}{
		"backwards":             {0, []ledger.Transfer{hopeless, third, small, second, first}, []ledger.Transfer{first, second, third, small, hopeless}, 1},
		"in a block that fills": {2, []ledger.Transfer{hopeless, first, second}, []ledger.Transfer{first, hopeless}, 1},
	} {
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1, FeeAccount: ledger.BurnAccount, TransfersMax: c.room,
			Waiting: func(yield func(wire.Hash, *ledger.Transfer) bool) {
				for i := 0; i < len(c.waiting) && yield(c.waiting[i].ID(network.ChainID), &c.waiting[i]); i++ {
				}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		declined := slices.DeleteFunc(slices.Clone(block.Body.Outcomes), func(o ledger.Outcome) bool { return o == ledger.Applied })
		if !reflect.DeepEqual(block.Body.Transfers, c.wantHeld) || len(declined) != c.wantDeclined || block.Header.IsFull() != (c.room > 0) {
			t.Errorf("%s: the outcomes are %v, or the order is wrong", name, block.Body.Outcomes)
		}
	}
}

func TestAPaymentWaitsForFundingThatAFullBlockLeavesBehind(t *testing.T) {
	network := chaintest.NewNetwork(t)
	const all = chaintest.Funds
	shop := network.Address(1)
	node := network.Node(nil, func(c *chain.Config) { c.MayFund = func(a ledger.Address) bool { return a == shop } })
	payout, hopeless := network.Pay(1, network.Address(2), all+all/2), network.Pay(3, network.Address(2), 9*all)
	a, b, c := network.Pay(0, shop, all/5), network.Pay(0, shop, all/5+1), network.Pay(0, shop, all/5+2)
	for name, story := range map[string]struct {
		room          int
		waiting, want []ledger.Transfer
		wantLast      ledger.Outcome
	}{
		"the block fills":         {2, []ledger.Transfer{payout, a, b, c}, []ledger.Transfer{a, b}, ledger.Applied},
		"the takings just fit":    {3, []ledger.Transfer{payout, a, b, c}, []ledger.Transfer{a, b, c}, ledger.Applied},
		"all fit":                 {4, []ledger.Transfer{payout, a, b, c}, []ledger.Transfer{a, b, c, payout}, ledger.Applied},
		"the takings are too few": {4, []ledger.Transfer{payout, a}, []ledger.Transfer{a, payout}, ledger.Declined},
		"nothing funds it":        {2, []ledger.Transfer{hopeless, a, b}, []ledger.Transfer{a, hopeless}, ledger.Declined},
	} {
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1, FeeAccount: ledger.BurnAccount,
			TransfersMax: story.room, Candidates: story.waiting,
		})
		check(t, err)
		if body := &block.Body; !reflect.DeepEqual(body.Transfers, story.want) || body.Outcomes[len(story.want)-1] != story.wantLast {
			t.Errorf("%s: the outcomes are %v, or the order is wrong", name, body.Outcomes)
		}
	}
}

// Payers who are short can name each other as payees, so that each always seems to have funding on the way.
func TestPaymentsThatWaitForEachOtherSpoilNoBlockAndWaitOnlyWhileItIsFull(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(nil, func(c *chain.Config) { c.MayFund = func(ledger.Address) bool { return true } })
	var all []ledger.Transfer
	for i := range 24 {
		// With whole thousands, every payer always has a fee left.
		amount := 1000 * ([]ledger.Amount{1, chaintest.Funds / 3000, 4 * chaintest.Funds / 3000}[i%3] + ledger.Amount(i))
		all = append(all, network.Pay(i%chaintest.Payers, network.Address((i+1)%chaintest.Payers), amount))
	}
	other := network.Node(nil)
	rapid.Check(t, func(t *rapid.T) {
		room, waiting := rapid.IntRange(1, 12).Draw(t, "room"), rapid.SliceOfN(rapid.SampledFrom(all), 1, 30).Draw(t, "waiting")
		block, err := node.Build(builder.Request{
			Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1, FeeAccount: ledger.BurnAccount,
			TransfersMax: room, Candidates: waiting,
		})
		if err != nil {
			t.Fatal(err)
		}
		distinct := map[ledger.Amount]bool{}
		for _, transfer := range waiting {
			distinct[transfer.Amount] = true
		}
		if got := len(block.Body.Transfers); got != min(room, len(distinct)) {
			t.Fatalf("the block has %d of %d, with room for %d", got, len(distinct), room)
		}
		other.Take(chaintest.Seal(block))
	})
}

func TestPaymentsThatCannotPayTheirFeesHoldNoRoomWhileTheyWait(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node := network.Node(nil, func(c *chain.Config) { c.MayFund = func(ledger.Address) bool { return true } })
	fee := network.Pay(0, network.Address(1), 1).Fee
	waiting := []ledger.Transfer{network.Pay(0, network.Address(1), chaintest.Funds-fee)}
	for i := range ledger.Amount(10) {
		waiting = append(waiting, network.Pay(0, network.Address(1), 1+i))
	}
	block, err := node.Build(builder.Request{
		Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1, FeeAccount: ledger.BurnAccount,
		TransfersMax: 8, Candidates: append(waiting, network.Pay(2, network.Address(1), 2*chaintest.Funds)),
	})
	if check(t, err); len(block.Body.Transfers) != 2 || block.Header.IsFull() {
		t.Errorf("the block has %d of the two that can pay a fee, and says that it is full: %t", len(block.Body.Transfers), block.Header.IsFull())
	}
}

func TestAVastPayoutWaitsForItsFunding(t *testing.T) {
	const payouts, price = 10_000, 1000
	network := chaintest.NewNetwork(t)
	shop, supplier := network.Address(1), network.Address(2)
	node := network.Node(nil, func(c *chain.Config) { c.MayFund = func(a ledger.Address) bool { return a == shop } })
	waiting := []ledger.Transfer{network.Pay(1, supplier, chaintest.Funds-price)}
	for range payouts {
		waiting = append(waiting, network.Pay(1, supplier, price))
	}
	block, err := node.Build(builder.Request{
		Kind: ledger.KindWork, Parent: node.HashAt(0), TimeMs: chaintest.GenesisMs + 1, FeeAccount: ledger.BurnAccount,
		TransfersMax: 2, Candidates: append(waiting, network.Pay(0, shop, 2*payouts*price)),
	})
	check(t, err)
	if slices.Contains(block.Body.Outcomes, ledger.Declined) {
		t.Error("a payout is declined, though the takings that cover them all are waiting")
	}
}

// A full block spares the payments of only 4,096 payers whose funding still waits, and the next is declined at the cost of its fee.
// By reading, offers also fail to put funding first if it is only on disk, or once a node's bundles have over 25,000 further payees.
func TestKnownIssueInAVastBacklogAPaymentIsDeclinedBeforeItsFundingComes(t *testing.T) {
	const employees, wage = 4097, 1000
	network := chaintest.NewNetwork(t)
	node := network.Node(nil, func(c *chain.Config) { c.MayFund = func(ledger.Address) bool { return true } })
	var advances, purchases, wages []ledger.Transfer
	for i := range uint64(employees) {
		key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), i))
		purchase := network.Pay(0, network.Address(1), wage)
		purchase.Sign(network.ChainID, key)
		purchases = append(purchases, purchase)
		advances, wages = append(advances, network.Pay(0, purchase.Payer, purchase.Fee)), append(wages, network.Pay(0, purchase.Payer, wage))
	}
	parent := node.Mine(node.GenesisBlock(), advances...)
	block, err := node.Build(builder.Request{
		Kind: ledger.KindWork, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + 1, FeeAccount: ledger.BurnAccount,
		TransfersMax: 2, Candidates: append(purchases, wages...),
	})
	check(t, err)
	var symptom error
	if slices.Contains(block.Body.Outcomes, ledger.Declined) {
		symptom = errors.New("a purchase is declined, though the wage that covers it is waiting")
	}
	knownissue.Shows(t, symptom)
}
