package consensus_test

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const slotMs = 300

type engineState = consensustest.EngineState

// cluster is consensus processes in this one, with real signatures and fake engines.
// Each node has one validator, so any two of three are exactly a quorum.
type cluster struct {
	*testing.T

	file  network.File
	nodes []*node
}

type node struct {
	*consensustest.Engine

	config consensus.Config
	disk   *vfs.MemFS
	host   atomic.Pointer[p2p.Host]
	stop   func()
}

// terminal is the work block that crosses the threshold, long before any slot.
var terminal = consensustest.WorkBlock(1, consensustest.Threshold, 1)

func newCluster(t *testing.T, size int) *cluster {
	return newClusterUnder(t, ledger.NewestVersion, size)
}

func newClusterUnder(t *testing.T, version ledger.Version, size int) *cluster {
	c := &cluster{T: t, file: network.File{
		Genesis: network.Genesis{TimeMs: 1, Difficulty: 100, BlockTimeMs: 1000, MinFee: 1, Accounts: []network.Account{{Address: ledger.Address{1}, Balance: 1}}},
		Handoff: &network.Handoff{Threshold: consensustest.Threshold, Beacon: &network.Beacon{
			TimeMs: uint64(time.Now().UnixMilli()) + 3*slotMs,
			Rules:  network.Rules{SlotMs: slotMs, EpochSlots: 16, MinStake: 1, WithdrawalDelaySlots: 100, FirstVersion: version.Number()},
		}},
	}}
	c.file.CheckpointLifetimeMs = 21 * 24 * 60 * 60 * 1000 // The real withdrawal delay.
	for i := range size {
		secret := bls.KeyFromSeed([32]byte{byte(i)})
		c.file.Handoff.Beacon.Validators = append(c.file.Handoff.Beacon.Validators, network.Validator{Key: secret.PublicKey(), Stake: 1})
		n := &node{Engine: consensustest.NewEngine(engineapi.Configuration{}, terminal), disk: vfs.NewCrashableMem()}
		n.config = consensus.Config{
			Home: home.Home(t.TempDir()), Settings: home.DefaultSettings(), Logger: slog.New(slog.DiscardHandler),
			Sockets: p2ptest.Sockets(), TimeSource: func(context.Context, network.TimeServer) (time.Time, error) { return time.Now(), nil },
			WrapEngine: func(engineapi.Engine) engineapi.Engine { return n.Engine }, OnNetwork: n.host.Store,
		}
		// This shows what each node did. It is off because it is very long. Turn it on to study a failed test. Nothing was
		// measured, and it has no journal entry.
		if os.Getenv("LARCHMONT_TEST_LOG") != "" {
			n.config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", i)
		}
		n.config.Settings.Consensus = home.Consensus{TimeServers: []string{"127.0.0.1"}, P2P: home.P2P{Listen: "/ip4/127.0.0.1/tcp/0", TestNetwork: true}}
		password, err := n.config.Home.Password()
		c.must(err)
		c.must(signing.SaveNew(n.config.Home, []*bls.SecretKey{secret}, password, keystore.Cheap))
		c.nodes = append(c.nodes, n)
	}
	c.configure(*c.file.Handoff, c.nodes...)
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// configure gives both layers of some nodes these handoff settings.
func (c *cluster) configure(settings network.Handoff, nodes ...*node) {
	file, rule := c.file, handoff.RuleOf(&settings)
	file.Handoff = &settings
	for _, n := range nodes {
		c.must(home.WriteNetwork(n.config.Home.NetworkFile(), &file))
		n.Change(func(s *engineState) {
			s.Handoff = &settings
			s.Settings = engineapi.Configuration{ChainID: file.ChainID(), Threshold: rule.Threshold, TerminalHash: rule.Pinned, HandoffDigest: settings.Digest()}
			s.Settings.KnownVersion = ledger.NewestVersion
		})
	}
}

func (c *cluster) withThreshold(threshold ledger.Work) network.Handoff {
	return network.Handoff{Beacon: c.file.Handoff.Beacon, Threshold: threshold}
}

// launch runs a node, whose boot nodes are all that are up.
func (c *cluster) launch(n *node) {
	config := n.config
	config.FS = n.disk
	for _, other := range c.nodes {
		if host := other.host.Load(); host != nil {
			config.Settings.Consensus.P2P.Boot = append(config.Settings.Consensus.P2P.Boot, host.Address())
		}
	}
	n.stop = p2ptest.Start(c, func(ctx context.Context) error { return consensus.Run(ctx, config) })
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		c.launch(n)
		p2ptest.Await(c, "the node listens", func() bool { return n.host.Load() != nil })
	}
}

// cutPower stops nodes, and leaves each the disk that it had synced a moment before.
func (c *cluster) cutPower(nodes ...*node) {
	for _, n := range nodes {
		n.host.Swap(nil).Close()
		n.Change(func(s *engineState) { s.Down = true })
	}
	for _, n := range nodes {
		n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
		n.stop()
		n.Change(func(s *engineState) { s.Down, s.Report = false, engineapi.Report{} })
	}
}

func (c *cluster) await(what string, holds func(engineState) bool, nodes ...*node) {
	c.Helper()
	for _, n := range nodes {
		p2ptest.Await(c, what, func() bool { return holds(n.State()) })
	}
}

// awaitSettling waits until the nodes hold the lease and have finalized a payload that none had before.
func (c *cluster) awaitSettling(nodes ...*node) {
	c.Helper()
	var before uint64
	for _, n := range c.nodes {
		before = max(before, n.State().Finalized.Height)
	}
	c.await("a new payload is final", func(s engineState) bool { return s.Finalized.Height > before && s.Choice.LeaseUntilMs > 0 }, nodes...)
	c.requireOneChain(nodes...)
}

func (c *cluster) requireOneChain(nodes ...*node) {
	c.Helper()
	final := map[uint64]ledger.Header{}
	for _, n := range nodes {
		n.Change(func(s *engineState) {
			if s.Reverted {
				c.Error("an engine was told to revert a finalized payload")
			}
			for h, held := s.Payloads[s.Finalized.Hash]; held; h, held = s.Payloads[h.Parent] {
				if other, seen := final[h.Height]; seen && other != h {
					c.Errorf("two payloads are final at height %d", h.Height)
				}
				final[h.Height] = h
			}
		})
	}
}

// transition returns the first payload of a node's finalized chain.
func (n *node) transition() (first ledger.Header) {
	n.Change(func(s *engineState) {
		for h, held := s.Payloads[s.Finalized.Hash]; held; h, held = s.Payloads[h.Parent] {
			first = h
		}
	})
	return first
}
