package transfers

import (
	"reflect"
	"testing"
	"time"
)

func play(t *testing.T, design string, change func(*Config)) Result {
	t.Helper()
	config := DefaultConfig(100)
	config.Origins, config.PerSecond, config.Warm, config.Measure = 20, 100, 6*time.Second, 4*time.Second
	change(&config)
	config, err := config.WithDesign(design)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(config)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestRoutesCostFarLessThanAFloodAndAreAsQuick(t *testing.T) {
	t.Parallel()
	flood, built := play(t, "flood", func(*Config) {}), play(t, "as-built", func(*Config) {})
	if built.Missed > 0 || built.Copies > flood.Copies/2 || built.Pool.P99 > flood.Pool.P99+50 || built.Block.P99 > flood.Block.P99-100 {
		t.Fatalf("as built: %+v\nflood: %+v", built, flood)
	}
	if again := play(t, "as-built", func(*Config) {}); !reflect.DeepEqual(again, built) {
		t.Fatalf("one seed gave %+v and then %+v", built, again)
	}
}

func TestEverySoundPoolGetsEveryTransferWithThreeNodesInTenFaulty(t *testing.T) {
	t.Parallel()
	for _, fault := range []Fault{Dead, Withholding, Mislabelling} {
		result := play(t, "as-built", func(c *Config) { c.Fault, c.FaultyPercent = fault, 30 })
		if result.Missed > 0 || result.PulledPercent == 0 || result.Pool.P999 > 2500 {
			t.Errorf("%s: %+v", fault, result)
		}
	}
}

func TestStarvedNodesDelayABlocksLastTransfersAndAFewOfThoseTakeMuchOfTheWait(t *testing.T) {
	t.Parallel()
	filled := func(starvedPercent int) []Delays {
		return play(t, "as-built", func(c *Config) { c.StarvedPercent, c.Lacking, c.BlockEveryMs = starvedPercent, []int{0, 8}, 750 }).Filled
	}
	if calm, starved := filled(0), filled(50); starved[0].P50 <= calm[0].P50 || starved[1].P50+100 > starved[0].P50 {
		t.Errorf("until none are missing, and eight: %+v, and with starved nodes %+v", calm, starved)
	}
}

func TestANetworkThatFallsApartIsSeenToMissTransfers(t *testing.T) {
	t.Parallel()
	if result := play(t, "as-built", func(c *Config) { c.FaultyPercent = 85 }); result.Missed == 0 {
		t.Fatalf("%+v", result)
	}
}

func TestTheUploadBudgetHardlyDelaysBlocksInASmallNetworkAtTenThousandASecond(t *testing.T) {
	t.Parallel()
	whole := func(standsFor int) Delays {
		return play(t, "as-built", func(c *Config) {
			*c = DefaultConfig(24)
			c.PerSecond, c.StandsFor, c.BlockEveryMs, c.Warm, c.Measure = 400, standsFor, 1000, 12*time.Second, 10*time.Second
		}).Whole
	}
	if free, bound := whole(0), whole(10_000); bound.P50 > free.P50+150 || bound.P99 > free.P99+250 {
		t.Errorf("until a transfer's block is whole: %+v, and within the budget %+v", free, bound)
	}
}

func TestNoNodeUploadsOver60MbitAtTenThousandASecondHoweverFewTheOrigins(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 5, 50} {
		result := play(t, "as-built", func(c *Config) { c.Origins, c.PerSecond, c.StandsFor, c.Warm = origins, 400, 10_000, 12*time.Second })
		if result.Missed > 0 || result.UploadMbitMax > 60 || result.Pool.P99 > 1500 {
			t.Errorf("%d origins: %+v", origins, result)
		}
	}
}
