package operator

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAFileCountsAsTakenOnlyWhenEveryRunningProcessHasIt(t *testing.T) {
	old, next := wire.Hash{1}, wire.Hash{2}
	earlier := &rest.Refusal{Number: 1, Digest: next}
	for name, c := range map[string]struct {
		now            rest.Handoff
		taken, refused bool
	}{
		"not yet read":       {now: rest.Handoff{Digest: old}},
		"an earlier refusal": {now: rest.Handoff{Digest: old, Refusal: earlier}},
		"another's refusal":  {now: rest.Handoff{Digest: old, Refusal: &rest.Refusal{Number: 2, Digest: wire.Hash{3}}}},
		"refused":            {now: rest.Handoff{Digest: old, Refusal: &rest.Refusal{Number: 2, Digest: next}}, refused: true},
		"consensus lags":     {now: rest.Handoff{Digest: next, Consensus: &rest.Consensus{Up: true, Mismatch: "threshold"}}},
		"consensus is down":  {now: rest.Handoff{Digest: next, Consensus: &rest.Consensus{Mismatch: "threshold"}}, taken: true},
		"both have it":       {now: rest.Handoff{Digest: next, Refusal: earlier, Consensus: &rest.Consensus{Up: true}}, taken: true},
	} {
		refusal, err := verdict(&rest.Handoff{Digest: old, Refusal: earlier}, &c.now, next)
		if (refusal != nil) != c.refused || (refusal == nil && err == nil) != c.taken {
			t.Errorf("%s: got %v and %v", name, refusal, err)
		}
	}
}
