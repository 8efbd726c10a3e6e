package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAValidatorThatFallsSilentKeepsTheTimeAtWhichItWasLastSeen(t *testing.T) {
	records := []registry.Validator{{Key: bls.PublicKey{0}}, {Key: bls.PublicKey{1}}, {Key: bls.PublicKey{2}}}
	var c census
	c.take(records, 100, func(key bls.PublicKey) bool { return key[0] <= 1 })
	list := c.take(records, 200, func(key bls.PublicKey) bool { return key[0] == 0 })
	if *list[0].LastSeenMs != 200 || *list[1].LastSeenMs != 100 || list[2].LastSeenMs != nil || list[1].Key[0] != 1 {
		t.Errorf("%+v", list)
	}
}
