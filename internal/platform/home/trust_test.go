package home

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAWordOnOneBeaconChainsValidatorsVouchesForNoOthers(t *testing.T) {
	for named, counts := range map[wire.Hash]bool{{1}: true, {2}: false, {}: true} { // Earlier releases name none.
		dir := Home(t.TempDir())
		if err := dir.WriteTrust(Trust{BeaconID: named, TimeMs: 5}); err != nil {
			t.Fatal(err)
		}
		if read := dir.ReadTrust(beacon.ID{1}); (read.TimeMs == 5) != counts {
			t.Errorf("a note on %s reads as %+v", named.Short(), read)
		}
	}
}
