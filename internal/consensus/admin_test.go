package consensus_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestANodeSaysWhereAValidatorStandsOnlyOnceItHasCaughtUp(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		n, key := c.nodes[0], c.file.Beacon().Validators[0].Key
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return n.config.Sockets.DialContext(ctx, "unix", n.config.Home.ConsensusSocket())
		}}}
		expect := func(when string, want int) {
			time.Sleep(10 * time.Second)
			response, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node/v1/validators/"+key.String()+"?current", nil)))
			c.must(err)
			if c.must(response.Body.Close()); response.StatusCode != want {
				t.Errorf("%s it answers %s", when, response.Status)
			}
		}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[1:]...)
		expect("left alone", http.StatusOK)
		c.cutPower(n)
		n.disk = vfs.NewCrashableMem()
		c.start(n)
		expect("with an empty store", http.StatusServiceUnavailable)
		c.start(c.nodes[1])
		expect("in touch with half of the stake", http.StatusOK)
	})
}

func TestANodeListsTheValidatorsOnlyOnceItHasCaughtUpAndThenAtOnce(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		n := c.nodes[0]
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(n)
		time.Sleep(time.Minute)
		n.Change(func(s *engineState) { s.Report = engineapi.Report{} })
		finalized := c.nodes[1].State().Report.FinalizedSlot
		c.start(n)
		for ; ; time.Sleep(time.Millisecond) {
			switch report := n.State().Report; {
			case report.Census != nil && report.Census.FinalizedSlot < finalized:
				t.Fatalf("it lists them as of slot %d, though %d was final when it started", report.Census.FinalizedSlot, finalized)
			case report.Census != nil:
				return
			case report.Slot != 0 && report.Syncing.IsZero():
				t.Fatal("it has caught up, and lists nobody")
			}
		}
	})
}

func TestWithAThirdOfTheStakeLeftNoValidatorIsCalledOffline(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		n, key := c.nodes[0], c.file.Beacon().Validators[0].Key
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return n.config.Sockets.DialContext(ctx, "unix", n.config.Home.ConsensusSocket())
		}}}
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes[1:]...)
		c.await("it sees no votes", func(s engineState) bool { return s.Report.OnlineStake == 0 && len(s.Report.KeyFaults) > 0 }, n)
		if remedy := n.State().Report.KeyFaults[0].Remedy; !strings.HasPrefix(remedy, "bring the other validators back") {
			t.Errorf("its operator is told: %s", remedy)
		}
		response, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node/v1/validators/"+key.String(), nil)))
		c.must(err)
		var answer map[string]any
		c.must(json.NewDecoder(response.Body).Decode(&answer))
		if c.must(response.Body.Close()); answer["online"] != nil || answer["online_unknown"] == nil {
			t.Errorf("it answers %v", answer)
		}
	})
}

// For all that it knows, its disk is old, and so is that of the one peer that it hears.
func TestANodeThatStartsInAStallListsTheValidatorsOnlyOnceAQuorumHasVouched(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		n := c.nodes[0]
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(c.nodes...)
		time.Sleep(time.Minute)
		c.start(c.nodes[:2]...)
		c.await("it is in touch", func(s engineState) bool { return s.Report.Slot != 0 && s.Report.Syncing.IsZero() }, n)
		for range 1200 {
			if census := n.State().Report.Census; census != nil {
				t.Fatalf("it lists them as of slot %d", census.FinalizedSlot)
			}
			time.Sleep(10 * time.Millisecond)
		}
		c.start(c.nodes[2:]...)
		c.await("it lists them", func(s engineState) bool { return s.Report.Census != nil }, n)
	})
}
