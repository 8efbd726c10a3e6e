package tuning

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

func TestTuningCanBeTurnedOff(t *testing.T) {
	const child = "LARCHMONT_TEST_CHILD"
	if os.Getenv(child) != "" {
		slack, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
		if os.Getenv("LARCHMONT_TUNING") == "off" {
			Run(t.Context(), EngineBudget()) // It would otherwise never return.
		}
		fmt.Printf("slack %d\n", slack)
		return
	}
	// A child inherits the slack of the thread that starts it. This thread ends with the test.
	runtime.LockOSThread()
	if _, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 1234, 0); errno != 0 {
		t.Skipf("this kernel has no timer slack: %v", errno)
	}
	for setting, want := range map[string]string{"": "slack 4000000\n", "off": "slack 1234\n"} {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name(), "-test.timeout=1m")
		cmd.Env = append(os.Environ(), child+"=1", "LARCHMONT_TUNING="+setting)
		if output, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(output), want) {
			t.Errorf("with LARCHMONT_TUNING=%s got %q (%v), want %q", setting, output, err, want)
		}
	}
}
