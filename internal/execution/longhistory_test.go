//go:build slow

package execution

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// A snapshot would replace twenty days of history, of which its ordinary peers hold seven.
func TestANodeWithWeeksOfHistoryKeepsThemAfterSomeHoursAway(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		config := ordinaryConfig(t, file, source)
		config.Settings.History.Duration = 90 * 24 * time.Hour
		long := steer(t, config)
		_, paid := grow(20, 24*hourMs, source, long)

		// The control has nothing to lose.
		config = ordinaryConfig(t, file, source)
		config.Settings.History.Duration = 90 * 24 * time.Hour
		empty := steer(t, config)

		last, _ := grow(12_500, 750, source)
		long.wantItsPast(last, paid)
		empty.wantAt(last, true)
	})
}

// So does one that is restored from last night's backup.
func TestAnOrdinaryNodeKeepsItsDaysOfHistoryAfterSomeHoursAway(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		node := steer(t, ordinaryConfig(t, file, source))
		_, paid := grow(20, 2*hourMs, source, node)
		last, _ := grow(12_500, 750, source)
		node.wantItsPast(last, paid)
	})
}

// A snapshot would need all those blocks as well.
func TestANodeReplaysManyQuickBlocksThatSpanUnderAnHour(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		node := steer(t, ordinaryConfig(t, file, source))
		grow(20, 250, source, node)
		last, _ := grow(12_500, 250, source)
		node.wantAt(last, false)
	})
}

func longConfig(t *testing.T, file *network.File, boot ...*steered) Config {
	config := ordinaryConfig(t, file, boot...)
	config.Settings.History.Duration = 90 * 24 * time.Hour
	return config
}

// The two others have pruned nothing, but they lack the gap too.
func TestNodesWithWeeksOfHistoryThatWereAwayTogetherCatchUpThoughTheGapIsPruned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source, second, third := steer(t, ordinaryConfig(t, file)), steer(t, longConfig(t, file)), steer(t, longConfig(t, file))
		config := longConfig(t, file)
		first := steer(t, config)
		grow(20, 24*hourMs, source, first, second, third)
		first.stop()
		last, _ := grow(12_500, 90_000, source)
		if from := source.chain.Status().HistoryFrom; from <= 21 {
			t.Fatalf("the source's history begins at %d, so it has not pruned the gap", from)
		}
		config.Settings.Engine.P2P.Boot = []string{source.host.Address(), second.host.Address(), third.host.Address()}
		config.Settings.Engine.P2P.Peers = 12 // So that it chooses all three.
		first = steer(t, config)
		p2ptest.Await(t, "it has chosen its peers", func() bool { return first.peers.Census().ChosenAgreeing == 3 })
		first.wantAt(last, true)
	})
}
