package tuning

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"strings"
	"sync"
)

const (
	// The smallest machine has two cores and 4 GiB, of which an engine may be limited to one.
	coresPerStep, machineBytesPerStep, limitBytesPerStep = 2, 4 << 30, 1 << 30
	scaleMax                                             = 8
)

// coresAtStart is from before [Run] can have taken any away.
var coresAtStart = runtime.GOMAXPROCS(0)

// Scale is how many times the smallest machine this one is, from 1 to 8, by the scarcer of its cores and its memory.
// Budgets that are set for the smallest machine are multiplied by it. It is 1 where the memory cannot be read.
var Scale = sync.OnceValue(func() int { return scaleOf(coresAtStart, os.DirFS("/")) })

func scaleOf(cores int, root fs.FS) int {
	scale := min(cores/coresPerStep, scaleMax, int(numberIn(root, "proc/meminfo", "MemTotal: %d")<<10/(machineBytesPerStep*15/16))) // The kernel keeps some.
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		switch controllers, group, _ := strings.Cut(line, ":"); controllers {
		case "": // Version 2.
			scale = min(scale, stepsAllowed(root, "sys/fs/cgroup", group, "memory.max"))
		case "memory":
			scale = min(scale, stepsAllowed(root, "sys/fs/cgroup/memory", group, "memory.limit_in_bytes"))
		}
	}
	return max(scale, 1)
}

// stepsAllowed goes by the least limit of a control group and of those above it.
func stepsAllowed(root fs.FS, mount, group, file string) int {
	steps := scaleMax
	for group = path.Join("/", group); ; group = path.Dir(group) {
		if limit := numberIn(root, path.Join(mount, group, file), "%d"); limit > 0 {
			steps = min(steps, int(limit/limitBytesPerStep))
		}
		if group == "/" {
			return steps
		}
	}
}

// numberIn returns zero unless the file begins as the format says.
func numberIn(root fs.FS, name, format string) (number int64) {
	text, _ := fs.ReadFile(root, name)
	_, _ = fmt.Sscanf(string(text), format, &number)
	return number
}
