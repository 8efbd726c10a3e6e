package chain_test

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// promises is what a node has told its consensus layer, and so must still hold after a crash.
type promises struct {
	transition *ledger.Block
	finalized  *ledger.Block
}

type crash struct {
	disk *vfs.MemFS
	promises
}

type crashKey struct {
	listing string
	promises
}

// crashes keeps what a power cut would leave before each write to a disk.
type crashes struct {
	memory *vfs.MemFS
	// reused is nil unless logs are written over, as an older build did. That hides the writes to a log,
	// but leaves an older one's tail in it for recovery to meet.
	reused *reusedLogs

	mu     sync.Mutex
	random *rand.Rand
	made   promises
	all    []crash
	seen   map[crashKey]bool
}

func (c *crashes) cut(update func(*promises)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update(&c.made)
	for _, keptPercent := range []int{0, 100} {
		left := c.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: c.random})
		// Files only grow, so two disks that list the same names and sizes are the same disk.
		if key := (crashKey{left.String(), c.made}); !c.seen[key] {
			c.seen[key], c.all = true, append(c.all, crash{left, c.made})
		}
	}
}

func (c *crashes) fs() vfs.FS {
	watch := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			c.cut(func(*promises) {})
		}
		return nil
	})
	if c.reused != nil {
		c.reused.FS = errorfs.Wrap(c.memory, watch)
		return c.reused
	}
	return errorfs.Wrap(c.memory, watch)
}

// reusedLogs keeps each log that the store removes, and has the next one written over it.
type reusedLogs struct {
	vfs.FS

	mu    sync.Mutex
	spare []string
	count int
}

func (r *reusedLogs) Remove(name string) error {
	if !strings.HasSuffix(name, ".log") {
		return r.FS.Remove(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spare = append(r.spare, name)
	return nil
}

func (r *reusedLogs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !strings.HasSuffix(name, ".log") || len(r.spare) == 0 {
		return r.FS.Create(name, category)
	}
	old := r.spare[0]
	r.spare, r.count = r.spare[1:], r.count+1
	return r.ReuseForWrite(old, name, category)
}

// handoffStory goes through a handoff by way of a losing terminal block that is too deep for one commit.
type handoffStory struct {
	losing, winning, payloads []*ledger.Block
	abandoned                 *ledger.Block
}

func (s *handoffStory) play(node *chaintest.Node, promise func(func(*promises))) {
	if node.Status().Finalized == nil {
		node.Take(s.losing...)
		node.Take(s.abandoned)
		promise(func(p *promises) { p.transition = s.abandoned })
		node.MustFollow(s.abandoned, nil)
		node.Take(s.winning...)
	}
	for i, payload := range s.payloads {
		node.Take(payload)
		promise(func(p *promises) { p.transition = s.payloads[0] })
		node.MustFollow(payload, nil)
		node.MustFollow(payload, s.payloads[i])
		promise(func(p *promises) { p.finalized = payload })
	}
}

func TestACrashAtAnyWriteOfTheHandoffLosesNothingAndChangesNoOutcome(t *testing.T) {
	const terminalHeight = 18
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(terminalHeight)
	loser, winner := net.Node(settings), net.Node(settings)
	story := &handoffStory{losing: mined(loser, terminalHeight), winning: mined(winner, terminalHeight)}
	story.abandoned = loser.Propose(chaintest.Last(story.losing))
	again := story.losing[terminalHeight].Body.Transfers[0]
	story.payloads = []*ledger.Block{winner.Propose(chaintest.Last(story.winning), again)}
	story.payloads = append(story.payloads, winner.Extend(ledger.KindStaked, story.payloads[0], 2)...)

	var all []crash
	// Left alone, the store writes only when the chain syncs. Syncing each commit puts a crash between every two.
	for _, way := range []struct {
		syncEachMove bool
		reused       *reusedLogs
	}{{false, nil}, {true, nil}, {true, new(reusedLogs)}} {
		disk := &crashes{memory: vfs.NewCrashableMem(), reused: way.reused, random: rand.New(rand.NewPCG(1, 2)), seen: map[crashKey]bool{}}
		node, err := net.Open(disk.fs(), settings, func(c *chain.Config) {
			if way.syncEachMove {
				c.OnHeadChange = func(chain.HeadChange) { check(t, c.DB.Sync()) }
			}
		})
		check(t, err)
		story.play(node, disk.cut)
		if node.Close(); way.reused != nil && way.reused.count == 0 {
			t.Error("no log was written over another")
		}
		all = append(all, disk.all...)
	}
	t.Logf("%d crashes", len(all))

	for i, crash := range all {
		node, err := net.Open(crash.disk, settings)
		check(t, err)
		status := node.Status()
		node.WantHead(node.Block(status.Head.Hash()))
		if crash.transition != nil && node.Block(crash.transition.Header.Parent) == nil {
			t.Fatalf("crash %d lost the terminal block under a transition block that was called valid", i)
		}
		if crash.finalized != nil && (status.Finalized == nil || status.Finalized.Height < crash.finalized.Header.Height) {
			t.Fatalf("crash %d lowered finality from %s to %v", i, crash.finalized.Header.Ref(), status.Finalized)
		}
		story.play(node, func(func(*promises)) {})
		node.WantHead(chaintest.Last(story.payloads))
		if proof, err := node.Prove(again.ID(net.ChainID), nil); err != nil || proof.Block.Hash != story.payloads[0].Header.Hash() {
			t.Fatalf("after crash %d the losing terminal block's transfer has proof %+v, %v", i, proof, err)
		}
		node.Close()
	}
}

// A network file may name any mined block, and a blackout would take an unsynced one from every node at once.
func TestAMinedHeadOutlivesAPowerCut(t *testing.T) {
	net, disk := chaintest.NewNetwork(t), vfs.NewCrashableMem()
	blocks := mined(net.Node(nil), 6)
	node, err := net.Open(disk, nil)
	check(t, err)
	defer node.Close()
	for _, block := range blocks[1:] {
		node.Take(block)
		check(t, node.Upkeep())
		after, err := net.Open(disk.CrashClone(vfs.CrashCloneCfg{}), nil)
		check(t, err)
		after.WantHead(block)
		after.Close()
	}
}

// A consensus layer that has since started from a checkpoint cannot send it again for a while.
func TestAnErasProofOutlivesAPowerCut(t *testing.T) {
	net, disk := chaintest.NewNetwork(t), vfs.NewCrashableMem()
	node, err := net.Open(disk, nil)
	check(t, err)
	defer node.Close()
	check(t, node.AddEra(0, []byte{1}, node.Digest()))
	after, err := net.Open(disk.CrashClone(vfs.CrashCloneCfg{}), nil)
	check(t, err)
	defer after.Close()
	_, err = after.Era(0)
	check(t, err)
}
