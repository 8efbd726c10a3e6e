package rehearse

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// ownCores lists the processors that this process may run on.
func ownCores() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// confineThread keeps the calling thread, and the processes that it starts, to some processors.
func confineThread(cores []int) error { return confine(0, cores) }

// confineProcess does so for every thread of a process. It looks again until it finds no new one, which an unconfined one may have made.
func confineProcess(pid int, cores []int) error {
	for done, before := map[int]bool{}, -1; len(done) > before; {
		before = len(done)
		threads, err := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := confine(id, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			done[id] = true
		}
	}
	return nil
}

func confine(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}
