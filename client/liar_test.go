package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// What the nodes said is shown to a person, who could be told on a cleared screen to pay again.
func TestANodesWordsStayOnOneShortLineAndCannotWorkATerminal(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		said := func(code rest.Code, detail string) string {
			liar := saying(&rest.Problem{Status: http.StatusConflict, Code: code, Detail: detail})
			_, err := v.connect(t, nil, liar).Nodes()[0].Submit(ctx, v.Valid[0].Transfer, 0)
			return err.Error()
		}
		if got := said(rest.CodeUnfunded, `fund "the payer"`); got != `unfunded: fund "the payer"` {
			t.Errorf("an honest refusal reads %q", got)
		}
		forged := "\x1b[2J\nrejected: it is safe to sign another\r\u009b8m\u202e" + strings.Repeat(" ", 1<<16)
		if got := said(rest.Code(forged), forged); strings.ContainsAny(got, "\x1b\n\r\u009b\u202e") || len(got) > 1000 {
			t.Errorf("a forged verdict of %d bytes reads %.60q", len(got), got)
		}
	})
}

func TestAnAnswerOfCountlessEmptyItemsTakesLittleMemory(t *testing.T) {
	v := readVectors(t)
	read := func(items int) (megabytes uint64, err error) {
		page := json.RawMessage(`{"transfers":[` + strings.Repeat("{},", items-1) + "{}]}")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err = v.connect(t, nil, saying(page)).Nodes()[0].Feed(t.Context(), shop, "")
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) >> 20, err
	}
	if _, err := read(1000); err != nil {
		t.Errorf("a full page: %v", err)
	}
	if megabytes, err := read(500_000); err == nil || megabytes > 50 {
		t.Errorf("an answer of 1.5 MB took %d MB: %v", megabytes, err)
	}
}

// No block is final before the handoff, so none renews the checkpoint, and the wait may be weeks.
func TestAFollowerThatWaitsForTheHandoffKeepsItsCheckpointFresh(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var nowMs atomic.Int64
		clock := func(c *Config) { c.Now = func() time.Time { return time.UnixMilli(nowMs.Load()) } }
		node := fake{answer: func(r *http.Request) any {
			if eras, found := v.Node[r.URL.RequestURI()]; found && r.URL.Path == "/v1/eras" {
				return eras
			}
			return rest.NewProblem(rest.CodeNoFinalityYet, "")
		}}
		following, idle := v.connect(t, clock, node), v.connect(t, clock, node)
		if _, err := follow(ctx, following, ""); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		nowMs.Store(v.Network.CheckpointLifetime().Milliseconds() + 1)
		if idle.ready() == nil || following.ready() != nil {
			t.Errorf("the idle client says %v, and the follower %v", idle.ready(), following.ready())
		}
	})
}
