package cli

import (
	"testing"
	"time"
)

func TestAMerchantsDateIsTheWholeDayInItsZone(t *testing.T) {
	for _, c := range []struct{ zone, text, start, deadline string }{
		{"Asia/Tokyo", "2027-03-01", "2027-02-28T15:00:00Z", "2027-03-01T14:59:59.999Z"},
		{"America/Los_Angeles", "2027-03-01", "2027-03-01T08:00:00Z", "2027-03-02T07:59:59.999Z"},
		// There was no midnight between these two.
		{"America/Sao_Paulo", "2018-11-03", "2018-11-03T03:00:00Z", "2018-11-04T02:59:59.999Z"},
		{"America/Sao_Paulo", "2018-11-04", "2018-11-04T03:00:00Z", "2018-11-05T01:59:59.999Z"},
		{"Asia/Tokyo", "2027-03-01T09:00:00Z", "2027-03-01T09:00:00Z", "2027-03-01T09:00:00Z"},
	} {
		zone, err := time.LoadLocation(c.zone)
		if err != nil {
			t.Fatal(err)
		}
		start, _ := parseStart(c.text, zone)
		deadline, _ := parseDeadline(c.text, zone)
		if start.UTC().Format(time.RFC3339Nano) != c.start || deadline.UTC().Format(time.RFC3339Nano) != c.deadline {
			t.Errorf("in %s, %s lasts from %s to %s", c.zone, c.text, start, deadline)
		}
	}
}
