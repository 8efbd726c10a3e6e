package rehearse

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

const (
	restartAfter = 2 * time.Second
	// powerCutWithin is how long a process has to drop its unsynced writes and die.
	powerCutWithin = 5 * time.Second
	// fullDiskLingers covers a process that met a full disk just before it was emptied.
	fullDiskLingers = 10 * time.Second
)

// process is one part of a node, across its restarts. Faults overlap, so it counts
// the reasons to be down and to be paused, and runs when there are none.
type process struct {
	name      string
	logPath   string
	program   Program // But for its orders and its log.
	start     func(Program) (Instance, error)
	onProblem func(format string, args ...any)

	mu            sync.Mutex
	downs, pauses int
	orders        []faulty.Order
	fullDiskAt    time.Time
	mend          func(log []byte) bool // Nil unless its store has been damaged.
	life          *life                 // Nil while it is not running.
	lives         int
	pastCPU       time.Duration
}

// life is one run of a process.
type life struct {
	Instance
	// logFrom is the size of the log when it began.
	logFrom int64
	// ended closes once the process has gone and all its evidence has been read.
	ended chan struct{}
}

// bringUp takes away one reason to be down.
func (p *process) bringUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.downs--
	p.startIfDue()
}

// startIfDue needs p.mu.
func (p *process) startIfDue() {
	if p.downs > 0 || p.life != nil {
		return
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	l := &life{ended: make(chan struct{})}
	if err == nil {
		l.logFrom, _ = log.Seek(0, io.SeekEnd) // At worst the log is read from its start.
		program := p.program
		program.Orders, program.Log = slices.Clone(p.orders), log
		l.Instance, err = p.start(program)
	}
	if err != nil {
		_ = log.Close()
		p.onProblem("%s could not start: %v", p.name, err)
		return
	}
	go p.outlive(l, log)
	p.life = l
	p.lives++
	if p.pauses > 0 {
		p.signal(syscall.SIGSTOP)
	}
}

// outlive waits for a life to end, and has the next begin if nobody asked for that.
func (p *process) outlive(l *life, log io.Closer) {
	how, cpu := l.Wait()
	_ = log.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	defer close(l.ended)
	p.life, p.pastCPU = nil, p.pastCPU+cpu
	if p.downs > 0 {
		return
	}
	// Stopping is the right answer to a full disk. Either way a supervisor would start it again.
	expected, mend := p.hasOrder(scenario.DiskFull) || time.Since(p.fullDiskAt) <= fullDiskLingers, p.mend
	p.downs++
	go func() {
		p.explainDeath(l, how, expected, mend)
		time.AfterFunc(restartAfter, p.bringUp)
	}()
}

// signal needs p.mu.
func (p *process) signal(s syscall.Signal) (running bool) {
	return p.life != nil && p.life.Signal(s)
}

// takeDown adds a reason to be down, and returns once the process is dead.
func (p *process) takeDown() (wasRunning bool) { return p.takeDownBy(syscall.SIGKILL) }

func (p *process) takeDownBy(s syscall.Signal) (wasRunning bool) {
	p.mu.Lock()
	p.downs++
	l, wasRunning := p.life, p.signal(s)
	p.mu.Unlock()
	if l != nil {
		<-l.ended
	}
	return wasRunning
}

// cutPower is takeDown for a process that first drops what it has not synced.
func (p *process) cutPower(order faulty.Order) {
	p.mu.Lock()
	p.downs++
	l := p.life
	p.mu.Unlock()
	withdraw := p.give(order)
	if l != nil {
		l.Signal(syscall.SIGCONT)
		select {
		case <-l.ended:
		case <-time.After(powerCutWithin):
		}
	}
	p.takeDown()
	withdraw()
	p.bringUp()
}

func (p *process) pause() (wasRunning bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pauses++
	return p.signal(syscall.SIGSTOP)
}

func (p *process) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pauses--; p.pauses == 0 {
		p.signal(syscall.SIGCONT)
	}
}

// give puts an order in force, through restarts too, until withdraw is called.
func (p *process) give(order faulty.Order) (withdraw func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.orders = append(p.orders, order)
	p.sendOrders()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.orders = slices.DeleteFunc(p.orders, func(o faulty.Order) bool { return o.Fault == order.Fault })
		if order.Action == scenario.DiskFull {
			p.fullDiskAt = time.Now()
		}
		p.sendOrders()
	}
}

// hasOrder and sendOrders need p.mu.
func (p *process) hasOrder(action scenario.Action) bool {
	return slices.ContainsFunc(p.orders, func(o faulty.Order) bool { return o.Action == action })
}

func (p *process) sendOrders() {
	if p.life != nil {
		p.life.Order(slices.Clone(p.orders))
	}
}

// lifeNumber changes whenever the process starts, and so whenever its counters are reset.
func (p *process) lifeNumber() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lives
}

// usage returns the CPU time of all its lives, and its resident bytes now.
func (p *process) usage() (cpu time.Duration, rssBytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		cpu, rssBytes = observe.Usage(p.life.PID())
	}
	return p.pastCPU + cpu, rssBytes
}

// written returns the bytes that its present life has written to the disk.
func (p *process) written() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return 0
	}
	return observe.Written(p.life.PID())
}

// confine keeps its present life to some cores.
func (p *process) confine(cores []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		_ = confineProcess(p.life.PID(), cores) // It may just have died.
	}
}

func describe(node int, part any) string { return fmt.Sprintf("node%d-%s", node, part) }
