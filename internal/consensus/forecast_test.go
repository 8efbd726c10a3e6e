package consensus

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAForecastGoesOnPastTheAbsentUntilItHasEnoughRanks(t *testing.T) {
	for _, c := range []struct {
		present int
		absent  []byte
		want    int
	}{{1, nil, 1}, {2, nil, 2}, {1, []byte{1}, 2}, {1, []byte{2}, 1}, {2, []byte{2}, 3}, {2, []byte{1, 2, 3, 4, 5}, ranksForecast}} {
		keys := firstRanks(c.present,
			func(rank beacon.Rank) bls.PublicKey { return bls.PublicKey{byte(rank)} },
			func(key bls.PublicKey) bool { return slices.Contains(c.absent, key[0]) })
		if len(keys) != c.want || keys[0][0] != byte(beacon.FirstRank) || int(keys[len(keys)-1][0]) != c.want {
			t.Errorf("%+v: %d ranks", c, len(keys))
		}
	}
}
