package admission

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// turnsMax leaves work for two cores while some calls wait for the disk.
	turnsMax = 4
	// callOverhead is about what net/http spends on a call outside its turn.
	callOverhead = 50 * time.Microsecond
	// blockLateAfter is longer than a healthy node spends on a block at the peak.
	blockLateAfter = 100 * time.Millisecond
	// lateCallsPerSecond are let through even so, in case it is the disk that holds the block up.
	lateCallsPerSecond = 50
	// restMax is how long a worker with nothing to do is kept.
	restMax = time.Second
)

// turns is a fair queue of work, and the few goroutines that do it. Go has no priorities: with hundreds of
// calls ready to run, a block would wait behind all of them after each 10 ms of its own execution.
//
// The work does not run on the calls' own goroutines, because checking a signature or reading the store
// takes a large stack, which each long poll would then keep.
type turns struct {
	workersMax int
	// spare workers go on beside a late block, on the cores of a large machine that the block has no use for.
	spare     int
	trickle   *rate.Limiter
	working   sync.WaitGroup
	toResting chan *job // Sent to, and closed, under mu.

	mu      sync.Mutex
	workers int
	waiting map[*timeShare]struct{}
	// jointItems counts the items of the waiting jobs that can share a turn.
	jointItems int
	// level is the time used by the subnet that was served last. One that returns from a rest begins
	// there, so that nobody saves up time.
	level time.Duration
	// blocks counts the consensus layer's calls that are under way. There has been one since blocksSince.
	blocks      int
	blocksSince time.Time
	// waking is set while a timer is due to look again at jobs that a late block has held back.
	waking bool
}

// A rank orders the work of one client. It gains nothing on other clients.
type rank int

const (
	urgent rank = iota // It alone does not give way to a late block.
	favored
	overdue // Those that came after it can better afford to wait, or to be refused.
	ordinary
	ranks
)

// timeShare is one client's jobs, by rank, and the time that it has used.
type timeShare struct {
	used   time.Duration
	lines  [ranks]list.List
	subnet *subnetTime
}

// subnetTime is what a subnet's clients have used together. Its level is to them what [turns.level] is to subnets.
type subnetTime struct{ used, level time.Duration }

func (s *timeShare) len() (count int) {
	for r := range ranks {
		count += s.lines[r].Len()
	}
	return count
}

type job struct {
	work func() error
	// joint is set in place of work for a job that may share its turn with others of that joint.
	joint jointWork
	items any
	count int // Of items.

	done  chan error
	share *timeShare
	rank  rank
	entry *list.Element // Nil once it has left the line.
}

func newTurns(workersMax int) *turns {
	return &turns{
		workersMax: workersMax, trickle: rate.NewLimiter(lateCallsPerSecond, 1), waiting: map[*timeShare]struct{}{},
		toResting: make(chan *job),
	}
}

// do returns the error of work, or [ErrNoTurn] if ctx ended before that began.
func (t *turns) do(ctx context.Context, s *timeShare, r rank, j *job) error {
	t.add(s, r, j)
	if done, err := j.await(ctx); done {
		return err
	}
	return t.withdraw(j)
}

func (t *turns) add(s *timeShare, r rank, j *job) {
	j.done, j.share = make(chan error, 1), s
	t.mu.Lock()
	defer t.mu.Unlock()
	s.used, s.subnet.used = max(s.used, s.subnet.level), max(s.subnet.used, t.level)
	t.line(j, r)
}

// line requires mu.
func (t *turns) line(j *job, r rank) {
	j.rank, t.waiting[j.share] = r, struct{}{}
	j.entry, t.jointItems = j.share.lines[r].PushBack(j), t.jointItems+j.count
	t.hire()
}

func (j *job) await(ctx context.Context) (done bool, _ error) {
	select {
	case err := <-j.done:
		return true, err
	case <-ctx.Done():
		return false, nil
	}
}

// withdraw returns [ErrNoTurn], unless the job has begun. It then waits for it.
func (t *turns) withdraw(j *job) error {
	t.mu.Lock()
	if j.entry != nil {
		t.remove(j)
		j.done <- ErrNoTurn
	}
	t.mu.Unlock()
	return <-j.done
}

// hire starts workers while there are places and jobs for them. It requires mu, as do next and remove.
func (t *turns) hire() {
	for t.workers < t.workersMax {
		first := t.next(t.workers)
		if first == nil {
			return
		}
		t.workers++
		select {
		case t.toResting <- first:
		default:
			t.working.Go(func() { t.workAndRest(first) })
		}
	}
}

// workAndRest stays a while for more work, since a new goroutine would have to grow its stack all over again.
func (t *turns) workAndRest(j *job) {
	rested := time.NewTimer(restMax)
	for j != nil {
		t.work(j)
		rested.Reset(restMax)
		select {
		case j = <-t.toResting:
		case <-rested.C:
			return
		}
	}
}

func (t *turns) work(j *job) {
	for j != nil {
		// Whatever else is ready runs first. So a block does, and the calls that arrive meanwhile wait
		// in our lines, which are fair, and not in the scheduler's.
		runtime.Gosched()
		jobs, count := t.gather(j)
		began := time.Now()
		err := run(jobs)
		each := time.Since(began) / time.Duration(count)
		for _, j := range jobs {
			j.done <- err
		}
		t.mu.Lock()
		for _, j := range jobs {
			spent := each*time.Duration(max(j.count, 1)) + callOverhead
			j.share.used, j.share.subnet.used = j.share.used+spent, j.share.subnet.used+spent
		}
		if j = t.next(t.workers - 1); j == nil {
			t.workers--
		}
		t.mu.Unlock()
	}
}

func run(jobs []*job) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("panic: %v\n%s", failure, debug.Stack())
		}
	}()
	if joint := jobs[0].joint; joint != nil {
		joint.run(jobs)
		return nil
	}
	return jobs[0].work()
}

// next takes the first job of the client that has used least time, in the subnet that has used least.
// It is for a worker beside which so many others are busy.
func (t *turns) next(others int) *job {
	late := t.late(others)
	onlyUrgent := late && t.trickle.Tokens() < 1
	var least *timeShare
	for s := range t.waiting {
		if (!onlyUrgent || s.lines[urgent].Len() > 0) &&
			(least == nil || cmp.Or(s.subnet.used-least.subnet.used, s.used-least.used) < 0) {
			least = s
		}
	}
	if least == nil && len(t.waiting) > 0 && !t.waking && t.workersMax > 0 {
		t.waking = true
		time.AfterFunc(time.Second/lateCallsPerSecond, t.wake)
	}
	if least == nil || t.workersMax == 0 {
		return nil
	}
	t.level, least.subnet.level = max(t.level, least.subnet.used), max(least.subnet.level, least.used)
	if late && least.lines[urgent].Len() == 0 {
		t.trickle.Allow()
	}
	first := cmp.Or(least.lines[urgent].Front(), least.lines[favored].Front(), least.lines[overdue].Front(), least.lines[ordinary].Front())
	j, _ := first.Value.(*job)
	t.remove(j)
	return j
}

// late reports whether a worker must give way to a block.
func (t *turns) late(others int) bool {
	return others >= t.spare && t.blocks > 0 && time.Since(t.blocksSince) >= blockLateAfter
}

func (t *turns) wake() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waking = false
	t.hire()
}

func (t *turns) remove(j *job) {
	j.share.lines[j.rank].Remove(j.entry)
	t.jointItems -= j.count
	if j.entry = nil; j.share.len() == 0 {
		delete(t.waiting, j.share)
	}
}

func (t *turns) queued(s *timeShare) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return s.len()
}

// countBlocks is told when a call of the consensus layer's begins, or ends.
func (t *turns) countBlocks(more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.blocks == 0 {
		t.blocksSince = time.Now()
	}
	t.blocks += more
	t.hire()
}

// stop waits for the work that has begun, and lets no other begin.
func (t *turns) stop() {
	t.mu.Lock()
	if t.workersMax > 0 {
		close(t.toResting)
	}
	t.workersMax = 0
	t.mu.Unlock()
	t.working.Wait()
}
