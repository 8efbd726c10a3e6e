package consensus

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stage is a calm world, audited like any other, in which only what a test asks for goes wrong.
type stage struct {
	*world

	t     *testing.T
	named map[string]*ledger.Header
}

func newStage(t *testing.T, c cast) *stage {
	t.Helper()
	w, err := newWorld(rand.New(rand.NewPCG(1, 0)), c)
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.runUntil(genesisMs-1, nil)
	return &stage{world: w, t: t, named: map[string]*ledger.Header{"below": w.ledger.lastBelow()}}
}

// underEachVersion plays a story under every version that nodes vote under. Those about what is slashable need that.
func underEachVersion(t *testing.T, play func(*testing.T, ledger.Version)) {
	for version := OldestVersion; version <= ledger.NewestVersion; version++ {
		t.Run(version.String(), func(t *testing.T) { play(t, version) })
	}
}

// run lets whole slots pass, and stops just before the next begins.
func (s *stage) run(slots uint64) {
	s.t.Helper()
	if s.runUntil(s.nowMs+slots*slotMs, nil); s.audit.broken != nil {
		s.t.Fatal(s.audit.broken)
	}
}

func (s *stage) mine(name, parent string, timeMs uint64, to ...*node) {
	s.named[name] = s.ledger.mine(s.named[parent], timeMs)
	for _, n := range to {
		n.engine.learn(s.named[name])
	}
}

// origin names the work block that a payload descends from.
func (s *stage) origin(payload wire.Hash) string {
	header := s.ledger.headers[payload]
	for header != nil && header.Kind == ledger.KindStaked {
		header = s.ledger.headers[header.Parent]
	}
	for name, named := range s.named {
		if named == header {
			return name
		}
	}
	return "no payload"
}

func (s *stage) wantSettledOn(name string) {
	s.t.Helper()
	for _, n := range s.nodes {
		if got := s.origin(n.choice.FinalizedPayload); got != name || n.choice.Finalized.Slot+epochSlots < s.clock().SlotAt(s.nowMs) {
			s.t.Fatalf("want recent finality on %s, got:\n%s", name, s.status())
		}
	}
}

func (s *stage) status() string {
	var text strings.Builder
	fmt.Fprintf(&text, "end of slot %d\n", s.clock().SlotAt(s.nowMs))
	for _, n := range s.nodes {
		if !n.up() {
			fmt.Fprintf(&text, "%s down\n", n.name)
			continue
		}
		choice, status := n.choice, n.core.Status()
		fmt.Fprintf(&text, "%s at %s head %d (%s) final %d (%s)", n.name, status.Position,
			choice.Head.Slot, s.origin(choice.HeadPayload), choice.Finalized.Slot, s.origin(choice.FinalizedPayload))
		if !status.Voting {
			text.WriteString(", not voting")
		}
		if !choice.Syncing.IsZero() {
			text.WriteString(", syncing: " + choice.Syncing.Text)
		}
		text.WriteString("\n")
	}
	return text.String()
}

// TestTranscripts plays the stories in testdata. Run it with -rewrite to record them anew, and read the diff.
//
//	start hosts=N                  N nodes, each with one equal validator
//	run slots=N                    prints every node's view
//	mine name=A on=below|B NODE... a work block, known at first only to those nodes
//	lag ms=N                       every engine takes that much longer to build a block
//	isolate NODE...                those nodes against the rest; none heals
//	crash|wipe|restart NODE...
func TestTranscripts(t *testing.T) {
	for _, file := range []string{"two_terminal_blocks.txt", "restart_during_handoff.txt"} {
		t.Run(file, func(t *testing.T) {
			var s *stage
			datadriven.RunTest(t, "testdata/"+file, func(t *testing.T, d *datadriven.TestData) string {
				if d.Cmd != "start" {
					return s.play(t, d)
				}
				var hosts int
				d.ScanArgs(t, "hosts", &hosts)
				s = newStage(t, equalCast(hosts))
				return ""
			})
		})
	}
}

func (s *stage) play(t *testing.T, d *datadriven.TestData) string {
	var named []*node
	for _, n := range s.nodes {
		if d.HasArg(n.name) {
			named = append(named, n)
		}
	}
	each := func(do func(*node)) {
		for _, n := range named {
			do(n)
		}
	}
	switch d.Cmd {
	case "run":
		var slots uint64
		d.ScanArgs(t, "slots", &slots)
		s.run(slots)
		return s.status()
	case "mine":
		var name, parent string
		d.ScanArgs(t, "name", &name)
		d.ScanArgs(t, "on", &parent)
		s.mine(name, parent, s.nowMs, named...)
	case "lag":
		var lagMs uint64
		d.ScanArgs(t, "ms", &lagMs)
		for _, n := range s.nodes {
			n.engine.buildLagMs = lagMs
		}
	case "isolate":
		s.reconnect()
		each(func(n *node) { n.side = 1 })
	case "crash":
		each((*node).crash)
	case "wipe":
		each(func(n *node) { n.disk, n.engine = replay(s.genesis, nil), newEngine(n) })
	case "restart":
		each((*node).start)
	default:
		d.Fatalf(t, "unknown command %q", d.Cmd)
	}
	return ""
}
