package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	genesisMs = 1_000_000
	slotMs    = 2000
	// validators is the size of the set: four are a quorum, and three are more than a third.
	validators = 6
)

// zeroScheme takes the zero signature for everyone's, so that tests need sign nothing.
type zeroScheme struct{}

func (zeroScheme) SignedBy(_ bls.PublicKey, _ wire.Hash, s bls.Signature) bool {
	return s == bls.Signature{}
}

func (zeroScheme) SignedByAll(_ *beacon.Committee, _ beacon.Bitmap, _ wire.Hash, s bls.Signature) bool {
	return s == bls.Signature{}
}

// bench feeds one core, which hosts validator 0, with blocks and votes made to order.
type bench struct {
	*testing.T

	core    *Core
	config  Config
	nowMs   uint64
	genesis *beacon.Block
	// maker holds every block made, finalizes none, and works out their headers.
	maker  *Core
	onMade func(*beacon.Block)

	// These are what the core has most recently saved or announced.
	checkpoint Checkpoint
	safety     Safety
	choice     ForkChoice
}

// newBench starts the core before genesis, so that rule 12 ("Starting") holds nothing back.
func newBench(t *testing.T) *bench {
	t.Helper()
	return newBenchWith(t, [validators]ledger.Amount{10, 10, 10, 10, 10, 10})
}

// newBenchOfVersion3 is for what version 4 ends: the slashing of accidents, probation, and waiting for adoption.
func newBenchOfVersion3(t *testing.T) *bench {
	t.Helper()
	return newBenchUnder(t, ledger.Version3, [validators]ledger.Amount{10, 10, 10, 10, 10, 10})
}

func newBenchWith(t *testing.T, stakes [validators]ledger.Amount) *bench {
	t.Helper()
	return newBenchUnder(t, ledger.NewestVersion, stakes)
}

func newBenchUnder(t *testing.T, rules ledger.Version, stakes [validators]ledger.Amount) *bench {
	t.Helper()
	genesis := &network.Beacon{TimeMs: genesisMs, Rules: network.DefaultRules()}
	genesis.FirstVersion = rules.Number()
	genesis.WithdrawalDelaySlots = registry.SeedsPerDelay * genesis.EpochSlots // So that a seed is taken every 16 rounds.
	for i, stake := range stakes {
		genesis.Validators = append(genesis.Validators, network.Validator{Key: bls.PublicKey{byte(i)}, Stake: stake})
	}
	state := must(registry.Genesis(genesis))
	b := &bench{T: t, nowMs: genesisMs - 2*slotMs, checkpoint: Genesis(state)}
	b.genesis = &beacon.Block{Header: b.checkpoint.Header}
	b.config = Config{
		Checker: beacon.Checker{Scheme: zeroScheme{}},
		Clock:   beacon.Clock{GenesisMs: genesisMs, SlotMs: slotMs},
		Rules:   registry.NewRules(wire.Hash{}, genesis.Rules),
		Handoff: handoff.Rule{Threshold: 100},
		Keys:    []bls.PublicKey{{0}},

		KnownVersion: rules,
	}
	b.maker = must(New(b.config, b.nowMs, b.checkpoint, Safety{}))
	b.restart()
	b.step(Surveyed{})
	b.at(0)
	return b
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (b *bench) restart() { b.core = must(New(b.config, b.nowMs, b.checkpoint, b.safety)) }

func (b *bench) step(event Event) Output {
	out := b.core.Step(b.nowMs, event)
	if out.Save.Safety != nil {
		b.safety = *out.Save.Safety
	}
	if out.Save.Finality != nil {
		b.checkpoint = out.Save.Finality.Checkpoint
	}
	for _, choice := range actions[ForkChoice](out) {
		b.choice = choice
	}
	return out
}

// withSlack has the node's links stall for as long as gives it so many turns of slack.
func (b *bench) withSlack(turns beacon.Turn) {
	b.core.pacemaker.NoteStalledLinks(uint64(turns) * slotMs / beacon.TurnsPerSlot / 2)
}

// windowsBegan returns the turn in which the windows of the round that the head reaches began.
func (b *bench) windowsBegan() beacon.Turn {
	position, _ := b.core.reach(b.core.head)
	return b.core.pacemaker.WindowsFrom(&b.core.head.timing, position)
}

// at moves the clock to the start of a slot.
func (b *bench) at(slot beacon.Slot) Output {
	b.nowMs = b.config.Clock.StartMs(slot)
	return b.step(Tick{})
}

// atTurn moves the clock to the start of a turn.
func (b *bench) atTurn(turn beacon.Turn) Output {
	b.nowMs = b.config.Clock.TurnStartMs(turn)
	return b.step(Tick{})
}

// receive gossips a block. If need be it first moves the clock to when the block can be voted for,
// whatever its rank.
func (b *bench) receive(block *beacon.Block) Output {
	b.nowMs = max(b.nowMs, b.config.Clock.TurnStartMs(block.Header.Turn()+pacemaker.WindowTurns-1))
	return b.offer(block, Gossiped)
}

// fetched is receive for a block that gossip would leave out, since it has lost to a sibling already.
func (b *bench) fetched(block *beacon.Block) Output {
	b.nowMs = max(b.nowMs, b.config.Clock.TurnStartMs(block.Header.Turn()+pacemaker.WindowTurns-1))
	return b.offer(block, Fetched)
}

func (b *bench) offer(block *beacon.Block, source Source) Output {
	return b.step(BlockReceived{Block: must(b.core.Verifier().Block(block)), Source: source})
}

func (b *bench) vote(vote *beacon.Vote) Output { return b.step(must(b.core.Verifier().Vote(vote))) }

func (b *bench) judge(block *beacon.Block, verdict ledger.Verdict) Output {
	return b.step(Executed{Block: block.Header.Hash(), Verdict: verdict, Terminal: terminalBlock()})
}

func (b *bench) wantHead(block *beacon.Block) {
	b.Helper()
	if b.choice.Head != block.Header.Ref() {
		b.Fatalf("the head is %s, want %s", b.choice.Head, block.Header.Ref())
	}
}

func (b *bench) wantLeaseUntil(slot beacon.Slot) {
	b.Helper()
	if want := b.config.Clock.StartMs(slot); b.choice.LeaseUntilMs != want {
		b.Fatalf("the lease runs to %d (%s), want %d", b.choice.LeaseUntilMs, b.choice.Syncing, want)
	}
}

func (b *bench) wantSyncing() {
	b.Helper()
	if b.choice.LeaseUntilMs != 0 || b.choice.Syncing.IsZero() {
		b.Fatalf("the lease runs to %d, want none and a reason", b.choice.LeaseUntilMs)
	}
}

// wantSigned checks the notarize and finalize votes that a step cast for the first time.
func (b *bench) wantSigned(out Output, want ...beacon.Statement) {
	b.Helper()
	var got []beacon.Statement
	for _, sign := range actions[Sign](out) {
		if sign.Statement.Kind != beacon.Here && !sign.Again {
			got = append(got, sign.Statement)
		}
	}
	if len(got) != len(want) || len(got) > 0 && got[0] != want[0] {
		b.Fatalf("signed %v, want %v", got, want)
	}
	if len(got) > 0 && (!out.Save.Sync || out.Save.Safety == nil) {
		b.Fatalf("signed %v without syncing the record", got)
	}
}

func actions[T Action](out Output) (found []T) {
	for _, action := range out.Then {
		if a, ok := action.(T); ok {
			found = append(found, a)
		}
	}
	return found
}

type blockOption func(*beacon.Block)

// block makes the first rank's child of parent, without the certificate that it needs. It has a payload if its parent has.
func (b *bench) block(parent *beacon.Block, slot beacon.Slot, options ...blockOption) *beacon.Block {
	under := b.maker.tree.nodes[parent.Header.Hash()]
	block := &beacon.Block{Header: beacon.Header{Parent: under.hash, Slot: slot, Rank: beacon.FirstRank}}
	if !parent.Header.Payload.IsZero() {
		extending(parent.Header.Payload)(block)
		block.Payload().Body.Withdrawals = under.state.Withdrawals()
	}
	for _, option := range options {
		option(block)
	}
	if p := block.Payload(); p != nil {
		p.Header.Version = under.state.ChildVersion(len(block.Body.Closings) > 0)
	}
	commit(block)
	block.Header.Position, _ = b.maker.opened(under, block)
	block.Header.Proposer = under.state.Proposer(b.config.Rules, block.Header.Duty())
	header, state, err := b.maker.derive(under, block)
	if err != nil {
		panic(err)
	}
	block.Header = header
	b.maker.tree.nodes[header.Hash()] = &node{hash: header.Hash(), header: header, state: state, parent: under}
	if b.onMade != nil {
		b.onMade(block)
	}
	return block
}

// opener makes a child that carries the notarization of its parent.
func (b *bench) opener(parent *beacon.Block, slot beacon.Slot, options ...blockOption) *beacon.Block {
	return b.block(parent, slot, append([]blockOption{carrying(certificate(notarize(parent)))}, options...)...)
}

// aged adds the rounds after which any change in an opener is old enough by its reveals. They take 30 slots.
func (b *bench) aged(parent *beacon.Block, verdict ledger.Verdict) *beacon.Block {
	for range 5 * b.config.Rules.EpochSlots {
		turn := parent.Header.Turn() + pacemaker.OpenerGapTurns
		parent = b.opener(parent, turn.Slot(), func(block *beacon.Block) {
			block.Header.TurnInSlot = uint8(turn % beacon.TurnsPerSlot)
			extending(parent.Header.Payload)(block)
		})
		b.receive(parent)
		b.judge(parent, verdict)
	}
	return parent
}

// commit makes a header agree with its block's contents.
func commit(block *beacon.Block) {
	block.Header.Payload = wire.Hash{}
	if payload := block.Payload(); payload != nil {
		payload.Header.BodyHash = payload.Body.Hash()
		block.Header.Payload = payload.Header.Hash()
	}
	block.Header.BodyHash = block.Body.Hash()
}

func carrying(certificate *beacon.Vote) blockOption {
	return func(block *beacon.Block) {
		if certificate.Statement.Kind == beacon.Finalize {
			block.Body.Closings = []beacon.Vote{*certificate}
		} else {
			block.Notarizations = []beacon.Vote{*certificate}
		}
	}
}

func extending(parent wire.Hash) blockOption {
	return func(block *beacon.Block) {
		header := ledger.Header{Parent: parent, Kind: ledger.KindStaked, TimeMs: genesisMs + uint64(block.Header.Turn())*slotMs/beacon.TurnsPerSlot}
		block.Payloads = []ledger.Block{{Header: header}}
	}
}

// ranked sets an opener's rank, which is otherwise the first.
func ranked(rank beacon.Rank) blockOption {
	return func(block *beacon.Block) { block.Header.Rank = rank }
}

// variant tells apart blocks that are otherwise the same.
func variant(n int) blockOption {
	return func(block *beacon.Block) { block.Header.Signal = wire.Hash{byte(n), byte(n >> 8)} }
}

func terminalBlock() *ledger.Header { return &ledger.Header{Difficulty: 10, TotalWork: 105} }

func transition(block *beacon.Block) { extending(terminalBlock().Hash())(block) }

func notarize(block *beacon.Block) beacon.Statement { return block.Header.Statement(beacon.Notarize) }

func finalize(block *beacon.Block) beacon.Statement { return block.Header.Statement(beacon.Finalize) }

func here(position beacon.Position, slot beacon.Slot) beacon.Statement {
	return beacon.Statement{Kind: beacon.Here, Position: position, Slot: slot}
}

func signed(statement beacon.Statement, signers ...int) *beacon.Vote {
	return &beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(validators, signers...)}
}

func certificate(statement beacon.Statement) *beacon.Vote { return signed(statement, 1, 2, 3, 4) }
