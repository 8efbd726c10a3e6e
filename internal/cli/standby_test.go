package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestStatusTellsAStandbyFromTheServedNode(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	const dir = home.Home("h")
	serveOn(t, dir.APISocket(), func(path string) any {
		if path == "/v1/status" {
			return rest.Status{Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
		}
		return rest.Handoff{Consensus: &rest.Consensus{Up: true, Keys: 1, ActiveKeys: 1}}
	})
	expect := func(when string, want bool) {
		if output := succeed(t, "status --home h"); strings.Contains(output, "standby") != want {
			t.Errorf("%s:\n%s", when, output)
		}
	}
	expect("with no answer from the consensus process", false)

	metrics, standby := prometheus.NewRegistry(), prometheus.NewGauge(prometheus.GaugeOpts{Name: "larchmont_beacon_standby", Help: "1 while it is."})
	metrics.MustRegister(standby)
	listener, err := engineapi.Socket(dir.ConsensusSocket()).Listen(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: admin.NewHandler(metrics, func() *admin.Snapshot { return nil })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	expect("while it is served", false)
	standby.Set(1)
	expect("while another is served", true)
}
