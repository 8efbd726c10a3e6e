package cli

import "time"

// parseStart is [parseTime] for a merchant, whose date begins when that day does in the zone.
func parseStart(text string, zone *time.Location) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return startOf(date, zone), nil
	}
	return parseTime(text)
}

// parseDeadline is [parseStart] for a last time, so a date lasts until that day ends.
func parseDeadline(text string, zone *time.Location) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return startOf(date.AddDate(0, 0, 1), zone).Add(-time.Millisecond), nil
	}
	return parseTime(text)
}

// startOf returns when a date begins in a zone.
func startOf(date time.Time, zone *time.Location) time.Time {
	at := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, zone)
	if at.Day() != date.Day() { // Summer time began at midnight, so the day began at one.
		_, at = at.ZoneBounds()
	}
	return at
}
