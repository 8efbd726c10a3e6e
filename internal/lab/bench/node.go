package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	portsPerNode = 5
	// dutyPeriod is the cycle in which a share of a core is given, as a container's quota has it.
	dutyPeriod = 100 * time.Millisecond
	// peerCores is what the nodes that are not being measured get.
	peerCores = 4
)

// node is a home, and its two processes while they run.
type node struct {
	client.Node
	program  string
	home     home.Home
	settings home.Settings
	// cores, unless it is zero, confines both processes together.
	cores float64

	children []*exec.Cmd
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	ended    atomic.Bool // A process has, since the last start.
}

func newNode(program, dir string, claim *ports.Claim, boot []*node) (*node, error) {
	port, err := claim.Take(portsPerNode)
	if err != nil {
		return nil, err
	}
	next := func() string { port++; return ports.Address(port - 1) }
	n := &node{program: program, home: home.Home(dir), settings: home.DefaultSettings()}
	s := &n.settings
	s.FeeAccount, s.API.RequestsPerSecond = feeAccount, 0
	s.API.Listen, s.Engine.AdminListen, s.Consensus.AdminListen = next(), next(), next()
	n.URL = "http://" + s.API.Listen
	for _, part := range home.Parts() {
		settings := n.p2p(part)
		settings.Listen, settings.TestNetwork = next(), true
		for _, other := range boot {
			seed, err := other.home.PeerSeed(part)
			address, addressErr := p2p.Identity(seed).Address(other.p2p(part).Listen)
			if err := errors.Join(err, addressErr); err != nil {
				return nil, err
			}
			settings.Boot = append(settings.Boot, address)
		}
	}
	return n, nil
}

func (n *node) p2p(part home.Part) *home.P2P {
	if part == home.EnginePart {
		return &n.settings.Engine.P2P
	}
	return &n.settings.Consensus.P2P
}

// furnish writes the home. Its stores are those of another, unless that is empty.
func (n *node) furnish(file *network.File, stores home.Home, keys []*bls.SecretKey) error {
	err := errors.Join(home.WriteNetwork(n.home.NetworkFile(), file), n.home.WriteSettings(n.settings))
	if err == nil && stores != "" {
		err = cloneStores(stores, n.home)
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	password, err := n.home.Password()
	return errors.Join(err, signing.SaveNew(n.home, keys, password, keystore.Cheap))
}

func cloneStores(from, to home.Home) (err error) {
	for _, part := range home.Parts() {
		err = errors.Join(err, disk.Clone(nil, from.DataDir(part), to.DataDir(part)))
	}
	return err
}

func (n *node) start(ctx context.Context) error {
	ctx, n.cancel = context.WithCancel(ctx)
	for _, part := range home.Parts() {
		child, err := process.Start(ctx, n.confine(n.home.Spec(n.program, part)))
		if err != nil {
			return err
		}
		n.children = append(n.children, child)
		n.tasks.Go(func() {
			_ = child.Wait() // Its log says why.
			n.ended.Store(true)
		})
	}
	if 0 < n.cores && n.cores < 1 {
		n.tasks.Go(func() { n.giveShare(ctx) })
	}
	return nil
}

// confine pins a process to some of the lab's own cores. Without taskset it can only limit each process.
func (n *node) confine(spec process.Spec) process.Spec {
	cores := min(int(math.Ceil(n.cores)), runtime.NumCPU())
	if cores == 0 {
		cores = min(peerCores, runtime.NumCPU())
	} else if list := lastProcessors(cores); exec.Command("taskset", "-c", list, "true").Run() == nil {
		spec.Program, spec.Args = "taskset", append([]string{"-c", list, spec.Program}, spec.Args...)
	}
	spec.Env = []string{fmt.Sprint("GOMAXPROCS=", cores)}
	return spec
}

// giveShare lets the processes run for only a part of each period, until ctx ends.
func (n *node) giveShare(ctx context.Context) {
	for began := time.Now(); await.Sleep(ctx, time.Duration(n.cores*float64(dutyPeriod))); began = time.Now() {
		n.signal(syscall.SIGSTOP)
		// A late wake-up has given them extra, so the rest is in proportion to the run.
		await.Sleep(ctx, time.Duration(float64(time.Since(began))*(1-n.cores)/n.cores))
		n.signal(syscall.SIGCONT)
	}
}

func (n *node) signal(signal syscall.Signal) {
	for _, child := range n.children {
		_ = child.Process.Signal(signal) // Whoever waits for one that has died will notice.
	}
}

// kill ends both processes as a crash would.
func (n *node) kill() {
	if n.cancel == nil {
		return
	}
	n.signal(syscall.SIGKILL)
	n.cancel()
	n.tasks.Wait()
	n.ended.Store(false)
	n.children, n.cancel = nil, nil
}

// usage adds up both processes' CPU time, and the most that each has had resident.
func (n *node) usage() (cpu time.Duration, peakBytes uint64) {
	for _, child := range n.children {
		used, _ := observe.Usage(child.Process.Pid)
		cpu, peakBytes = cpu+used, peakBytes+peakResidentBytes(child.Process.Pid)
	}
	return cpu, peakBytes
}
