// Package devnet runs a whole network on one machine, and narrates its handoff.
//
// It takes no short cuts. The nodes are processes of the real program, the validators make real
// deposits on the mined chain, and the beacon genesis and the threshold reach the running nodes as
// changes to their network files, just as they would from an operator.
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Config describes the network.
type Config struct {
	// Dir must be empty. If it is "", a temporary folder is used and removed.
	Dir string
	// Nodes includes the Legacy ones.
	Nodes, Legacy int
	Validators    int
	HandoffAfter  time.Duration
	// Program is the path of the larchmont program.
	Program string
	// Output takes the story. ManifestOutput, if set, takes the [Manifest] as one line.
	Output, ManifestOutput io.Writer
}

// Manifest is devnet.json. It is written once the nodes answer and the countdown has begun.
type Manifest struct {
	ChainID  wire.Hash `json:"chain_id"`
	Nodes    []Node    `json:"nodes"`
	Accounts []Account `json:"accounts"`
	// Wallet is the URL of the wallet. A devnet that never hands off has none.
	Wallet string `json:"wallet,omitempty"`
}

// Node is one node of a [Manifest].
type Node struct {
	Name       string `json:"name"`
	URL        string `json:"url"`
	Rules      string `json:"rules"`
	Home       string `json:"home"`
	Validators int    `json:"validators"`
	EnginePID  int    `json:"engine_pid"`
	// ConsensusPID is null on a legacy node, which is only an engine. As 0, a script's `kill` would hit its own group.
	ConsensusPID *int `json:"consensus_pid"`
}

// Account is richly funded, and nothing in the devnet touches it.
type Account struct {
	Address ledger.Address `json:"address"`
	Seed    wire.Bytes     `json:"seed"`
}

type devnet struct {
	Config
	started    time.Time
	file       *network.File
	legacyFile *network.File
	signerSeed [32]byte // Of the key that signs both files.
	manifest   Manifest
	// treasury pays the deposits, and shoppers the background payments.
	treasury client.Key
	shoppers []client.Key
	deposits [][]byte // Memos.
	// upgraded reaches the upgraded nodes, or all of them if none is.
	upgraded *client.Client

	timeServer   *timeserver.Server
	walletServer *http.Server

	claim  ports.Claim
	tasks  sync.WaitGroup
	saying sync.Mutex
}

// Run starts the network, takes it through the handoff, and keeps it running until ctx ends.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.check(); err != nil {
		return err
	}
	if config.Dir == "" {
		if config.Dir, err = os.MkdirTemp("", "larchmont-devnet-"); err != nil {
			return err
		}
		defer func() {
			if err == nil { // After a failure the logs are worth keeping.
				err = os.RemoveAll(config.Dir)
			}
		}()
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return err
	}

	d := &devnet{Config: config, started: time.Now(), walletServer: &http.Server{ReadHeaderTimeout: time.Minute}}
	defer d.claim.Release()
	if d.timeServer, err = timeserver.StartLocal(nil); err != nil {
		return err
	}
	defer d.timeServer.Close()
	running, stop := context.WithCancel(ctx)
	defer d.tasks.Wait()
	defer stop()
	defer d.walletServer.Close()
	if err := d.tell(running); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w; the logs are under %s", err, d.Dir)
	}
	<-ctx.Done()
	d.say("Stopping.")
	return nil
}

func (c Config) check() error {
	switch {
	case c.Nodes < 2:
		return errors.New("--nodes must be at least 2: a node with no peers says that it is syncing")
	case c.Legacy < 0 || c.Legacy > c.Nodes:
		return errors.New("--legacy must be from 0 to --nodes")
	case c.Validators < 1 && c.Legacy < c.Nodes:
		return errors.New("--validators must be at least 1")
	case c.HandoffAfter < 0:
		return errors.New("--handoff-after cannot be negative")
	}
	if _, err := os.Stat(filepath.Join(c.Dir, nodeName(0))); c.Dir != "" && err == nil {
		return fmt.Errorf("%s holds an earlier devnet; delete it, or choose another --dir", c.Dir)
	}
	return nil
}

func (d *devnet) upgradedNodes() []Node { return d.manifest.Nodes[:d.Nodes-d.Legacy] }
func (d *devnet) legacyNodes() []Node   { return d.manifest.Nodes[d.Nodes-d.Legacy:] }

func (d *devnet) say(format string, args ...any) {
	d.saying.Lock()
	defer d.saying.Unlock()
	fmt.Fprintf(d.Output, "%4.0fs  %s\n", time.Since(d.started).Seconds(), fmt.Sprintf(format, args...))
}
