package filegossip

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func firstFile() *network.File { return networktest.Sign(&network.File{}) }

func startEngine(t *testing.T, boot ...*p2p.Host) *Gossip {
	store, err := revisions.Open(home.Home(t.TempDir()))
	if err = errors.Join(err, store.SetInstalled(firstFile().Revision())); err != nil {
		t.Fatal(err)
	}
	g := New(p2ptest.New(t, p2ptest.Config(boot...)), store, slog.New(slog.DiscardHandler))
	p2ptest.Start(t, g.host.Run)
	p2ptest.Start(t, func(ctx context.Context) error { g.Run(ctx); return nil })
	return g
}

func TestAFileOfSeveralPartsReachesPeersAndThoseWhoJoinLater(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		first := startEngine(t)
		second := startEngine(t, first.host)
		p2ptest.Await(t, "they are peers", func() bool { return len(first.host.Peers()) == 1 })
		file := firstFile()
		file.Handoff = &network.Handoff{Beacon: networktest.Beacon(0, 3000)}
		revision := networktest.Sign(file).Revision()
		if err := first.store.Keep(revision); err != nil || revision.Notice().Bytes < 2*partBytesMax {
			t.Fatal(err, revision.Notice().Bytes)
		}
		p2ptest.Await(t, "the peer has it", func() bool { return second.store.Has(revision.Name()) })
		first.host.Close()
		third := startEngine(t, second.host)
		p2ptest.Await(t, "the newcomer has it", func() bool { return third.store.Has(revision.Name()) })
		if report := third.store.Report("h"); report.Newer != revision.Name() || report.Sequence != 1 {
			t.Errorf("%+v", report)
		}
	})
}

func TestAStrangerIsAskedForNothingWithoutARealNoticeAndForNoMoreThanWasSigned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		victim := startEngine(t)
		stranger := p2ptest.New(t, p2ptest.Config(victim.host))
		var asked atomic.Int32
		var answer atomic.Value
		stranger.Serve(p2p.ServiceConfig{
			Name: "network-files/1", RequestBytesMax: 100, ResponseBytesMax: partBytesMax,
			Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
				asked.Add(1)
				return answer.Load().([]byte), nil
			},
		})
		p2ptest.Start(t, stranger.Run)
		p2ptest.Await(t, "they are peers", func() bool { return len(victim.host.Peers()) == 1 })
		offer := func(notice network.Notice, data []byte) {
			answer.Store(data)
			if err := victim.receive(stranger.ID(), wire.MustMarshal(&announcement{[]network.Notice{notice}})); err != nil {
				t.Fatal(err)
			}
		}

		genuine, forged := networktest.Sign(firstFile()).Revision(), firstFile().Next()
		forged.Signers = networktest.Signers(1, 9)
		renumbered, inflated := *genuine.Notice(), *genuine.Notice()
		renumbered.Sequence, inflated.Bytes = 99, 1<<40
		for _, notice := range []network.Notice{*networktest.SignedBy(forged, 9).Revision().Notice(), renumbered, inflated} {
			offer(notice, forged.Revision().Encode())
		}
		if report := victim.store.Report("h"); asked.Load() != 0 || report.Advice != "" {
			t.Fatalf("false notices drew %d requests, and the report %+v", asked.Load(), report)
		}

		offer(*genuine.Notice(), make([]byte, partBytesMax))
		offer(*genuine.Notice(), forged.Revision().Encode())
		report := victim.store.Report("h")
		if asked.Load() != 2 || victim.store.Highest() != 1 || !strings.Contains(report.Advice, "not been able to fetch") {
			t.Fatalf("false files drew %d requests, and the report %+v", asked.Load(), report)
		}
		if offer(*genuine.Notice(), genuine.Encode()); !strings.Contains(victim.store.Report("h").Advice, "network install") {
			t.Errorf("lies about the file kept it out: %+v", victim.store.Report("h"))
		}
	})
}

// startThief returns a peer that offers files as the first releases do, which keep whatever is signed.
func startThief(t *testing.T, victim *Gossip, files ...*network.Revision) (offer func(), asked *atomic.Int32) {
	thief, heard := p2ptest.New(t, p2ptest.Config(victim.host)), announcement{}
	asked, encoded := new(atomic.Int32), map[wire.Hash][]byte{}
	for _, file := range files {
		heard.Notices, encoded[file.Notice().Content] = append(heard.Notices, *file.Notice()), file.Encode()
	}
	thief.Serve(p2p.ServiceConfig{
		Name: "network-files/1", RequestBytesMax: 100, ResponseBytesMax: partBytesMax, Burst: 100,
		Handle: func(_ context.Context, _ p2p.PeerID, message []byte) ([]byte, error) {
			var request partRequest
			err := wire.Unmarshal(message, &request)
			asked.Add(1)
			rest := encoded[request.Content][request.Offset:]
			return rest[:min(len(rest), partBytesMax)], err
		},
	})
	p2ptest.Start(t, thief.Run)
	p2ptest.Await(t, "they are peers", func() bool { return slices.Contains(victim.host.Peers(), thief.ID()) })
	return func() {
		if err := victim.receive(thief.ID(), wire.MustMarshal(&heard)); err != nil {
			t.Error(err)
		}
	}, asked
}

func TestASignedFileThatNoNodeCouldRunIsNotKeptAndHidesNoLaterOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		victim, file := startEngine(t), firstFile()
		file.Handoff = &network.Handoff{Beacon: networktest.Beacon(0, 65537)}
		bad := networktest.Sign(file).Revision()
		file.Handoff = nil
		later := networktest.Sign(file).Revision()
		offer, _ := startThief(t, victim, bad, later)
		if offer(); victim.store.Has(bad.Name()) || !victim.store.Has(later.Name()) {
			t.Errorf("it keeps %+v", victim.store.Notices(noticesMax))
		}
	})
}

func TestAVastFileIsReportedButNotFetched(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		victim, file := startEngine(t), firstFile()
		file.Currency = &network.Currency{Unit: strings.Repeat("A", 17<<20)}
		offer, asked := startThief(t, victim, networktest.Sign(file).Revision())
		if offer(); asked.Load() != 0 || !strings.Contains(victim.store.Report("h").Advice, "not been able to fetch") {
			t.Errorf("it drew %d requests, and the report %+v", asked.Load(), victim.store.Report("h"))
		}
	})
}
