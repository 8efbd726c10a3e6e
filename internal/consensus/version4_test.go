//go:build slow

package consensus_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// haltsOnlyUnderVersion3 plays a story under both versions. docs/limits.md lists the halts that waivers end.
func haltsOnlyUnderVersion3(t *testing.T, size int, play func(*testing.T, *cluster) (halted bool)) {
	for _, version := range []ledger.Version{ledger.Version3, ledger.NewestVersion} {
		t.Run(version.String(), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				if halted := play(t, newClusterUnder(t, version, size)); halted == version.HasWaivers() {
					t.Errorf("finality has halted: %t", halted)
				}
			})
		})
	}
}

// adminOf gives a process an admin port before it starts, and returns a way to call that.
func (c *cluster) adminOf(config *consensus.Config) (call func(path string, body, answer any) (status int)) {
	machine := sockets.OrSystem(p2ptest.Sockets())
	listener, err := machine.Listen(c.Context(), "tcp", "127.0.0.1:0")
	c.must(err)
	address := listener.Addr().String()
	c.must(listener.Close())
	config.Settings.Consensus.AdminListen = address
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: machine.DialContext}}
	return func(path string, body, answer any) int {
		method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == nil]
		request, err := http.NewRequestWithContext(c.Context(), method, "http://"+address+path, bytes.NewReader(must(json.Marshal(body))))
		c.must(err)
		response, err := client.Do(request)
		c.must(err)
		if answer != nil {
			c.must(json.NewDecoder(response.Body).Decode(answer))
		}
		c.must(response.Body.Close())
		return response.StatusCode
	}
}

func TestUnderVersion4ALoneOffenderIsReportedAndOnlyAForkIsSlashed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 6)
		call := c.adminOf(&c.nodes[0].config)
		c.nodes[5].config.WrapOutbox = func(inner consensus.Outbox) consensus.Outbox { return equivocator{inner} }
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		status := func(i int) (record admin.Validator) {
			call("/v1/validators/"+c.file.Beacon().Validators[i].Key.String(), nil, &record)
			return record
		}
		p2ptest.Await(t, "the cheat is reported", func() bool { return status(5).SignedTwice })
		accuse := func(groups ...[]int) (status int) {
			var evidence admin.Evidence
			for block, signers := range groups {
				statement := beacon.Statement{Kind: beacon.Finalize, Block: wire.Hash{1, byte(block)}}
				var secrets []*bls.SecretKey
				for _, i := range signers {
					secrets = append(secrets, bls.KeyFromSeed([32]byte{byte(i)}))
				}
				root := statement.Root(beacon.NewID(c.file.ChainID(), c.file.Beacon()))
				evidence.Votes = append(evidence.Votes, beacon.Vote{
					Statement: statement, Signers: beacon.NewBitmap(6, signers...), Signature: bls.SumSecretKeys(secrets).Sign(root[:]),
				})
			}
			return call("/v1/evidence", evidence, nil)
		}
		if lone, fork := accuse([]int{0, 1, 2, 3}, []int{3, 4, 5}), accuse([]int{0, 1, 2, 3}, []int{2, 3, 4, 5}); lone != 409 || fork != 202 {
			t.Fatalf("one certificate: %d, two: %d", lone, fork)
		}
		p2ptest.Await(t, "the slashing is final", func() bool { return status(2).Slashed })
		for i := range c.nodes {
			if v, forked := status(i), i == 2 || i == 3; v.Slashed != forked || (v.Forfeit == v.Stake) != forked || v.SignedTwice != (forked || i == 5) {
				t.Errorf("validator %d: %+v", i, v)
			}
		}
	})
}

// In the second case the other two may have finalized a block alone.
func TestFinalityWaitsForOperatorsIfOnlyAThirdHasItsRecords(t *testing.T) {
	for kept, waits := range map[int]bool{2: false, 1: true} {
		t.Run(strconv.Itoa(kept), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, kept+2)
				lost := c.nodes[kept:]
				call := c.adminOf(&lost[0].config)
				c.start(c.nodes...)
				c.awaitSettling(c.nodes...)
				c.cutPower(lost...)
				for _, n := range lost {
					c.must(os.RemoveAll(n.config.Home.SigningDir()))
				}
				time.Sleep(10 * time.Second)
				before := c.nodes[0].State().Finalized.Height
				c.start(lost...)
				var adoption admin.Adoption
				for range 96 {
					time.Sleep(time.Second)
					if call("/v1/adoption", nil, &adoption); !waits && adoption.Refusal == "" {
						t.Fatal("its key may be adopted, though waivers will do")
					}
				}
				if halted := c.nodes[0].State().Finalized.Height == before; halted != waits || waits && adoption.Refusal != "" {
					t.Errorf("with %d records, finality has halted: %t, and adoption is refused: %q", kept, halted, adoption.Refusal)
				}
			})
		})
	}
}

// The quorum needs both signers. The first has its record, and must waive the round for the second to join it.
func TestASignerWaivesARoundAndASignerWithNoRecordJoinsIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		kept, lost := c.nodes[0].config, c.nodes[1].config
		witness := c.front(&kept)
		c.startSigner(kept)
		time.Sleep(time.Second) // The node starts again for its signer, on another port.
		c.front(&lost)
		call := c.adminOf(&lost)
		stop := c.startSigner(lost)
		c.awaitSettling(witness)
		stop()
		c.must(os.RemoveAll(lost.Home.SigningDir()))
		time.Sleep(10 * time.Second)
		before := witness.State().Finalized.Height
		c.startSigner(lost)
		time.Sleep(10 * time.Second)
		var adoption admin.Adoption
		if call("/v1/adoption", nil, &adoption); !strings.Contains(adoption.Refusal, "by themselves") {
			t.Errorf("adoption is refused with %q", adoption.Refusal)
		}
		if time.Sleep(50 * time.Second); witness.State().Finalized.Height == before {
			t.Error("nothing became final")
		}
	})
}

// Half of the stake dies, and each of its keys is restored on two machines at once. Two such copies that both voted could fork the chain.
func TestOnlyOneOfTwoCopiesThatStartTogetherJoinsAStall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[2:]...)
		copies := []*node{c.restoreKey(2), c.restoreKey(2), c.restoreKey(3), c.restoreKey(3)}
		time.Sleep(20 * time.Second)
		before := c.nodes[0].State().Finalized.Height
		c.start(copies...)
		if time.Sleep(50 * time.Second); c.nodes[0].State().Finalized.Height == before {
			t.Error("nothing became final")
		}
		for i := 0; i < len(copies); i += 2 {
			if c.signedSlashable(copies[i].config.Home) && c.signedSlashable(copies[i+1].config.Home) {
				t.Error("both copies of a key voted")
			}
		}
	})
}

// Each has a record that covers the key, as on two images of one disk, so nothing holds either back.
func TestUnderVersion4CopiesThatStartTogetherWithRecordsAreNotSlashedAndOneGoesOn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		call, key := c.adminOf(&c.nodes[0].config), c.file.Beacon().Validators[3].Key
		copies := []*node{c.nodes[3], c.restoreKey(3)}
		c.must(signing.Begin(copies[1].config.Home, []bls.PublicKey{key}))
		c.start(c.nodes...)
		time.Sleep(60 * time.Second)
		c.cutPower(c.nodes[2]) // The rest finalize only with that key.
		for range 3 {
			c.awaitSettling(c.nodes[0])
		}
		var record admin.Validator
		silent := func(n *node) bool { return len(n.State().Report.KeyFaults) > 0 }
		if call("/v1/validators/"+key.String(), nil, &record); record.Slashed || silent(copies[0]) == silent(copies[1]) {
			t.Errorf("the key is %+v, and its copies are silent: %t, %t", record, silent(copies[0]), silent(copies[1]))
		}
	})
}

// restoreKey adds a node with a new home, which has another's key from a backup.
func (c *cluster) restoreKey(i byte) *node {
	n := &node{Engine: consensustest.NewEngine(engineapi.Configuration{}, terminal), disk: vfs.NewCrashableMem(), config: c.nodes[i].config}
	n.config.Home, n.config.OnNetwork = home.Home(c.TempDir()), n.host.Store
	n.config.WrapEngine = func(engineapi.Engine) engineapi.Engine { return n.Engine }
	password, err := n.config.Home.Password()
	c.must(errors.Join(err, os.MkdirAll(filepath.Dir(n.config.Home.ConsensusSocket()), 0o700)))
	c.must(keystore.Save(n.config.Home.ValidatorDir(), []*bls.SecretKey{bls.KeyFromSeed([32]byte{i})}, password, keystore.Cheap))
	c.configure(*c.file.Handoff, n)
	c.nodes = append(c.nodes, n)
	return n
}
