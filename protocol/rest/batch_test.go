package rest

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Package json lets a key repeat, and would clear or allocate the whole list for each repeat.
func TestABatchHasOneKeyAndCostsNothingForRepeatsOfIt(t *testing.T) {
	if texts, problem := SplitBatch([]byte(` { "transfers" : [1, null, {}] } `)); problem != nil || len(texts) != 3 {
		t.Fatalf("a plain batch: %d transfers, %v", len(texts), problem)
	}
	body := []byte("{" + strings.Repeat(`"transfers":null,"transfers":[],`, 1000) + `"transfers":[]}`)
	var problem *Problem
	if count := testing.AllocsPerRun(1, func() { _, problem = SplitBatch(body) }); problem == nil || count > 100 {
		t.Errorf("repeated keys made %v allocations, and the answer was %v", count, problem)
	}
}

func BenchmarkReadingABatch(b *testing.B) {
	body, _ := json.Marshal(Batch{Transfers: slices.Repeat([]ledger.Transfer{{Amount: 5, Fee: 1}}, 500)})
	for b.Loop() {
		texts, _ := SplitBatch(body)
		for _, text := range texts {
			if _, problem := DecodeTransfer(text); problem != nil {
				b.Fatal(problem)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*500), "ns/transfer")
}
