package cli

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestAStatementsDayBeginsWhenItDoesInItsZone(t *testing.T) {
	cmd := statementCommand()
	cmd.SetErr(io.Discard)
	for want, name := range map[string]string{
		"2024-09-08T00:00:00Z": "UTC", "2024-09-08T00:00:00+09:00": "Asia/Tokyo", "2024-09-08T01:00:00-03:00": "America/Santiago",
		"2024-03-31T01:00:00+03:00": "Asia/Beirut", "2024-11-03T00:00:00-04:00": "America/Havana",
	} {
		var f statementFlags
		f.Zone, _ = time.LoadLocation(name)
		if at, err := f.parseTime(cmd, want[:len(time.DateOnly)]); err != nil || at.Format(time.RFC3339) != want {
			t.Errorf("%s: got %v, %v; want %s", name, at, err, want)
		}
	}
}

func TestAStatementWhoseHistoryIsMissingIsNotKnown(t *testing.T) {
	node := &onceNode{}
	enterShop(t, node)
	if output, exit := run(t, "statement "+node.shop.String()); exit != exitNotKnown || !strings.Contains(output, "history") {
		t.Errorf("exit code %d: %s", exit, output)
	}
}
