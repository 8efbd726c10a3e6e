package network

import (
	"strings"
	"testing"
)

func TestARevisionOfEmptyEntriesIsRefusedUnparsed(t *testing.T) {
	hollow := `{"file":{"signatures":[` + strings.Repeat("{},", 100_000) + "{}]}}"
	if _, err := ParseRevision([]byte(hollow)); err == nil || !strings.Contains(err.Error(), "too many entries") {
		t.Error(err)
	}
}
