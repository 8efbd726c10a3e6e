//go:build slow

package network

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/report"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

func TestABlackoutWithImpatientMerchantsBreaksNoPromise(t *testing.T) {
	playWithImpatientMerchants(t, "blackout")
}

func TestASplitWithImpatientMerchantsBreaksNoPromise(t *testing.T) {
	playWithImpatientMerchants(t, "split")
}

// playWithImpatientMerchants plays a rehearsal with merchants who ignore Retry-After.
// It has half the nodes and a tenth of the load, and so takes a core for under three minutes.
func playWithImpatientMerchants(t *testing.T, name string) {
	played, err := scenario.Read("../../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	n := &played.Network
	n.Nodes, n.ValidatorNodes, n.Miners = n.Nodes/2, (n.ValidatorNodes+1)/2, n.Miners/2
	n.Validators, n.Accounts, n.Merchants = 120, 5000, 400
	for i := range played.Loads {
		played.Loads[i].Rate /= 10
		played.Loads[i].ImpatientShare = new(1.0)
	}
	rec, _, err := Play(t, Options{Scenario: played, OutDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	result := check.Run(rec, true) // CI judges the rehearsal itself by its promises only.
	if report.Summarize(t.Output(), result); !result.Passed() {
		t.Error("the checker failed the run")
	}
}
