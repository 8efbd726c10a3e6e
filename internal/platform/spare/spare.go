// Package spare lends the lists in which a batch of transfers is worked on. Made anew for each batch, they were a
// large part of a node's garbage, and in a backlog each KB of that costs about 2 µs to collect.
package spare

import "sync"

// Lists lends lists of one kind. The zero value is ready, and is safe for concurrent use.
type Lists[T any] struct{ pool sync.Pool }

// Take returns a list of so many zeros.
func (l *Lists[T]) Take(count int) *[]T {
	list, _ := l.pool.Get().(*[]T)
	if list == nil || cap(*list) < count {
		return new(make([]T, count, count+count/2))
	}
	*list = (*list)[:count]
	return list
}

// Return takes back a list, to which nothing may point any longer. Its length must be what it was.
func (l *Lists[T]) Return(list *[]T) {
	clear(*list)
	l.pool.Put(list)
}
