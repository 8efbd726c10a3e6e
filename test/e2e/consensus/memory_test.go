//go:build e2e && linux

package consensus

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/libp2p/go-libp2p"
	libp2pnetwork "github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/security/noise"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// Each process is sent well-formed messages faster than its rate limits let it read them, a byte to a frame.
// On loopback each connection counts as a subnet of its own.
func TestOneByteFramesFromManySubnetsLeaveANodeWithinItsMemory(t *testing.T) {
	t.Parallel()
	t.Run("on the smallest machine", func(t *testing.T) { sendOneByteFrames(t, "GOMAXPROCS=2") })
	t.Run("on the largest", func(t *testing.T) { sendOneByteFrames(t, "GOMAXPROCS=32") })
}

func sendOneByteFrames(t *testing.T, environment ...string) {
	const connections, nodeKBMax = 16, 600_000
	c := newCluster(t, network.DefaultRules(), 2)
	n := c.nodes[0]
	for _, part := range home.Parts() {
		spec := n.home.Spec(harness.Program(), part)
		spec.Env = append(spec.Env, environment...)
		c.launch(part, n, spec)
	}
	c.awaitFinality(n)

	gather, noIDs, findNode := []byte{8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, make([]byte, 4), []byte{5, 8, 4, 18, 1, 0}
	var writers sync.WaitGroup
	for range connections {
		engine, consensus := c.stranger(n, home.EnginePart), c.stranger(n, home.ConsensusPart)
		for range 2 {
			writers.Go(func() { engine("gather/2", gather) })
			writers.Go(func() { engine("transfer-offers/1", noIDs) })
			writers.Go(func() { engine("transfer-wants/1", noIDs) })
			writers.Go(func() { consensus("kad/1.0.0", findNode) })
		}
	}
	writers.Wait()
	c.awaitFinality(n)

	totalKB := 0
	for part, child := range n.running {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.Process.Pid))
		c.must(err)
		peakKB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
		c.must(err)
		t.Logf("the %s process has taken %d MB", part, peakKB/1000)
		totalKB += peakKB
	}
	if totalKB > nodeKBMax {
		t.Errorf("the node has taken %d MB", totalKB/1000)
	}
}

// stranger connects to a process. Its function opens a stream and repeats a message a byte at a time, until
// that would fill the window or the process hangs up.
func (c *cluster) stranger(n *node, part home.Part) (drip func(name string, message []byte)) {
	listen := map[home.Part]string{home.EnginePart: n.settings.Engine.P2P.Listen, home.ConsensusPart: n.settings.Consensus.P2P.Listen}
	seed, err := n.home.PeerSeed(part)
	c.must(err)
	address, err := p2p.Identity(seed).Address(listen[part])
	c.must(err)
	victim, err := peer.AddrInfoFromString(address)
	c.must(err)
	chainID := c.file.ChainID()
	host, err := libp2p.New(libp2p.NoListenAddrs, libp2p.DisableMetrics(), libp2p.ResourceManager(&libp2pnetwork.NullResourceManager{}),
		libp2p.Security(fmt.Sprintf("/larchmont/%x/%s/noise", chainID[:], part), noise.New))
	c.must(err)
	c.Cleanup(func() { _ = host.Close() })
	c.must(host.Connect(c.Context(), *victim))
	return func(name string, message []byte) {
		stream, err := host.NewStream(c.Context(), victim.ID, protocol.ID("/larchmont/"+name))
		for rest := bytes.Repeat(message, 252_000/len(message)); err == nil && len(rest) > 0; rest = rest[1:] {
			_, err = stream.Write(rest[:1])
		}
	}
}
