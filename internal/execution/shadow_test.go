package execution

import (
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// Its only peer mines on, so nothing but the signed file tells it of the handoff.
func TestALegacyNodeRefusesTransfersOnlyPastASignedPlanAndWithNoUpgradedPeer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := earlierNetwork()
		legacy := openWired(t, testConfig(t, file))
		defer legacy.goRun(legacy.run)()
		join := func(file *network.File) (stop func()) {
			config := testConfig(t, file)
			config.Settings.Engine.P2P.Boot = []string{legacy.host.Address()}
			peer := openWired(t, config)
			return peer.goRun(peer.run)
		}
		defer join(file)()
		want := func(when string, headless, refuses bool) {
			t.Helper()
			time.Sleep(5 * time.Second)
			if doubt, why := legacy.chain.Status().Syncing, legacy.whyStranded(); (doubt.Cause == readiness.Plan) != headless || why.IsZero() == refuses {
				t.Errorf("%s, it says of its head %q, and of a transfer %q", when, doubt.Text, why.Text)
			}
		}
		hear := func(plan network.Handoff) {
			next := *file
			next.Handoff = &plan
			file = networktest.Sign(&next)
			legacy.must(legacy.revisions.Keep(file.Revision()))
		}
		hear(network.Handoff{Threshold: 1 << 40})
		want("long before the threshold", false, false)
		hear(network.Handoff{Threshold: 150})
		want("in the last hour, with no upgraded peer to vouch", true, false)
		terminal := legacy.block(legacy.chain.Head())
		legacy.must(legacy.chain.Import(terminal))
		want("past it", true, true)
		hear(network.Handoff{Threshold: 1 << 40})
		want("once it is postponed", false, false)
		hear(network.Handoff{Threshold: 1 << 40, TerminalHash: terminal.Header.Hash()})
		want("after an override", true, true)
		defer join(file)()
		want("with an upgraded peer", true, false)
	})
}

func TestAnEngineWithNoPeersTakesNoTransfersUnlessItsNodeIsTheWholeNetwork(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := earlierNetwork()
		node := openWired(t, testConfig(t, file))
		defer node.goRun(node.run)()
		want := func(consensusPeers int, after time.Duration, isolated bool) {
			t.Helper()
			_, _ = node.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, engineapi.Report{Peers: consensusPeers}) // It notes the report of any process.
			time.Sleep(after)
			if why, told := node.whyStranded(), node.api.Handoff().Isolated; (why.Cause == readiness.Peers) != isolated || told != why.Text {
				t.Errorf("with %d consensus peers, after %v, it says %q and reports %q", consensusPeers, after, why, told)
			}
		}
		want(0, time.Minute, false)
		want(2, isolatedAfter-2*time.Second, false)
		want(2, 4*time.Second, true)
		config := testConfig(t, file)
		config.Settings.Engine.P2P.Boot = []string{node.host.Address()}
		peer := openWired(t, config)
		defer peer.goRun(peer.run)()
		want(2, 5*time.Second, false)
	})
}

func TestANodeThatMakesEveryBlockNeedsNoEnginePeer(t *testing.T) {
	for name, play := range map[string]struct {
		report   engineapi.Report
		signer   string
		isolated bool
	}{
		"it may be a standby":     {engineapi.Report{Peers: 2, Validators: 3, ActiveKeys: 3}, "127.0.0.1:1", true},
		"it runs every validator": {engineapi.Report{Peers: 2, Validators: 3, ActiveKeys: 3}, "", false},
		"it runs some":            {engineapi.Report{Peers: 2, Validators: 3, ActiveKeys: 2}, "", true},
		"its keys may not sign":   {engineapi.Report{Peers: 2, Validators: 3, ActiveKeys: 3, NotFinalizing: "a key is silent"}, "", true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				config := testConfig(t, earlierNetwork())
				config.Settings.Signer.Listen = play.signer
				node := openWired(t, config)
				defer node.goRun(node.run)()
				_, _ = node.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, play.report) // It notes the report of any process.
				time.Sleep(2 * isolatedAfter)
				if why := node.whyStranded(); why.IsZero() == play.isolated {
					t.Errorf("it says %q", why.Text)
				}
			})
		})
	}
}

// All get their blocks through their consensus processes. The first two have only each other, until the third comes.
func TestEnginesThatHaveOnlyEachOtherTakeNoTransfers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		beside := func(peer *steered) *steered {
			config := ordinaryConfig(t, file)
			config.Settings.Engine.P2P.Boot = []string{peer.host.Address()}
			return steer(t, config)
		}
		first := steer(t, ordinaryConfig(t, file))
		engines := []*steered{first, beside(first)}
		last, _ := grow(2, 1000, engines...)
		// pass lets time go by under a lease, unless the chain has stalled, and requires how the first two then stand.
		pass := func(span time.Duration, stalled bool, builder *steered, stranded bool) {
			t.Helper()
			for range span / time.Second {
				for _, e := range engines {
					_, _ = e.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, engineapi.Report{Peers: 4, Validators: 3}) // It notes the report of any process.
					if !stalled {
						e.finalize(last)
					}
				}
				if builder != nil {
					_, err := builder.engine.GetPayload(t.Context(), engineapi.PayloadRequest{Parent: last.Header.Hash(), TimeMs: last.Header.TimeMs + 1000, Version: ledger.NewestVersion})
					builder.must(err)
				}
				time.Sleep(time.Second)
			}
			for i, e := range engines[:2] {
				if why := e.whyStranded(); strings.Contains(why.Text, "a path to an engine that builds") != stranded || why.IsZero() == stranded {
					t.Fatalf("after %v engine %d says %q, and syncs for %q", span, i, why.Text, e.chain.Status().Syncing.Text)
				}
			}
		}
		pass(2*isolatedAfter+2*time.Second, false, nil, true)
		pass(10*isolatedAfter, true, nil, false)
		pass(2*isolatedAfter+2*time.Second, false, nil, true)
		third := beside(engines[1])
		third.wantAt(last, false)
		engines = append(engines, third)
		pass(10*isolatedAfter, false, third, false)
		pass(50*time.Second, false, nil, true)
		pass(4*time.Second, false, third, false)
	})
}

// The stake came back, and handed off under a file that nobody has installed here. The node hears no validator, and its peer mines on.
func TestANodeThatKeepsADesertedFileServesNoShadowChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := earlierNetwork()
		key, owner := bls.KeyFromSeed([32]byte{5}), ledger.AddressOf(payerKey)
		beacon := &network.Beacon{Rules: network.DefaultRules(), TimeMs: file.Genesis.TimeMs}
		beacon.Validators = []network.Validator{{Key: key.PublicKey(), Owner: owner, Stake: beacon.MinStake}}
		file.Genesis.Deposits = []ledger.StakeRequest{{Payer: owner, Amount: beacon.MinStake, Memo: bls.DepositMemo(key, [32]byte{}, owner)}}
		deserted := *file
		deserted.Handoff = &network.Handoff{Beacon: beacon, Deserted: true}
		config := testConfig(t, networktest.Sign(&deserted))
		node := openWired(t, testConfig(t, &deserted))
		defer node.goRun(node.run)()
		config.Settings.Engine.P2P.Boot = []string{node.host.Address()}
		peer := openWired(t, config)
		defer peer.goRun(peer.run)()
		day := deserted
		day.Handoff = &network.Handoff{Beacon: beacon, Threshold: 250}
		node.must(node.revisions.Keep(networktest.Sign(&day).Revision()))
		for _, past := range []bool{false, true} {
			node.must(node.chain.Import(node.block(node.chain.Head())))
			if time.Sleep(5 * time.Second); (node.chain.Status().Syncing.Cause == readiness.Plan) != past {
				t.Errorf("past the threshold: %t, and it says %q", past, node.chain.Status().Syncing.Text)
			}
		}
	})
}
