package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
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
		{registry.Validator{Stage: registry.Active, Suspended: true}, false, rest.KeyOffline},
		{registry.Validator{Stage: registry.Left}, false, rest.KeyExiting},
		{registry.Validator{Stage: registry.Exiting, Slashed: true}, true, rest.KeySlashed},
	} {
		if got, _, _ := faultOf(c.validator, c.missed); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
