package tuning

import (
	"fmt"
	"testing"
	"testing/fstest"
)

func TestTheScaleGoesByTheScarcestOfCoresMemoryAndItsLimits(t *testing.T) {
	for _, c := range []struct {
		cores, gibibytes int
		unit, slice      string
		want             int
	}{
		{1, 2, "max", "max", 1}, {2, 64, "max", "max", 1}, {8, 16, "max", "max", 4}, {8, 8, "max", "max", 2}, {64, 256, "max", "max", 8},
		{8, 32, "2147483648", "max", 2}, {8, 32, "max", "3221225472", 3}, {8, 32, "536870912", "max", 1}, {8, 0, "max", "max", 1},
	} {
		root := fstest.MapFS{
			"proc/meminfo":                               {Data: fmt.Appendf(nil, "MemTotal:       %d kB\nMemFree: 1 kB\n", c.gibibytes*1_020_000)},
			"proc/self/cgroup":                           {Data: []byte("0::/a.slice/b.service\n")},
			"sys/fs/cgroup/a.slice/memory.max":           {Data: []byte(c.slice + "\n")},
			"sys/fs/cgroup/a.slice/b.service/memory.max": {Data: []byte(c.unit + "\n")},
		}
		if got := scaleOf(c.cores, root); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheLimitOfAVersion1ControlGroupLowersTheScaleToo(t *testing.T) {
	// A container sees its own group at the top, and a service sees it under its path.
	for _, group := range []string{"", "docker/abc/"} {
		for limit, want := range map[string]int{"2147483648": 2, "9223372036854771712": 8} {
			root := fstest.MapFS{
				"proc/meminfo":     {Data: []byte("MemTotal:       65280000 kB\n")},
				"proc/self/cgroup": {Data: []byte("4:memory:/docker/abc\n1:cpu:/other\n0::/\n")},
				"sys/fs/cgroup/memory/" + group + "memory.limit_in_bytes": {Data: []byte(limit + "\n")},
			}
			if got := scaleOf(16, root); got != want {
				t.Errorf("a limit of %s at /%s gives %d", limit, group, got)
			}
		}
	}
}
