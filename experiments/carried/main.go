// Command carried says how much of its load a rehearsal carried, span by span, from its record alone.
//
//	go run -C experiments/carried . [-span 5s] /ABSOLUTE/OUT...
//
// The directories are those of one run, one for each host. Times count from the terminal block.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// A span counts what happened in it, but its waits are those of the transfers that were sent in it.
type span struct {
	sent, answered, calls, refused int
	// blocks has the sizes of the blocks that became final and are dated in the span.
	blocks []int
	waits  []int64
}

func main() {
	length := flag.Duration("span", 5*time.Second, "the length of a row")
	flag.Parse()
	r, err := record.Load(flag.Args()...)
	if err == nil {
		err = r.Unspool()
	}
	if err != nil {
		log.Fatal(err)
	}
	spans := map[int]*span{}
	at := func(ms int64) *span {
		i := int(math.Floor(float64(ms-r.TerminalMs()) / float64(length.Milliseconds())))
		if spans[i] == nil {
			spans[i] = &span{}
		}
		return spans[i]
	}
	finalBlocks, endMs := map[string]bool{}, r.Hosts[0].HealedMs
	var sent, answered int
	for i := range r.Transfers {
		t := &r.Transfers[i]
		if t.Kind != record.Ordinary {
			continue
		}
		at(t.ArrivalMs).sent++
		sent++
		for _, a := range t.Answers {
			if at(a.AtMs).calls++; a.Code == "busy" {
				at(a.AtMs).refused++
			}
		}
		if a := t.Outcome(); a != nil && a.Status == "finalized" {
			at(a.AtMs).answered++
			at(t.ArrivalMs).waits = append(at(t.ArrivalMs).waits, a.AtMs-t.ArrivalMs)
			if finalBlocks[a.Block.Hash] = true; a.AtMs <= endMs {
				answered++
			}
		}
	}
	for _, b := range r.Blocks {
		if finalBlocks[b.Hash] {
			at(b.TimeMs).blocks = append(at(b.TimeMs).blocks, b.Size())
		}
	}
	fmt.Println(" from   sent/s blocks/s answered/s calls/s busy/s  p50, s  p99, s  blocks")
	for _, i := range slices.Sorted(maps.Keys(spans)) {
		spans[i].print(time.Duration(i)**length, length.Seconds())
	}
	fmt.Printf("When the load ended, %d of %d had been answered as finalized: %.0f%%\n",
		answered, sent, 100*float64(answered)/float64(sent))
	printStarved(r)
}

func (s *span) print(from time.Duration, seconds float64) {
	included := 0
	for _, size := range s.blocks {
		included += size
	}
	slices.Sort(s.waits)
	wait := func(percent int) float64 {
		if len(s.waits) == 0 {
			return 0
		}
		return float64(s.waits[len(s.waits)*percent/100]) / 1000
	}
	rate := func(count int) float64 { return float64(count) / seconds }
	fmt.Printf("%5.0f %8.0f %8.0f %10.0f %7.0f %6.0f %7.1f %7.1f  %v\n", from.Seconds(),
		rate(s.sent), rate(included), rate(s.answered), rate(s.calls), rate(s.refused), wait(50), wait(99), s.blocks)
}
