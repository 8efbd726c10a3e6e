package planner_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// TestTranscripts plays the files of testdata, in which each command is one step and blocks go by their heights.
// Those of a rival chain are numbered on from the last of the first chain.
// Run it with -rewrite to regenerate the answers, and read the difference.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &stage{Chain: consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))}
		s.planner = planner.New(s.Store, s.Settings)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			events := s.events(t, d)
			actions, _ := s.planner.Step(s.nowMs, events...)
			var lines []string
			for _, action := range actions {
				lines = append(lines, s.describe(action))
			}
			if trouble := s.planner.Trouble(); trouble != nil {
				lines = append(lines, "trouble: "+strings.Split(trouble.Error(), ";")[0])
			}
			return strings.Join(lines, "\n")
		})
	})
}

// A proposer can make transition blocks on terminal blocks that do not exist, with whatever hashes it likes, and so large that
// each offer outlasts the pause before the next. They must not keep the engine from a real one.
func TestBlocksThatTheEngineCannotJudgeDoNotKeepItFromOthers(t *testing.T) {
	const rivals, offerMs = 8, 100
	chain := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))
	p, nowMs := planner.New(chain.Store, chain.Settings), uint64(0)
	p.Step(nowMs)
	events := []planner.Event{planner.Compared{Theirs: chain.Settings}}
	for slot := range beacon.Slot(rivals) {
		rival := chain.NewChain(t, chain.Store)
		rival.Slot = slot
		events = append(events, planner.Execute{Block: rival.Grow(1).Blocks[0].Header.Hash()})
	}
	var offered []wire.Hash
	for len(events) > 0 && len(offered) < rivals {
		actions, _ := p.Step(nowMs, events...)
		events = nil
		for _, action := range actions {
			switch a := action.(type) {
			case planner.AskWorkBlock:
				events = append(events, planner.WorkBlock{Err: engineapi.ErrUnknownBlock})
			case planner.Offer:
				if slices.Contains(offered, a.Stored[0]) {
					t.Fatalf("a block is offered again, and %d have had no turn", rivals-len(offered))
				}
				offered, nowMs = append(offered, a.Stored[0]), nowMs+offerMs
				events = append(events, planner.Judged{Statuses: []engineapi.PayloadStatus{{Verdict: ledger.Syncing}}})
			case planner.Deliver:
				events = append(events, planner.Delivered{})
			}
		}
	}
	if len(offered) < rivals {
		t.Errorf("only %d of %d blocks were offered", len(offered), rivals)
	}
}

type stage struct {
	*consensustest.Chain
	planner *planner.Planner
	nowMs   uint64
	offered int
}

func (s *stage) events(t *testing.T, d *datadriven.TestData) []planner.Event {
	text := func(key string) (value string) {
		d.MaybeScanArgs(t, key, &value)
		return value
	}
	number := func(key string) uint64 {
		n, _ := strconv.ParseUint(text(key), 10, 64)
		return n
	}
	block := func(key string) *beacon.Block { return s.Blocks[number(key)-1] }
	var err error
	if d.HasArg("fails") {
		err = errors.New("connection refused")
	}
	settings, verdict := s.Settings, ledger.Verdict(strings.ToUpper(text("verdict")))
	settings.Threshold += ledger.Work(number("raised"))

	var event planner.Event
	switch d.Cmd {
	case "grow":
		s.GrowFinal(int(number("final"))).Grow(int(number("more")))
		return nil
	case "rival":
		rival := s.NewChain(t, s.Store)
		rival.Slot = s.Slot + 1
		s.Blocks = append(s.Blocks, rival.Grow(int(number("more"))).Blocks...)
		return nil
	case "wait":
		s.nowMs += number("ms")
		return nil
	case "configure":
		event = planner.Configure{Settings: settings}
	case "execute":
		event = planner.Execute{Block: block("block").Header.Hash()}
	case "choice":
		choice := planner.Choice{Head: block("head").Header.Hash(), FinalizedHeight: number("final"), LeaseUntilMs: number("lease")}
		if choice.Run = text("run"); d.HasArg("wanted") {
			choice.Wanted = block("wanted").Header.Hash()
		}
		event = choice
	case "compared":
		event = planner.Compared{Theirs: settings, Err: err}
	case "work-block":
		if event = (planner.WorkBlock{Header: s.Terminal}); d.HasArg("unknown") {
			event = planner.WorkBlock{Err: engineapi.ErrUnknownBlock}
		}
	case "judged":
		event = planner.Judged{Statuses: slices.Repeat([]engineapi.PayloadStatus{{Verdict: verdict}}, s.offered), Err: err}
	case "delivered":
		event = planner.Delivered{}
	case "chosen":
		status := engineapi.ForkChoiceStatus{PayloadStatus: engineapi.PayloadStatus{Verdict: verdict}, Run: text("run")}
		if d.HasArg("head") {
			status.Head = block("head").Payload().Header.Ref()
		}
		event = planner.Chosen{Status: status, Err: err}
	default:
		d.Fatalf(t, "unknown command")
	}
	return []planner.Event{event}
}

func (s *stage) height(hash wire.Hash) int {
	return 1 + slices.IndexFunc(s.Blocks, func(b *beacon.Block) bool { return b.Header.Hash() == hash || b.Header.Payload == hash })
}

func (s *stage) describe(action planner.Action) string {
	switch a := action.(type) {
	case planner.Offer:
		s.offered = len(a.Stored)
		return fmt.Sprintf("offer %d to %d final=%t", s.height(a.Stored[0]), s.height(a.Stored[s.offered-1]), a.Final)
	case planner.Deliver:
		first, last := a.Results[0], a.Results[len(a.Results)-1]
		return fmt.Sprintf("deliver %d %s to %d %s", s.height(first.Block), first.Verdict, s.height(last.Block), last.Verdict)
	case planner.Choose:
		final := 0
		if a.Finality != nil {
			final = s.height(a.Finality.Header.Hash())
		}
		line := fmt.Sprintf("choose head=%d wanted=%d final=%d lease=%d", s.height(a.Head), s.height(a.Wanted), final, a.LeaseUntilMs)
		if a.Run != "" {
			line += " run=" + a.Run
		}
		return line
	}
	return strings.TrimPrefix(fmt.Sprintf("%T", action), "planner.")
}

func TestTheEngineIsToldAtOnceThatValidatorsAreHeardInAStall(t *testing.T) {
	chain := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))
	p := planner.New(chain.Store, chain.Settings)
	p.Step(0)
	p.Step(1, planner.Compared{Theirs: chain.Settings})
	for _, heardMs := range []uint64{0, 8000} {
		actions, _ := p.Step(2, planner.Choice{HeardMs: heardMs})
		if reports := slices.ContainsFunc(actions, func(a planner.Action) bool { _, is := a.(planner.Compare); return is }); reports != (heardMs > 0) {
			t.Errorf("heard at %d, it reports: %t", heardMs, reports)
		}
	}
}
