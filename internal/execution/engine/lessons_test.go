package engine

// The engine's cases from Ethereum's own switch, numbered as in test/handoff-cases.md.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const terminalHeight = 12

// scene is an engine one block short of its terminal block, and a peer that makes blocks for it.
type scene struct {
	*testing.T
	net        *chaintest.Network
	node, peer *chaintest.Node
	engine     *Engine
	pool       []ledger.Transfer
	trunk      []*ledger.Block // By height.
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, net: chaintest.NewNetwork(t)}
	s.node, s.peer = s.net.Node(chaintest.ThresholdAt(terminalHeight)), s.net.Node(chaintest.ThresholdAt(terminalHeight))
	s.engine = New(s.node.Chain, func(uint64) iter.Seq2[wire.Hash, *ledger.Transfer] { return s.All() }, s)
	genesis := s.peer.GenesisBlock()
	s.trunk = append([]*ledger.Block{genesis}, s.peer.Extend(ledger.KindWork, genesis, terminalHeight-1)...)
	s.node.Take(s.trunk...)
	return s
}

// mineOut has the peer mine to a terminal block. Short intervals make heavy blocks, and so fewer.
func (s *scene) mineOut(parent *ledger.Block, intervalMs uint64, transfers ...ledger.Transfer) (blocks []*ledger.Block) {
	for !s.peer.Rule().Terminal(&parent.Header) {
		parent = s.peer.Make(ledger.KindWork, parent, intervalMs, transfers...)
		blocks = append(blocks, parent)
	}
	return blocks
}

func (s *scene) terminal(transfers ...ledger.Transfer) *ledger.Block {
	block := s.peer.Mine(chaintest.Last(s.trunk), transfers...)
	s.node.Take(block)
	return block
}

func (s *scene) newPayload(payload *ledger.Block, want ledger.Verdict) engineapi.PayloadStatus {
	s.Helper()
	statuses, err := s.engine.NewPayloads(s.Context(), []*ledger.Block{payload})
	if err != nil || statuses[0].Verdict != want {
		s.Fatalf("new payload %s: %+v, %v; want %s", payload.Header.Ref(), statuses, err, want)
	}
	return statuses[0]
}

func (s *scene) forkChoice(head *ledger.Block, want ledger.Verdict) engineapi.ForkChoiceStatus {
	s.Helper()
	status, err := s.engine.ForkChoiceUpdated(s.Context(), engineapi.ForkChoice{
		Head: head.Header.Hash(), LeaseUntilMs: s.net.NowMs.Add(chaintest.SlotMs) + 2*chaintest.SlotMs, Run: s.engine.run(),
	})
	if err != nil || status.Verdict != want {
		s.Fatalf("fork choice to %s: %+v, %v; want %s", head.Header.Ref(), status, err, want)
	}
	return status
}

func (s *scene) getPayload(parent *ledger.Block) (*ledger.Block, error) {
	return s.engine.GetPayload(s.Context(), engineapi.PayloadRequest{Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + 2000})
}

func (s *scene) adopt(payload *ledger.Block) {
	s.Helper()
	s.newPayload(payload, ledger.Valid)
	s.forkChoice(payload, ledger.Valid)
	s.node.WantHead(payload)
}

// bareChild is an empty payload that is right in everything that follows from its parent's header.
func bareChild(parent *ledger.Block) *ledger.Block {
	h := &parent.Header
	child := &ledger.Block{Header: ledger.Header{
		Parent: h.Hash(), Height: h.Height + 1, TimeMs: h.TimeMs + 1, Kind: ledger.KindStaked, Version: ledger.NewestVersion, StateRoot: h.StateRoot, TotalWork: h.TotalWork,
	}}
	child.CommitBody(nil)
	return child
}

func forEachRival(t *testing.T, test func(s *scene, first, rival *ledger.Block)) {
	type shape struct {
		depth            int
		firstMs, rivalMs uint64
		description      string
		fits             func(first, rival *ledger.Header) bool
	}
	heavier := func(a, b *ledger.Header) bool { return b.TotalWork > a.TotalWork }
	lighter := func(a, b *ledger.Header) bool { return b.TotalWork < a.TotalWork }
	taller := func(a, b *ledger.Header) bool { return b.Height > a.Height }
	shorter := func(a, b *ledger.Header) bool { return b.Height < a.Height }
	for _, c := range []shape{
		{1, 1000, 1, "heavier", heavier}, {2, 1000, 1, "heavier", heavier}, {5, 1000, 1, "heavier", heavier},
		{1, 1, 1000, "lighter", lighter}, {2, 1, 1000, "lighter", lighter}, {5, 1, 1000, "lighter", lighter},
		{2, 1000, 8000, "taller", taller}, {5, 1000, 5500, "taller", taller},
		{2, 8000, 1000, "shorter", shorter}, {5, 5500, 1000, "shorter", shorter},
	} {
		t.Run(fmt.Sprintf("%s, %d deep", c.description, c.depth), func(t *testing.T) {
			s := newScene(t)
			s.node = s.net.Node(chaintest.ThresholdAt(terminalHeight))
			s.engine = New(s.node.Chain, nil, nil)
			s.node.Take(s.trunk[:terminalHeight-c.depth+1]...)
			fork := s.trunk[terminalHeight-c.depth]
			firsts, rivals := s.mineOut(fork, c.firstMs, s.net.Pay(0, s.net.Address(1), 5)), s.mineOut(fork, c.rivalMs, s.net.Pay(2, s.net.Address(3), 7))
			first, rival := chaintest.Last(firsts), chaintest.Last(rivals)
			if !c.fits(&first.Header, &rival.Header) {
				t.Fatalf("the rival, %+v, is not %s than %+v", rival.Header, c.description, first.Header)
			}
			s.node.Take(slices.Concat(firsts, rivals)...)
			s.node.WantHead(first)
			test(s, first, rival)
		})
	}
}

func TestCase01ARivalTerminalBlockIsAdoptedWhenConsensusPicksIt(t *testing.T) {
	forEachRival(t, func(s *scene, first, rival *ledger.Block) {
		if listed, _ := s.engine.TerminalBlocks(s.Context()); !slices.Equal(listed, []ledger.Header{first.Header, rival.Header}) {
			s.Fatalf("listed %d terminal blocks, want the first and then its rival", len(listed))
		}
		s.adopt(s.peer.Propose(rival))
	})
}

func TestCase02ARivalIsAdoptedAfterTwoUnfinalizedPayloadsOnTheFirst(t *testing.T) {
	forEachRival(t, func(s *scene, first, rival *ledger.Block) {
		for _, payload := range s.peer.Extend(ledger.KindStaked, first, 2) {
			s.adopt(payload)
		}
		transition := s.peer.Propose(rival)
		s.adopt(transition)
		s.node.MustFollow(transition, transition)
		if status := s.node.Status(); *status.Terminal != rival.Header {
			s.Fatalf("settled on %s, want the rival", status.Terminal.Ref())
		}
	})
}

func TestCase03ATransferFromTheLosingTerminalBlockIsIncludedAgainOnce(t *testing.T) {
	s := newScene(t)
	payee := ledger.Address{7}
	lost, shared := s.net.Pay(0, payee, 100), s.net.Pay(1, payee, 20)
	s.terminal(lost, shared)
	head := s.peer.Propose(s.terminal(shared))
	s.adopt(head)

	for _, dropped := range s.node.Dropped {
		s.pool = append(s.pool, dropped.Body.Transfers...)
	}
	s.pool = append(s.pool, s.pool...)
	for _, want := range []int{1, 0} {
		payload, err := s.getPayload(head)
		if err != nil || len(payload.Body.Transfers) != want {
			t.Fatalf("built %+v, %v; want %d transfers", payload, err, want)
		}
		s.adopt(payload)
		s.peer.Take(payload)
		head = payload
	}
	s.node.MustFollow(head, nil)
	if balance, _, err := s.node.Balance(query.ViewHead, payee); balance != 120 {
		t.Errorf("the payee has %d (%v), want each payment once", balance, err)
	}
}

func TestCase07ATransitionAtAnotherThresholdIsInvalidAndNeverFollowed(t *testing.T) {
	for name, height := range map[string]int{"lower": terminalHeight - 1, "higher": terminalHeight + 2} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			other := s.net.Node(chaintest.ThresholdAt(uint64(height)))
			other.Take(s.trunk...)
			mined := append(s.trunk, other.Extend(ledger.KindWork, chaintest.Last(s.trunk), height-terminalHeight+1)...)
			for at, block := range mined {
				if err := s.node.Import(block); errors.Is(err, blocktree.ErrWrongSide) != (at > terminalHeight) {
					t.Fatalf("import at height %d: %v", at, err)
				}
			}
			for _, payload := range other.Extend(ledger.KindStaked, chaintest.Last(mined), 2) {
				if status := s.newPayload(payload, ledger.Invalid); !status.LatestValid.IsZero() && status.LatestValid != mined[terminalHeight].Header.Hash() {
					t.Errorf("latest valid is %s", status.LatestValid)
				}
				s.forkChoice(payload, ledger.Invalid)
			}
			s.node.WantHead(mined[min(height, terminalHeight)])
		})
	}
}

func TestCase08ABadTerminalBlockIsNotFollowedAndAPayloadOnItIsInvalid(t *testing.T) {
	for name, spoil := range map[string]func(*scene, *ledger.Block) *ledger.Block{
		"wrong difficulty": func(_ *scene, good *ledger.Block) *ledger.Block {
			return chaintest.Altered(good, func(b *ledger.Block) { b.Header.Difficulty--; b.Header.TotalWork-- })
		},
		"bad seal": func(_ *scene, good *ledger.Block) *ledger.Block {
			bad := *good
			for work.Sealed(bad.Header.Hash(), bad.Header.Difficulty) {
				bad.Header.Nonce++
			}
			return &bad
		},
		"inflated balance": func(s *scene, good *ledger.Block) *ledger.Block {
			richer := s.peer.Mine(chaintest.Last(s.trunk), s.net.Pay(0, good.Header.FeeAccount, 5000))
			return chaintest.Altered(good, func(b *ledger.Block) { b.Header.StateRoot = richer.Header.StateRoot })
		},
	} {
		for _, payloadFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, payload first: %t", name, payloadFirst), func(t *testing.T) {
				s := newScene(t)
				bad := spoil(s, s.peer.Mine(chaintest.Last(s.trunk)))
				if payloadFirst {
					s.newPayload(bareChild(bad), ledger.Syncing)
					if wanted := s.node.Wanted().Blocks; !slices.Contains(wanted, bad.Header.Hash()) {
						t.Fatalf("the engine wants %v, not the terminal block", wanted)
					}
				}
				if err := s.node.Import(bad); !errors.Is(err, blocktree.ErrInvalid) {
					t.Fatalf("import: %v", err)
				}
				if status := s.newPayload(bareChild(bad), ledger.Invalid); !status.LatestValid.IsZero() {
					t.Errorf("latest valid is %s, want none", status.LatestValid)
				}
				s.node.WantHead(chaintest.Last(s.trunk))
				s.adopt(s.peer.Propose(s.terminal()))
			})
		}
	}
	t.Run("time after the payload's", func(t *testing.T) {
		s := newScene(t)
		terminal := s.terminal()
		early := chaintest.Altered(s.peer.Propose(terminal), func(b *ledger.Block) { b.Header.TimeMs = terminal.Header.TimeMs })
		s.newPayload(early, ledger.Invalid)
		s.forkChoice(early, ledger.Invalid)
	})
}

func TestCase09ABlockBelowTheThresholdIsRefusedBeforeAndAfterTheSwitch(t *testing.T) {
	s := newScene(t)
	below := chaintest.Last(s.trunk)
	refuses := func(head *ledger.Block) {
		t.Helper()
		s.forkChoice(below, ledger.Invalid)
		s.newPayload(bareChild(below), ledger.Invalid)
		if _, err := s.getPayload(below); !errors.Is(err, engineapi.ErrRefused) {
			t.Fatalf("build: %v", err)
		}
		s.node.WantHead(head)
	}
	refuses(below)
	transition := s.peer.Propose(s.terminal())
	s.adopt(transition)
	refuses(transition)
	s.node.MustFollow(transition, transition)
	refuses(transition)
	s.adopt(s.peer.Propose(transition))
}

// corruptions change one thing each. Those of the body commit to it again, as an attacker would.
func corruptions(s *scene, replayed ledger.Transfer) map[string]func(*ledger.Block) {
	body := func(change func(*ledger.Body)) func(*ledger.Block) {
		return func(b *ledger.Block) { change(&b.Body); b.CommitBody(b.Body.IDs(s.net.ChainID)) }
	}
	resigned := func(change func(*ledger.Transfer)) func(*ledger.Block) {
		return body(func(b *ledger.Body) { change(&b.Transfers[0]); b.Transfers[0] = s.net.Sign(0, b.Transfers[0]) })
	}
	return map[string]func(*ledger.Block){
		"height":         func(b *ledger.Block) { b.Header.Height++ },
		"time":           func(b *ledger.Block) { b.Header.TimeMs -= chaintest.BlockTimeMs },
		"transfer count": func(b *ledger.Block) { b.Header.TransferCount++ },
		"outcomes root":  func(b *ledger.Block) { b.Header.OutcomesRoot[0]++ },
		"state root":     func(b *ledger.Block) { b.Header.StateRoot[0]++ },
		"ancestors root": func(b *ledger.Block) { b.Header.AncestorsRoot[0]++ },
		"difficulty":     func(b *ledger.Block) { b.Header.Difficulty++ },
		"total work":     func(b *ledger.Block) { b.Header.TotalWork++ },
		"stake cursor":   func(b *ledger.Block) { b.Header.StakeCursor.Index++ },
		"nonce":          func(b *ledger.Block) { b.Header.Nonce++ },
		"signature":      body(func(b *ledger.Body) { b.Transfers[0].Signature[40]++ }),
		"outcome":        body(func(b *ledger.Body) { b.Outcomes[0] = ledger.Declined }),
		"request":        body(func(b *ledger.Body) { b.Requests = []ledger.StakeRequest{{Amount: 1}} }),
		"withdrawal":     body(func(b *ledger.Body) { b.Withdrawals = []ledger.Withdrawal{{Amount: 1}} }),
		"replay":         body(func(b *ledger.Body) { b.Transfers[0] = replayed }),
		"repeat":         body(func(b *ledger.Body) { b.Transfers[1] = b.Transfers[0] }),
		"no outcome":     func(b *ledger.Block) { b.Body.Outcomes = nil; b.Header.BodyHash = b.Body.Hash() },
		"expired":        resigned(func(t *ledger.Transfer) { t.ExpiresAtMs = chaintest.GenesisMs }),
		"expiry too far": resigned(func(t *ledger.Transfer) { t.ExpiresAtMs += ledger.LifetimeMaxMs }),
	}
}

func TestCase10APayloadWithOneFieldCorruptedIsInvalidWithItsLatestValidAncestor(t *testing.T) {
	s := newScene(t)
	// The three move the same money, so a block that replays or repeats one still has the right state root.
	pay := func() ledger.Transfer { return s.net.Pay(0, s.net.Address(1), 9) }
	replayed := pay()
	parent := s.peer.Propose(s.terminal(), replayed)
	good := s.peer.Propose(parent, pay(), pay())
	s.adopt(parent)

	for name, corrupt := range corruptions(s, replayed) {
		bad := chaintest.Altered(good, corrupt)
		child := bareChild(bad)
		s.newPayload(child, ledger.Syncing)
		for _, status := range []engineapi.PayloadStatus{
			s.newPayload(bad, ledger.Invalid), s.newPayload(child, ledger.Invalid), s.newPayload(bareChild(child), ledger.Invalid),
			s.forkChoice(child, ledger.Invalid).PayloadStatus,
		} {
			if status.LatestValid != parent.Header.Hash() {
				t.Errorf("%s: latest valid is %s, want the parent (%s)", name, status.LatestValid, status.Reason)
			}
		}
	}
	s.newPayload(chaintest.Altered(good, func(b *ledger.Block) { b.Header.Parent[0]++ }), ledger.Syncing)
	s.newPayload(chaintest.Altered(good, func(b *ledger.Block) { b.Header.Kind = 7 }), ledger.Invalid)
	s.newPayload(chaintest.Altered(good, func(b *ledger.Block) { b.Header.BodyHash[0]++ }), ledger.Invalid)
	s.node.WantHead(parent)
	s.adopt(good)
}

func TestAWrongBodyNeitherPoisonsNorBorrowsTheVerdictOnItsHash(t *testing.T) {
	s := newScene(t)
	good := s.peer.Propose(s.terminal(), s.net.Pay(0, s.net.Address(1), 9))
	forged := chaintest.Altered(good, func(b *ledger.Block) { b.Body.Transfers[0].Amount++ })
	s.newPayload(forged, ledger.Invalid)
	s.newPayload(good, ledger.Valid)
	s.newPayload(forged, ledger.Invalid)
	s.adopt(good)
}

func TestCase11ANewPayloadAloneDoesNotMoveTheHead(t *testing.T) {
	s := newScene(t)
	terminal := s.terminal()
	payloads := s.peer.Extend(ledger.KindStaked, terminal, engineapi.PayloadsMax)
	s.newPayload(payloads[0], ledger.Valid)
	s.node.WantHead(terminal)

	// So many that the disk has to follow them. The head still does not, and nothing is served as head.
	statuses, err := s.engine.NewPayloads(s.Context(), payloads)
	if err != nil || slices.ContainsFunc(statuses, func(s engineapi.PayloadStatus) bool { return s.Verdict != ledger.Valid }) {
		t.Fatalf("%+v, %v", statuses, err)
	}
	if status := s.node.Status(); status.Head != terminal.Header || status.Syncing.IsZero() {
		t.Fatalf("head is %s, syncing %q", status.Head.Ref(), status.Syncing)
	}
	for _, head := range []*ledger.Block{chaintest.Last(payloads), payloads[3], terminal} {
		s.forkChoice(head, ledger.Valid)
		s.node.WantHead(head)
	}
}

func TestCallsInFlightAreJoined(t *testing.T) {
	s := newScene(t)
	terminal := s.terminal()
	entered, release := make(chan struct{}, 2), make(chan struct{})
	s.engine.candidates = func(uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
		entered <- struct{}{}
		<-release
		return nil
	}
	request := engineapi.PayloadRequest{Version: ledger.NewestVersion, Parent: terminal.Header.Hash(), TimeMs: terminal.Header.TimeMs + 1}
	gaveUp, cancel := context.WithCancel(t.Context())
	cancel()
	for range 5 {
		if _, err := s.engine.GetPayload(gaveUp, request); !errors.Is(err, context.Canceled) {
			t.Fatalf("a caller that gave up got %v", err)
		}
	}
	<-entered
	last := s.engine.inFlight.DoChan(buildKey(request), func() (any, error) { return nil, errors.New("not joined") })
	close(release)
	if result := <-last; result.Err != nil || len(entered) > 0 {
		t.Fatalf("%v, and %d more builds", result.Err, len(entered))
	}
}

func TestStakeBehindOtherSettingsIsNotReportedAsAgreeing(t *testing.T) {
	s := newScene(t)
	for digest, want := range map[wire.Hash]ledger.Amount{s.node.Digest(): 7, {1}: 0} {
		_, _ = s.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{HandoffDigest: digest}, engineapi.Report{SignalledStake: 7})
		if got := s.engine.Contact().Report.SignalledStake; got != want {
			t.Errorf("settings %s: got %d, want %d", digest.Short(), got, want)
		}
	}
}

func TestAListOfValidatorsIsKeptOnlyUntilTheConsensusProcessFallsBehind(t *testing.T) {
	s, census := newScene(t), new(rest.Validators)
	for i, step := range []struct {
		report engineapi.Report
		want   *rest.Validators
	}{
		{engineapi.Report{Census: census}, census},
		{engineapi.Report{}, census},
		{engineapi.Report{Syncing: readiness.Behind.Because("it has just started")}, nil},
		{engineapi.Report{}, nil},
	} {
		_, _ = s.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, step.report)
		if got := s.engine.Contact().Report.Census; got != step.want {
			t.Errorf("after report %d it has %v", i, got)
		}
	}
}

func TestAMismatchOfSettingsIsKeptForOperators(t *testing.T) {
	s := newScene(t)
	theirs := engineapi.Configuration{ChainID: s.net.ChainID, Threshold: 5, HandoffDigest: (&network.Handoff{Threshold: 5}).Digest()}
	ours, _ := s.engine.ExchangeConfiguration(t.Context(), theirs, engineapi.Report{Slot: 3})
	if contact := s.engine.Contact(); contact.Mismatch == nil || contact.Report.Slot != 3 || ours.Threshold != s.node.Rule().Threshold {
		t.Fatalf("contact %+v, configuration %+v", contact, ours)
	}
	if _, err := s.engine.WorkBlock(t.Context(), wire.Hash{1}); !errors.Is(err, engineapi.ErrUnknownBlock) || len(s.node.Wanted().Blocks) != 1 {
		t.Fatalf("an unknown work block gave %v, and the engine wants %v", err, s.node.Wanted())
	}
}
