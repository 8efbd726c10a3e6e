package cli

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// serveOn answers each request to a socket of a home with the JSON of what answer returns.
func serveOn(t *testing.T, socket string, answer func(path string) any) {
	listener, err := engineapi.Socket(socket).Listen(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(answer(r.URL.Path))
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
}

// Before the handoff an engine serves by itself, and a script that upgrades nodes goes on once `status` exits 0.
func TestStatusFailsUntilAValidatorsConsensusProcessHasStarted(t *testing.T) {
	starting := &rest.Consensus{Up: true, SyncingCause: string(readiness.Starting)}
	for name, c := range map[string]struct {
		report *rest.Consensus
		keys   bool
		want   int
	}{
		"it runs":                {&rest.Consensus{Up: true, Keys: 1}, true, 0},
		"it has died":            {&rest.Consensus{Keys: 1}, true, exitNo},
		"it has never reported":  {nil, true, exitNo},
		"it fails at each start": {starting, true, exitNo},
		"there are no keys":      {starting, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			enterNetwork(t)
			succeed(t, "node init --home h --network network.json")
			const dir = home.Home("h")
			if c.keys {
				if err := keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, "password", keystore.Cheap); err != nil {
					t.Fatal(err)
				}
			}
			serveOn(t, dir.APISocket(), func(path string) any {
				if path == "/v1/status" {
					return rest.Status{Rules: rest.RulesUpgraded, Phase: rest.PhaseWork}
				}
				return rest.Handoff{Consensus: c.report}
			})
			if output, code := run(t, "status --home h"); code != c.want {
				t.Errorf("exit code %d: %s", code, output)
			}
		})
	}
}

func TestStatusDoesNotSayThatNothingIsFinalWhileTheNodeCannotTell(t *testing.T) {
	for want, status := range map[string]rest.Status{
		"none":    {},
		"unknown": {Syncing: true},
		"block 7": {Syncing: true, Finalized: &rest.BlockRef{Height: 7}},
	} {
		if text := describeStatus(status, rest.Handoff{}); !strings.Contains(text, "finalized  "+want) {
			t.Errorf("want %q in:\n%s", want, text)
		}
	}
}
