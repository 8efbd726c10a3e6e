package operator

import (
	"net/http"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAdoptionIsRefusedWhereverVersion4MayBeInForceUnlessTheNodeAllowsIt(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, c := range map[string]struct {
		version ledger.Version
		age     time.Duration
		status  int // Zero if the node is not running.
		answer  string
		allowed bool
	}{
		"before the genesis":                  {ledger.Version4, -time.Hour, 0, "", true},
		"a stopped node":                      {ledger.Version4, time.Hour, 0, "", false},
		"a node that is starting":             {ledger.Version4, time.Hour, http.StatusServiceUnavailable, "", false},
		"a node that expects waivers":         {ledger.Version4, time.Hour, http.StatusOK, `{"refusal": "wait"}`, false},
		"a node that hears too few":           {ledger.Version4, time.Hour, http.StatusOK, `{"refusal": ""}`, true},
		"a stopped node of version 3":         {ledger.Version3, time.Hour, 0, "", true},
		"the same, once the rules may be new": {ledger.Version3, 2 * week, 0, "", false},
		"a node that has seen them change":    {ledger.Version3, 2 * week, http.StatusOK, `{"refusal": "wait"}`, false},
		"a node of a release with no waivers": {ledger.Version3, 2 * week, http.StatusNotFound, "", true},
	} {
		t.Run(name, func(t *testing.T) {
			file, homes := newHomes(t, bls.GenerateKey())
			genesis := file.Beacon()
			genesis.FirstVersion, genesis.NoticeSlots = c.version.Number(), uint64(week.Milliseconds())/genesis.SlotMs
			genesis.TimeMs = uint64(time.Now().Add(-c.age).UnixMilli())
			mustFor(t)(home.WriteNetwork(homes[0].NetworkFile(), file))
			if c.status != 0 {
				serveOnSocket(t, homes[0], func(w http.ResponseWriter, _ int32) {
					w.WriteHeader(c.status)
					_, _ = w.Write([]byte(c.answer))
				})
			}
			if err := CheckAdoption(t.Context(), homes[0]); (err == nil) != c.allowed {
				t.Errorf("got %v", err)
			}
		})
	}
}
