package transfers

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
)

const (
	slotMs = 2000
	dials  = 8
	// votersMax is the size of the sample by which blocks are timed.
	votersMax = 200
	// drainMs lets the last transfers arrive. Others keep coming, as they would.
	drainMs       = 4000
	transferBytes = 172
	// frameBytes is what TCP, Noise, yamux and our own framing add to a message.
	frameBytes = 90
)

type transfer struct {
	sentMs uint64
	origin int
}

type world struct {
	Config
	fromMs, untilMs, endMs uint64 // When measuring starts and ends, and when the run does.

	nodes     []*node
	transfers []transfer
	hubs      []*node
	proposers []*node // By block.
	voters    []*node // A sample of the sound nodes that never propose.
}

// Run plays a network, and measures its sound nodes.
func Run(config Config) (Result, error) {
	if err := config.check(); err != nil {
		return Result{}, err
	}
	config.Policy.UploadBytesMin = config.Policy.UploadBytesMin * config.PerSecond / max(config.StandsFor, config.PerSecond)
	w := &world{Config: config, fromMs: uint64(config.Warm.Milliseconds())}
	w.untilMs = w.fromMs + uint64(config.Measure.Milliseconds())
	w.endMs = w.untilMs + drainMs
	random := rand.New(rand.NewPCG(config.Seed, 0))
	w.connect(random)
	w.planTransfers(random)
	w.planProposals(random)
	w.sampleVoters()
	// Nothing sent in one step can arrive in it, so the nodes can take each step side by side.
	stepMs := uint64(config.LinkMin.Milliseconds())
	for nowMs := uint64(0); nowMs < w.endMs; nowMs += stepMs {
		w.step(nowMs + stepMs)
	}
	return w.result(), nil
}

func (w *world) connect(random *rand.Rand) {
	for i := range w.Nodes {
		firstMs := random.Uint64N(plumtree.BeatMs)
		w.nodes = append(w.nodes, &node{
			world: w, index: i, id: plumtree.Peer(strconv.Itoa(i)), router: plumtree.New(w.Policy, plumtree.Origin(i)),
			random: rand.New(rand.NewPCG(w.Seed, uint64(i)+1)), dueMs: firstMs, beatMs: firstMs, busy: true,
			starved: i*w.StarvedPercent%100 >= 100-w.StarvedPercent,
		})
	}
	for _, i := range random.Perm(w.Nodes)[:w.Nodes*w.FaultyPercent/100] {
		w.nodes[i].faulty = true
	}
	for _, n := range w.nodes {
		for _, other := range w.strangers(random, n, dials) {
			n.peers, other.peers = append(n.peers, other), append(other.peers, n)
			n.router.Join(other.id, string(other.id), random.Uint64(), true, false)
			other.router.Join(n.id, string(n.id), random.Uint64(), false, false)
		}
	}
	if w.hubs = w.nodes[w.Nodes-w.Hubs:]; w.Hubs > 0 {
		for i, n := range w.nodes {
			w.giveHubs(n, (i+w.Hubs-w.Nodes%w.Hubs)%w.Hubs) // A hub is its own.
		}
	}
}

// giveHubs has a node send to the group of its own hub.
func (w *world) giveHubs(n *node, own int) {
	var group []plumtree.Peer
	for i, hub := range w.hubs {
		if hub != n && i/w.HubsPerGroup == own/w.HubsPerGroup {
			group = append(group, hub.id)
		}
	}
	n.router.SetHubs(group...)
	if hub := w.hubs[own]; w.HubsCarry && hub != n {
		hub.router.ServeAsHub(true)
		hub.users = append(hub.users, n)
	}
}

func (w *world) strangers(random *rand.Rand, n *node, count int) (found []*node) {
	for _, i := range random.Perm(w.Nodes) {
		if other := w.nodes[i]; len(found) < count && other != n && !slices.Contains(n.peers, other) {
			found = append(found, other)
		}
	}
	return found
}

func (w *world) planTransfers(random *rand.Rand) {
	for atMs := 0.0; atMs < float64(w.endMs); atMs += random.ExpFloat64() * 1000 / float64(w.PerSecond) {
		t := transfer{uint64(atMs), random.IntN(w.Origins)}
		if n := w.nodes[t.origin]; !n.failed(t.sentMs) {
			n.clients = append(n.clients, len(w.transfers))
			w.transfers = append(w.transfers, t)
		}
	}
}

// planProposals has each block's proposer, which is a sound node, ask once a second as the relay does.
func (w *world) planProposals(random *rand.Rand) {
	sound := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.faulty })
	for proposalMs := uint64(0); proposalMs <= w.endMs; proposalMs += w.BlockEveryMs {
		n := sound[random.IntN(len(sound))]
		n.arrivedMs = make([]uint64, len(w.transfers))
		w.proposers = append(w.proposers, n)
		sources, youngMs := append(w.strangers(random, n, max(w.Sources-w.Hubs, w.Sources/2)), w.hubs...), uint64(0)
		if len(sources) > plumtree.SourcesAllMax {
			youngMs = proposalMs
		}
		for atMs := proposalMs - min(proposalMs, 3500); atMs < proposalMs+1000; atMs += 1000 {
			for _, source := range slices.Concat(sources, n.peers) {
				request := event{atMs: atMs + w.delayMs(n, source), from: n, to: source, proposalMs: youngMs}
				source.inbox.Add(request.atMs, request)
			}
		}
	}
}

func (w *world) sampleVoters() {
	for _, n := range w.nodes {
		if !n.faulty && n.arrivedMs == nil && len(w.voters) < votersMax {
			n.arrivedMs, w.voters = make([]uint64, len(w.transfers)), append(w.voters, n)
		}
	}
}

func (w *world) delayMs(a, b *node) uint64 {
	return uint64(kernel.Links{Seed: w.Seed, Min: w.LinkMin, Max: w.LinkMax}.Delay(a.index, b.index).Milliseconds())
}

func (w *world) step(untilMs uint64) {
	var workers sync.WaitGroup
	for nodes := range slices.Chunk(w.nodes, 1+w.Nodes/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for _, n := range nodes {
				n.run(untilMs)
			}
		})
	}
	workers.Wait()
	for _, n := range w.nodes {
		for _, e := range n.outbox {
			e.to.inbox.Add(e.atMs, e)
		}
		n.outbox = nil
	}
}

func (w *world) measures(atMs uint64) bool { return w.fromMs <= atMs && atMs < w.untilMs }

// A transfer's encoding is its number, padded to its true size.
func encode(number int) []byte {
	encoded := make([]byte, transferBytes)
	binary.LittleEndian.PutUint32(encoded, uint32(number))
	return encoded
}

func decode(encoded []byte) int { return int(binary.LittleEndian.Uint32(encoded)) }

func wireBytes(m *plumtree.Message) int { return frameBytes + m.Size() }
