package tuning

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestTheWaitsOfAllThreadsCount(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/task/7/schedstat": {Data: []byte("100 2000 5\n")},
		"proc/self/task/9/schedstat": {Data: []byte("30 400 1\n")},
		"proc/self/task/11/status":   {}, // It has ended.
	}
	if got := readSchedule(root); got != (schedule{ran: 130, waited: 2400}) {
		t.Errorf("read %+v", got)
	}
	if got := readSchedule(fstest.MapFS{}); got != (schedule{}) {
		t.Errorf("with nothing to read it found %+v", got)
	}
}

func TestPressureComesWithLongWaitsAndOutlastsItsOwnRelief(t *testing.T) {
	var gauge pressure
	var counts schedule
	for _, step := range []struct {
		what            string
		ranMs, waitedMs int
		looks           int
		want            bool
	}{
		{"an idle process on a full machine", 5, 100, 20, false},
		{"a busy one that shares its cores", 700, 900, 20, false},
		{"one burst", 100, 900, 1, false},
		{"the time after it", 100, 50, 1, false},
		{"starving", 100, 900, pressedLooksMin, true},
		{"relief", 80, 250, 60, true},
		{"a lull", 80, 10, easyLooksMin - 1, true},
		{"its end", 80, 250, 1, true},
		{"time to spare", 80, 10, easyLooksMin, false},
	} {
		on := false
		for range step.looks {
			counts = schedule{counts.ran + time.Duration(step.ranMs)*time.Millisecond, counts.waited + time.Duration(step.waitedMs)*time.Millisecond}
			on = gauge.look(counts, time.Second)
		}
		if on != step.want {
			t.Errorf("after %s the pressure is on: %t", step.what, on)
		}
	}
}
