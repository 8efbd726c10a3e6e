package load

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestEveryAnswerReachesTheRecordThoughItComesAfterTheOutcome(t *testing.T) {
	var answers atomic.Int64
	var m *Merchants
	const sent = spoolTransfers + 200
	rec, dir := record.Record{Loads: make([]record.Traffic, 1)}, t.TempDir()
	p2ptest.Bubble(t, func(t *testing.T) {
		m = threeNodes(t, func(w http.ResponseWriter, r *http.Request) {
			if answers.Add(1); !r.URL.Query().Has("wait") {
				time.Sleep(10 * time.Millisecond) // So a repeat is answered after the outcome.
			}
			fmt.Fprint(w, finalized)
		})
		var err error
		if m.Spool, err = record.NewSpool(dir, 0); err != nil {
			t.Fatal(err)
		}
		m.Plan.Loads[0].RetryShare = 0.01
		for source, i := newSource(m, 0), 0; i < sent; i++ {
			m.pay(t.Context(), source.draw(time.Now()))
		}
		if m.Finish(&rec); len(rec.Spooled) != 1 || m.Spool.Close() != nil {
			t.Fatalf("%d frames were spooled", len(rec.Spooled))
		}
	})
	all, err := rec.Spooled[0].Transfers() // Its decoder serves the whole process, so no bubble may own it.
	all = append(all, rec.Transfers...)
	for _, transfer := range all {
		answers.Add(-int64(len(transfer.Answers)))
	}
	if samples := len(m.Samples()); err != nil || len(all) != sent || answers.Load() != 0 || samples < samplesMin || samples > 2*samplesMin {
		t.Errorf("%d of %d transfers were recorded, %d answers lost, and %d sampled: %v", len(all), sent, answers.Load(), samples, err)
	}
}

func TestOnlyAPatientMerchantWaitsForRetryAfterBeforeItAsksThatNodeAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		m := threeNodes(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "1")
			http.Error(w, `{"code": "busy"}`, http.StatusTooManyRequests)
		})
		source, byKind := newSource(m, 0), map[bool][]*payment{}
		for range 1000 {
			p := source.draw(time.Now())
			byKind[p.Impatient] = append(byKind[p.Impatient], p)
		}
		if impatient := len(byKind[true]); impatient < 200 || impatient > 300 {
			t.Fatalf("%d of 1000 merchants are impatient", impatient)
		}
		patient, impatient := byKind[false][0], byKind[true][0]
		refusal, _ := m.submit(t.Context(), patient, 0)
		if again, _ := m.submit(t.Context(), patient, 0); again.AskedMs-refusal.AtMs < 1000 || len(patient.askAgainAt) != 1 {
			t.Errorf("it asked again after %d ms, and spares the nodes %v", again.AskedMs-refusal.AtMs, patient.askAgainAt)
		}
		if m.submit(t.Context(), impatient, 0); len(impatient.askAgainAt) != 0 {
			t.Error("an impatient merchant means to wait")
		}
	})
}
