package kernel

import (
	"container/heap"
	"iter"
)

// Moment is a simulator's time, in whichever unit suits it.
type Moment interface{ ~uint64 | ~int64 }

// A Schedule holds events in order of their moments, and those of one moment in the order in which they
// were added. The zero Schedule is empty.
type Schedule[M Moment, Event any] struct {
	entries entries[M, Event]
	added   uint64
}

// Add schedules an event.
func (s *Schedule[M, Event]) Add(at M, event Event) {
	s.added++
	s.entries = append(s.entries, entry[M, Event]{at, s.added, event})
	heap.Fix(&s.entries, len(s.entries)-1)
}

// Next returns the moment of the first event, if there is one.
func (s *Schedule[M, Event]) Next() (at M, found bool) {
	if len(s.entries) == 0 {
		return at, false
	}
	return s.entries[0].at, true
}

// Take removes the first event, which must exist.
func (s *Schedule[M, Event]) Take() Event {
	first, last := s.entries[0].event, len(s.entries)-1
	s.entries[0], s.entries[last] = s.entries[last], entry[M, Event]{}
	if s.entries = s.entries[:last]; last > 0 {
		heap.Fix(&s.entries, 0)
	}
	return first
}

// Through takes each event that is due up to a moment, those that are added meanwhile too, and first sets the
// clock to the event's own moment. Unless the loop is left early, the clock ends at the moment given.
func (s *Schedule[M, Event]) Through(end M, clock *M) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for at, found := s.Next(); found && at <= end; at, found = s.Next() {
			if *clock = at; !yield(s.Take()) {
				return
			}
		}
		*clock = end
	}
}

type entry[M Moment, Event any] struct {
	at    M
	order uint64
	event Event
}

// entries is a heap. Only [heap.Fix] is used on it, since Push and Pop would allocate for every event.
type entries[M Moment, Event any] []entry[M, Event]

func (e entries[M, Event]) Len() int      { return len(e) }
func (e entries[M, Event]) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (entries[M, Event]) Push(any)        { panic("entries are added by Schedule.Add") }
func (entries[M, Event]) Pop() any        { panic("entries are removed by Schedule.Take") }

func (e entries[M, Event]) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
