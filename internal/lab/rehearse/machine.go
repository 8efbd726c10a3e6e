package rehearse

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/pagecache"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const (
	// usualCores is what a small machine has. More would make dozens of runtimes fight over one.
	usualCores    = 2
	evictInterval = 200 * time.Millisecond
)

// cores is a process's share of the machine: how many it runs on at once and, if they are its node's alone, which.
type cores struct {
	count int
	own   []int
	// yields carries out [Options.NodesYield].
	yields bool
}

// dealCores gives each of this host's nodes the scenario's cores_per_node. Both of a node's processes are told that they
// have so many, so they stay within that together only if the machine is large enough to confine them.
func (r *run) dealCores() {
	each, free := r.plan.Network.CoresPerNode, ownCores()
	if each == 0 || r.Stage != nil {
		return
	}
	confined := len(free) >= each*len(r.nodes)
	if !confined {
		r.say("the nodes share %d cores, which are too few for each to have %d of its own", len(free), each)
	}
	for i, n := range r.nodes {
		if n.cores.count = each; confined {
			n.cores.own = free[i*each:][:each]
		}
	}
}

// shareCores carries out [Options.NodeCores].
func (r *run) shareCores() error {
	if r.NodeCores == 0 {
		return nil
	}
	all := ownCores()
	if r.NodeCores < 0 || r.NodeCores >= len(all) {
		return fmt.Errorf("--node-cores must be above 0, and leave the lab at least one of the %d cores that it can deal out", len(all))
	}
	for _, n := range r.nodes {
		n.cores.own = all[:r.NodeCores]
	}
	lab := all[r.NodeCores:]
	if shared := min((1+lentMax)*r.NodeCores, len(all)-labCores-1); shared > r.NodeCores {
		r.sharedCores, r.timedCore, lab = all[:shared], all[shared], all[shared+1:]
	}
	r.say("the nodes share the cores %v, and the lab has %v", all[:r.NodeCores], lab)
	return confineProcess(os.Getpid(), lab)
}

// keepCold plays a state that is far larger than memory, by dropping a node's files from the system's cache again and again.
func (r *run) keepCold(ctx context.Context, n *node) {
	least := int64(r.plan.Network.ColdFiles.Bytes)
	for least > 0 && r.Stage == nil && await.Sleep(ctx, cmp.Or(r.plan.Network.ColdEvery.Duration, evictInterval)) {
		if err := pagecache.Evict(n.home.DataDir(home.EnginePart), least); err != nil {
			r.problem("cold_files cannot be played on this machine: %v", err)
		}
	}
}
