package client

import (
	"testing"
	"time"
)

func TestTheLatestOfATimeAndNoneIsThatTime(t *testing.T) {
	now := time.Now()
	if a, b := latest(time.Time{}, now), latest(now, time.Time{}); !a.Equal(now) || !b.Equal(now) {
		t.Errorf("got %v and %v, want %v", a, b, now)
	}
}
