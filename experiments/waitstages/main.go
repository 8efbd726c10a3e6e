// Command waitstages says where the wait of a rehearsal went, from its record alone.
//
//	go run -C experiments/waitstages . [-blocks] /ABSOLUTE/OUT...
//
// journal/where-the-wait-goes.md explains the stages.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// A slot holds the times, from its start, at which things happened to its block.
type slot struct {
	published, notarizes, finalizes, receipts []int64
	// ages are how long before the slot each of its transfers was sent.
	ages []int64
}

func main() {
	perBlock := flag.Bool("blocks", false, "print a line for each block too")
	flag.Parse()
	for _, dir := range flag.Args() {
		r, err := record.Load(dir)
		if err != nil {
			log.Fatal(err)
		}
		slots := gather(r)
		stages := map[string][]int64{}
		for _, startMs := range slices.Sorted(maps.Keys(slots)) {
			s := slots[startMs]
			if len(s.ages) == 0 || len(s.finalizes) == 0 {
				continue
			}
			published, voted := check.Quantile(s.published, 0), check.Quantile(s.notarizes, 2.0/3)
			certified := check.Quantile(s.finalizes, 2.0/3)
			row := []int64{
				check.Quantile(s.ages, 0.01), published, voted - published, certified - voted,
				check.Quantile(s.receipts, 0.5) - certified, check.Quantile(s.ages, 0.99),
			}
			for i, name := range stageNames {
				stages[name] = append(stages[name], row[i])
			}
			if *perBlock {
				fmt.Printf("terminal%+6.1fs %5d transfers %5d last receipt %d\n", float64(startMs-r.TerminalMs())/1000, len(s.ages), row, check.Quantile(s.receipts, 1))
			}
		}
		fmt.Printf("%s, ms p50/p90:", filepath.Base(dir))
		for _, name := range stageNames {
			fmt.Printf(" %s %d/%d", name, check.Quantile(stages[name], 0.5), check.Quantile(stages[name], 0.9))
		}
		fmt.Println()
	}
}

var stageNames = []string{"youngest", "build", "spread", "notarize", "finalize", "oldest"}

// gather files what followed the terminal block under the start of its slot.
func gather(r *record.Record) map[int64]*slot {
	slots, terminalMs := map[int64]*slot{}, r.TerminalMs()
	at := func(startMs int64) *slot {
		if slots[startMs] == nil {
			slots[startMs] = new(slot)
		}
		return slots[startMs]
	}
	var someStartMs int64
	for i := range r.Transfers {
		t := &r.Transfers[i]
		if a := t.Outcome(); a != nil && t.Kind == record.Ordinary && t.ArrivalMs > terminalMs && a.Block.TimeMs > terminalMs {
			s := at(a.Block.TimeMs)
			s.ages, s.receipts = append(s.ages, a.Block.TimeMs-t.ArrivalMs), append(s.receipts, a.AtMs-a.Block.TimeMs)
			someStartMs = a.Block.TimeMs
		}
	}
	genesisMs := findGenesis(r, someStartMs)
	for i := range r.Nodes {
		for _, signature := range r.Nodes[i].Signatures {
			startMs := genesisMs + int64(signature.Slot)*r.Setup.SlotMs
			s := at(startMs)
			times := map[string]*[]int64{"block": &s.published, "notarize": &s.notarizes, "finalize": &s.finalizes}[signature.Kind]
			*times = append(*times, signature.TimeMs-startMs)
		}
	}
	return slots
}

// findGenesis rounds the promptest block down to the grid that one known slot gives.
func findGenesis(r *record.Record, someStartMs int64) int64 {
	var guesses []int64
	for i := range r.Nodes {
		for _, signature := range r.Nodes[i].Signatures {
			guesses = append(guesses, signature.TimeMs-int64(signature.Slot)*r.Setup.SlotMs)
		}
	}
	earliestMs := slices.Min(guesses)
	return someStartMs - (someStartMs-earliestMs+r.Setup.SlotMs-1)/r.Setup.SlotMs*r.Setup.SlotMs
}
