//go:build e2e

// Package consensus tests the beacon chain and the handoff on real processes that are killed.
package consensus

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// patience ends a wait for something that is bound to happen. It is no measure of speed.
const patience = 5 * time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

type cluster struct {
	*testing.T

	file  *network.File
	slots beacon.Clock
	payer client.Key
	nodes []*node

	timeServer string
	// passed is how far the true time is ahead of this machine's.
	passed atomic.Int64
}

type node struct {
	client.Node

	program  string // If not the one that was built for the tests.
	home     home.Home
	settings home.Settings
	keys     []*bls.SecretKey
	running  map[home.Part]*exec.Cmd

	gaveBalance *rest.Account // The last finalized one, since its engine started.
	// disturbedAt is when a part was last signalled or started, until the node has given a balance that no earlier lease covers.
	disturbedAt time.Time
}

// newCluster lays out a home for each count of validators, all deposited in genesis. The first node mines.
func newCluster(t *testing.T, rules network.Rules, validators ...int) *cluster {
	return newClusterWithFee(t, rules, 1, validators...)
}

func newClusterWithFee(t *testing.T, rules network.Rules, minFee ledger.Amount, validators ...int) *cluster {
	dir := t.TempDir()
	c := &cluster{T: t, payer: client.KeyFromSeed([32]byte{1})}
	c.timeServer = harness.TimeServer(t, func() time.Duration { return time.Duration(c.passed.Load()) })
	c.file = &network.File{Sequence: 1, Genesis: network.Genesis{
		TimeMs: uint64(time.Now().UnixMilli()), BlockTimeMs: 500, Difficulty: 1000, MinFee: minFee,
		Accounts: []network.Account{{Address: c.payer.Address(), Balance: 1_000_000}},
	}}
	for i, count := range validators {
		n := c.newNode(filepath.Join(dir, fmt.Sprint("node-", i)))
		for range count {
			key := bls.GenerateKey()
			n.keys = append(n.keys, key)
			c.file.Genesis.Deposits = append(c.file.Genesis.Deposits, ledger.StakeRequest{
				Payer: c.payer.Address(), Amount: rules.MinStake, Memo: bls.DepositMemo(key, wire.Hash{}, c.payer.Address()),
			})
		}
		c.giveKeys(n, n.keys)
	}
	genesis := &network.Beacon{Rules: rules}
	genesis.Validators, genesis.Refunds = handoff.Derive(c.file, rules, c.file.Genesis.Deposits)
	genesis.TimeMs = uint64(time.Now().UnixMilli())
	c.slots = beacon.Clock{GenesisMs: genesis.TimeMs, SlotMs: rules.SlotMs}
	c.file.Handoff = &network.Handoff{Beacon: genesis}
	c.publish()
	t.Cleanup(c.finish)
	return c
}

func (c *cluster) newNode(dir string) *node {
	n := &node{home: home.Home(dir), settings: home.DefaultSettings(), running: map[home.Part]*exec.Cmd{}}
	s := &n.settings
	s.Consensus.TimeServers = []string{c.timeServer}
	s.FeeAccount, s.API.RequestsPerSecond = ledger.Address{2}, 0
	s.API.Listen, s.Consensus.AdminListen, s.Engine.AdminListen = harness.FreePort(), harness.FreePort(), ""
	for part, settings := range map[home.Part]*home.P2P{home.EnginePart: &s.Engine.P2P, home.ConsensusPart: &s.Consensus.P2P} {
		*settings = home.P2P{Listen: harness.FreePort(), TestNetwork: true}
		for _, boot := range c.nodes[:min(len(c.nodes), 2)] {
			listen := map[home.Part]string{home.EnginePart: boot.settings.Engine.P2P.Listen, home.ConsensusPart: boot.settings.Consensus.P2P.Listen}
			seed, err := boot.home.PeerSeed(part)
			address, addressErr := p2p.Identity(seed).Address(listen[part])
			c.must(errors.Join(err, addressErr))
			settings.Boot = append(settings.Boot, address)
		}
	}
	if len(c.nodes) == 0 {
		s.Engine.HashesPerSecond = 2000
	}
	n.URL = "http://" + s.API.Listen
	c.must(n.home.WriteSettings(*s))
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) giveKeys(n *node, keys []*bls.SecretKey) {
	password, err := n.home.Password()
	c.must(errors.Join(err, os.RemoveAll(n.home.ValidatorDir()), signing.SaveNew(n.home, keys, password, keystore.Cheap)))
}

// publish signs the file as its next revision, and puts it in every home.
func (c *cluster) publish() {
	networktest.Sign(c.file)
	for _, n := range c.nodes {
		c.must(home.WriteNetwork(n.home.NetworkFile(), c.file))
	}
}

func (c *cluster) start(part home.Part, nodes ...*node) {
	for _, n := range nodes {
		c.launch(part, n, n.home.Spec(cmp.Or(n.program, harness.Program()), part))
	}
}

// startFaulty runs a part under the lab, which reads a list of orders from each line of its input.
func (c *cluster) startFaulty(part home.Part, n *node) (orders io.Writer) {
	spec := n.home.Spec(harness.Lab(), part)
	spec.Args = append([]string{"faulty"}, spec.Args...)
	spec.Prepare = func(child *exec.Cmd) (err error) {
		child.Stdout = nil // Its evidence is not for the log.
		orders, err = child.StdinPipe()
		return err
	}
	c.launch(part, n, spec)
	return orders
}

func (c *cluster) launch(part home.Part, n *node, spec process.Spec) {
	child, err := process.Start(context.Background(), spec)
	c.must(err)
	n.running[part], n.disturbedAt = child, time.Now()
	if part == home.EnginePart {
		n.gaveBalance = nil
	}
}

func (c *cluster) kill(part home.Part, nodes ...*node) {
	c.signal(part, os.Kill, nodes...)
	for _, n := range nodes {
		if child := n.running[part]; child != nil {
			if _ = child.Wait(); child.ProcessState.Exited() {
				c.Errorf("the %s process of %s had ended by itself", part, n.home)
			}
			delete(n.running, part)
		}
	}
}

func (c *cluster) signal(part home.Part, signal os.Signal, nodes ...*node) {
	for _, n := range nodes {
		if child := n.running[part]; child != nil {
			c.must(child.Process.Signal(signal))
			n.disturbedAt = time.Now()
		}
	}
}

// finish ends every process, and checks that no node signed anything slashable.
func (c *cluster) finish() {
	for _, part := range home.Parts() {
		c.kill(part, c.nodes...)
	}
	for _, n := range c.nodes {
		c.requireUnslashable(n)
		for _, part := range home.Parts() {
			harness.ShowIfFailed(c.T, n.home.LogFile(part))
		}
	}
}

// signature is a line of a node's signature log.
type signature struct {
	beacon.Position

	Kind       string
	Slot       beacon.Slot
	TurnInSlot beacon.Turn `json:"turn_in_slot"`
	Block      wire.Hash
}

func (s signature) turn() beacon.Turn { return s.Slot.FirstTurn() + s.TurnInSlot }

func (c *cluster) requireUnslashable(n *node) {
	text, _ := os.ReadFile(n.home.SignatureLog())
	blocks, votes := map[beacon.Turn]wire.Hash{}, map[beacon.Position][]signature{}
	for line := range strings.Lines(string(text)) {
		var s signature
		c.must(json.Unmarshal([]byte(line), &s))
		if s.Kind == "block" {
			turn := s.turn()
			if other, signed := blocks[turn]; signed && other != s.Block {
				c.Errorf("%s signed two blocks in one turn of slot %d", n.home, s.Slot)
			}
			blocks[turn] = s.Block
			continue
		}
		for _, other := range votes[s.Position] {
			if other.Block != s.Block && (other.Kind == "finalize" || s.Kind == "finalize") {
				c.Errorf("%s signed both %+v and %+v", n.home, other, s)
			}
		}
		votes[s.Position] = append(votes[s.Position], s)
	}
}

// await waits until something holds of each node, and returns how long that took.
func (c *cluster) await(what string, holds func(*node) bool, nodes ...*node) time.Duration {
	c.Helper()
	began := time.Now()
	for _, n := range nodes {
		for !holds(n) {
			if time.Since(began) > patience {
				c.Fatalf("gave up waiting until %s, on %s", what, n.home)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	return time.Since(began).Round(time.Millisecond)
}

func (c *cluster) slot() beacon.Slot { return c.slots.SlotAt(uint64(time.Now().UnixMilli())) }

// finalizedSlot is zero for a node that does not answer.
func (c *cluster) finalizedSlot(n *node) beacon.Slot {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+n.settings.Consensus.AdminListen+"/v1/duties", nil)
	c.must(err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var duties admin.Duties
	_ = json.NewDecoder(response.Body).Decode(&duties)
	return duties.FinalizedSlot
}

// awaitFinality waits for a block proposed from now on to be final.
func (c *cluster) awaitFinality(nodes ...*node) time.Duration {
	c.Helper()
	now := c.slot()
	return c.await("a new block is final", func(n *node) bool { return c.finalizedSlot(n) > now }, nodes...)
}
