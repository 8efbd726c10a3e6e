package votes

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// duration is also a moment, counted from genesis.
type duration = time.Duration

// Prices in processor time. Those of BLS come from protocol/bls's benchmark;
// journal/vote-routing.md says how those of messages were checked.
const (
	signPrice    = 450 * time.Microsecond
	checkPrice   = 1400 * time.Microsecond
	keyPrice     = 400 * time.Nanosecond
	addPrice     = 30 * time.Microsecond
	receivePrice = 150 * time.Microsecond
	sendPrice    = 100 * time.Microsecond
)

const (
	slotLength = 2 * time.Second
	tickEvery  = slotLength / 8
	// firstSlot leaves time for the first links to be made.
	firstSlot = 3
	// drainSlots lets the last measured block be finalized within 3 epochs.
	drainSlots = 48

	blockDelayMin, blockDelayMax = 300 * time.Millisecond, 800 * time.Millisecond
	dialsPerNode                 = 8 // As in package p2p, which gives 16 neighbours on average.
	// packetBytes is what TCP, Noise, yamux and our framing add to a message.
	packetBytes = 90
	// messageBytes and voteBytes are the fixed parts of their encodings.
	messageBytes, voteBytes = 5, 161
)

type world struct {
	Config
	random    *rand.Rand
	committee *beacon.Committee
	nodes     []*node
	byPeer    map[route.Peer]*node

	now    duration
	events kernel.Schedule[duration, event]

	proposers []*node  // The next few.
	openers   []opener // By round.
	// measured counts the openers of the first Slots slots.
	measured int
	faults   []error
}

// opener is the block that opened a round.
type opener struct {
	slot   beacon.Slot
	heldBy []bool // By node.
	// notarization is the first certificate that anyone made for it.
	notarization *beacon.Vote
}

// Run simulates a network. It fails only on a bad configuration or an invalid result from a router.
func Run(config Config) (Result, error) {
	if err := config.check(); err != nil {
		return Result{}, err
	}
	w := &world{Config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), byPeer: make(map[route.Peer]*node)}
	if err := w.populate(); err != nil {
		return Result{}, err
	}
	w.spoil()
	w.connect()

	last := beacon.Slot(firstSlot + config.Slots - 1)
	var costs []cost
	for slot := beacon.Slot(firstSlot); slot <= last+drainSlots && (slot <= last || !w.allFinal()); slot++ {
		w.runUntil(duration(slot) * slotLength)
		w.propose(slot)
		if slot == last {
			w.runUntil(duration(slot+1) * slotLength)
			w.measured, costs = len(w.openers), w.costs()
		}
	}
	if len(w.faults) > 0 {
		return Result{}, w.faults[0]
	}
	return w.result(costs), nil
}

func (w *world) populate() (err error) {
	set := beacon.Set{Members: make([]beacon.Member, w.Validators)}
	hosts := make([]route.Host, w.Hosts)
	for i := range set.Members {
		var key bls.PublicKey
		for at := 0; at < len(key); at += 8 {
			binary.LittleEndian.PutUint64(key[at:], w.random.Uint64())
		}
		set.Members[i] = beacon.Member{Key: key, Stake: 1}
		host := &hosts[i%w.Hosts]
		host.Peer, host.Keys = peerOf(i%w.Hosts), append(host.Keys, key)
	}
	if w.committee, err = beacon.NewCommittee(set); err != nil {
		return err
	}
	roster := route.NewRoster(w.committee, make([]wire.Hash, w.Validators), hosts)
	for i := range w.Nodes {
		n := &node{world: w, index: i, peer: peerOf(i), links: make(map[route.Peer]duration), banned: make(map[route.Peer]bool)}
		if n.starved = i*w.StarvedPercent%100 >= 100-w.StarvedPercent; i < w.Hosts {
			n.members = w.committee.Pick(hosts[i].Keys)
		}
		n.router = route.New(route.Config{
			Self: n.peer, Clock: beacon.Clock{SlotMs: uint64(slotLength.Milliseconds())}, Policy: w.policy(),
			Checker: beacon.Checker{Scheme: n}, Add: n.add, Seed: w.random.Uint64(),
		}, roster, 0)
		w.nodes, w.byPeer[n.peer] = append(w.nodes, n), n
	}
	return nil
}

func peerOf(index int) route.Peer { return route.Peer(strconv.Itoa(index)) }

// spoil takes out hosts until no more can go.
func (w *world) spoil() {
	order := w.random.Perm(w.Hosts)
	if w.Rest == Captured {
		wanted := make([]int, w.Hosts)
		for _, host := range w.nodes[:w.Hosts] {
			for _, peer := range host.router.Wanted() {
				wanted[w.byPeer[peer].index]++
			}
		}
		slices.SortStableFunc(order, func(a, b int) int { return wanted[b] - wanted[a] })
	}
	online := w.Validators
	for rank, index := range order {
		if host := w.nodes[index]; online-host.members.Count() >= w.Online {
			online -= host.members.Count()
			if host.conduct = Dead; w.Rest == Lying || w.Rest == Captured {
				host.conduct, host.forges = w.Rest, rank%2 == 1
			}
		}
	}
}

func (w *world) connect() {
	alive := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.conduct == Dead })
	for _, n := range alive {
		for range dialsPerNode {
			if other := alive[w.random.IntN(len(alive))]; other != n && !slices.Contains(n.neighbours, other.peer) {
				n.neighbours, other.neighbours = append(n.neighbours, other.peer), append(other.neighbours, n.peer)
			}
		}
		if n.honest() || n.forges {
			w.at(w.between(0, tickEvery), n, n.tick)
		}
	}
}

// propose publishes a slot's block, which opens a round unless its proposer is still in the last.
func (w *world) propose(slot beacon.Slot) {
	proposer, round := w.nextProposer(), len(w.openers)
	if len(proposer.notarizedAt) < round {
		return
	}
	w.openers = append(w.openers, opener{slot: slot, heldBy: make([]bool, w.Nodes)})
	if w.BlockBytes > 0 {
		w.at(w.now, proposer, func() { proposer.publish(round) })
		return
	}
	for _, n := range w.nodes {
		if n.honest() || n.forges {
			w.at(w.now+w.between(blockDelayMin, blockDelayMax), n, func() { n.receiveBlock(round) })
		}
	}
}

func (w *world) statement(kind beacon.Kind, round int) beacon.Statement {
	return beacon.Statement{
		Kind: kind, Position: beacon.Position{Round: beacon.Round(round)}, Slot: w.openers[round].slot, Block: wire.Hash{1},
	}
}

func (w *world) allFinal() bool {
	return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.honest() && len(n.finalAt) < w.measured })
}

func (w *world) between(low, high duration) duration { return kernel.Between(w.random, low, high) }

func (w *world) delay(a, b *node) duration {
	return kernel.Links{Seed: w.Seed, Min: w.LinkMin, Max: w.LinkMax}.Delay(a.index, b.index)
}

// at schedules work for a node, which starts on it then or as soon after as it is free.
func (w *world) at(moment duration, n *node, work func()) { w.events.Add(moment, event{n, work}) }

func (w *world) runUntil(end duration) {
	for e := range w.events.Through(end, &w.now) {
		e.node.do(e.work)
	}
}

type event struct {
	node *node
	work func()
}
