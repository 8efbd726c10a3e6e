package state

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestReadingAheadPaysOnlyOnALargeMachineOrWhileSomeReadsAreSlow(t *testing.T) {
	for _, c := range []struct {
		scale, slowEvery int
		pays, cold       bool
	}{{1, 1000, false, false}, {2, 1000, true, false}, {1, 50, true, false}, {1, 2, true, true}} {
		race.Bubble(t, func(t *testing.T) {
			store := &Store{scale: c.scale}
			for read := range 10_000 {
				began := time.Now()
				if read%c.slowEvery == 0 {
					time.Sleep(time.Millisecond)
				}
				store.chill.note(began)
			}
			if store.ReadAheadPays() != c.pays || store.chill.cold() != c.cold {
				t.Errorf("%+v: pays %v, cold %v", c, store.ReadAheadPays(), store.chill.cold())
			}
			if time.Sleep(coldFor); store.ReadAheadPays() != (c.scale > 1) {
				t.Errorf("%+v: long after the last slow read, pays %v", c, store.ReadAheadPays())
			}
		})
	}
}
