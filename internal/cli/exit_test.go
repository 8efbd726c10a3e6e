package cli

import (
	"io"
	"syscall"
	"testing"
)

type failingWriter struct{ error }

func (w failingWriter) Write([]byte) (int, error) { return 0, w.error }

// A part may meet a full disk while it opens its store, or in a file beside it.
func TestOnlyASupervisorIsToldADiskFaultFromOtherFailures(t *testing.T) {
	for _, supervised := range []string{"", "1"} {
		t.Setenv("LARCHMONT_SUPERVISED", supervised)
		for cause, fault := range map[error]bool{syscall.ENOSPC: true, syscall.EIO: true, syscall.EROFS: true, syscall.EACCES: false} {
			code := Run(t.Context(), []string{"version"}, failingWriter{cause}, io.Discard)
			if code == 0 || (code != exitFailed) != (fault && supervised != "") {
				t.Errorf("%v, supervised %q: exit code %d", cause, supervised, code)
			}
		}
	}
}
