package votes

import "testing"

func run(t *testing.T, config Config) Result {
	t.Helper()
	result, err := Run(config)
	if err != nil {
		t.Fatal(err)
	}
	if result.Rounds == 0 {
		t.Fatal("no round was opened")
	}
	return result
}

// small has a host for each validator, so that exactly 2/3 leaves no vote to spare.
func small(design Design, online int, rest Conduct) Config {
	config := DefaultConfig(120)
	config.Hosts, config.Validators, config.Online, config.Slots = 90, 90, online, 8
	config.Design, config.Rest = design, rest
	return config
}

func TestEveryVoteOfExactlyTwoThirdsCounts(t *testing.T) {
	for _, design := range []Design{OneLevel, TwoLevels} {
		for _, rest := range []Conduct{Dead, Lying, Captured} {
			for seed := range uint64(3) {
				config := small(design, 60, rest)
				config.Seed = seed
				result := run(t, config)
				if result.Online != 60 || result.Unfinalized > 0 {
					t.Errorf("%s, %s, seed %d: %+v", design, rest, seed, result)
				}
				if rest == Captured && result.WidthMax == 0 {
					t.Errorf("%s, seed %d: the attack never bit", design, seed)
				}
			}
		}
	}
}

func TestExactlyTwoThirdsFinalizeWithNoAggregatorAtAll(t *testing.T) {
	for _, design := range []Design{OneLevel, TwoLevels} {
		if result := run(t, small(design, 60, Jammed)); result.Online != 60 || result.Unfinalized > 0 {
			t.Errorf("%s: %+v", design, result)
		}
	}
}

func TestOneVoteShortCertifiesNothing(t *testing.T) {
	if result := run(t, small(OneLevel, 59, Lying)); result.NotarizedMs.Max != 0 || result.Unfinalized == 0 {
		t.Errorf("%+v", result)
	}
}

func TestAnOrdinaryNodeChecksAFewSignaturesASlotAndNobodyWidens(t *testing.T) {
	config := DefaultConfig(700)
	config.Slots = 4
	result := run(t, config)
	if result.ChecksPerSlot.P50 > 3 || result.ChecksPerSlot.Max > 20 || result.WidthMax > 0 || result.Rounds != config.Slots {
		t.Errorf("%+v", result)
	}
}

func TestASeedReplays(t *testing.T) {
	for _, design := range []Design{TwoLevels, Gossiped} {
		config := small(design, 63, Lying)
		config.Slots = 3
		if first, second := run(t, config), run(t, config); first != second {
			t.Errorf("%s:\n%+v\n%+v", design, first, second)
		}
	}
}
