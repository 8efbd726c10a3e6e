package tuning

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestHugePagesAreSoughtOnlyWithinTheProcessesOwnMemory(t *testing.T) {
	const mappings = `00400000-02400000 r-xp 00000000 fe:00 77 /usr/bin/larchmont
04000000-04800000 rw-p 00000000 fe:00 77 /usr/bin/larchmont
10001000-10601000 rw-p 00000000 00:00 0  [anon: Go: heap]
10601000-14000000 ---p 00000000 00:00 0
20000000-20200000 rw-p 00000000 00:00 0
30001000-30201000 rw-p 00000000 00:00 0
`
	if got := slices.Collect(hugePagesIn(mappings)); !slices.Equal(got, []uintptr{0x10200000, 0x10400000, 0x20000000}) {
		t.Fatalf("got %x", got)
	}
	if got := slices.Collect(programPagesIn(mappings)); len(got) != 16 || got[0] != 0x400000 || got[15] != 0x2200000 {
		t.Fatalf("the program has %x", got)
	}
}

func TestTheHeapGrowsInHugePagesAndTakesNoMemoryBeforehand(t *testing.T) {
	if !hugePagesAllowed() {
		t.Skip("this machine has no huge pages")
	}
	const child, size = "LARCHMONT_TEST_CHILD", 256 << 20
	if os.Getenv(child) == "" { // The heap must be as fresh as a node's, or what other tests have freed would be used first.
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name(), "-test.timeout=1m")
		cmd.Env = append(os.Environ(), child+"=1")
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	// advisedKB sums a field over the mappings that have the advice.
	advisedKB := func(field string) (sum int) {
		mappings, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Fatal(err)
		}
		last := 0
		for line := range strings.Lines(string(mappings)) {
			if words := strings.Fields(line); words[0] == field {
				last, _ = strconv.Atoi(words[1])
			} else if words[0] == "VmFlags:" && slices.Contains(words, "hg") {
				sum += last
			}
		}
		return sum
	}
	bottom := growInHugePages(size)
	if mapped, resident := advisedKB("Size:"), advisedKB("Rss:"); mapped < size>>10 || resident > size>>10/8 {
		t.Fatalf("%d KB have the advice, and %d of them are resident", mapped, resident)
	}
	// With the advice the kernel fills in what Go has given back, so a node would keep its peak for ever.
	for _, pressed := range []bool{false, true, false, true} {
		if (chosenPages{}).tend(bottom, pressed); (advisedKB("Size:") >= size>>10) != pressed {
			t.Errorf("under pressure: %t; %d KB have the advice", pressed, advisedKB("Size:"))
		}
	}
	used := bytes.Repeat([]byte{1}, size/2)
	if resident := advisedKB("Rss:"); resident < len(used)>>10*3/4 {
		t.Errorf("only %d KB of the next %d came from there", resident, len(used)>>10)
	}
	runtime.KeepAlive(used)
}

func TestARunOfHugePagesSpansNeitherAGapNorAnUnwantedPage(t *testing.T) {
	const h = hugePageBytes
	got := runsOf(slices.Values([]uintptr{h, 2 * h, 3 * h, 4 * h, 6 * h}), func(at uintptr) bool { return at != 3*h })
	if !slices.Equal(got, []pageRun{{h, 3 * h}, {4 * h, 5 * h}, {6 * h, 7 * h}}) {
		t.Fatalf("got %x", got)
	}
}

func TestMemoryThatIsUnusedOrWasGivenBackGetsNoHugePage(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails only where there are none.
	at := uintptr(unsafe.Pointer(&memory[0]))
	nearlyAllInUse := func(at uintptr) bool { return chosenPages{}.choose(at) }
	for quarter := range 4 {
		if nearlyAllInUse(at) {
			t.Errorf("%d quarters passed for all", quarter)
		}
		for i := range hugePageBytes / 4 {
			memory[quarter*hugePageBytes/4+i] = 1
		}
	}
	if !nearlyAllInUse(at) {
		t.Error("memory that is all in use was passed over")
	}
	chosen := chosenPages{}
	if err := unix.Madvise(memory[:unix.Getpagesize()], unix.MADV_DONTNEED); err != nil || !chosen.choose(at) {
		t.Errorf("one small page was given back (%v), and the rest was passed over", err)
	}
	if chosen.choose(at) {
		t.Error("a gap would be filled a second time")
	}
	if memory[0] = 1; !chosen.choose(at) {
		t.Error("memory that is all in use again was passed over")
	}
	if err := unix.Madvise(memory[:hugePageBytes/4], unix.MADV_DONTNEED); err != nil || nearlyAllInUse(at) {
		t.Errorf("a quarter was given back (%v), and the rest passed for all", err)
	}
}
