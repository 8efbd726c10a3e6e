package network

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// With [ErrUnsigned], these are the reasons why one revision may not replace another.
var (
	ErrOlder      = errors.New("the network file is older than the one that is installed")
	ErrSameNumber = errors.New("two different network files are signed with one number")
)

// Revision is one version of a chain's network file, with the chain id in place of the genesis, which is large
// and never changes. It is what signers sign, and what nodes keep and pass on. It is immutable.
type Revision struct {
	chainID wire.Hash
	file    File // Its genesis is empty.
	notice  Notice
}

type revisionJSON struct {
	ChainID wire.Hash `json:"chain_id"`
	File    File      `json:"file"`
}

// Revision returns the file as it stands. It hashes the whole genesis section: keep the result.
func (f *File) Revision() *Revision { return newRevision(f.ChainID(), *f) }

func newRevision(chainID wire.Hash, file File) *Revision {
	file.Genesis = Genesis{}
	if file.Handoff != nil {
		file.Handoff = new(*file.Handoff)
	}
	content := file
	content.Signatures = nil
	data := encodeRevision(chainID, content)
	return &Revision{chainID, file, Notice{
		Sequence: file.Sequence, Content: wire.Sum("larchmont/network-revision/v1", data), Bytes: uint64(len(data)),
		Signatures: file.Signatures,
	}}
}

func encodeRevision(chainID wire.Hash, file File) []byte {
	data, err := json.Marshal(&revisionJSON{chainID, file})
	if err != nil {
		panic(err) // Every field has a JSON form.
	}
	return data
}

// Encode is the inverse of [ParseRevision].
func (r *Revision) Encode() []byte { return encodeRevision(r.chainID, r.file) }

// ParseRevision reads and checks a revision, which may be hostile even if it is signed. It verifies no signature.
func ParseRevision(data []byte) (*Revision, error) {
	if err := checkEntries(data); err != nil {
		return nil, err
	}
	var parsed revisionJSON
	if err := decodeStrictly(data, &parsed); err != nil {
		return nil, err
	}
	if err := parsed.File.checkRevision(); err != nil {
		return nil, err
	}
	return newRevision(parsed.ChainID, parsed.File), nil
}

// ChainID names the chain that the revision is for.
func (r *Revision) ChainID() wire.Hash { return r.chainID }

// Notice returns the number, hash and signatures, which nobody may change.
func (r *Revision) Notice() *Notice { return &r.notice }

// Name is that of its [Notice].
func (r *Revision) Name() string { return r.notice.Name() }

// Signers are the keys that it names.
func (r *Revision) Signers() Signers { return r.file.Signers }

// Handoff returns its handoff section, which may be nil, and which nobody may change.
func (r *Revision) Handoff() *Handoff { return r.file.Handoff }

// Currency is nil if the file names none. It must not be changed.
func (r *Revision) Currency() *Currency { return r.file.Currency }

// TimeServers are the names that it lists.
func (r *Revision) TimeServers() []string { return r.file.TimeServers }

// EarlierPlans are the plans that it lists for earlier revisions.
func (r *Revision) EarlierPlans() []Plan { return r.file.EarlierPlans }

// HashButThreshold is the same for two revisions that differ only in their thresholds, and in what says which revision each is.
func (r *Revision) HashButThreshold() wire.Hash {
	file := r.file
	file.Sequence, file.Ancestors, file.Signatures, file.EarlierPlans = 0, nil, nil, nil
	if file.Handoff != nil {
		file.Handoff = new(*file.Handoff)
		file.Handoff.Threshold = 0
	}
	return wire.Sum("larchmont/network-but-threshold", encodeRevision(r.chainID, file))
}

// File returns the whole network file, given its chain's genesis.
func (r *Revision) File(genesis Genesis) (*File, error) {
	file := r.file
	file.Genesis = genesis
	if chainID := file.ChainID(); chainID != r.chainID {
		return nil, otherChain(r.chainID, chainID)
	}
	return &file, file.Check()
}

// CheckFirst reports whether a node that holds no keys yet may begin with r. That choice rests on the
// operator's trust in the source, so this shows only that the keys which r names have signed it, if it names any.
func (r *Revision) CheckFirst() error {
	if len(r.file.Signers.Keys) == 0 {
		return nil
	}
	return r.file.Signers.Verify(r.chainID, &r.notice)
}

// CheckSigned reports whether r is signed by the keys that are held, which are those of the installed revision.
// The keys that r names must have signed too, as in The Update Framework, so that a revision cannot hand the
// network to keys that nobody has.
func (r *Revision) CheckSigned(installed *Revision) error {
	if r.chainID != installed.chainID {
		return otherChain(r.chainID, installed.chainID)
	}
	if err := installed.file.Signers.Verify(r.chainID, &r.notice); err != nil {
		return fmt.Errorf("%w, counting the keys of the installed file, %s; if the signers have changed since, "+
			"first install the file that changed them", err, installed.Name())
	}
	if err := r.file.Signers.Verify(r.chainID, &r.notice); err != nil {
		return fmt.Errorf("%w, counting the keys that it names itself", err)
	}
	return nil
}

// CheckReplaces reports whether r may be installed in place of another revision. Installing one again is harmless.
func (r *Revision) CheckReplaces(installed *Revision) error {
	if r.notice.Content == installed.notice.Content {
		return r.CheckFirst()
	}
	err := r.CheckSigned(installed)
	switch older := r.notice.Sequence < installed.notice.Sequence; {
	case older && r.chainID == installed.chainID:
		return fmt.Errorf("%w (%s, against %s); to go back to its plan, the signers must publish that under a new number",
			ErrOlder, r.Name(), installed.Name())
	case err == nil && r.notice.Sequence == installed.notice.Sequence:
		return fmt.Errorf("%w (%s, and %s, which is installed); the signers must publish one with a higher number",
			ErrSameNumber, r.Name(), installed.Name())
	case err == nil:
		return r.checkDescends(installed)
	}
	return err
}

func otherChain(theirs, ours wire.Hash) error {
	return fmt.Errorf("that file is for chain %s, and this node follows %s", theirs.Short(), ours.Short())
}
