package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// patience ends a wait for something that should have happened long ago.
	patience  = 15 * time.Minute
	pollEvery = 50 * time.Millisecond
)

// trial is one case, on a network of its own: two peers with half of the validators each, and
// the node that comes back.
type trial struct {
	*stage
	peers             []*node
	subject           *node
	takers, followers []*node // Only in [Serving].
	// timeServer lets the peers sign, who both start on a history that ended a while ago.
	timeServer *timeserver.Server
	ports      ports.Claim
	result     CatchupResult
}

func (s *stage) try(ctx context.Context, c Case, dir string) (result CatchupResult, err error) {
	t := &trial{stage: s, result: CatchupResult{Case: c, Cores: s.Cores, Seed: s.Seed}}
	if t.timeServer, err = timeserver.StartLocal(nil); err != nil {
		return result, err
	}
	defer t.timeServer.Close()
	defer func() { err = errors.Join(err, t.clear()) }()
	ctx, cancel := context.WithTimeout(ctx, patience)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	if c == Serving {
		err = t.layOutServing(ctx, dir, &tasks)
	} else {
		err = t.layOut(dir)
	}
	if err != nil {
		return result, err
	}
	tasks.Go(func() { t.pay(ctx) })

	s.Logger.Info("starting the network", "case", c)
	run := map[Case]func(context.Context) error{
		Behind: t.behind, Quarter: t.behind, Restart: t.restart, Empty: t.empty, Serving: t.serving,
	}
	if err := run[c](ctx); err != nil {
		return result, err
	}
	s.Logger.Info("checking the answers", "seconds", t.result.Seconds)
	if err := t.checkAnswers(ctx); err != nil {
		return result, err
	}
	t.killAll()
	err = t.checkStore(ctx)
	return t.result, err
}

func (t *trial) layOut(dir string) (err error) {
	keys, file := t.history.keys, t.history.file
	for i := range 2 {
		peer, err := t.newNode(filepath.Join(dir, fmt.Sprint("peer", i)), t.peers)
		if err != nil {
			return err
		}
		t.peers = append(t.peers, peer)
		if err := peer.furnish(file, t.current, keys[i*len(keys)/2:(i+1)*len(keys)/2]); err != nil {
			return err
		}
	}
	if t.subject, err = t.newNode(filepath.Join(dir, "subject"), t.peers); err != nil {
		return err
	}
	stores := t.old
	switch t.result.Case {
	case Quarter:
		t.result.Cores = 0.25
	case Empty:
		// This history is shorter than any real one, and by default the node would replay it.
		stores, t.subject.settings.Engine.SnapshotBeyond = "", t.oldHeight
	case Behind, Restart, Serving:
	}
	t.subject.cores = t.result.Cores
	return t.subject.furnish(file, stores, nil)
}

func (t *trial) newNode(dir string, boot []*node) (*node, error) {
	n, err := newNode(t.program, dir, &t.ports, boot)
	if err == nil {
		n.settings.Consensus.TimeServers = []string{t.timeServer.Name}
	}
	return n, err
}

func (t *trial) nodes() []*node {
	return slices.DeleteFunc(append(slices.Concat(t.peers, t.takers, t.followers), t.subject), func(n *node) bool { return n == nil })
}

func (t *trial) killAll() {
	for _, n := range t.nodes() {
		n.kill()
	}
}

// clear leaves only the logs and the settings.
func (t *trial) clear() (err error) {
	t.killAll()
	t.ports.Release()
	for _, n := range t.nodes() {
		err = errors.Join(err, n.home.RemoveChain(home.Parts()...))
	}
	return err
}

// pay keeps up the history's rate until ctx ends. A peer that is not serving yet misses its turns.
func (t *trial) pay(ctx context.Context) {
	random := rand.New(rand.NewPCG(t.Seed, uint64(time.Now().UnixNano())))
	ticker := time.NewTicker(time.Second / time.Duration(t.Rate))
	defer ticker.Stop()
	for turn := 0; ctx.Err() == nil; turn++ {
		now := <-ticker.C
		_, _ = t.peers[turn%len(t.peers)].Submit(ctx, t.history.transfers(random, 1, uint64(now.UnixMilli()))[0], 0)
	}
}

// awaitStatus returns a node's first status that serves the head and passes a test.
func awaitStatus(ctx context.Context, n *node, passes func(rest.Status) bool) (rest.Status, error) {
	for ok := true; ok; ok = await.Sleep(ctx, pollEvery) {
		ask, cancel := context.WithTimeout(ctx, time.Second)
		status, err := n.Status(ask)
		if cancel(); err == nil && !status.Syncing && passes(status) {
			return status, nil
		}
		if n.ended.Load() {
			return status, fmt.Errorf("a process of %s has ended by itself", n.home)
		}
	}
	return rest.Status{}, fmt.Errorf("waiting for %s: %w", n.home, ctx.Err())
}

func serving(rest.Status) bool { return true }

func finalizedAbove(height uint64) func(rest.Status) bool {
	return func(s rest.Status) bool { return s.Finalized != nil && s.Finalized.Height > height }
}

// startPeers returns once they have carried the history on by some finalized blocks.
func (t *trial) startPeers(ctx context.Context, blocks uint64) error {
	for _, peer := range t.peers {
		if err := peer.start(ctx); err != nil {
			return err
		}
	}
	for _, peer := range t.peers {
		if _, err := awaitStatus(ctx, peer, finalizedAbove(t.history.tip.Height+blocks)); err != nil {
			return err
		}
	}
	return nil
}

// comeBack times the subject from its start to its first head, which must not be a stale one.
func (t *trial) comeBack(ctx context.Context, fromHeight uint64) error {
	network, err := awaitStatus(ctx, t.peers[0], serving)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := t.subject.start(ctx); err != nil {
		return err
	}
	status, err := awaitStatus(ctx, t.subject, serving)
	if err != nil {
		return err
	}
	t.result.Seconds = time.Since(began).Seconds()
	if floor := max(network.Finalized.Height, t.history.tip.Height); status.Head.Height < floor {
		return fmt.Errorf("it served height %d as the head, though the network had passed %d before it started", status.Head.Height, floor)
	}
	cpu, peakBytes := t.subject.usage()
	t.result.Blocks, t.result.CPUSeconds, t.result.ResidentBytes = status.Head.Height-fromHeight, cpu.Seconds(), peakBytes
	return nil
}

func (t *trial) behind(ctx context.Context) error {
	if err := t.startPeers(ctx, 0); err != nil {
		return err
	}
	return t.comeBack(ctx, t.oldHeight)
}

func (t *trial) restart(ctx context.Context) error {
	if err := t.behind(ctx); err != nil {
		return err
	}
	status, err := awaitStatus(ctx, t.subject, finalizedAbove(t.oldHeight+t.result.Blocks))
	if err != nil {
		return err
	}
	t.subject.kill()
	return t.comeBack(ctx, status.Finalized.Height)
}

func (t *trial) empty(ctx context.Context) error {
	if err := t.startPeers(ctx, 2); err != nil {
		return err
	}
	if err := t.comeBack(ctx, 0); err != nil {
		return err
	}
	if log, _ := os.ReadFile(t.subject.home.LogFile(home.EnginePart)); !strings.Contains(string(log), "installed a snapshot") {
		return errors.New("the node replayed the chain, and took no snapshot; ask for a longer history")
	}
	return nil
}

// checkAnswers has the subject follow on, and prove a transfer of the history from the network file.
func (t *trial) checkAnswers(ctx context.Context) error {
	status, err := awaitStatus(ctx, t.subject, finalizedAbove(t.history.tip.Height))
	if err == nil {
		status, err = awaitStatus(ctx, t.subject, finalizedAbove(status.Head.Height))
	}
	if err == nil {
		_, err = awaitStatus(ctx, t.peers[0], finalizedAbove(status.Finalized.Height-1))
	}
	if err != nil {
		return err
	}
	if theirs, err := t.peers[0].Block(ctx, status.Finalized.Height); err != nil || theirs.Hash != status.Finalized.Hash {
		return errors.Join(fmt.Errorf("its finalized block %d is not its peer's", status.Finalized.Height), err)
	}
	asker, err := client.New(client.Config{URLs: []string{t.subject.URL}})
	if err != nil {
		return err
	}
	verifier, err := receipt.NewVerifier(receipt.Config{Network: t.history.file})
	if err == nil {
		_, err = asker.Receipt(ctx, t.history.sample.ID(t.history.chainID), verifier)
	}
	return err
}

// checkStore compares the subject's disk with a replay of the history, and of the blocks since.
func (t *trial) checkStore(ctx context.Context) error {
	made := t.history.tip
	return withEngine(ctx, t.subject.home.DataDir(home.EnginePart), chain.Config{Network: t.history.file}, func(e *engine) (err error) {
		if e.chain.HashAt(made.Height) != made.Hash() {
			return fmt.Errorf("its chain does not pass through block %s", made.Ref())
		}
		want := *t.history.balances
		want.touched = maps.Clone(want.touched)
		for height := made.Height + 1; height <= e.chain.Status().Tip.Height; height++ {
			if err := want.block(e.chain.Block(e.chain.HashAt(height))); err != nil {
				return err
			}
		}
		t.result.Accounts, err = e.audit(ctx, &want, t.history.file.Genesis.Supply())
		return err
	})
}
