package consensus_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/signer"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// calledAt lets a node listen for its signer on any free port, and says which. It keeps that port through a restart.
type calledAt struct {
	sockets.Network

	address *atomic.Pointer[string]
}

const signersPort = "127.0.0.1:1"

func (c calledAt) Listen(ctx context.Context, kind, address string) (net.Listener, error) {
	if address != signersPort {
		return c.Network.Listen(ctx, kind, address)
	}
	if before := c.address.Load(); before != nil {
		return c.Network.Listen(ctx, kind, *before)
	}
	socket, err := c.Network.Listen(ctx, kind, "127.0.0.1:0")
	if err == nil {
		c.address.Store(new(socket.Addr().String()))
	}
	return socket, err
}

func (c *cluster) signerID(dir home.Home) wire.Hash {
	seed, err := dir.PeerSeed(home.SignerPart)
	c.must(err)
	return signer.Identity(seed).ID()
}

// front starts a node with no keys, for a signer in the home that config names, and adds it to that signer's settings.
func (c *cluster) front(config *consensus.Config) *node {
	n := &node{Engine: consensustest.NewEngine(engineapi.Configuration{}, terminal), disk: vfs.NewCrashableMem(), config: *config}
	socket := calledAt{Network: sockets.OrSystem(p2ptest.Sockets()), address: new(atomic.Pointer[string])}
	n.config.Home, n.config.Sockets, n.config.OnNetwork = home.Home(c.TempDir()), socket, n.host.Store
	n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return n.Engine }
	n.config.Settings.Signer = home.Signer{Listen: signersPort, ID: c.signerID(config.Home)}
	c.must(os.Mkdir(filepath.Dir(n.config.Home.ConsensusSocket()), 0o700)) // A node that is given sockets does not make it.
	c.nodes = append(c.nodes, n)
	c.configure(*c.file.Handoff, n)
	if c.file.Beacon() != nil {
		c.start(n)
	} else { // It joins no network yet.
		c.launch(n)
		p2ptest.Await(c, "it listens for its signer", func() bool { return socket.address.Load() != nil })
	}
	config.Settings.Signer.Nodes = append(config.Settings.Signer.Nodes, fmt.Sprint(c.signerID(n.config.Home), "@", *socket.address.Load()))
	return n
}

func (c *cluster) startSigner(config consensus.Config) (stop func()) {
	return p2ptest.Start(c, func(ctx context.Context) error { return consensus.RunSigner(ctx, config) })
}

func hasFault(kind, detail string) func(engineState) bool {
	return func(s engineState) bool {
		return slices.ContainsFunc(s.Report.KeyFaults, func(f rest.KeyFault) bool { return f.Fault == kind && strings.Contains(f.Detail, detail) })
	}
}

func TestAValidatorsHomeBecomesASignerWhoseStandbyEndsTheStall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		other, former := c.nodes[0], c.nodes[1]
		c.start(other, former) // The third stays off, so nothing is final without the signer.
		c.awaitSettling(other, former)
		c.cutPower(former)

		config := former.config
		first := c.front(&config)
		c.await("it misses its signer", hasFault(rest.KeyOffline, "not connected"), first)
		firstOnly := config
		second := c.front(&config)
		stop := c.startSigner(firstOnly)
		c.awaitSettling(other, first)
		if err := consensus.Run(t.Context(), config); err == nil {
			t.Error("a node ran in a signer's home")
		}

		stop()
		c.startSigner(config)
		c.awaitReady(first, second)
		for _, pair := range [][2]*node{{first, second}, {second, first}} {
			pair[0].Change(func(s *engineState) { s.Down = true })
			for range 3 { // Its last votes may still finalize a block or two.
				c.awaitSettling(other, pair[1])
			}
			pair[0].Change(func(s *engineState) { s.Down = false })
			c.awaitSettling(other, first, second)
		}
		if hasFault(rest.KeySilent, "")(first.State()) || hasFault(rest.KeySilent, "")(second.State()) {
			t.Error("its two nodes took each other for twins")
		}
	})
}

// The signer has all the stake, and the standby starts in the stall. So there is no block by which the standby could get ahead.
func TestASignerLeavesANodeWhoseEngineAnswersButCannotExecute(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		config := c.nodes[0].config
		sick, standby := c.front(&config), c.front(&config)
		c.cutPower(standby)
		c.startSigner(config)
		c.awaitSettling(sick)
		c.start(standby)
		c.awaitSettling(sick, standby)
		c.cutPower(standby)

		sick.Change(func(s *engineState) { s.Work = nil }) // Without the mined chain it can execute no payload.
		sick.Wipe()
		time.Sleep(12 * time.Second)
		c.start(standby)
		for range 3 {
			c.awaitSettling(standby)
		}
	})
}

func TestASignerWhoseKeyRunsElsewhereFallsSilent(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		original := c.nodes[0]
		config := original.config
		config.Home = home.Home(t.TempDir())
		c.must(home.WriteNetwork(config.Home.NetworkFile(), &c.file))
		c.must(os.MkdirAll(config.Home.ValidatorDir(), 0o700))
		keys, err := keystore.List(original.config.Home.ValidatorDir())
		c.must(err)
		for _, path := range []string{"keys/password", "keys/validators/" + keys[0].String() + ".json"} {
			c.must(os.Link(filepath.Join(string(original.config.Home), path), filepath.Join(string(config.Home), path)))
		}
		front := c.front(&config)
		c.startSigner(config)
		c.await("the signer gives the key up", hasFault(rest.KeySilent, "another node is running"), front)
		for _, fault := range front.State().Report.KeyFaults {
			if fault.Fault == rest.KeySilent && !strings.Contains(fault.Remedy, "with the signer") {
				t.Errorf("the remedy names the wrong home: %s", fault.Remedy)
			}
		}
		before := c.notarizesCast(original)
		if log, _ := os.ReadFile(config.Home.SignatureLog()); len(log) > 0 {
			t.Errorf("it first signed %s", log)
		}
		for began := time.Now(); c.notarizesCast(original) == before && time.Since(began) < time.Minute; {
			c.awaitSettling(original)
		}
		if c.notarizesCast(original) == before {
			t.Error("the older holder of the key has stopped")
		}
	})
}

func TestASignerWaitsForTheBeaconGenesis(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		config, early := c.nodes[0].config, c.file
		early.Handoff = nil
		c.must(home.WriteNetwork(config.Home.NetworkFile(), &early))
		front := c.front(&config)
		c.startSigner(config)
		if time.Sleep(2 * time.Second); front.State().Report.Keys > 0 {
			t.Error("it served a chain that its network file does not name")
		}
		c.must(home.WriteNetwork(config.Home.NetworkFile(), &c.file))
		c.awaitSettling(front)
	})
}
