// Command waitstages says where the wait of a rehearsal went, from its record alone.
//
//	go run -C experiments/waitstages . [-blocks] [-phases] [-slowest 40] [-from 140s -until 170s] /ABSOLUTE/OUT...
//
// A run on many hosts is given as its directories, with commas between them.
// journal/where-the-wait-goes.md explains the stages.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A turn holds the times, from its start, at which things happened to its block.
type turn struct {
	proposer             int
	round                uint64
	published, receipts  []int64
	notarizes, finalizes times
	// ages are how long before the turn each of its transfers was sent.
	ages []int64
}

// A stage ends when two thirds of the nodes have got that far, or the median client has its answer.
// "interval" is the time since the last block that became final.
var stageNames = []string{"youngest", "interval", "build", "spread", "notarize", "finalize", "oldest"}

func main() {
	// This shows which blocks were slow. It is off because it is long. Turn it on to trace a tail. The gain was not
	// measured; the study is journal/where-the-wait-goes.md.
	perBlock := flag.Bool("blocks", false, "print a line for each block too")
	from := flag.Duration("from", 0, "see -until")
	until := flag.Duration("until", 0, "list what was signed between -from and this long after the terminal block")
	sample := flag.Int("slowest", 0, "list so many of the slowest transfers, with their calls")
	byPhase := flag.Bool("phases", false, "print each phase's tail too, and what sample.py saw the machines do")
	sentUntil := flag.Duration("sent-until", 0, "print the waits of what was sent between -from and this long after the terminal block")
	flag.Parse()
	for _, dir := range flag.Args() {
		r, err := record.Load(strings.Split(dir, ",")...)
		if err == nil {
			err = r.Unspool()
		}
		if err != nil {
			log.Fatal(err)
		}
		timeline(r, *from, *until)
		if *sentUntil > *from {
			waitsSent(r, *from, *sentUntil)
		}
		if *sample > 0 {
			slowest(r, *sample)
		}
		if *byPhase {
			machines, err := readMachines(strings.Split(dir, ","))
			if err != nil {
				log.Fatal(err)
			}
			phases(r, machines)
		}
		report(filepath.Base(dir), r, *perBlock)
	}
}

func report(name string, r *record.Record, perBlock bool) {
	turns, stages := gather(r), map[string][]int64{}
	var lastMs int64
	var kept, lost int
	for _, startMs := range slices.Sorted(maps.Keys(turns)) {
		t := turns[startMs]
		if len(t.published) == 0 || lastMs == 0 && len(t.ages) == 0 {
			continue
		}
		published, voted := check.Quantile(t.published, 0), check.Quantile(slices.Collect(maps.Values(t.notarizes)), 2.0/3)
		certified := check.Quantile(slices.Collect(maps.Values(t.finalizes)), 2.0/3)
		row := []int64{
			check.Quantile(t.ages, 0.01), startMs - lastMs, published, voted - published, certified - voted,
			check.Quantile(t.receipts, 0.5) - certified, check.Quantile(t.ages, 0.99),
		}
		if len(t.ages) == 0 {
			lost, row = lost+1, row[1:3]
		} else {
			for i, name := range stageNames {
				if lastMs != 0 && len(t.finalizes) > 0 {
					stages[name] = append(stages[name], row[i])
				}
			}
			kept, lastMs = kept+1, startMs
		}
		if perBlock {
			fmt.Printf("%+7.2fs round %d node %2d %4d transfers %5d votes %d/%d\n", float64(startMs-r.TerminalMs())/1000,
				t.round, t.proposer, len(t.ages), row, len(t.notarizes), len(t.finalizes))
		}
	}
	fmt.Printf("%s, %d blocks and %d lost or empty, ms p50/p90/p99:", name, kept, lost)
	for _, name := range stageNames {
		s := stages[name]
		fmt.Printf(" %s %d/%d/%d", name, check.Quantile(s, 0.5), check.Quantile(s, 0.9), check.Quantile(s, 0.99))
	}
	fmt.Println()
}

// gather files what followed the terminal block under the start of its block's turn.
func gather(r *record.Record) map[int64]*turn {
	turns, terminalMs := map[int64]*turn{}, r.TerminalMs()
	at := func(startMs int64) *turn {
		if turns[startMs] == nil {
			turns[startMs] = &turn{notarizes: times{}, finalizes: times{}}
		}
		return turns[startMs]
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
	genesisMs, startOf := findGenesis(r, someStartMs), map[string]int64{}
	for i := range r.Nodes {
		for _, s := range r.Nodes[i].Signatures {
			if startMs := genesisMs + sinceGenesisMs(r, s); s.Kind == "block" {
				t := at(startMs)
				startOf[s.Block], t.proposer, t.round = startMs, i, s.Round
				t.published = append(t.published, s.TimeMs-startMs)
			}
		}
	}
	for i := range r.Nodes {
		for _, s := range r.Nodes[i].Signatures {
			switch startMs := startOf[s.Block]; s.Kind {
			case "notarize":
				at(startMs).notarizes[i] = s.TimeMs - startMs
			case "finalize":
				at(startMs).finalizes[i] = s.TimeMs - startMs
			}
		}
	}
	return turns
}

func sinceGenesisMs(r *record.Record, s record.Signature) int64 {
	return int64(s.Slot)*r.Setup.SlotMs + int64(s.TurnInSlot)*r.Setup.SlotMs/beacon.TurnsPerSlot
}

// findGenesis rounds the promptest block down to the grid that one known turn gives.
func findGenesis(r *record.Record, someStartMs int64) int64 {
	var guesses []int64
	for i := range r.Nodes {
		for _, signature := range r.Nodes[i].Signatures {
			guesses = append(guesses, signature.TimeMs-sinceGenesisMs(r, signature))
		}
	}
	earliestMs, turnMs := slices.Min(guesses), r.Setup.SlotMs/beacon.TurnsPerSlot
	return someStartMs - (someStartMs-earliestMs+turnMs-1)/turnMs*turnMs
}
