package main

import (
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// waitsSent prints the waits of the transfers that were sent between two times after the terminal block, and the p99 of each second's.
func waitsSent(r *record.Record, from, until time.Duration) {
	var all []int64
	bySecond, failed, startMs := make([][]int64, (until-from)/time.Second), 0, r.TerminalMs()+from.Milliseconds()
	for i := range r.Transfers {
		t := &r.Transfers[i]
		second := int(t.ArrivalMs-startMs) / 1000
		if t.Kind != record.Ordinary || t.ArrivalMs < startMs || second >= len(bySecond) {
			continue
		}
		if a := t.Outcome(); a != nil && a.Status == "finalized" {
			all, bySecond[second] = append(all, a.AtMs-t.ArrivalMs), append(bySecond[second], a.AtMs-t.ArrivalMs)
		} else {
			failed++
		}
	}
	fmt.Printf("sent from %v to %v: %d finalized, %d not; p50 %d, p99 %d ms\n  by second:",
		from, until, len(all), failed, check.Quantile(all, 0.5), check.Quantile(all, 0.99))
	for _, waits := range bySecond {
		fmt.Printf(" %.1f", float64(check.Quantile(waits, 0.99))/1000)
	}
	fmt.Println()
}
