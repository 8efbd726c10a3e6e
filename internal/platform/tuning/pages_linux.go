package tuning

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// A node wakes for little work on scattered memory, so much of its time goes to finding pages. Huge pages spare that.
//
// When the kernel gives them on first touch, any goroutine may wait while it makes room, and memory that is barely used
// counts in full. So only the bottom of the heap gets them that way, and only at a start or under pressure. For the
// rest one goroutine asks afterwards, and only where the small pages are nearly all in use. journal/a-cheaper-engine.md has the gains.
const (
	hugePageBytes = 2 << 20
	gatherEvery   = 20 * time.Second
	// scarceFor is the pause after the machine, or the control group, has had no huge page to give.
	scarceFor = 5 * time.Minute
	// One small page in absentShare may be missing, which bounds what the process grows by.
	absentShare = 8
	// Processes that start together get in each other's way, so the program's pages are asked for a few times.
	programTriesMax, programTryEvery = 5, time.Second
)

// hugePagesAllowed is false if the machine's owner has turned them off.
func hugePagesAllowed() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]"))
}

// growInHugePages has the heap's next so many bytes come in huge pages as they are touched, and returns where they are. That
// spares the copy that gathering makes, and serves a heap that grows under pressure, when nothing is gathered.
//
// Advice lasts only as long as its mapping, and Go maps its heap as it grows. So the heap is grown now, by an allocation
// that is never touched and takes no memory.
func growInHugePages(size uint64) (bottom pageRun) {
	if !hugePagesAllowed() {
		return bottom
	}
	bottom.from = uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, size))))
	bottom.to = bottom.from + uintptr(size)
	bottom.wantHugePages(true)
	debug.FreeOSMemory()
	return bottom
}

// wantHugePages must not stay true, since the kernel then fills in again whatever Go gives back. If it fails, small pages will do.
func (r pageRun) wantHugePages(wanted bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if wanted {
		advice = unix.MADV_HUGEPAGE
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.from, r.to-r.from, advice)
}

// gatherProgram asks for huge pages for the program's own code, which every process of it then shares.
// It reports whether to ask again, as it is for a file that has yet to reach the disk.
func gatherProgram() (again bool) {
	mappings, _ := os.ReadFile("/proc/self/maps") // Without them there is nothing to do.
	for _, run := range runsOf(programPagesIn(string(mappings)), func(uintptr) bool { return true }) {
		again = run.gather() == unix.EAGAIN || again
	}
	return again
}

// gatherPages runs until ctx ends.
func gatherPages(ctx context.Context, bottom pageRun) {
	if !hugePagesAllowed() {
		return
	}
	for try := 0; try < programTriesMax && gatherProgram() && await.Sleep(ctx, programTryEvery); {
		try++
	}
	// The first gathering takes some 0.4 s. So it comes after catching up, and at different times in nodes that start together.
	if !await.Sleep(ctx, gatherEvery/2+rand.N(gatherEvery)) {
		return
	}
	chosen := chosenPages{}
	for range await.Ticks(ctx, gatherEvery) {
		if scarce := chosen.tend(bottom, UnderPressure()); scarce {
			await.Sleep(ctx, scarceFor)
		}
	}
}

// tend gathers the heap's pages, and reports whether huge ones are scarce. A gathering takes a minute or more to pay for
// itself, so under pressure it only has the bottom of the heap come in huge pages.
func (c chosenPages) tend(bottom pageRun, pressed bool) (scarce bool) {
	defer bottom.wantHugePages(pressed)
	if pressed {
		return false
	}
	mappings, _ := os.ReadFile("/proc/self/maps") // Without them there is nothing to do.
	for _, run := range runsOf(hugePagesIn(string(mappings)), c.choose) {
		if run.from < bottom.to && bottom.from < run.to {
			bottom.wantHugePages(true) // Otherwise the kernel refuses.
		}
		if errno := run.gather(); errno == unix.ENOMEM || errno == unix.EBUSY {
			return true
		}
	}
	return false
}

type pageRun struct{ from, to uintptr }

// gather changes no byte, so it is harmless if the mapping has changed meanwhile. Linux before 6.1 refuses it.
func (r pageRun) gather() unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, r.from, r.to-r.from, unix.MADV_COLLAPSE)
	return errno
}

// runsOf joins the wanted pages that are neighbours, since each request disturbs all of the machine's cores.
func runsOf(pages iter.Seq[uintptr], wanted func(at uintptr) bool) (runs []pageRun) {
	for at := range pages {
		if !wanted(at) {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].to != at {
			runs = append(runs, pageRun{from: at})
		}
		runs[len(runs)-1].to = at + hugePageBytes
	}
	return runs
}

// hugePagesIn yields each place where one would fit, in the mappings that are private and writable and have no file.
func hugePagesIn(mappings string) iter.Seq[uintptr] {
	return placesIn(mappings, " rw-p 00000000 00:00 0")
}

// programPagesIn is [hugePagesIn] for the mappings of code.
func programPagesIn(mappings string) iter.Seq[uintptr] { return placesIn(mappings, " r-xp ") }

// placesIn looks at the mappings whose bounds are followed by that text.
func placesIn(mappings, kind string) iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		for line := range strings.Lines(mappings) {
			var from, to uintptr
			if bounds, _, wanted := strings.Cut(line, kind); wanted {
				_, _ = fmt.Sscanf(bounds, "%x-%x", &from, &to) // A failure leaves the range empty.
			}
			for at := (from + hugePageBytes - 1) &^ (hugePageBytes - 1); at+hugePageBytes <= to; at += hugePageBytes {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// chosenPages has the huge pages that were ever wanted.
type chosenPages map[uintptr]bool

// choose allows gaps only the first time. Later ones are memory that Go has given back, and it gives none back twice.
// So if they were filled, a heap that shrank slowly would keep its peak.
func (c chosenPages) choose(at uintptr) bool {
	pages := make([]byte, hugePageBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePageBytes, uintptr(unsafe.Pointer(&pages[0])))
	if absent := bytes.Count(pages, []byte{0}); errno != 0 || absent > len(pages)/absentShare || absent > 0 && c[at] {
		return false
	}
	c[at] = true
	return true
}
