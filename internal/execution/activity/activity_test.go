package activity

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestWaitsAreNeverUnderstatedAndBelongToOneSample(t *testing.T) {
	var log Log
	start := time.Now()
	for i := range 1000 {
		log.Waited(time.Duration(i+1) * 10 * time.Millisecond)
	}
	log.Sample(start, rest.ActivitySample{})
	log.Sample(start, rest.ActivitySample{})
	log.Waited(-time.Second)
	log.Waited(24 * time.Hour)
	log.Sample(start, rest.ActivitySample{})

	got := log.Samples(start, 1e9)
	median, p99 := *got[0].WaitMedianMs, *got[0].WaitP99Ms
	if got[0].Waits != 1000 || median < 5000 || median > 5100 || p99 < 9900 || p99 > 10_000 {
		t.Errorf("%d waits, with median %d and p99 %d", got[0].Waits, median, p99)
	}
	if got[1].Waits != 0 || got[1].WaitMedianMs != nil {
		t.Errorf("a sample without waits is %+v", got[1])
	}
	if longest := *got[2].WaitP99Ms; longest != 24*3600*1000 {
		t.Errorf("a wait of a day is given as %d ms", longest)
	}
}

func TestOnlyTheLastMinutesAreKept(t *testing.T) {
	var log Log
	now := time.Now()
	for i := range uint64(5000) {
		now = now.Add(Interval)
		log.Sample(now, rest.ActivitySample{})
		log.Finalized(2*i, 2*i+2, i)
	}
	if len(log.samples) != samplesMax || len(log.finalizations) != finalizationsMax {
		t.Errorf("%d samples and %d finalizations are held", len(log.samples), len(log.finalizations))
	}
	if at := log.FinalizedAtMs(9999); at == nil || *at != 4999 || log.FinalizedAtMs(1) != nil {
		t.Error("a recent finalization is forgotten, or an old one is not")
	}
	if left := log.Samples(now.Add(Span-Interval), 1e9); len(left) != 2 || left[1].TimeMs != 1e9-595_000 {
		t.Errorf("after a long pause the samples are %+v", left)
	}
	if early := log.Samples(now, 1000); early[0].TimeMs != 0 {
		t.Errorf("a clock in 1970 dates a sample %d", early[0].TimeMs)
	}
}
