package rehearse

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestAChildIsToldOfItsCoresAndConfinedToThem(t *testing.T) {
	core := ownCores()[0]
	var log bytes.Buffer
	script := `echo "count $GOMAXPROCS" >&2; grep Cpus_allowed_list /proc/self/status >&2`
	started, err := startChild([]string{"sh", "-c", script}, false, cores{count: 5, own: []int{core}}, Program{Log: &log})
	if err != nil {
		t.Fatal(err)
	}
	started.Wait()
	if got := strings.Join(strings.Fields(log.String()), " "); got != fmt.Sprint("count 5 Cpus_allowed_list: ", core) {
		t.Errorf("on core %d, it said %q", core, got)
	}
}

func TestAChildThatYieldsHasALowerPriorityAndItsOwnProcessID(t *testing.T) {
	niceness := func(yields bool) (nice int) {
		var log bytes.Buffer
		started, err := startChild([]string{"sh", "-c", "echo $$ $(nice) >&2"}, false, cores{count: 1, yields: yields}, Program{Log: &log})
		if err != nil {
			t.Fatal(err)
		}
		started.Wait()
		var pid int
		if _, err := fmt.Sscan(log.String(), &pid, &nice); err != nil || pid != started.PID() {
			t.Fatalf("process %d said %q", started.PID(), &log)
		}
		return nice
	}
	if usual, yielding := niceness(false), niceness(true); yielding != min(usual+10, 19) {
		t.Errorf("its niceness is %d, and another child's %d", yielding, usual)
	}
}
