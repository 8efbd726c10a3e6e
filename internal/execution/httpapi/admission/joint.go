package admission

import (
	"context"
	"time"
)

const (
	// gatherSearchMax is how many waiting jobs are looked at, to find those that can share a turn.
	gatherSearchMax = 512
	// gatherLead is how far ahead of its fair share another subnet, or client, may get by joining a turn.
	gatherLead = 2 * time.Millisecond
)

// Joint is work that is far cheaper for many items together, such as checking signatures. Calls that are waiting for
// it share one turn, as transactions share a group commit. No call waits for company, so the turns grow only with the load.
type Joint[Item any] struct {
	itemsMax int
	work     func([]Item)
}

// NewJoint returns a joint whose work is given up to itemsMax items, unless one call has more.
func NewJoint[Item any](itemsMax int, work func([]Item)) *Joint[Item] {
	return &Joint[Item]{itemsMax: itemsMax, work: work}
}

// Turn is [Call.Turn] for the joint's work on those items.
func (w *Joint[Item]) Turn(ctx context.Context, c *Call, items ...Item) error {
	return c.turn(ctx, &job{joint: w, items: items, count: len(items)})
}

// jointWork is a [Joint] of any type.
type jointWork interface {
	room() int
	run([]*job)
}

func (w *Joint[Item]) room() int { return w.itemsMax }

func (w *Joint[Item]) run(jobs []*job) {
	var all []Item
	for _, j := range jobs {
		all = append(all, j.items.([]Item)...)
	}
	w.work(all)
}

// promote is for a job that has waited too long, and returns how much longer it may. It becomes urgent if one turn could do
// all that are waiting with it. The node is then slow rather than crowded, and that turn costs less than their refusals would.
// Or else it goes ahead of its client's newer calls, for as long as that client still waits.
// Otherwise the job leaves the line at once, or others that time out with it would count it, and be refused in vain.
func (t *turns) promote(j *job, stillWaits time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if j.entry == nil {
		return 0
	}
	few := j.joint != nil && t.jointItems <= j.joint.room()
	switch t.remove(j); {
	case few:
		t.line(j, urgent)
		return overdueMax
	case stillWaits > 0:
		t.line(j, min(j.rank, overdue))
		return stillWaits
	}
	j.done <- ErrNoTurn
	return 0
}

// gather takes out of line the jobs that can share the first's turn: its client's, and those of clients whose own
// turns are near. It returns them with the first, and how many items they have. It does so beside a late block too,
// since a transfer that shares a turn costs a fraction of the call in which it would come back.
func (t *turns) gather(first *job) (jobs []*job, count int) {
	if jobs, count = []*job{first}, max(first.count, 1); first.joint == nil {
		return jobs, count
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	left := gatherSearchMax
	take := func(s *timeShare) {
		for r := range ranks {
			for entry := s.lines[r].Front(); entry != nil && left > 0 && count < first.joint.room(); left-- {
				j, _ := entry.Value.(*job)
				if entry = entry.Next(); j.joint == first.joint && count+j.count <= j.joint.room() {
					t.remove(j)
					jobs, count = append(jobs, j), count+j.count
				}
			}
		}
	}
	take(first.share)
	for s := range t.waiting {
		if left--; left < 0 {
			break
		} else if s != first.share && s.subnet.used <= t.level+gatherLead && s.used <= s.subnet.level+gatherLead {
			take(s)
		}
	}
	return jobs, count
}
