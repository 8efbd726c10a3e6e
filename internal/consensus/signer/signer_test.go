package signer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var (
	quiet     = slog.New(slog.DiscardHandler)
	testChain = beacon.ID{1}
	secret    = bls.KeyFromSeed([32]byte{1})
	key       = secret.PublicKey()
	// others is the rest of the stake, and a quorum.
	others   = bls.KeyFromSeed([32]byte{3})
	notarize = beacon.Statement{Kind: beacon.Notarize, Position: beacon.Position{Round: 2}, Slot: 7, Block: wire.Hash{1}}
)

func setOf(era beacon.Era, anchor beacon.Slot) *beacon.Committee {
	set, _ := beacon.NewCommittee(beacon.Set{Era: era, AnchorSlot: anchor, Members: []beacon.Member{{Key: key, Stake: 1}, {Key: others.PublicKey(), Stake: 3}}})
	return set
}

func signedBy(by *bls.SecretKey, statement beacon.Statement) *beacon.Vote {
	root := statement.Root(testChain)
	return &beacon.Vote{Statement: statement, Signature: by.Sign(root[:]), Signers: setOf(0, 0).Pick([]bls.PublicKey{by.PublicKey()})}
}

func at(kind beacon.Kind, round beacon.Round, slot beacon.Slot) beacon.Statement {
	statement := beacon.Statement{Kind: kind, Position: beacon.Position{Round: round}, Slot: slot}
	if kind != beacon.Here {
		statement.Block = wire.Hash{1, byte(round)}
	}
	return statement
}

// vaultBeforeGenesis has started so early that rule 12 ("Starting") bars nothing.
func vaultBeforeGenesis(t *testing.T) (*vault, error) {
	return openVault(&Config{
		Home: home.Home(t.TempDir()), BeaconID: testChain, Keyring: custody.NewKeyring(testChain, secret), FirstSet: setOf(0, 0),
		Slots: beacon.Clock{GenesisMs: 10_000, SlotMs: 2000},
	}, 0)
}

var firstVote = wire.MustMarshal(&vote{Statement: at(beacon.Notarize, 0, 0)})

// A bench is a signer, and the listeners of nodes that have no core.
type bench struct {
	*testing.T

	config Config
	fronts []*front
	skewed atomic.Int64
}

type front struct {
	*Listener

	stop   func()
	handed chan beacon.Vote
	eras   []*beacon.EraProof
}

func newBench(t *testing.T, nodes int) *bench {
	b := &bench{T: t}
	b.config = Config{
		Home: home.Home(t.TempDir()), Identity: Identity{9}, BeaconID: testChain, Keyring: custody.NewKeyring(testChain, secret),
		Slots: beacon.Clock{GenesisMs: uint64(time.Now().UnixMilli()) - 60_000, SlotMs: 2000}, Faults: func() []rest.KeyFault { return nil },
		FirstSet: setOf(0, 0), Sockets: p2ptest.Sockets(), Logger: quiet, Metrics: NewMetrics(nil),
		Clock: clock.Skewed(func() time.Duration { return time.Duration(b.skewed.Load()) }),
	}
	for i := range nodes {
		socket, err := sockets.OrSystem(p2ptest.Sockets()).Listen(t.Context(), "tcp", "127.0.0.1:0")
		b.must(err)
		f := &front{Listener: &Listener{Identity: Identity{byte(i)}, SignerID: Identity{9}.ID(), Logger: quiet, OnRun: func() {}}}
		f.handed = make(chan beacon.Vote, 1000)
		f.stop = p2ptest.Start(t, func(ctx context.Context) error { return f.Serve(ctx, socket) })
		b.config.Nodes = append(b.config.Nodes, home.SignerNode{ID: f.Identity.ID(), Address: socket.Addr().String()})
		b.fronts = append(b.fronts, f)
	}
	return b
}

func (b *bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// start runs the signer. What it returns is sent on ended.
func (b *bench) start() (stop func(), ended <-chan error) {
	config, result := b.config, make(chan error, 1)
	return p2ptest.Start(b, func(ctx context.Context) error { result <- Serve(ctx, config); return nil }), result
}

// answer has a node report to the signer's present run.
func (b *bench) answer(f *front) *Session {
	p2ptest.Await(b, "the signer calls", func() bool { return f.Session() != nil && f.Session().Linked() })
	s := f.Session()
	// The network was in round 0 after the signer's start, and has since come to the round of [notarize].
	s.Heard(*signedBy(others, at(beacon.Here, 0, s.FreshSlot)), setOf(0, 0))
	s.Heard(*signedBy(others, at(beacon.Here, 2, s.FreshSlot)), setOf(0, 0))
	p2ptest.Start(b, func(ctx context.Context) error {
		s.Answer(ctx, Node{
			Position:  func() beacon.Position { return beacon.Position{} },
			Eras:      func(from beacon.Era, _ int) []*beacon.EraProof { return f.eras[min(int(from), len(f.eras)):] },
			Certified: func(_ context.Context, certificate *beacon.Vote) error { f.handed <- *certificate; return nil },
			Cast:      func(beacon.Statement, ...bls.PublicKey) {},
		})
		return nil
	})
	return s
}

func (b *bench) served(f *front) *Session {
	s := b.answer(f)
	p2ptest.Await(b, "it is served", func() bool { return !s.Standby() })
	return s
}

func (b *bench) finalize(s *Session, notarized beacon.Statement) error {
	statement := notarized
	statement.Kind = beacon.Finalize
	s.Casting(core.Sign{Statement: statement, Certificate: signedBy(others, notarized)})
	_, err := s.Sign(b.Context(), statement, key)
	return err
}

func (b *bench) header(ahead time.Duration) *beacon.Header {
	turn := b.config.Slots.TurnAt(uint64(time.Now().Add(ahead).UnixMilli()))
	return &beacon.Header{Slot: turn.Slot(), TurnInSlot: uint8(turn - turn.Slot().FirstTurn()), Proposer: key}
}

func TestASignerSignsEachKindOfMessageAsAKeyringDoes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		b.start()
		s := b.served(b.fronts[0])
		time.Sleep(3 * time.Second)
		list, err := beacon.NewCommittee(beacon.Set{Members: []beacon.Member{{Key: key, Stake: 1}}})
		b.must(err)
		for _, message := range []custody.Message{
			notarize, at(beacon.Here, 2, 0), b.header(0), &beacon.CompactBlock{}, &directory.Claim{Sequence: 1, Run: s.Run},
			custody.Reveal{Duty: beacon.Duty{Slot: 1}}, custody.Life{Ready: true, List: list},
		} {
			root := message.Root(testChain)
			if got, err := s.Sign(t.Context(), message, key); err != nil || got != secret.Sign(root[:]) {
				t.Errorf("%T: %v", message, err)
			}
		}
	})
}

func TestASignerRefusesWhatIsMalformedAndGoesOn(t *testing.T) {
	v, err := vaultBeforeGenesis(t)
	if err != nil {
		t.Fatal(err)
	}
	defer v.close()
	all, good := beacon.NewBitmap(1, 0), firstVote
	for _, r := range []request{
		{Kind: "root", Keys: all, Body: make([]byte, 32)}, {Kind: "vote", Keys: all, Body: good[1:]}, {Kind: "life", Keys: all},
		{Kind: "vote", Keys: beacon.NewBitmap(9, 8), Body: good}, {Kind: "vote", Keys: all, Body: wire.MustMarshal(&vote{})},
	} {
		if _, err := v.sign(t.Context(), 0, &r); !errors.As(err, new(refusal)) {
			t.Errorf("%+v: %v", r, err)
		}
	}
	if _, err := v.sign(t.Context(), 0, &request{Kind: "vote", Keys: all, Body: good}); err != nil {
		t.Error(err)
	}
}

func TestASignerThatCannotWriteItsRecordSignsNothing(t *testing.T) {
	v, err := vaultBeforeGenesis(t)
	if err != nil || v.close() != nil {
		t.Fatal(err)
	}
	signature, err := v.sign(t.Context(), 0, &request{Kind: "vote", Keys: beacon.NewBitmap(1, 0), Body: firstVote})
	if err == nil || errors.As(err, new(refusal)) || signature != (bls.Signature{}) {
		t.Errorf("it must stop: %v", err)
	}
}

func TestTheStandbyIsHandedTheNotarizationAndRefusedARivalEvenAfterARestart(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 2)
		stop, _ := b.start()
		first, second := b.served(b.fronts[0]), b.answer(b.fronts[1])
		if _, err := second.Sign(t.Context(), notarize, key); !errors.Is(err, ErrStandby) {
			t.Errorf("the standby got %v", err)
		}
		b.must(b.finalize(first, notarize))
		b.fronts[0].stop()
		p2ptest.Await(t, "the signer moves", func() bool { return !second.Standby() })

		rival := notarize
		rival.Block[1]++
		for _, restarted := range []bool{false, true} {
			if restarted {
				stop()
				p2ptest.Await(t, "the link ends", func() bool { return !second.Linked() })
				for len(b.fronts[1].handed) > 0 {
					<-b.fronts[1].handed
				}
				b.start()
				old := second
				if second = b.served(b.fronts[1]); second == old || !old.Standby() {
					t.Error("a core that began before the signer's start is still signed for")
				}
			}
			if handed := <-b.fronts[1].handed; handed.Statement != notarize {
				t.Errorf("it was handed %s", handed.Statement)
			}
			if _, err := second.Sign(t.Context(), rival, key); err == nil || b.finalize(second, rival) == nil {
				t.Error("it signed for the rival of a block that it had finalized")
			}
		}
	})
}

func TestNoTwoRunsSignInOneTurnThoughTheRecordIsLost(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		stop, _ := b.start()
		s := b.served(b.fronts[0])
		time.Sleep(3 * time.Second)
		if _, err := s.Sign(t.Context(), b.header(time.Minute), key); err == nil {
			t.Error("it signed a block from the future")
		}
		header := b.header(1500 * time.Millisecond)
		_, err := s.Sign(t.Context(), header, key)
		b.must(err)
		header.Signal[0]++
		if _, err := s.Sign(t.Context(), header, key); err == nil {
			t.Error("it signed two blocks in a turn")
		}
		stop()
		p2ptest.Await(t, "the link ends", func() bool { return !s.Linked() })
		b.must(os.RemoveAll(b.config.Home.SigningDir()))
		b.start()
		s = b.served(b.fronts[0])
		if _, err := s.Sign(t.Context(), header, key); err == nil || !strings.Contains(err.Error(), "the signer's start") {
			t.Errorf("after a start it answered %v", err)
		}
	})
}

func TestTheRecordCoversAKeyOnlyOnceACoreLetsItVote(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b, other := newBench(t, 1), bls.KeyFromSeed([32]byte{2})
		b.config.Keyring = custody.NewKeyring(testChain, secret, other)
		b.start()
		s := b.served(b.fronts[0])
		if _, unrecorded := s.Kept(); len(unrecorded) != 2 {
			t.Fatalf("a new record leaves out %d keys", len(unrecorded))
		}
		s.Casting(core.Sign{Statement: notarize, Except: []bls.PublicKey{other.PublicKey()}})
		_, err := s.Sign(t.Context(), notarize, key)
		if left := signing.Unrecorded(b.config.Home, s.Keys()); err != nil || len(left) != 1 || left[0] == key {
			t.Errorf("it leaves out %v: %v", left, err)
		}
	})
}

func TestASignerTellsATwinsVoteFromItsOwn(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		_, ended := b.start()
		s := b.served(b.fronts[0])
		time.Sleep(4 * time.Second)
		notarize := notarize
		notarize.Slot = s.FreshSlot
		for range 2 { // The second is signed only if the first is not taken for a twin's.
			_, err := s.Sign(t.Context(), notarize, key)
			b.must(errors.Join(err, s.Twin(core.FoundTwin{Keys: s.Keys(), Vote: *signedBy(secret, notarize)})))
		}
		later := notarize
		later.Slot++
		b.must(s.Twin(core.FoundTwin{Keys: s.Keys(), Vote: *signedBy(secret, later)}))
		if _, err := s.Sign(t.Context(), later, key); err == nil || !errors.As(<-ended, new(*twin.Error)) {
			t.Error("it went on beside a twin")
		}
	})
}

func TestAJumpOfItsClockEndsASignersRun(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		_, ended := b.start()
		b.served(b.fronts[0])
		b.skewed.Store(int64(time.Minute))
		if err := <-ended; !errors.Is(err, ErrClockJumped) {
			t.Error(err)
		}
	})
}

func TestEachEndRefusesAnotherID(t *testing.T) {
	for name, spoil := range map[string]func(*Config){
		"the signer's": func(c *Config) { c.Identity[1]++ },
		"the node's":   func(c *Config) { c.Nodes[0].ID = Identity{7}.ID() },
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				b := newBench(t, 1)
				spoil(&b.config)
				b.start()
				if time.Sleep(time.Second); b.fronts[0].Session() != nil {
					t.Error("they are linked")
				}
			})
		})
	}
}

func TestIdleCallersDoNotKeepTheSignerOutAndACopyOfItDoesNotPushItOut(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b := newBench(t, 1)
		var idle []net.Conn
		for range 2 * handshakesMax {
			conn, err := sockets.OrSystem(p2ptest.Sockets()).DialContext(t.Context(), "tcp", b.config.Nodes[0].Address)
			b.must(err)
			idle = append(idle, conn)
		}
		b.start()
		s := b.served(b.fronts[0])
		b.config.Home = home.Home(t.TempDir())
		b.start()
		if time.Sleep(time.Second); b.fronts[0].Session() != s || !s.Linked() {
			t.Error("the copy took the node")
		}
		for _, conn := range idle {
			_ = conn.Close()
		}
	})
}
