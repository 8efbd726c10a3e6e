package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAKeyIsReportedForItsWorstFault(t *testing.T) {
	for _, c := range []struct {
		validator registry.Validator
		missed    bool
		want      string
	}{
		{registry.Validator{Stage: registry.Queued}, false, ""},
		{registry.Validator{Stage: registry.Active}, false, ""},
		{registry.Validator{Stage: registry.Active}, true, rest.KeyOffline},
		{registry.Validator{Stage: registry.Exiting}, true, rest.KeyOffline},
		{registry.Validator{Stage: registry.Left}, false, rest.KeyExiting},
		{registry.Validator{Stage: registry.Exiting, Suspended: true}, false, rest.KeyExiting},
		{registry.Validator{Stage: registry.Left, Suspended: true}, false, rest.KeyExiting},
		{registry.Validator{Stage: registry.Exiting, Slashed: true}, true, rest.KeySlashed},
	} {
		if got, _, _ := faultOf(c.validator, c.missed); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestOnlyTheFirstRunWithTheFirstKeysHasAHeadStart(t *testing.T) {
	for _, keyAdded := range []bool{false, true} {
		p := &process{Config: Config{Home: home.Home(t.TempDir())}}
		addKey := func() {
			password, err := p.Home.Password()
			if err != nil || keystore.Save(p.Home.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, password, keystore.Cheap) != nil {
				t.Fatal("could not save a key", err)
			}
		}
		addKey()
		if p.readKeys(true); keyAdded {
			addKey()
		}
		p.readKeys(false)
		if first, second := p.keyring.headStart(), p.keyring.headStart(); (first == 0) != keyAdded || second != 0 {
			t.Errorf("with a key added (%t), the head starts are %v and %v", keyAdded, first, second)
		}
	}
}
