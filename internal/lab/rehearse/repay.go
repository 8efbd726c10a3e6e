package rehearse

import (
	"context"
	"crypto/ed25519"
	"runtime"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

const (
	// referenceChecks is how many signatures Go checks in a second on one of the cores that [Options.NodeCores] counts.
	referenceChecks = 15_000
	// labCores are never lent to the nodes.
	labCores = 3
	// lentMax is the most cores that are lent, for each of the nodes' own.
	lentMax = 2
	// memorySeconds bounds a debt, and the credit of a fast spell, in seconds of the nodes' own cores.
	memorySeconds = 2
)

// A debt is the work that a slow machine has kept from the nodes, in seconds of a reference core.
// Only work that was lost is repaid, so the nodes never get ahead of where their own cores should have brought them.
type debt struct {
	own, spare, lent int
	owed, repaid     float64
}

// afterSecond counts a second at a share of the reference speed, and says how many cores to lend for the next.
func (d *debt) afterSecond(speed float64) int {
	repaid := float64(d.lent) * speed
	d.repaid += repaid
	bound := float64(memorySeconds * d.own)
	d.owed = min(bound, max(-bound, d.owed+float64(d.own)*(1-speed)-repaid))
	d.lent = min(d.spare, max(0, int(d.owed)))
	return d.lent
}

// repayLostWork lends the nodes spare cores while the machine is slow, so that a run on full cores tests the nodes and not their host.
func (r *run) repayLostWork(ctx context.Context) {
	if r.sharedCores == nil {
		return
	}
	runtime.LockOSThread() // Never unlocked, so the confined thread ends with this goroutine.
	if err := confineThread([]int{r.timedCore}); err != nil {
		r.problem("the machine cannot be timed: %v", err)
		return
	}
	d := debt{own: r.NodeCores, spare: len(r.sharedCores) - r.NodeCores}
	for ctx.Err() == nil {
		dealt := r.sharedCores[:d.own+d.afterSecond(timeASecond())]
		for _, n := range r.nodes {
			for _, p := range n.processes(scenario.Both) {
				p.confine(dealt)
			}
		}
	}
	r.say("the machine's slowness was made up with %.0f seconds of a reference core; timing it took one of the lab's cores", d.repaid)
}

// timeASecond returns the machine's speed, as a share of the reference. It goes by the wall clock, so it counts what a
// host withholds. It runs none of the product, so a slower product gets no more cores.
func timeASecond() float64 {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, signature := ed25519.PublicKey(key[ed25519.SeedSize:]), ed25519.Sign(key, nil)
	began, checks := time.Now(), 0.0
	for time.Since(began) < time.Second && ed25519.Verify(public, nil, signature) {
		checks++
	}
	return checks / time.Since(began).Seconds() / referenceChecks
}
