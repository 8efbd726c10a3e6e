//go:build e2e

package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

var (
	failovers     = flag.Int("failovers", 4, "how many faults each network with a signer gets")
	failoverSites = flag.Int("failover-sites", 3, "how many such networks run side by side")
	resumeMax     = flag.Duration("resume-max", patience, "how soon votes must be heard again after a node fails")
)

// The lab's rules go by layers, and engines are not cut here. So the links to the signer pass for the engines' layer.
const toSigner, toPeers = link.Engine, link.Consensus

// A site is a network in which one operator has a signer and two nodes. Every link takes 5 ms each way.
type site struct {
	*cluster

	links  *link.Network
	signer *node
	fronts []*node
	// paid counts the transfers that nodes have taken.
	paid atomic.Int64
}

// newSite gives the signer some validators, beside two other nodes with two each.
func newSite(t *testing.T, rules network.Rules, validators int) *site {
	s := &site{cluster: newCluster(t, rules, 2, 2, validators)}
	s.signer, s.nodes = s.nodes[2], s.nodes[:2]
	s.fronts = []*node{s.newSpare(s.signer), s.newSpare(s.signer)}
	s.open(map[*node][]*node{s.signer: s.fronts})
	s.keepPaying()
	return s
}

// open starts the nodes, and each signer for its own.
func (s *site) open(signers map[*node][]*node) {
	at := map[string]int{}
	s.links = link.NewNetwork(1, link.Range{Min: 5 * time.Millisecond, Max: 5 * time.Millisecond}, func(address string) (int, bool) {
		i, known := at[address]
		return i, known
	})
	for i, n := range s.nodes {
		at[n.settings.Consensus.P2P.Listen] = i
	}
	for signer, fronts := range signers {
		for _, n := range fronts {
			n.settings.Signer.Listen = harness.FreePort()
			at[n.settings.Signer.Listen] = slices.Index(s.nodes, n)
			s.must(n.settings.Signer.ID.UnmarshalText([]byte(s.signerID(signer))))
		}
	}
	for i, n := range s.nodes {
		n.settings.Consensus.P2P.Proxy = s.proxyFor(i, toPeers)
		s.must(n.home.WriteSettings(n.settings))
	}
	signersProxy := s.proxyFor(len(s.nodes), toSigner)
	for signer, fronts := range signers {
		for _, n := range fronts {
			signer.settings.Signer.Nodes = append(signer.settings.Signer.Nodes, s.signerID(n)+"@"+s.relay(signersProxy, n.settings.Signer.Listen))
		}
		s.must(signer.home.WriteSettings(signer.settings))
		s.Cleanup(func() {
			s.kill(home.SignerPart, signer)
			s.requireUnslashable(signer)
			harness.ShowIfFailed(s.T, signer.home.LogFile(home.SignerPart))
		})
		s.start(home.SignerPart, signer)
	}
	s.startAll()
	s.arm()
	s.awaitFinality(s.nodes...)
}

func (s *site) signerID(n *node) string {
	printed, err := exec.Command(harness.Program(), "signer", "id", "--home", string(n.home)).Output()
	s.must(err)
	return strings.TrimSpace(string(printed))
}

func (s *site) listen() net.Listener {
	socket, err := net.Listen("tcp", harness.FreePort())
	s.must(err)
	context.AfterFunc(s.Context(), func() { _ = socket.Close() })
	return socket
}

func (s *site) proxyFor(node int, layer link.Layer) (address string) {
	socket := s.listen()
	go func() { _ = s.links.Serve(s.Context(), socket, node, layer) }()
	return socket.Addr().String()
}

// relay returns an address that leads to another through a proxy.
func (s *site) relay(through, to string) (address string) {
	socket := s.listen()
	dialer, err := proxy.SOCKS5("tcp", through, nil, nil)
	s.must(err)
	go func() {
		for near, err := socket.Accept(); err == nil; near, err = socket.Accept() {
			go func() {
				defer near.Close()
				if far, err := dialer.Dial("tcp", to); err == nil {
					go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
					_, _ = io.Copy(near, far)
				}
			}()
		}
	}()
	return socket.Addr().String()
}

// keepPaying offers transfers to every node, so that the two nodes' blocks for one turn would differ.
func (s *site) keepPaying() {
	payments, err := client.New(client.Config{URLs: []string{s.nodes[0].URL}, TrustNodes: true})
	s.must(err)
	var paying sync.WaitGroup
	s.Cleanup(paying.Wait)
	for _, n := range s.nodes {
		paying.Go(func() {
			for ctx := s.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if transfer, err := payments.Sign(ctx, s.payer, client.Order{Payee: payee, Amount: 1}); err == nil {
					if _, err := n.Submit(ctx, transfer, 0); err == nil {
						s.paid.Add(1)
					}
				}
			}
		})
	}
}

// ask is empty if the process does not answer.
func (s *site) ask(n *node, path string) []byte {
	response, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.settings.Consensus.AdminListen + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (s *site) isServed(n *node) bool {
	_, address, _ := strings.Cut(s.signer.settings.Signer.Nodes[slices.Index(s.fronts, n)], "@")
	return strings.Contains(string(s.ask(s.signer, "/metrics")), fmt.Sprintf("larchmont_signer_node_served{node=%q} 1", address))
}

func (s *site) slotsVoted(n *node) uint64 {
	var validator admin.Validator
	if json.Unmarshal(s.ask(n, "/v1/validators/"+s.signer.keys[0].PublicKey().String()), &validator) != nil || validator.Score == nil {
		return 0
	}
	return validator.Score.SlotsVoted
}

// awaitVotes waits until a notarize has been signed, and a node has then heard the keys vote in a new slot.
func (s *site) awaitVotes(witness *node) {
	signed := s.signatures(s.signer, "notarize")
	s.await("a notarize is signed", func(n *node) bool { return s.signatures(n, "notarize") > signed }, s.signer)
	least := ^uint64(0)
	s.await("the keys' votes are heard", func(n *node) bool {
		voted := s.slotsVoted(n)
		if voted > 0 || least == ^uint64(0) {
			least = min(least, max(voted, 1))
		}
		return voted > least
	}, witness)
}

// awaitWhole returns once both nodes could finalize, and the network does.
func (s *site) awaitWhole() (served, standby *node) {
	s.await("it could finalize", func(n *node) bool {
		now, err := n.Handoff(s.Context())
		if err != nil || now.Consensus == nil {
			return false
		}
		if slices.ContainsFunc(now.Consensus.KeyFaults, func(f rest.KeyFault) bool { return f.Fault == rest.KeySilent }) {
			s.Fatalf("the signer took its own votes for a twin's: %v", now.Consensus.KeyFaults)
		}
		return now.Consensus.ActiveKeys > 0 && strings.Contains(string(s.ask(n, "/metrics")), "larchmont_beacon_voting 1")
	}, s.fronts...)
	s.awaitFinality(s.nodes...)
	if s.isServed(s.fronts[0]) {
		return s.fronts[0], s.fronts[1]
	}
	return s.fronts[1], s.fronts[0]
}

// A fault strikes the served node or the signer, and returns its own end.
type fault struct {
	name   string
	strike func(served *node) (mend func())
	// ofSigner says that the signer starts again, and may then serve either node.
	ofSigner bool
}

func (s *site) faults() []fault {
	killPart := func(part home.Part) func(*node) func() {
		return func(n *node) func() {
			s.kill(part, n)
			return func() { s.start(part, n) }
		}
	}
	cut := func(layers link.Layer, inward, outward bool) func(*node) func() {
		return func(n *node) func() {
			rule := &link.Rule{Targets: map[int]bool{}, Layers: layers, OneWay: inward != outward}
			for i := range len(s.nodes) + 1 {
				rule.Targets[i] = (i == slices.Index(s.nodes, n)) == inward
			}
			return s.links.Impose(rule)
		}
	}
	restartSigner := func(meanwhile func(served *node) (mend func())) func(*node) func() {
		return func(n *node) func() {
			s.kill(home.SignerPart, s.signer)
			defer s.start(home.SignerPart, s.signer)
			return meanwhile(n)
		}
	}
	pause := func(n *node) func() {
		s.signalBoth(syscall.SIGSTOP, n)
		return func() { s.signalBoth(syscall.SIGCONT, n) }
	}
	oldRecord, err := os.ReadFile(s.signer.home.SigningRecord())
	s.must(err)
	all := []fault{
		{name: "kill", strike: killPart(home.ConsensusPart)},
		{name: "pause", strike: pause},
		{name: "cut from all", strike: cut(toPeers|toSigner, true, true)},
		{name: "one-way cut, to peers", strike: cut(toPeers, false, true)},
		{name: "signer killed, old record", ofSigner: true, strike: restartSigner(func(*node) func() {
			s.must(os.WriteFile(s.signer.home.SigningRecord(), oldRecord, 0o600))
			return func() {}
		})},
		{name: "one-way cut, from the signer", strike: cut(toSigner, true, false)},
		{name: "kill the engine", strike: killPart(home.EnginePart)},
		{name: "signer killed, node paused", ofSigner: true, strike: restartSigner(pause)},
		{name: "one-way cut, from peers", strike: cut(toPeers, true, false)},
		{name: "one-way cut, to the signer", strike: cut(toSigner, false, true)},
		{name: "cut from peers", strike: cut(toPeers, true, true)},
	}
	// Keys with no record sit out a stalled round until their operator adopts them, so the others must be a quorum.
	if len(s.signer.keys) <= 2 {
		all = append(all, fault{name: "signer killed, no record", ofSigner: true, strike: restartSigner(func(*node) func() {
			s.must(os.RemoveAll(s.signer.home.SigningDir()))
			return func() {}
		})})
	}
	return all
}

// The times are logged for the journal, and held to a limit only if -resume-max gives one.
func TestASignerMovesToItsStandbyAndSignsNothingSlashable(t *testing.T) {
	t.Parallel()
	for i := range *failoverSites {
		validators := 2 + i%2 // With 3 of 7, the network stalls without the signer.
		t.Run(fmt.Sprint(validators, " validators"), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, network.DefaultRules(), validators)
			s.awaitVotes(s.fronts[0])
			faults, began := s.faults(), time.Now()
			for try := range *failovers {
				served, standby := s.awaitWhole()
				time.Sleep(rand.N(2 * time.Second)) // A fault may fall anywhere in a slot.
				f := faults[(i**failovers+try)%len(faults)]
				struck, mend := time.Now(), f.strike(served)
				if !f.ofSigner {
					s.await("the standby is served", s.isServed, standby)
				}
				moved := time.Since(struck)
				s.awaitVotes(standby)
				took := time.Since(struck)
				t.Logf("%s: moved in %.1f s, heard in %.1f s", f.name, moved.Seconds(), took.Seconds())
				if took > *resumeMax && !f.ofSigner {
					t.Errorf("%s: votes resumed only after %v", f.name, took)
				}
				mend()
			}
			s.awaitWhole()
			t.Logf("%d blocks were signed, and %.0f transfers taken a second", s.signatures(s.signer, "block"),
				float64(s.paid.Load())/time.Since(began).Seconds())
			if s.slashed([]*node{s.nodes[0], s.signer}) > 0 || s.signatures(s.signer, "block") == 0 || s.paid.Load() == 0 {
				t.Error("a key is slashed, or no block was signed under load")
			}
			for _, n := range s.fronts {
				for _, path := range []string{n.home.ValidatorDir(), n.home.SigningRecord()} {
					if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
						t.Errorf("a node with a signer has %s", path)
					}
				}
			}
		})
	}
}

// Nothing is final without the signer's keys, so each new era shows that it has taken the last one's proof.
func TestASignerFollowsTheErasIntoNewRulesAndFromTheFirstAgain(t *testing.T) {
	t.Parallel()
	rules := network.DefaultRules()
	rules.FirstVersion, rules.EpochSlots, rules.EraSlots, rules.NoticeSlots = ledger.NewestVersion.Number()-1, 1, 6, 6
	s := newSite(t, rules, 3)
	s.await("the rules have changed", func(n *node) bool { return s.versions(n).InForce == ledger.NewestVersion.Number() }, s.nodes...)
	s.kill(home.SignerPart, s.signer)
	s.must(os.Remove(s.signer.home.SignerEraFile()))
	s.start(home.SignerPart, s.signer)
	served, standby := s.awaitWhole()
	s.kill(home.ConsensusPart, served)
	s.awaitVotes(standby)
	s.awaitFinality(s.nodes[0], standby)
}

func TestAKeyIsExportedFromARunningSignerAndImportedAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, network.DefaultRules(), 2)
	s.awaitVotes(s.fronts[0])
	holds := func(keys int) func(*node) bool {
		return func(n *node) bool {
			now, err := n.Handoff(s.Context())
			return err == nil && now.Consensus != nil && now.Consensus.ActiveKeys == keys
		}
	}
	move := operator.Move{Home: s.signer.home, File: filepath.Join(t.TempDir(), "keys"), Password: "x", Cost: keystore.Cheap}
	_, err := move.Export(t.Context(), nil)
	s.must(err)
	signed := s.signatures(s.signer, "notarize")
	s.await("it has no keys", holds(0), s.fronts...)
	if s.awaitFinality(s.nodes...); s.signatures(s.signer, "notarize") != signed {
		t.Error("it signed after the export had returned")
	}
	_, err = move.Import()
	s.must(err)
	s.await("it has the keys again", holds(2), s.fronts...)
	s.awaitVotes(s.fronts[0])
}
