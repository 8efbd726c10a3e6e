package receipt

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// finalizationsMax is how many checked finalizations are remembered, so that a block's receipts cost one pairing.
const finalizationsMax = 64

// The reasons for which a verifier can say nothing, besides a node's failure to answer.
var (
	// ErrNoValidators means that nothing can be final yet.
	ErrNoValidators = errors.New("there are no validators yet")
	// ErrStale means that the validators whom the verifier knows may have withdrawn their stake, and
	// so could sign anything at no cost. Only a source that the user trusts can say who has replaced them.
	ErrStale = errors.New("the checkpoint is too old to trust")
	// ErrNewerRules means that the chain has moved to rules that this program does not know, under which a
	// proof may mean something else.
	ErrNewerRules = errors.New("the chain has newer rules than this program")
	// ErrOtherEra means that a proof is not signed by the validators in office, and that no node gave what would mend that.
	ErrOtherEra = errors.New("the proof is from another era")
	// ErrUnprovable is for an entry of a feed that is not a transfer. Receipts prove only transfers.
	ErrUnprovable = errors.New("only a transfer has a receipt")

	errNoBeacon = fmt.Errorf("%w: the network file lists none; get the current one, which has a handoff.beacon section",
		ErrNoValidators)
)

// Source is one node, which need not be trusted. Each method is one call of the HTTP API.
type Source interface {
	// Receipt may be given no transfer, and then cannot prove an expiry.
	Receipt(ctx context.Context, id wire.Hash, transfer *ledger.Transfer) (rest.Receipt, error)
	// Finality may be given no height, and then proves the finalized block itself.
	Finality(ctx context.Context, height *uint64) (rest.Finality, error)
	Eras(ctx context.Context, from uint64) (rest.Eras, error)
	Era(ctx context.Context, era uint64) (rest.Era, error)
}

// Config describes a [Verifier]. Only Network is required.
type Config struct {
	// Network must come from a source that the user trusts, and not from a node.
	Network *network.File
	// Store keeps the checkpoint. Without one each run starts from the network file's validators,
	// which works only in the first days of the beacon chain.
	Store Store
	// Now is the clock by which a checkpoint's age is judged.
	Now func() time.Time
	// Logger is told when the checkpoint cannot be saved, or the eras followed, and of rules that are coming.
	Logger *slog.Logger
}

// Verifier proves outcomes, trusting no node. It takes the word only of the newest validators that
// it knows, and only while they must still have stake to lose. It is safe for concurrent use.
type Verifier struct {
	config   Config
	chainID  wire.Hash
	genesis  *network.Beacon // Nil if the network file has none, and then so is all below.
	lifetime time.Duration   // How long a checkpoint may be trusted.

	mu        sync.Mutex // Guards all below. It is never held across a call to a node.
	checker   beacon.Checker
	at, saved *checkpoint
	checked   *simplelru.LRU[wire.Hash, struct{}]
	renewed   time.Time // When [Verifier.Renew] last asked the nodes.
	warned    time.Time // When [Verifier.Heed] last did.
	// handedOff says that the genesis names a later version than the first, and that a payload has been proved final
	// under it. handedOffSaved says that the store has that too.
	handedOff, handedOffSaved bool
}

// NewVerifier starts from the stored checkpoint, or else from the network file. It calls no node.
func NewVerifier(config Config) (*Verifier, error) {
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	v := &Verifier{config: config, chainID: config.Network.ChainID(), genesis: config.Network.Beacon()}
	if v.genesis == nil {
		return v, nil
	}
	v.lifetime = config.Network.CheckpointLifetime()
	v.checker = beacon.Checker{BeaconID: beacon.NewID(v.chainID, v.genesis), Scheme: keyCache{}}
	v.checked, _ = simplelru.NewLRU[wire.Hash, struct{}](finalizationsMax, nil) // Only a size below one is refused.
	first, err := v.openedBy(nil)
	if err != nil {
		return nil, err
	}
	v.at, v.saved = first, first
	if err := v.load(); err != nil {
		return nil, err
	}
	return v, nil
}

// ChainID is that of the network file.
func (v *Verifier) ChainID() wire.Hash { return v.chainID }

// Ready reports whether the verifier can prove anything: ask before signing. It calls no node, and
// fails with [ErrNoValidators], [ErrStale] or [ErrNewerRules].
func (v *Verifier) Ready() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.ready()
}

func (v *Verifier) ready() error {
	if v.genesis == nil {
		return errNoBeacon
	}
	if v.checkAge() == nil {
		return v.checkVersion()
	}
	// The user may have taken a new checkpoint while this process ran.
	unreadable := v.load()
	if err := v.checkAge(); err != nil {
		return errors.Join(err, unreadable)
	}
	return v.checkVersion()
}

func (v *Verifier) checkVersion() error {
	if version := v.at.validators.Version; version > ledger.NewestVersion {
		return fmt.Errorf("%w: they are %s; install a newer release", ErrNewerRules, version)
	}
	return nil
}

// HandedOff reports whether this verifier, or the checkpoint that it began from, has proved that the handoff is over.
// It can tell only if the beacon genesis names a version of the rules.
func (v *Verifier) HandedOff() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.handedOff
}

// MinFee returns the least fee under the newest rules that the verifier has proof of. It calls no node. The
// minimum has only ever fallen, so a verifier that is behind names one that is still enough.
func (v *Verifier) MinFee() ledger.Amount {
	v.mu.Lock()
	defer v.mu.Unlock()
	// The genesis's version says nothing of work blocks, so it takes proof that those have ended.
	if v.genesis == nil || !v.handedOff && v.at.validators.Version == v.genesis.Version() {
		return v.config.Network.Genesis.MinFee
	}
	return v.at.validators.Version.MinFee(v.config.Network.Genesis.MinFee)
}

// Prove returns the final outcome of a signed transfer: applied, declined or expired. If given is
// nil, the receipt is fetched from the node. No error is a verdict on the transfer.
func (v *Verifier) Prove(ctx context.Context, node Source, transfer *ledger.Transfer, given *rest.Receipt) (*Proved, error) {
	return v.prove(ctx, node, transfer.ID(v.chainID), transfer, given)
}

// ProveID is [Verifier.Prove] for a caller who has only the id. A node cannot then prove an expiry.
func (v *Verifier) ProveID(ctx context.Context, node Source, id wire.Hash, given *rest.Receipt) (*Proved, error) {
	return v.prove(ctx, node, id, nil, given)
}

// ProveEntry is [Verifier.Prove] for an entry of a feed. It checks all of the entry but its cursor.
func (v *Verifier) ProveEntry(ctx context.Context, node Source, e *rest.FeedEntry, given *rest.Receipt) (*Proved, error) {
	if e.Kind != rest.EntryTransfer || e.ID == nil {
		return nil, ErrUnprovable
	}
	proved, err := v.ProveID(ctx, node, *e.ID, given)
	if err != nil {
		return nil, err
	}
	want := rest.TransferEntry(proved.ID, proved.Transfer, e.Outcome)
	want.Cursor, want.Block = e.Cursor, proved.Block
	if ordered := ledger.Unsalted(want.Memo); bytes.Equal(e.Memo, ordered) { // A webhook's has no salt.
		want.Memo = ordered
	}
	if rest.OutcomeOf(e.Outcome) != proved.Outcome || !writtenAlike(e, &want) {
		return nil, invalid(errors.New("the feed's entry differs from the transfer that it proves"))
	}
	return proved, nil
}

func writtenAlike(a, b any) bool {
	first, err := json.Marshal(a)
	second, _ := json.Marshal(b)
	return err == nil && bytes.Equal(first, second)
}

func (v *Verifier) prove(ctx context.Context, node Source, id wire.Hash, t *ledger.Transfer, r *rest.Receipt) (*Proved, error) {
	if r == nil {
		fetched, err := node.Receipt(ctx, id, t)
		if err != nil {
			return nil, err
		}
		r = &fetched
	}
	if r.ID != id {
		return nil, invalid(fmt.Errorf("it is for transfer %s", r.ID))
	}
	return v.Verify(ctx, node, r)
}

// Verify checks a receipt for whichever transfer it names. Read one from text with [Parse].
//
// The node is called only if the receipt is not signed by the validators that the verifier knows,
// and may be nil. A receipt from before their time is tied to a new finalization, and returned so.
func (v *Verifier) Verify(ctx context.Context, node Source, r *rest.Receipt) (*Proved, error) {
	// What needs no validators comes first, so that a plainly false receipt is called so and fetches nothing.
	for _, old := range v.config.Network.Predecessors {
		if old.ChainID == r.ChainID && old.ChainID != v.chainID {
			return nil, fmt.Errorf("the receipt is from before the network was launched again, so check it with the old network file. "+
				"This chain's balances have what was paid on %s", old)
		}
	}
	proof, err := open(v.chainID, r)
	if err != nil {
		return nil, invalid(err)
	}
	if err := v.confirm(ctx, node, &proof.BlockProof); err != nil {
		return nil, err
	}
	return &Proved{Receipt: *New(v.chainID, &r.Transfer, r.Outcome, proof), Index: proof.Index}, nil
}

// VerifyBlock checks an encoded [BlockProof], as [Verifier.Verify] does a receipt, and returns the finalized header.
func (v *Verifier) VerifyBlock(ctx context.Context, node Source, encoded []byte) (ledger.Header, error) {
	proof, err := decode[BlockProof](encoded)
	if err == nil {
		err = proof.check()
	}
	if err != nil {
		return ledger.Header{}, invalid(err)
	}
	if err := v.confirm(ctx, node, proof); err != nil {
		return ledger.Header{}, err
	}
	return proof.Block, nil
}

// confirm has the validators in office vouch for a block whose proof is consistent in itself.
// Retired keys can forge the past as well as the future, so what they signed is replaced in the proof.
func (v *Verifier) confirm(ctx context.Context, node Source, proof *BlockProof) error {
	err := v.finalized(ctx, node, &proof.Ancestry.Finality)
	if !errors.Is(err, errRetired) || node == nil {
		return err
	}
	height := proof.Block.Height
	leaf, fresh, err := v.fetchAncestry(ctx, node, &height)
	if err != nil {
		// The fault is the node's, so it must not mark the proof as false.
		return fmt.Errorf("%w, and the node did not tie it to a recent finalization: %s", errRetired, err.Error())
	}
	if leaf != ledger.AncestorLeaf(proof.Block.Hash()) {
		return invalid(fmt.Errorf("the finalized chain has another block at height %d", height))
	}
	proof.Ancestry = *fresh
	return nil
}

// fetchAncestry returns the leaf of the block that is final at a height, or of the newest, with its checked proof.
func (v *Verifier) fetchAncestry(ctx context.Context, node Source, height *uint64) (wire.Hash, *Ancestry, error) {
	answer, err := node.Finality(ctx, height)
	if err != nil {
		return wire.Hash{}, nil, err
	}
	ancestry, err := decode[Ancestry](answer.Proof)
	if err == nil {
		err = ancestry.check(*cmp.Or(height, &ancestry.Final.Height), answer.Leaf)
	}
	if err != nil {
		return wire.Hash{}, nil, invalid(err)
	}
	return answer.Leaf, ancestry, v.finalized(ctx, node, &ancestry.Finality)
}

var (
	errRetired = fmt.Errorf("%w: those who signed it have been replaced, so their word proves nothing", ErrOtherEra)
	errUnknown = fmt.Errorf("%w: the verifier has not yet followed the validators that far", ErrOtherEra)
)

// finalized checks a finalization, and first follows the eras up to it if need be.
func (v *Verifier) finalized(ctx context.Context, node Source, proof *beacon.FinalityProof) error {
	if err := proof.CheckShape(); err != nil { // It needs no keys, so it holds in any era.
		return invalid(err)
	}
	err := v.checkFinality(proof)
	if !errors.Is(err, errUnknown) || node == nil {
		return err
	}
	if err := v.followTo(ctx, node, proof.Era()); err != nil {
		return err
	}
	return v.checkFinality(proof)
}

// checkFinality checks the finalization of a block that has a payload.
func (v *Verifier) checkFinality(proof *beacon.FinalityProof) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.ready(); err != nil {
		return err
	}
	switch at := v.at; {
	case proof.Era() > at.validators.Era:
		return errUnknown
	case at.opening != nil && *proof.Final() == *at.opening.Final():
		// Until the new validators have finalized a block, the newest is the one that put them in
		// office. The checkpoint already rests on that, so the proof at hand need not be read.
		*proof = *at.opening
		v.noteHandoff()
		return nil
	case proof.Era() < at.validators.Era:
		return errRetired
	}
	digest := wire.SumOf("larchmont/finality-proof/v1", proof)
	if v.checked.Contains(digest) {
		return nil
	}
	if err := v.checker.Finality(v.at.validators, proof); err != nil {
		return invalid(err)
	}
	v.checked.Add(digest, struct{}{})
	if slot := proof.Final().Slot; slot > v.at.slot {
		v.at = &checkpoint{validators: v.at.validators, opening: v.at.opening, slot: slot}
		v.save()
	}
	v.noteHandoff()
	return nil
}

// noteHandoff saves that a payload is final, if that changes the rules: the next run may find no node that can prove it.
func (v *Verifier) noteHandoff() {
	if !v.handedOff && v.genesis.Version() != ledger.Version1 {
		v.handedOff = true
		v.save()
	}
}
