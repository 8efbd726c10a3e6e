package cli

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestShowSaysAllThatADraftChanges(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, "network init --unit LAR --decimals 2 --account "+succeed(t, "keys new owner.key")+"=1000")
	succeed(t, "network upgrade network.json --out day.json")
	shown := func(change func(*network.File)) string {
		file, err := home.ReadNetwork("day.json")
		if err != nil {
			t.Fatal(err)
		}
		change(file)
		file.Signatures = nil
		if err := home.WriteNetwork("draft.json", file); err != nil {
			t.Fatal(err)
		}
		_, settings, _ := strings.Cut(succeed(t, "network show draft.json"), "\n") // The first line is its name.
		return settings
	}
	honest := shown(func(*network.File) {})
	for name, change := range map[string]func(*network.File){
		"threshold":           func(f *network.File) { f.Handoff.Threshold = 1 << 40 },
		"decimals":            func(f *network.File) { f.Currency.Decimals = 4 },
		"checkpoint lifetime": func(f *network.File) { f.CheckpointLifetimeMs = 1 << 40 },
	} {
		if shown(change) == honest {
			t.Errorf("a file that changes the %s is shown just as the honest one:\n%s", name, honest)
		}
	}
}
