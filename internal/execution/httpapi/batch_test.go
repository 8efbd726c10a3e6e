package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const batchPath = "/v1/transfers/batch"

func batchOf(items ...any) []byte {
	body, _ := json.MarshalIndent(map[string]any{"transfers": items}, "", "  ")
	return body
}

func summary(status *rest.TransferStatus, problem *rest.Problem) string {
	if problem != nil {
		return string(problem.Code)
	}
	return strings.TrimSpace(string(status.Status) + " " + status.Reason)
}

func TestEachTransferOfABatchHasTheResultThatItWouldHaveAlone(t *testing.T) {
	n := stakedNode(t, nil)
	var items []any
	var want []string
	add := func(item any, result string) { items, want = append(items, item), append(want, result) }
	for range transfersPerTurn + 1 {
		good, _ := n.sign(nil)
		add(good, "finalized")
	}
	forged, _ := n.sign(nil)
	forged.Amount++
	overdraft, _ := n.sign(func(t *ledger.Transfer) { t.Amount = 2 * opening })
	cheap, _ := n.sign(func(t *ledger.Transfer) { t.Fee = 0 })
	add(forged, "bad_signature")
	add(overdraft, "rejected insufficient_funds")
	add(nil, "malformed")
	add(map[string]int{"amount": 1}, "malformed")
	add(cheap, "fee_too_low")
	add(items[0], "finalized")

	answered := make(chan reply)
	go func() { answered <- n.do(http.MethodPost, batchPath+"?wait=5m", batchOf(items...), nil) }()
	n.eventually("the batch waits", func() bool { return n.watches.len() == 1 })
	n.finalize(n.propose())
	results := decode[rest.BatchResults](<-answered, 200).Results
	if len(results) != len(want) {
		t.Fatalf("%d results for %d transfers", len(results), len(want))
	}
	for i, result := range results {
		if got := summary(result.Status, result.Problem); got != want[i] {
			t.Errorf("transfer %d: want %s, got %s", i, want[i], got)
		}
	}
}

func TestABatchThatIsTooLongOrIsNoBatchTakesNothing(t *testing.T) {
	n := stakedNode(t, nil)
	good, _ := n.sign(nil)
	tooMany := append(make([]any, rest.BatchTransfersMax), good)
	for _, body := range [][]byte{batchOf(tooMany...), []byte("{}"), []byte("[]"), append(batchOf(good), '}')} {
		n.do(http.MethodPost, batchPath, body, nil).wantProblem(400, rest.CodeMalformed)
	}
	if n.Pool.Len() > 0 {
		t.Error("a transfer was taken")
	}
	full := decode[rest.BatchResults](n.do(http.MethodPost, batchPath, batchOf(tooMany[1:]...), nil), 200)
	if last := full.Results[rest.BatchTransfersMax-1]; summary(last.Status, last.Problem) != "pending" {
		t.Errorf("the last of a full batch: %+v", last)
	}
}

// streamBatch sends a batch. Its second result fails the test unless the next event is the one described.
func (n *node) streamBatch(wait string, items ...any) (stream, func(index int, want string)) {
	url, body := n.url+batchPath+"?wait="+wait, bytes.NewReader(batchOf(items...))
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost, url, body)
	n.check(err)
	request.Header.Set("Accept", eventStream)
	response, err := n.client.Do(request) //nolint:bodyclose // The cleanup does.
	n.check(err)
	n.t.Cleanup(func() { _ = response.Body.Close() })
	events := stream{t: n.t, lines: bufio.NewScanner(response.Body)}
	return events, func(index int, want string) {
		n.t.Helper()
		var event rest.BatchEvent
		n.check(json.Unmarshal([]byte(events.next().data), &event))
		if got := summary(event.Status, event.Problem); event.Index != index || got != want {
			n.t.Fatalf("want %s for %d, got %s for %d", want, index, got, event.Index)
		}
	}
}

func TestAWaitingCallHoldsWhatTheMempoolHasNoRoomForAndIsBusyOnlyAtItsEnd(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, func(o *options) { o.poolMax = 1 })
		first, _ := n.sign(nil)
		second, _ := n.sign(nil)
		forged, _ := n.sign(nil)
		forged.Signature[0]++
		_, expect := n.streamBatch("5m", first, second, forged)
		expect(0, "pending")
		expect(2, "bad_signature")
		third, _ := n.sign(nil)
		_, expectOfOther := n.streamBatch("10ms", third)
		expectOfOther(0, "busy")

		block := n.propose()
		expect(1, "pending")
		n.finalize(block)
		expect(0, "finalized")
		single := make(chan reply)
		go func() { single <- n.post(third, "?wait=5m") }()
		n.eventually("it is held", func() bool { return n.watches.len() == 2 })
		n.finalize(n.propose())
		expect(1, "finalized")
		n.eventually("it is taken", func() bool { return n.Pool.Len() == 1 })
		n.finalize(n.propose())
		(<-single).wantStatus(200, "finalized finalized")
	})
}

func TestABatchsStreamShowsSignsOfLifeWhileItWaits(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		transfer, _ := n.sign(nil)
		events, expect := n.streamBatch("10s", transfer) // That is less than the interval of other streams' heartbeats.
		expect(0, "pending")
		for comments := 0; comments < 3; {
			if !events.lines.Scan() {
				t.Fatalf("the stream ended after %d comments", comments)
			} else if events.lines.Text() == ":" {
				comments++
			}
		}
	})
}

func TestABatchsStreamGivesEachOutcomeAsItComes(t *testing.T) {
	n := stakedNode(t, nil)
	first, _ := n.sign(nil)
	second, _ := n.sign(nil)
	n.post(first, "")
	firstBlock := n.propose()

	events, expect := n.streamBatch("5m", first, 7, second)
	expect(0, "included")
	expect(1, "malformed")
	expect(2, "pending")
	secondBlock := n.propose()
	n.finalize(firstBlock)
	expect(0, "finalized")
	n.finalize(secondBlock)
	expect(2, "finalized")
	for events.lines.Scan() {
		if line := events.lines.Text(); line != "" && line != ":" {
			t.Errorf("the stream goes on: %s", line)
		}
	}
}

func TestAStatusReadByIDHasTheTransfersFields(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(func(t *ledger.Transfer) { t.Memo = []byte("order 7") })
	n.post(transfer, "")
	var block *ledger.Block
	for _, step := range []func(){func() {}, func() { block = n.propose() }, func() { n.finalize(block) }} {
		step()
		status := decode[rest.TransferStatus](n.get(byID(id)), 200)
		if got := status.Transfer; got == nil || got.ID(n.Chain.ChainID()) != id || got.Signature != transfer.Signature {
			t.Errorf("while %s: %+v", status.Status, got)
		}
	}
}

// The block is large enough to be stored in several parts, so some transfers lie across two.
func TestEveryTransferOfALongBlockIsReadWithoutTheRest(t *testing.T) {
	n := stakedNode(t, nil)
	var items []any
	for i := range 200 {
		transfer, _ := n.sign(func(t *ledger.Transfer) { t.Memo = bytes.Repeat([]byte{byte(i)}, i%ledger.MemoBytesMax) })
		items = append(items, transfer)
	}
	n.do(http.MethodPost, batchPath, batchOf(items...), nil)
	block := n.propose()
	for range 16 {
		n.propose() // So that it is no longer among the blocks that are kept decoded.
	}
	for i, id := range block.Body.IDs(n.Chain.ChainID()) {
		if got := decode[rest.TransferStatus](n.get(byID(id)), 200).Transfer; got == nil || got.Signature != block.Body.Transfers[i].Signature {
			t.Fatalf("transfer %d: %+v", i, got)
		}
	}
	if len(block.Body.Transfers) != len(items) {
		t.Errorf("the block has %d transfers", len(block.Body.Transfers))
	}
}

// The node keeps few blocks decoded. A batch that took its transfers from more than those in turn
// would otherwise have a whole block decoded for each receipt, and all within one turn.
func TestARecentReceiptCostsNoReadingOfItsWholeBlock(t *testing.T) {
	const transfers = 600
	n := stakedNode(t, nil)
	var items []any
	for range transfers {
		transfer, _ := n.sign(nil)
		items = append(items, transfer)
	}
	n.do(http.MethodPost, batchPath, batchOf(items...), nil)
	var others []uint64
	block := n.propose()
	for range 16 {
		others = append(others, n.propose().Header.Height)
	}
	n.finalize(block)
	id := block.Body.Transfers[transfers/2].ID(n.Chain.ChainID())
	readOthers := func() {
		for _, height := range others {
			_, _, err := n.Chain.BlockAt(height)
			n.check(err)
		}
	}
	prove := func() {
		_, err := n.Chain.ProveRecent(id, nil)
		n.check(err)
	}
	allocated := func(work func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		work()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	prove()
	least := uint64(math.MaxUint64) // The node's other goroutines allocate too, now and then.
	for range 5 {
		readOthers()
		least = min(least, allocated(prove))
	}
	if size := wire.MustSize(block); least > uint64(size) {
		t.Errorf("a receipt took %d bytes, and its block has %d", least, size)
	}
}
