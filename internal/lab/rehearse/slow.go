package rehearse

import (
	"bytes"
	"os"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	// slowSyncMs is beyond what nine in ten engines took to return at full scale.
	slowSyncMs   = 20_000
	logTailBytes = 8 << 10
)

// syncWatch finds a node's longest stretch of saying syncing. On many hosts only the records are
// gathered, so whatever is to explain a slow node must be in them.
type syncWatch struct {
	fromMs int64 // Zero unless the node is syncing.
}

// see takes each answer in turn, and a zero one at the end of the run.
func (w *syncWatch) see(n *node, s observe.Status) {
	if s.Syncing {
		if w.fromMs == 0 {
			w.fromMs = s.AtMs
		}
		return
	}
	fromMs := w.fromMs
	w.fromMs = 0
	if took, slow := s.AtMs-fromMs, n.seen.SlowSync; fromMs == 0 || took < slowSyncMs || slow != nil && took <= slow.UntilMs-slow.FromMs {
		return
	}
	n.seen.SlowSync = &record.SlowSync{FromMs: fromMs, UntilMs: s.AtMs, EngineLog: logTail(n.engine.logPath), ConsensusLog: logTail(n.consensus.logPath)}
}

// logTail returns the last whole lines of a log, or why it cannot.
func logTail(path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	if len(text) > logTailBytes {
		_, text, _ = bytes.Cut(text[len(text)-logTailBytes:], []byte("\n"))
	}
	return strings.ToValidUTF8(string(text), "?")
}
