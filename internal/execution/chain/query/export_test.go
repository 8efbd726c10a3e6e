package query

// CheckFinal lets a test hold a moment for as long as a slow query might.
func (m *Moment) CheckFinal() error { return m.checkFinal() }
