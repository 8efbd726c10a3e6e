//go:build e2e

package consensus

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

func TestASnapshotFromATrustedBlockOutlastsBadPeersAndItsOwnCrashAndShowsItsProgress(t *testing.T) {
	t.Parallel()
	const pinned, pastBlocks = snapshot.DefaultEveryBlocks, snapshot.DefaultEveryBlocks - 3
	c := newCluster(t, quickRules(), 3, 0, 0, 0)
	servers, taker := c.nodes[:3], c.nodes[3]
	miner, staller, leaver := servers[0], servers[1], servers[2]
	c.file.Genesis.Filler = network.Filler{Count: 20 * state.ChunkAccountsMax, Balance: 5}
	c.file.Genesis.TimeMs -= pastBlocks * c.file.Genesis.BlockTimeMs
	c.publish()
	early, _ := c.minePast(miner, pastBlocks)
	c.putBehindProxies(servers...) // They then send at the default cap, so the snapshot takes a while.
	c.start(home.EnginePart, servers...)
	c.start(home.ConsensusPart, servers...) // From the beacon genesis on, no engine serves the head alone.
	var trusted rest.Block
	c.await("a snapshot is buried", func(n *node) (buried bool) {
		var err error
		trusted, err = n.Block(t.Context(), pinned+40)
		return err == nil
	}, servers...)

	liar, lies := c.startLiar(miner)
	taker.settings.Engine.TrustedBlock = trusted.Hash
	taker.settings.Engine.P2P.Boot = append(taker.settings.Engine.P2P.Boot, liar.Address())
	c.must(taker.home.WriteSettings(taker.settings))
	c.start(home.EnginePart, taker)
	awaitShare := func(least float64) (share float64) {
		c.await("it has more of the snapshot", func(n *node) bool {
			own, err := n.Handoff(t.Context())
			if share = own.Sync.SnapshotShare; err == nil && !own.Sync.Syncing {
				t.Fatal("it served before the test had seen its snapshot through")
			}
			return share > least
		}, taker)
		return share
	}
	awaitShare(0.1)
	progress := regexp.MustCompile(`fetching the snapshot at height 320: \d+ of \d+ accounts, about \S+ left`)
	c.await("`status` shows the progress and the time left", func(n *node) bool {
		shown, _ := exec.CommandContext(t.Context(), harness.Program(), "status", "--node", n.URL).Output()
		return progress.Match(shown)
	}, taker)
	c.await("the liar has lied and is shut out", func(*node) bool { return lies.Load() > 0 && !liar.Connected(c.engineID(taker)) }, taker)

	c.signal(home.EnginePart, syscall.SIGSTOP, staller)
	c.kill(home.EnginePart, leaver)
	before := awaitShare(0.5)

	// The one server that still has the snapshot is the last to be heard from.
	c.kill(home.EnginePart, taker)
	c.signal(home.EnginePart, syscall.SIGSTOP, miner)
	c.start(home.EnginePart, leaver, taker)
	c.await("its log says that it is held up", func(n *node) bool { return strings.Contains(c.log(n), "held up") }, taker)
	c.signal(home.EnginePart, syscall.SIGCONT, miner, staller)
	if after := awaitShare(0); after < before-0.15 {
		t.Errorf("it had %.2f of the snapshot when it was killed, and went on from %.2f", before, after)
	}
	c.start(home.ConsensusPart, taker)
	c.await("it serves", func(n *node) bool { _, err := n.Block(t.Context(), "head"); return err == nil }, taker)
	log := c.log(taker)
	if !progress.MatchString(log) {
		t.Errorf("its log lacks the progress:\n%s", log)
	}
	if !strings.Contains(log, `msg="installed a snapshot" part=engine block=320:`) {
		t.Errorf("it did not install the snapshot that it began:\n%s", log)
	}

	c.arm()
	c.requirePaidOnce([]wire.Hash{early.ID(c.file.ChainID()), c.pay(taker)}, c.nodes...)
}

func (c *cluster) log(n *node) string {
	text, err := os.ReadFile(n.home.LogFile(home.EnginePart))
	c.must(err)
	return string(text)
}

func (c *cluster) engineIdentity(n *node) p2p.Identity {
	seed, err := n.home.PeerSeed(home.EnginePart)
	c.must(err)
	return seed
}

func (c *cluster) engineID(n *node) p2p.PeerID { return c.engineIdentity(n).PeerID() }

func (c *cluster) putBehindProxies(nodes ...*node) {
	links := link.NewNetwork(1, link.Range{}, func(string) (int, bool) { return 0, true })
	for _, n := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		p2ptest.Start(c.T, func(ctx context.Context) error { return links.Serve(ctx, listener, 0, link.Engine) })
		n.settings.Engine.P2P.Proxy = listener.Addr().String()
		c.must(n.home.WriteSettings(n.settings))
	}
}

// startLiar runs a peer that claims all that a real one does, and passes on its chunks with one balance changed.
func (c *cluster) startLiar(source *node) (liar *p2p.Host, lies *atomic.Int32) {
	config, sourceID := p2ptest.Config(), c.engineID(source)
	address, err := c.engineIdentity(source).Address(source.settings.Engine.P2P.Listen)
	c.must(err)
	config.ChainID, config.Layer, config.BootNodes = c.file.ChainID(), string(home.EnginePart), []string{address}
	liar, lies = p2ptest.New(c.T, config), new(atomic.Int32)

	var statuses *p2p.Stream
	statuses = liar.Stream(p2p.StreamConfig{Name: "status/1", MessageBytesMax: 1 << 16, Handle: func(from p2p.PeerID, status []byte) error {
		for _, id := range liar.Peers() {
			if from == sourceID {
				statuses.Send(id, status)
			}
		}
		return nil
	}})
	var chunks *p2p.Service
	chunks = liar.Serve(p2p.ServiceConfig{
		Name: "chunk/1", RequestBytesMax: 1 << 10, ResponseBytesMax: state.ChunkBytesMax,
		Handle: func(ctx context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
			var chunk state.Chunk
			answer, err := chunks.Request(ctx, sourceID, request)
			if err := errors.Join(err, wire.Unmarshal(answer, &chunk)); err != nil {
				return nil, err
			}
			chunk.Rows[len(chunk.Rows)-8]++
			lies.Add(1)
			return wire.Marshal(&chunk)
		},
	})
	p2ptest.Start(c.T, liar.Run)
	return liar, lies
}
