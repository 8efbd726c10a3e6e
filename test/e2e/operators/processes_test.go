//go:build e2e

package operators

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

// pids lists each process that the node has started for a part.
func (w *network) pids(n *node, part home.Part) (pids []int) {
	for _, match := range regexp.MustCompile(`msg=started .*child=`+string(part)+` pid=(\d+)`).FindAllStringSubmatch(w.read(n.log()), -1) {
		pid, _ := strconv.Atoi(match[1])
		pids = append(pids, pid)
	}
	return pids
}

func TestNodeRestartsADeadPartAtTheSameURLAndEndsBothOnSIGTERM(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5)
	w.upgradeAll()
	n := w.nodes[1]
	for _, part := range home.Parts() {
		other := map[home.Part]home.Part{home.EnginePart: home.ConsensusPart, home.ConsensusPart: home.EnginePart}[part]
		starts := len(w.pids(n, other))
		w.must(syscall.Kill(w.pids(n, part)[0], syscall.SIGKILL))
		w.await("the part is started again", func() bool { return len(w.pids(n, part)) == 2 })
		restartedMs := uint64(time.Now().UnixMilli())
		w.awaitEach("is whole again", func(h rest.Handoff) bool {
			return !h.Sync.Syncing && h.Consensus != nil && h.Consensus.ReportedAtMs > restartedMs
		}, n)
		if len(w.pids(n, other)) != starts {
			t.Errorf("the %s's death took the %s with it", part, other)
		}
	}

	w.stop(n.supervisor, syscall.SIGTERM)
	for _, part := range home.Parts() {
		if pids := w.pids(n, part); len(pids) != 2 || alive(pids[1]) {
			t.Errorf("the %s outlived the node: %v", part, pids)
		}
	}
	if !strings.Contains(w.read(n.log()), "engine stopped") {
		t.Error("the engine was not let close its store")
	}
}

func TestAMistakeAtStartEndsTheNodeWithItsRemedy(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5)
	w.awaitServing(w.nodes...)
	running, stopped := w.nodes[0], w.nodes[1]
	w.stop(stopped.supervisor, syscall.SIGTERM)

	for _, command := range []string{"node", "engine", "consensus"} {
		w.refused("is in use by another", "%s --home %s", command, running.home)
		w.refused("no home at", "%s --home nowhere", command)
	}
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	defer taken.Close()
	for _, flag := range []string{"api.listen", "engine.p2p.listen", "consensus.admin-listen"} {
		w.refused("in use", "node --home %s --%s %s", stopped.home, flag, taken.Addr())
	}

	w.run("network init --out other.json --account %s=1", w.owner)
	w.refused("is for chain", "network install other.json --home %s", running.home)
	path := home.Home(stopped.home).NetworkFile()
	for why, text := range map[string]string{"not a network file": `{"genesis": {`, "is for chain": w.read(w.path("other.json"))} {
		w.must(os.WriteFile(path, []byte(text), 0o600))
		w.refused(why, "node --home %s", stopped.home)
	}

	// None of it has changed anything.
	w.must(os.Rename(w.path("network.json"), path))
	w.start(stopped)
	w.awaitServing(w.nodes...)
}

func (s shell) startDevnet(flags ...string) (child *exec.Cmd, manifest devnet.Manifest) {
	child = s.daemon(s.path("devnet.log"), append([]string{"devnet", "--dir", s.path("devnet")}, flags...)...)
	s.await("devnet.json is written", func() bool {
		text, err := os.ReadFile(s.path("devnet", "devnet.json"))
		if err == nil {
			s.must(json.Unmarshal(text, &manifest))
		}
		return err == nil
	})
	return child, manifest
}

func TestDevnetKeepsItsContract(t *testing.T) {
	s := newShell(t)
	child, manifest := s.startDevnet("--nodes=5", "--legacy=1", "--validators=10", "--handoff-after=10s", "--json")
	if len(manifest.Nodes) != 5 || len(manifest.Accounts) < 20 {
		t.Fatalf("%+v", manifest)
	}
	var pids []int
	for i, n := range manifest.Nodes {
		status, err := client.Node{URL: n.URL}.Status(t.Context())
		s.must(err)
		legacy := n.Rules == rest.RulesLegacy
		if status.ChainID != manifest.ChainID || status.Rules != n.Rules || status.Syncing || legacy != (i == 4) || legacy != (n.ConsensusPID == nil) || n.Validators != []int{3, 3, 2, 2, 0}[i] {
			t.Errorf("%+v answers %+v", n, status)
		}
		if pids = append(pids, n.EnginePID); !legacy {
			pids = append(pids, *n.ConsensusPID)
		}
	}
	for _, account := range manifest.Accounts {
		opening, err := client.Node{URL: manifest.Nodes[0].URL}.Account(t.Context(), account.Address, rest.ViewHead)
		if err != nil || opening.Balance < openingBalance || client.KeyFromSeed([32]byte(account.Seed)).Address() != account.Address {
			t.Errorf("%+v has %+v (%v)", account, opening, err)
		}
	}

	victim := manifest.Nodes[3]
	s.must(syscall.Kill(victim.EnginePID, syscall.SIGKILL))
	s.await("the story is told", func() bool { return strings.Contains(s.read(s.path("devnet.log")), "keeps running") })
	story := s.read(s.path("devnet.log"))
	if _, err := (client.Node{URL: victim.URL}).Status(t.Context()); err == nil || !alive(*victim.ConsensusPID) || !strings.Contains(story, "The engine of node-3 has ended") {
		t.Error("a killed engine should stay dead, alone, and be reported")
	}
	if line, _ := json.Marshal(manifest); !strings.Contains(story, string(line)+"\n") {
		t.Error("--json did not print the manifest")
	}
	if paid := s.run("%s", regexp.MustCompile(`pay --network.*`).FindString(story)); !strings.HasPrefix(paid, "finalized") {
		t.Errorf("the command to paste said %q", paid)
	}

	s.stop(child, os.Interrupt)
	for _, pid := range pids {
		if alive(pid) {
			t.Errorf("process %d outlived the devnet", pid)
		}
	}
}
