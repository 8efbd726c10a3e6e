package cli

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestTrustVouchesOnlyForAnEraThatItIsTold(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --network network.json --home node")
	if _, code := run(t, "node trust --home node"); code == 0 || home.Home("node").ReadTrust(beacon.ID{}) != (home.Trust{}) {
		t.Fatal("it vouched for whatever set the node knows")
	}
	succeed(t, "node trust --home node --era 7")
	if trust := home.Home("node").ReadTrust(beacon.ID{}); trust.Era != 7 || trust.TimeMs == 0 {
		t.Errorf("it saved %+v", trust)
	}
}
