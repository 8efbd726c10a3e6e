package query

import "github.com/larchmont-pay/larchmont/internal/readiness"

// TakesTransfers reports whether the node is in the state that admission needs.
func (r *Reader) TakesTransfers() bool { return r.peek().require(readiness.InTouch) == nil }

// CheckFinal lets a test hold a moment for as long as a slow query might.
func (m *Moment) CheckFinal() error { return m.checkFinal() }
