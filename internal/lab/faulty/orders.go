package faulty

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// SyncFails is an order for the end-to-end tests, which no scenario gives: every fsync fails.
const SyncFails scenario.Action = "sync_fails"

// OldProgram is another. A consensus process that starts under it knows one version of the rules fewer for each such order.
const OldProgram scenario.Action = "old_program"

// Order is one fault, as it applies to one process.
type Order struct {
	// Fault indexes the scenario's faults.
	Fault  int
	Action scenario.Action
	// By is a clock's skew.
	By time.Duration
	// Threshold is told even to legacy nodes, so that they too can aim at it.
	Threshold ledger.Work
	// Rivals are the numbers, below RivalCount, of the terminal blocks that this node
	// makes. All are released ReleaseAfter their parent's time.
	Rivals       []int
	RivalCount   int
	ReleaseAfter time.Duration
}

// Evidence is an effect that an order had.
type Evidence struct {
	Fault int
	What  string
	Count int64
	// Block is the hash of a ledger block that the effect published, if any.
	Block string `json:",omitempty"`
	// Node is where the effect was, if the process is not itself a node's.
	Node int `json:",omitempty"`
}

// orders are those in force in this process.
type orders struct {
	inForce atomic.Pointer[[]Order]
	report  func(Evidence)
	// given closes once there has been any order.
	given chan struct{}
	first sync.Once

	mu       sync.Mutex
	reported map[int]bool
}

func newOrders(first []Order, report func(Evidence)) *orders {
	o := &orders{report: report, reported: map[int]bool{}, given: make(chan struct{})}
	o.replace(first)
	return o
}

func (o *orders) replace(next []Order) {
	if o.inForce.Store(&next); len(next) > 0 {
		o.first.Do(func() { close(o.given) })
	}
}

// awaitAny spares a process that is never given an order from polling for one. It reports false if ctx ended first.
func (o *orders) awaitAny(ctx context.Context) bool {
	select {
	case <-o.given:
		return true
	case <-ctx.Done():
		return false
	}
}

func (o *orders) all(action scenario.Action) []Order {
	var matching []Order
	for _, order := range *o.inForce.Load() {
		if order.Action == action {
			matching = append(matching, order)
		}
	}
	return matching
}

func (o *orders) has(action scenario.Action) bool {
	return slices.ContainsFunc(*o.inForce.Load(), func(order Order) bool { return order.Action == action })
}

// credit reports an effect to every order for the action.
func (o *orders) credit(action scenario.Action, what string, count int64) {
	for _, order := range o.all(action) {
		o.report(Evidence{Fault: order.Fault, What: what, Count: count})
	}
}

// creditOnce is for effects that recur too often to report.
func (o *orders) creditOnce(order Order, what string) {
	o.mu.Lock()
	first := !o.reported[order.Fault]
	o.reported[order.Fault] = true
	o.mu.Unlock()
	if first {
		o.report(Evidence{Fault: order.Fault, What: what, Count: 1})
	}
}

// skew is how wrong the time of day is in this process.
func (o *orders) skew() time.Duration {
	var skew time.Duration
	for _, order := range o.all(scenario.ClockSkew) {
		skew += order.By
		o.creditOnce(order, "processes that read the wrong time")
	}
	return skew
}
