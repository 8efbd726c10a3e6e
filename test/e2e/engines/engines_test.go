//go:build e2e

// Package engines tests the old chain on real engine processes.
package engines

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

const (
	engineCount = 7
	// The first minorityCount engines are cut off. They have a fifth of the hash power.
	minorityCount = 3
	amount        = 100
)

func TestMain(m *testing.M) { harness.Main(m) }

type cluster struct {
	t       *testing.T
	links   *link.Network
	nodes   []client.Node
	chainID wire.Hash
	payer   ed25519.PrivateKey
	payee   ledger.Address
	sent    []wire.Hash
}

func TestSevenEnginesConvergeAndTheLosingSidesTransfersAreIncludedOnce(t *testing.T) {
	c := startCluster(t)
	c.payAtEveryNode()
	c.awaitEveryTransferOnceEverywhere()

	cut := &link.Rule{Layers: link.Engine, Targets: map[int]bool{}}
	for i := range minorityCount {
		cut.Targets[i] = true
	}
	heal := c.links.Impose(cut)
	// Silence alone must make each side drop the other, so that healing takes new connections.
	for i, node := range c.nodes {
		side := engineCount - minorityCount
		if cut.Targets[i] {
			side = minorityCount
		}
		c.await("the far side is dropped", func(ctx context.Context) bool {
			report, err := node.Handoff(ctx)
			return err == nil && report.Peers.Total < side
		})
	}
	losing := c.payAtEveryNode()[0]
	var doomed wire.Hash
	c.await("the minority has mined its transfer, and is well behind", func(ctx context.Context) bool {
		status, err := c.nodes[0].Transfer(ctx, losing, 0)
		minority, minorityErr := c.nodes[0].Block(ctx, "head")
		majority, majorityErr := c.nodes[engineCount-1].Block(ctx, "head")
		if errors.Join(err, minorityErr, majorityErr) != nil || status.Block == nil {
			return false
		}
		doomed = status.Block.Hash
		return majority.Height > minority.Height+5 && majority.TotalWork > minority.TotalWork
	})
	if _, err := c.nodes[engineCount-1].Transfer(t.Context(), losing, 0); err == nil {
		t.Fatal("the transfer crossed the partition")
	}

	heal()
	healedAt := time.Now()
	c.await("the minority's block is orphaned", func(ctx context.Context) bool {
		block, err := c.nodes[0].Block(ctx, doomed)
		return err == nil && block.View == rest.ViewOrphaned
	})
	t.Logf("the minority took the majority's chain %v after the partition healed", time.Since(healedAt).Round(time.Millisecond))
	c.awaitEveryTransferOnceEverywhere()
}

func startCluster(t *testing.T) *cluster {
	dir := t.TempDir()
	c := &cluster{t: t, payer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), payee: ledger.Address{1}}
	file := &network.File{Genesis: network.Genesis{
		TimeMs: uint64(time.Now().UnixMilli()), BlockTimeMs: 1000, Difficulty: 15_000, MinFee: 1,
		Accounts: []network.Account{{Address: ledger.AddressOf(c.payer), Balance: 1_000_000}},
	}}
	c.chainID = file.ChainID()
	var peerPorts, boot []string
	for range engineCount {
		peerPorts = append(peerPorts, harness.FreePort())
	}
	c.links = link.NewNetwork(1, link.Range{Min: 30 * time.Millisecond, Max: 60 * time.Millisecond}, func(address string) (int, bool) {
		return slices.Index(peerPorts, address), slices.Contains(peerPorts, address)
	})
	for i := range engineCount {
		proxy := listen(t)
		p2ptest.Start(t, func(ctx context.Context) error { return c.links.Serve(ctx, proxy, i, link.Engine) })
		settings := home.DefaultSettings()
		settings.API.Listen, settings.API.RequestsPerSecond = harness.FreePort(), 0
		settings.FeeAccount, settings.Engine.AdminListen = ledger.Address{0xFE}, ""
		settings.Engine.P2P = home.P2P{Listen: peerPorts[i], Boot: boot, Proxy: proxy.Addr().String(), TestNetwork: true}
		if settings.Engine.HashesPerSecond = 3000; i < minorityCount {
			settings.Engine.HashesPerSecond = 1000
		}
		nodeHome := home.Home(filepath.Join(dir, fmt.Sprint("node-", i)))
		seed, err := nodeHome.PeerSeed(home.EnginePart)
		address, addressErr := p2p.Identity(seed).Address(peerPorts[i])
		if err := errors.Join(err, addressErr, nodeHome.WriteSettings(settings), home.WriteNetwork(nodeHome.NetworkFile(), file)); err != nil {
			t.Fatal(err)
		}
		if i == 0 {
			boot = []string{address}
		}
		startEngine(t, nodeHome)
		c.nodes = append(c.nodes, client.Node{URL: "http://" + settings.API.Listen})
	}
	for _, node := range c.nodes {
		c.await("every engine has found the others", func(ctx context.Context) bool {
			report, err := node.Handoff(ctx)
			return err == nil && report.Peers.Total == engineCount-1
		})
	}
	return c
}

func startEngine(t *testing.T, dir home.Home) {
	child, err := process.Start(t.Context(), dir.Spec(harness.Program(), home.EnginePart))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = child.Wait()
		harness.ShowIfFailed(t, dir.LogFile(home.EnginePart))
	})
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func (c *cluster) await(what string, holds func(context.Context) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(c.t.Context()); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// payAtEveryNode gives each node a new transfer, and never sends it again once taken.
func (c *cluster) payAtEveryNode() []wire.Hash {
	for _, node := range c.nodes {
		transfer := ledger.Transfer{
			Payee: c.payee, Amount: amount, Fee: 1, Reference: ledger.Reference{byte(len(c.sent))},
			ExpiresAtMs: uint64(time.Now().Add(10 * time.Minute).UnixMilli()),
		}
		c.sent = append(c.sent, transfer.Sign(c.chainID, c.payer))
		c.await("a node takes its transfer", func(ctx context.Context) bool {
			_, err := node.Submit(ctx, transfer, 0)
			return err == nil
		})
	}
	return c.sent[len(c.sent)-len(c.nodes):]
}

func (c *cluster) awaitEveryTransferOnceEverywhere() {
	var head wire.Hash
	c.await("all have one head, at which every transfer is paid", func(ctx context.Context) bool {
		for i, node := range c.nodes {
			account, err := node.Account(ctx, c.payee, rest.ViewHead)
			if err != nil || account.Balance < ledger.Amount(amount*len(c.sent)) || (i > 0 && account.Block.Hash != head) {
				return false
			}
			head = account.Block.Hash
		}
		return true
	})
	times := map[wire.Hash]int{}
	for hash := head; !hash.IsZero(); {
		var block rest.Block
		c.await("a block can be read", func(ctx context.Context) (ok bool) {
			var err error
			block, err = c.nodes[0].Block(ctx, hash)
			return err == nil
		})
		for _, transfer := range block.Transfers {
			times[transfer.ID]++
		}
		hash = block.ParentHash
	}
	for _, id := range c.sent {
		if times[id] != 1 {
			c.t.Errorf("transfer %s is included %d times", id.Short(), times[id])
		}
	}
}
