//go:build slow

package network

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// playStory plays whole nodes in virtual time.
func playStory(t *testing.T, network, runUntil, faults string, meanwhile func(*rehearse.Live)) *record.Record {
	t.Helper()
	played, err := scenario.Parse(fmt.Appendf(nil, `
name = "heads"
seed = 1
run_until = %q
network = { %s, accounts = 100, merchants = 10, link_delay = ["20ms", "100ms"], work_block_time = "1s" }
load = [{ rate = 0.3, reads_per_transfer = 1 }]
%s
`, runUntil, network, faults))
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	rec, _, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Progress: &said, Meanwhile: meanwhile})
	if err != nil {
		t.Fatal(err, said.String())
	}
	return rec
}

// wantNoStaleHead fails if one of the nodes served a head that lacked a block of the winning chain, when that block was over so old.
func wantNoStaleHead(t *testing.T, rec *record.Record, nodes []int, allowed time.Duration) {
	t.Helper()
	blocks, chain := map[string]record.Block{}, []record.Link(nil)
	for _, block := range rec.Blocks {
		blocks[block.Hash] = block
	}
	for _, node := range rec.Nodes {
		if len(node.Chain) > len(chain) {
			chain = node.Chain
		}
	}
	if len(chain) < 20 {
		t.Fatalf("the run is void: its chain has %d blocks", len(chain))
	}
	for _, node := range rec.Nodes {
		var worstMs int64
		var worst record.Status
		var left uint64
		for _, s := range node.Statuses {
			height, hash := s.Head.Height, s.Head.Hash
			if hash == "" || nodes != nil && !slices.Contains(nodes, node.Index) {
				continue
			}
			for (height >= uint64(len(chain)) || chain[height].Hash != hash) && blocks[hash].Hash != "" {
				height, hash = height-1, blocks[hash].ParentHash
			}
			if height+1 >= uint64(len(chain)) {
				continue
			}
			if next := blocks[chain[height+1].Hash]; next.Hash != "" && s.LastAskedMs-next.TimeMs > worstMs {
				worstMs, worst, left = s.LastAskedMs-next.TimeMs, s, height+1
			}
		}
		if worstMs > allowed.Milliseconds() {
			t.Errorf("node %d served block %d as the head, without block %d of the winning chain, which was %d s old",
				node.Index, worst.Head.Height, left, worstMs/1000)
		}
	}
}

// wantNoFreshRead asks a node that lacks a finalized block, whatever it believes.
func wantNoFreshRead(t *testing.T, l *rehearse.Live, node int) {
	t.Helper()
	caller := &http.Client{Transport: &http.Transport{DialContext: l.Sockets.DialContext, DisableKeepAlives: true}}
	response, err := caller.Get(l.URLs[node] + "/v1/blocks/finalized?fresh=true")
	must(t, err)
	if must(t, response.Body.Close()); response.StatusCode != http.StatusConflict && response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("node %d answered a fresh read with %d", node, response.StatusCode)
	}
}

// lastFinal is a node's finalized block, however old. One that is out of touch leaves that out of its status.
func lastFinal(t *testing.T, l *rehearse.Live, node int) *record.Block {
	t.Helper()
	block, _, err := l.API.Block(context.Background(), node, "finalized?max_age=1000h")
	must(t, err)
	return block
}

func cutOff(l *rehearse.Live, layers link.Layer, nodes ...int) (heal func()) {
	rule := &link.Rule{Targets: map[int]bool{}, Layers: layers}
	for _, node := range nodes {
		rule.Targets[node] = true
	}
	return l.Links.Impose(rule)
}

func staked(l *rehearse.Live, has bool) []int {
	return l.Plan.Select(func(n *plan.Node) bool { return (n.Stake > 0) == has })
}

func awaitFinality(l *rehearse.Live) {
	for range 300 {
		if time.Sleep(time.Second); l.API.Status(context.Background(), 0).Finalized.Hash != "" {
			break
		}
	}
	time.Sleep(4 * time.Second)
}

func must(t *testing.T, err error) {
	if err != nil {
		t.Error(err)
	}
}

// staleMax is twice the 16 s for which a node that is cut off may go on.
const staleMax = 32 * time.Second

// One validator of four is cut off. The attacker, with a quarter of the stake, votes with the others and also
// runs its key on the cut-off side, where the ordinary program casts `here` for it.
func TestAnAttackersHereVotesDoNotKeepACutOffNodeServing(t *testing.T) {
	for name, attacked := range map[string]bool{"control": false, "attacked": true} {
		t.Run(name, func(t *testing.T) {
			var victim int
			rec := playStory(t, `nodes = 5, validators = 4, validator_nodes = 4, miners = 2, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
				awaitFinality(l)
				validators, spare := staked(l, true), staked(l, false)[0]
				victim = validators[0]
				attacker, second := l.Home(validators[1]), l.Home(spare)
				heal, restart := cutOff(l, link.Engine|link.Consensus, victim, spare), l.Kill(spare, "consensus")
				if attacked {
					password, err := os.ReadFile(attacker.PasswordFile())
					must(t, err)
					must(t, os.WriteFile(second.PasswordFile(), password, 0o600))
					must(t, os.MkdirAll(second.ValidatorDir(), 0o700))
					keys, _ := filepath.Glob(filepath.Join(attacker.ValidatorDir(), "*"))
					for _, key := range keys {
						text, _ := os.ReadFile(key)
						must(t, os.WriteFile(filepath.Join(second.ValidatorDir(), filepath.Base(key)), text, 0o600))
					}
				}
				restart()
				time.Sleep(70 * time.Second)
				restart = l.Kill(spare, "consensus")
				must(t, os.RemoveAll(second.ValidatorDir()))
				heal()
				restart()
				time.Sleep(20 * time.Second)
			})
			wantNoStaleHead(t, rec, []int{victim}, staleMax)
		})
	}
}

// A cut leaves over a third on each side, so neither is ever silent. In the control the lesser side has a fifth.
func TestNeitherSideOfACutServesItsForkWithoutAQuorum(t *testing.T) {
	for name, share := range map[string]string{"control": "0.2", "two fifths": "0.4"} {
		t.Run(name, func(t *testing.T) {
			rec := playStory(t, `nodes = 5, validators = 5, validator_nodes = 5, miners = 2, handoff_after = "5s"`, "terminal+100s",
				`fault = [{ at = "terminal+10s", for = "70s", action = "partition", target = { stake = `+share+` } }]`, nil)
			wantNoStaleHead(t, rec, nil, staleMax)
		})
	}
}

// While blocks are mined, the engines of some nodes that do not mine are cut off from the miners.
func TestEnginesThatAreCutOffTogetherDoNotVouchForEachOther(t *testing.T) {
	for name, count := range map[string]int{"control": 2, "six": 6} {
		t.Run(name, func(t *testing.T) {
			rec := playStory(t, `nodes = 7, validators = 2, validator_nodes = 2, miners = 1, handoff_after = "200s"`, "terminal+5s", "", func(l *rehearse.Live) {
				time.Sleep(15 * time.Second)
				heal := cutOff(l, link.Engine, l.Plan.Select(func(n *plan.Node) bool { return n.HashesPerSecond == 0 })[:count]...)
				time.Sleep(110 * time.Second)
				heal()
				time.Sleep(20 * time.Second)
			})
			wantNoStaleHead(t, rec, nil, 70*time.Second) // The documents give a node that is cut off 60 block times.
		})
	}
}

// installedAt returns the network file that a node's engine last took.
func installedAt(t *testing.T, l *rehearse.Live, node int) *network.File {
	revision, err := revisions.Read(l.Home(node), "installed")
	if err != nil {
		t.Fatal(err)
	}
	file, err := revision.File(l.File.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// Two nodes that mine never get the file that sets the threshold, and their engines are cut off from the others.
// In the control their consensus processes run, and halt them.
func TestNodesThatMissedTheFileDoNotServeTheirShadowChain(t *testing.T) {
	for name, down := range map[string]bool{"control": false, "consensus down": true} {
		t.Run(name, func(t *testing.T) {
			var missers []int
			rec := playStory(t, `nodes = 5, validators = 3, validator_nodes = 3, miners = 5, handoff_after = "10s"`, "terminal+1s", "", func(l *rehearse.Live) {
				missers = staked(l, false)
				var mend []func()
				for _, node := range missers {
					// The engine has yet to notice the new file, so the one before is still installed.
					file := l.Home(node).NetworkFile()
					older := installedAt(t, l, node)
					must(t, home.WriteNetwork(file, older))
					mend = append(mend, func() {
						onDisk, err := home.ReadNetwork(file)
						if err != nil || onDisk.Sequence != older.Sequence || installedAt(t, l, node).Sequence >= l.File.Sequence {
							t.Errorf("the run is void: node %d did not stay on a sound, older file (%v)", node, err)
						}
						must(t, home.WriteNetwork(file, l.File))
					})
				}
				time.Sleep(2 * time.Second)
				mend = append(mend, cutOff(l, link.Engine, missers...))
				for _, node := range missers {
					if down {
						mend = append(mend, l.Kill(node, "consensus"))
					}
				}
				time.Sleep(90 * time.Second)
				for _, undo := range mend {
					undo()
				}
				time.Sleep(20 * time.Second)
			})
			wantNoStaleHead(t, rec, missers, 50*time.Second) // They cannot know better until the handoff, some 20 s into the cut.
		})
	}
}

// Two validators of five miss a postponement, and two others are down. In the control one misses it, and none is down.
func TestStakeThatIsSplitBetweenPlansServesNoHead(t *testing.T) {
	for name, c := range map[string]struct {
		share string
		down  int
	}{"control": {"0.2", 0}, "in a stall": {"0.4", 2}} {
		t.Run(name, func(t *testing.T) {
			var missers []int
			rec := playStory(t, `nodes = 5, validators = 5, validator_nodes = 5, miners = 5, handoff_after = "140s"`, "terminal+10s",
				`fault = [{ at = "start", until = "start+115s", action = "postpone", target = { stake = `+c.share+` }, by = "115s" }]`,
				func(l *rehearse.Live) {
					missers = l.Plan.Targets[0]
					for _, node := range l.Plan.Select(func(n *plan.Node) bool { return !slices.Contains(missers, n.Index) })[:c.down] {
						defer l.Kill(node, "consensus")()
					}
					time.Sleep(120 * time.Second)
				})
			wantNoStaleHead(t, rec, missers, staleMax)
		})
	}
}

// One node installs a postponement late, some 45 s after its own terminal block. Nothing else goes wrong.
// In the control that block is over 60 block times old by then.
func TestANodeThatInstallsAPostponementLateDoesNotServeItsOldTerminalBlock(t *testing.T) {
	for name, seconds := range map[string]int{"control": 100, "within a minute": 55} {
		t.Run(name, func(t *testing.T) {
			playStory(t, `nodes = 5, validators = 5, validator_nodes = 5, miners = 5, handoff_after = "130s"`, "terminal+5s",
				fmt.Sprintf(`fault = [{ at = "start", until = "start+%ds", action = "postpone", target = { stake = 0.2 }, by = "120s" }]`, seconds),
				func(l *rehearse.Live) {
					late := l.Plan.Targets[0][0]
					time.Sleep(time.Duration(seconds-1) * time.Second)
					others := l.API.Status(context.Background(), (late+1)%5).Head.Height
					var stale []uint64
					for range 500 {
						time.Sleep(10 * time.Millisecond)
						if head := l.API.Status(context.Background(), late).Head; head.Hash != "" && head.Height+6 < others {
							stale = append(stale, head.Height)
						}
					}
					if others == 0 {
						t.Error("the run is void: another node is not serving")
					} else if len(stale) > 0 {
						t.Errorf("it gave block %d as the head, in %d answers 10 ms apart, when another node had served block %d", stale[0], len(stale), others)
					}
				})
		})
	}
}

const sleeper, forgetful = 0, 1

// playSleeper has a quarter of the stake sleep through some finality. After a blackout it is back first, with a node that
// has lost those files, and together they hold over a third. It returns the finalized height before the blackout, and the
// lowest that each of the two served until the others came back, or zero.
func playSleeper(t *testing.T, lost []string, adopted bool) (before uint64, served [2]uint64) {
	playStory(t, `nodes = 4, validators = 4, validator_nodes = 4, miners = 2, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
		finalized := func(node int) uint64 { return l.API.Status(context.Background(), node).Finalized.Height }
		awaitFinality(l)
		wake := l.Kill(sleeper, "both")
		time.Sleep(24 * time.Second)
		before = finalized(forgetful)
		restart, others := l.Kill(forgetful, "both"), []func(){l.Kill(2, "both"), l.Kill(3, "both")}
		for _, name := range lost {
			must(t, os.RemoveAll(filepath.Join(string(l.Home(forgetful)), name)))
		}
		if adopted {
			keys, err := keystore.List(l.Home(forgetful).ValidatorDir())
			must(t, err)
			must(t, signing.Begin(l.Home(forgetful), keys))
		}
		wake()
		restart()
		for range 50 {
			time.Sleep(time.Second)
			for node := range served {
				served[node] = cmp.Or(served[node], finalized(node))
			}
		}
		if adopted {
			wantNoFreshRead(t, l, sleeper)
		}
		if _, view, err := l.API.Block(context.Background(), forgetful, strconv.FormatUint(before, 10)); lost == nil && view != "finalized" {
			t.Errorf("it has lost nothing, and calls the block that it had finalized %q (%v)", view, err)
		}
		for _, start := range others {
			start()
		}
		if time.Sleep(30 * time.Second); finalized(forgetful) <= before {
			t.Errorf("with the quorum back, it has finalized height %d, and had %d", finalized(forgetful), before)
		}
	})
	return before, served
}

func chainData() []string {
	const here = home.Home(".")
	return append(here.ChainDirs(home.EnginePart), here.ChainDirs(home.ConsensusPart)...)
}

func wholeHome() []string { return append(chainData(), "finalized", "signing") }

func TestFinalizedAnswersDoNotGoBackBesideStakeThatSlept(t *testing.T) {
	for name, lost := range map[string][]string{"control": nil, "chain data lost": chainData(), "home lost": wholeHome()} {
		t.Run(name, func(t *testing.T) {
			before, served := playSleeper(t, lost, false)
			if after := served[forgetful]; after != 0 {
				t.Errorf("it served finalized height %d, and then %d, though the others may have had more", before, after)
			}
			if served[sleeper] != 0 && served[sleeper] < before {
				t.Errorf("the sleeper served finalized height %d, though %d was final before it started", served[sleeper], before)
			}
		})
	}
}

// The key says `here` wherever it finds itself, as one on an old copy of its home does, and as an attacker can.
func TestBesideAKeyThatIsAdoptedTooSoonStakeThatSleptServesNoOldFinalizedBlock(t *testing.T) {
	if before, served := playSleeper(t, wholeHome(), true); served[sleeper] != 0 && served[sleeper] < before {
		t.Errorf("the sleeper served finalized height %d, though %d was final before it started", served[sleeper], before)
	}
}

// headAfterARestartBehindACut cuts a node off, restarts some of it 5 s later, and describes any old head that it then serves.
func headAfterARestartBehindACut(t *testing.T, restarted scenario.Part) (symptom error) {
	playStory(t, `nodes = 4, validators = 3, validator_nodes = 3, miners = 2, handoff_after = "10s"`, "terminal+10s", "", func(l *rehearse.Live) {
		awaitFinality(l)
		ctx, node := context.Background(), staked(l, false)[0]
		defer cutOff(l, link.Engine|link.Consensus, node)()
		time.Sleep(5 * time.Second)
		final := l.API.Status(ctx, staked(l, true)[0]).Finalized.Height
		if l.Kill(node, restarted)(); restarted == scenario.Consensus {
			time.Sleep(100 * time.Millisecond) // Until the new process calls, an engine that ran on knows nothing of it.
		}
		for range 100 {
			if head := l.API.Status(ctx, node).Head; head.Hash != "" && head.Height < final {
				symptom = fmt.Errorf("it served block %d as the head, and block %d was final before it started", head.Height, final)
			}
			if own := l.API.Status(ctx, node).Finalized; restarted != scenario.Consensus && own.Hash != "" && own.Height < final {
				symptom = fmt.Errorf("it served block %d as the last that is final, and block %d was before it started", own.Height, final)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	return symptom
}

func TestANodeThatRestartsBehindACutServesNoOldHead(t *testing.T) {
	for _, part := range []scenario.Part{scenario.Both, scenario.Engine, scenario.Consensus} {
		t.Run(string(part), func(t *testing.T) { must(t, headAfterARestartBehindACut(t, part)) })
	}
}
