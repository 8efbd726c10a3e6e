//go:build e2e

package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

var (
	twinTries   = flag.Int("twin-tries", 4, "how many twins to start, four at a time")
	twinProgram = flag.String("twin-program", "", "a larchmont for the twin test to run, such as one that does not listen")
	restarts    = flag.Int("restarts", 1, "how many times to restart a validator, and to change its keys")
)

// stakedCluster has the default slots, since a start's waits are partly in seconds. Each of its four nodes has
// a quarter of the stake, and transfers flow, so that two blocks for one turn would differ.
func stakedCluster(t *testing.T, program string) *cluster {
	c := newCluster(t, network.DefaultRules(), 2, 2, 2, 2)
	for _, n := range c.nodes {
		n.program = program
	}
	c.startAll()
	c.arm()
	c.awaitFinality(c.nodes...)
	payments, err := client.New(client.Config{URLs: []string{c.nodes[0].URL}, TrustNodes: true})
	c.must(err)
	urls := slices.Clone(c.nodes)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(40 * time.Millisecond) {
			if transfer, err := payments.Sign(t.Context(), c.payer, client.Order{Payee: payee, Amount: 1}); err == nil {
				_, _ = urls[rand.IntN(len(urls))].Submit(t.Context(), transfer, 0) // Any that are taken will do.
			}
		}
	}()
	return c
}

func TestAKeyStartedOnASecondNodeFallsSilentThereAndIsNotSlashed(t *testing.T) {
	t.Parallel()
	c := stakedCluster(t, *twinProgram)
	originals := slices.Clone(c.nodes)
	ways := []func(*node) *node{c.copyHome, c.importKey, c.copyHomeAndAddress, c.copyHomeWithoutChain}
	for tried := 0; tried < *twinTries; tried += len(originals) {
		var twins []*node
		for i, original := range originals[:min(len(originals), *twinTries-tried)] {
			twins = append(twins, ways[(tried/len(originals)+i)%len(ways)](original))
		}
		time.Sleep(rand.N(2 * time.Second)) // A start may fall anywhere in a slot.
		for _, part := range home.Parts() {
			c.start(part, twins...)
		}
		took := c.await("the twin is silent, or a key is slashed", func(n *node) bool {
			return c.hasFault(n, rest.KeySilent) || c.slashed(originals) > 0
		}, twins...)
		c.awaitFinality(originals...)
		if slashed := c.slashed(originals); slashed > 0 {
			t.Fatalf("a key was slashed %v after the twins started", took)
		}
		for i, twin := range twins {
			if signed := c.signatures(twin, "notarize") + c.signatures(twin, "finalize") + c.signatures(twin, "block"); signed > 0 {
				t.Errorf("twin %d signed %d times before it fell silent", tried+i, signed)
			}
		}
		for _, n := range originals {
			before := c.signatures(n, "notarize")
			c.await("the older node goes on", func(n *node) bool { return c.signatures(n, "notarize") > before }, n)
		}
		c.switchOff(twins...)
		t.Logf("%d twins have fallen silent; the last four within %v", tried+len(twins), took)
	}
}

func (c *cluster) hasFault(n *node, fault string) bool {
	now, err := n.Handoff(c.Context())
	return err == nil && now.Consensus != nil &&
		slices.ContainsFunc(now.Consensus.KeyFaults, func(f rest.KeyFault) bool { return f.Fault == fault })
}

// slashed counts the keys of these nodes that the first of them knows to be slashed.
func (c *cluster) slashed(nodes []*node) (count int) {
	for _, n := range nodes {
		for _, key := range n.keys {
			url := fmt.Sprintf("http://%s/v1/validators/%s", nodes[0].settings.Consensus.AdminListen, key.PublicKey())
			request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, url, nil)
			c.must(err)
			response, err := http.DefaultClient.Do(request)
			c.must(err)
			var validator struct{ Slashed bool }
			c.must(errors.Join(json.NewDecoder(response.Body).Decode(&validator), response.Body.Close()))
			if validator.Slashed {
				count++
			}
		}
	}
	return count
}

func (c *cluster) newSpare(like *node) *node {
	n := c.newNode(c.TempDir())
	n.program = like.program
	c.must(home.WriteNetwork(n.home.NetworkFile(), c.file))
	return n
}

// copyHome is a snapshot of a running node's disk, started on other ports. Only its logs are left behind.
func (c *cluster) copyHome(original *node) *node {
	twin := c.newSpare(original)
	c.signalBoth(syscall.SIGSTOP, original)
	defer c.signalBoth(syscall.SIGCONT, original)
	time.Sleep(50 * time.Millisecond)
	c.must(fs.WalkDir(os.DirFS(string(original.home)), ".", func(path string, entry fs.DirEntry, err error) error {
		isLog := filepath.Ext(path) == ".log" && filepath.Dir(path) == "."
		if err != nil || !entry.Type().IsRegular() || isLog || path == "node.toml" {
			return err
		}
		content, err := os.ReadFile(filepath.Join(string(original.home), path))
		to := filepath.Join(string(twin.home), path)
		return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, content, 0o600))
	}))
	return twin
}

// copyHomeAndAddress leaves the twin nothing to put in a host record that the original has not.
func (c *cluster) copyHomeAndAddress(original *node) *node {
	twin := c.copyHome(original)
	twin.settings.Consensus.P2P.Advertise = original.settings.Consensus.P2P.Listen
	c.must(twin.home.WriteSettings(twin.settings))
	return twin
}

func (c *cluster) copyHomeWithoutChain(original *node) *node {
	twin := c.copyHome(original)
	c.must(twin.home.RemoveChain(home.Parts()...))
	return twin
}

// importKey exports one key from a backup of the original's home, which leaves the original running with it.
func (c *cluster) importKey(original *node) *node {
	backup, twin := c.newSpare(original), c.newSpare(original)
	c.giveKeys(backup, original.keys)
	move := operator.Move{Home: backup.home, File: filepath.Join(c.TempDir(), "keys"), Password: "x", Cost: keystore.Cheap}
	_, err := move.Export(c.Context(), []bls.PublicKey{original.keys[0].PublicKey()})
	c.must(err)
	move.Home = twin.home
	_, err = move.Import()
	c.must(err)
	return twin
}

// The times are logged for the journal. Tests do not assert on speed.
func TestAValidatorThatRestartsOrChangesItsKeysDoesNotTakeItselfForATwin(t *testing.T) {
	t.Parallel()
	c := stakedCluster(t, *twinProgram)
	n := c.nodes[3]
	password, err := n.home.Password()
	c.must(errors.Join(err, os.RemoveAll(n.home.ValidatorDir())))
	c.must(keystore.Save(n.home.ValidatorDir(), n.keys, password, keystore.Standard))
	notarizes := func(began time.Time, nodes ...*node) time.Duration {
		for _, n := range nodes {
			before := c.signatures(n, "notarize")
			c.await("it notarizes", func(n *node) bool { return c.signatures(n, "notarize") > before }, n)
		}
		return time.Since(began).Round(10 * time.Millisecond)
	}
	for try := range *restarts {
		time.Sleep(rand.N(2 * time.Second))
		c.kill(home.ConsensusPart, n)
		if try%2 == 0 {
			c.must(os.RemoveAll(n.home.DataDir(home.ConsensusPart)))
		}
		c.start(home.ConsensusPart, n)
		restart := notarizes(time.Now(), n)

		time.Sleep(rand.N(2 * time.Second))
		c.must(keystore.Save(n.home.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, password, keystore.Standard))
		changed, starts := time.Now(), c.starts(n)
		c.await("it rejoins", func(n *node) bool { return c.starts(n) > starts }, n)
		change := notarizes(changed, n)

		c.kill(home.ConsensusPart, c.nodes...)
		c.must(os.RemoveAll(n.home.ValidatorDir()))
		c.must(keystore.Save(n.home.ValidatorDir(), n.keys, password, keystore.Standard))
		c.start(home.ConsensusPart, c.nodes...)
		t.Logf("notarizing %v after a restart, and %v after a new key; final %v after a blackout",
			restart, change, c.awaitFinality(c.nodes...))
		notarizes(time.Now(), n)
	}
	if c.hasFault(n, rest.KeySilent) || c.slashed(c.nodes) > 0 {
		t.Error("a key is silent or slashed")
	}
}

func (c *cluster) starts(n *node) int {
	log, err := os.ReadFile(n.home.LogFile(home.ConsensusPart))
	c.must(err)
	return bytes.Count(log, []byte("opened the beacon chain"))
}
