//go:build slow

package consensus_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// doubleBlocks counts the turns for which a node's log has two different blocks.
func (c *cluster) doubleBlocks(n *node) (doubles int) {
	text, err := os.ReadFile(n.config.Home.SignatureLog())
	c.must(err)
	blocks := map[[2]uint64]string{}
	for encoded := range bytes.Lines(text) {
		var line struct {
			Kind, Block string
			Slot        uint64
			Turn        uint64 `json:"turn_in_slot"`
		}
		if c.must(json.Unmarshal(encoded, &line)); line.Kind != "block" {
			continue
		}
		turn := [2]uint64{line.Slot, line.Turn}
		if first, found := blocks[turn]; found && first != line.Block {
			doubles++
		}
		blocks[turn] = line.Block
	}
	return doubles
}

// Whole consensus processes, with real signatures and homes. Two of four are online, and make a stalled round's block. Both are
// started again on a backup of their chain data from before that, with clocks that are right, or as old as the backup.
func TestProcessesOnOldDisksAndOneSlowClockSignNoSecondBlock(t *testing.T) {
	const age = 120 * slotMs * time.Millisecond
	for name, slowBy := range map[string]time.Duration{"control": 0, "slow": age} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 4)
				c.start(c.nodes...)
				c.awaitSettling(c.nodes...)
				engines := func(down bool) {
					for _, n := range c.nodes {
						n.Change(func(s *engineState) { s.Down = down })
					}
				}
				engines(true) // Nobody proposes in a round that has a block.
				time.Sleep(10 * time.Second)
				c.cutPower(c.nodes[2:]...)
				time.Sleep(20 * time.Second)
				online := c.nodes[:2]
				backups := []*vfs.MemFS{online[0].disk.CrashClone(vfs.CrashCloneCfg{}), online[1].disk.CrashClone(vfs.CrashCloneCfg{})}
				blocks := func() (count int) {
					for _, n := range online {
						text, err := os.ReadFile(n.config.Home.SignatureLog())
						c.must(err)
						count += bytes.Count(text, []byte(`"kind":"block"`))
					}
					return count
				}
				backedUp := blocks()
				engines(false)
				time.Sleep(age)
				if c.cutPower(online...); blocks() == backedUp {
					t.Fatal("the backups lack no block, so this shows nothing")
				}
				for i, n := range online {
					n.Change(func(s *engineState) { s.Pool = []ledger.Transfer{{Amount: 1}} }) // So a second block would differ.
					n.disk, n.config.Clock = backups[i], clock.Skewed(func() time.Duration { return -slowBy })
				}
				c.start(online...)
				time.Sleep(age)
				c.cutPower(online...)
				for i, n := range online {
					if doubles := c.doubleBlocks(n); doubles > 0 {
						t.Errorf("node %d signed two blocks in each of %d turns", i, doubles)
					}
					n.config.Clock = nil
				}
				c.start(c.nodes[:3]...)
				c.awaitSettling(c.nodes[:3]...)
			})
		})
	}
}

// Both nodes are needed for a quorum, so the round stalls when either loses all of its home but a backup of keys/.
func TestKeysFromABackupWaitInAStallUntilTheyAreAdopted(t *testing.T) {
	for name, loss := range map[string]struct {
		nodes int
		path  func(home.Home) string
	}{"one node": {1, home.Home.SigningDir}, "both nodes": {2, home.Home.SigningDir}, "the record alone": {1, home.Home.SigningRecord}} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newClusterUnder(t, ledger.Version3, 2)
				lost := c.nodes[2-loss.nodes:]
				c.start(c.nodes...)
				c.awaitSettling(c.nodes...)
				c.cutPower(lost...)
				c.nodes[1].disk = vfs.NewCrashableMem()
				for _, n := range lost {
					c.must(os.RemoveAll(loss.path(n.config.Home)))
				}
				c.start(lost...)
				c.await("it asks for its operator", func(s engineState) bool {
					return len(s.Report.KeyFaults) == 1 && strings.Contains(s.Report.KeyFaults[0].Remedy, "validator adopt")
				}, lost...)

				c.cutPower(lost...)
				for _, n := range lost {
					keys, err := keystore.List(n.config.Home.ValidatorDir())
					c.must(err)
					c.must(signing.Begin(n.config.Home, keys))
				}
				c.start(lost...)
				c.awaitSettling(c.nodes...)
			})
		})
	}
}

func TestOnlyUnderVersion3FinalityWaitsForOperatorsIfHalfHasLostItsRecords(t *testing.T) {
	haltsOnlyUnderVersion3(t, 2, func(t *testing.T, c *cluster) (halted bool) {
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[1])
		c.must(os.RemoveAll(c.nodes[1].config.Home.SigningDir()))
		time.Sleep(10 * time.Second)
		before := c.nodes[0].State().Finalized.Height
		c.start(c.nodes[1])
		time.Sleep(96 * time.Second)
		return c.nodes[0].State().Finalized.Height == before
	})
}

// One machine of three is dead, and its key is restored beside another's. That key is silent while the last machine is off.
// Once that is back, two thirds of the stake have their records and are online, and need no operator.
func TestAKeyFromABackupSilencesNoRecordedOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		heir, secret := c.nodes[0], bls.KeyFromSeed([32]byte{2})
		c.cutPower(c.nodes...)
		password, err := heir.config.Home.Password()
		c.must(err)
		elsewhere := home.Home(t.TempDir())
		c.must(signing.SaveNew(elsewhere, []*bls.SecretKey{secret}, password, keystore.Cheap))
		c.must(os.CopyFS(heir.config.Home.ValidatorDir(), os.DirFS(elsewhere.ValidatorDir())))
		files, err := filepath.Glob(filepath.Join(heir.config.Home.ValidatorDir(), "*"))
		for _, file := range files {
			err = errors.Join(err, os.Chmod(file, 0o600))
		}
		c.must(err)
		c.start(heir)
		c.await("its operator is told to adopt once all are back", func(s engineState) bool {
			return len(s.Report.KeyFaults) == 1 && strings.Contains(s.Report.KeyFaults[0].Remedy, "all that can return have, run `larchmont validator adopt`")
		}, heir)

		c.start(c.nodes[1])
		c.awaitSettling(c.nodes[:2]...)
		c.cutPower(c.nodes[1]) // What is left finalizes only with the restored key.
		for range 3 {          // The last votes may still finalize a block or two.
			c.awaitSettling(heir)
		}
	})
}

// Every key is needed for a quorum, so each move stalls the chain, at one moment of a round or an era after another.
// A quarter of the stake ends that stall by itself. Half must be adopted, and every third time both halves move.
func TestAKeyThatTheQuorumNeedsMovesWithoutAnOperatorsWordUnlessItHasAThird(t *testing.T) {
	for name, stakes := range map[string]struct{ all, online int }{"a quarter": {4, 3}, "half": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, stakes.all)
				online, large := c.nodes[:stakes.online], stakes.all == 2
				c.start(online...)
				for i := range 20 {
					c.awaitSettling(online...)
					time.Sleep(time.Duration(i*137) * time.Millisecond)
					moved := online[1:2]
					if large && i%3 == 0 {
						moved = online
					}
					c.cutPower(moved...)
					for _, n := range moved {
						move := operator.Move{Home: n.config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
						_, err := move.Export(t.Context(), nil)
						c.must(errors.Join(err, os.RemoveAll(n.config.Home.SigningDir())))
						keys, err := move.Import()
						if c.must(err); large {
							c.must(signing.Begin(n.config.Home, keys))
						}
					}
					c.nodes[1].disk = vfs.NewCrashableMem()
					c.start(moved...)
				}
				c.awaitSettling(online...)
			})
		})
	}
}

func TestKeysThatWereCopiedInByHandHaveARecordOnceTheyHaveVoted(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.must(os.RemoveAll(c.nodes[1].config.Home.SigningDir()))
		for range 2 { // The second start is in a stall, which cannot end without that key.
			c.start(c.nodes...)
			c.awaitSettling(c.nodes...)
			c.cutPower(c.nodes...)
		}
	})
}

// A key that has long been idle is imported into the second node as the third goes off, so the quorum needs it.
func TestAKeyThatSatOutBesideAnotherVotesOnceItIsAdopted(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 4)
		n, move := c.nodes[1], operator.Move{Home: c.nodes[3].config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
		c.start(c.nodes[:3]...)
		c.awaitSettling(c.nodes[:3]...)
		time.Sleep(5 * time.Second)
		c.cutPower(c.nodes[1:3]...)
		keys, err := move.Export(t.Context(), nil)
		move.Home = n.config.Home
		_, importErr := move.Import()
		c.must(errors.Join(err, importErr))
		c.start(n)
		c.await("it asks for its operator", func(s engineState) bool {
			faults := s.Report.KeyFaults
			return len(faults) == 1 && faults[0].Keys == 1 && strings.HasPrefix(faults[0].Remedy, "wait for the others")
		}, n)
		time.Sleep(10 * time.Second)

		c.cutPower(n)
		if len(signing.Unrecorded(n.config.Home, keys)) == 0 {
			t.Error("the other key's votes gave it a record")
		}
		c.must(signing.Begin(n.config.Home, keys))
		c.start(n)
		c.awaitSettling(c.nodes[:2]...)
	})
}

// The chain goes on without the key while its file travels. It stalls only as the new node, which it needs, takes the key up.
func TestAKeyMovesToANodeThatTheQuorumNeedsWithoutAnOperatorsWord(t *testing.T) {
	for name, nodes := range map[string]int{"control": 6, "needed": 4} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, nodes)
				c.start(c.nodes...)
				c.awaitSettling(c.nodes...)
				from, rest := c.nodes[nodes-1], c.nodes[:nodes-1]
				c.cutPower(from)
				move := operator.Move{Home: from.config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
				_, err := move.Export(t.Context(), nil)
				c.must(err)
				time.Sleep(10 * time.Second)
				c.awaitSettling(rest...)

				move.Home = rest[1].config.Home
				_, err = move.Import()
				c.must(err)
				time.Sleep(10 * time.Second)
				c.awaitSettling(rest...)
			})
		})
	}
}

// The last node is taken for dead, and its key goes on elsewhere. It returns, and falls silent. Then that other node is
// stopped and this one restarted, as the runbook says, in a round in which the key may have finalized there.
func TestAKeyThatWasLeftToATwinHasNoRecordHere(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		heir, first := c.nodes[2], c.nodes[3]
		password, err := heir.config.Home.Password()
		c.must(err)
		c.must(signing.SaveNew(heir.config.Home, []*bls.SecretKey{bls.KeyFromSeed([32]byte{3})}, password, keystore.Cheap))
		c.start(c.nodes[:3]...)
		c.awaitSettling(c.nodes[:3]...)
		remedy := func(text string) func(engineState) bool {
			return func(s engineState) bool {
				return len(s.Report.KeyFaults) > 0 && strings.Contains(s.Report.KeyFaults[0].Remedy, text)
			}
		}
		c.start(first)
		c.await("it falls silent", remedy("stop the other node"), first)

		c.cutPower(heir, first)
		c.start(first)
		c.await("the key waits for waivers", remedy("it joins by itself"), first)
	})
}

// While its file is away the key may be signing on another node. The folder is only renamed, so the file does not show that.
func TestAKeyThatWasAwayWhileAQuorumWentOnHasNoRecord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		n := c.nodes[2]
		folder, away := n.config.Home.ValidatorDir(), filepath.Join(t.TempDir(), "away")
		keys, err := keystore.List(folder)
		c.must(errors.Join(err, os.Rename(folder, away)))
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(n)
		if c.must(os.Rename(away, folder)); len(signing.Unrecorded(n.config.Home, keys)) == 0 {
			t.Error("the key has a record that may lack its votes, and so would not sit out a stalled round")
		}
	})
}

// Its file stays in place, but the password is lost. So its operator may run it elsewhere, from a backup.
func TestAKeyThatCouldNotBeReadWhileAQuorumWentOnHasNoRecord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		locked := c.nodes[2]
		copies, err := filepath.Glob(locked.config.Home.PasswordFile() + "*")
		c.must(err)
		for _, path := range copies {
			c.must(os.WriteFile(path, []byte("another"), 0o600))
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		for i, n := range c.nodes {
			keys, err := keystore.List(n.config.Home.ValidatorDir())
			c.must(err)
			if recorded := len(signing.Unrecorded(n.config.Home, keys)) == 0; recorded == (n == locked) {
				t.Errorf("the key of node %d has a record: %t", i, recorded)
			}
		}
	})
}

func TestKeysThatAreMountedLateAfterABlackoutNeedNoOperator(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		folder, away := c.nodes[1].config.Home.ValidatorDir(), filepath.Join(t.TempDir(), "away")
		c.must(os.Rename(folder, away))
		c.start(c.nodes...)
		time.Sleep(30 * time.Second)
		c.must(os.Rename(away, folder))
		for range 3 { // The last votes may still finalize a block or two.
			c.awaitSettling(c.nodes...)
		}
	})
}

// The quorum needs the key, so no copy can learn of another from the votes of a chain that goes on without it.
func TestOfThreeNodesThatImportOneExportOnlyOneEverSignsWithIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 7)
		copies := c.nodes[4:]
		move := operator.Move{Home: copies[0].config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
		_, err := move.Export(t.Context(), nil)
		c.must(err)
		for _, n := range copies {
			move.Home = n.config.Home
			c.must(os.RemoveAll(move.Home.ValidatorDir()))
			_, err = move.Import()
			c.must(err)
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		signers := 0
		for _, n := range copies {
			text, err := os.ReadFile(n.config.Home.SignatureLog())
			c.must(err)
			if bytes.Count(text, []byte("\n")) > bytes.Count(text, []byte(`"here"`)) {
				signers++
			}
		}
		if signers != 1 {
			t.Errorf("%d copies signed what can be slashed", signers)
		}
	})
}

func TestAKeyThatHasMovedIsNotCreditedWithItsOldNodesBlocks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		from, to := c.nodes[2], c.nodes[3]
		blocks := func(n *node) int {
			text, err := os.ReadFile(n.config.Home.SignatureLog())
			c.must(err)
			return bytes.Count(text, []byte(`"kind":"block"`))
		}
		c.must(os.RemoveAll(to.config.Home.ValidatorDir()))
		c.start(c.nodes...)
		for c.awaitSettling(c.nodes...); blocks(from) < 5; {
			c.awaitSettling(c.nodes...)
		}
		c.cutPower(from, to)
		move := operator.Move{Home: from.config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
		keys, err := move.Export(t.Context(), nil)
		move.Home = to.config.Home
		_, importErr := move.Import()
		c.must(errors.Join(err, importErr))
		c.start(to)
		c.awaitSettling(c.nodes[0], c.nodes[1], to)
		c.cutPower(to)

		var card struct {
			Scores map[bls.PublicKey]struct{ Blocks int }
		}
		text, err := os.ReadFile(to.config.Home.ScorecardFile())
		if c.must(errors.Join(err, json.Unmarshal(text, &card))); card.Scores[keys[0]].Blocks > blocks(to) {
			t.Errorf("the new node signed %d blocks, and counts %d", blocks(to), card.Scores[keys[0]].Blocks)
		}
	})
}
