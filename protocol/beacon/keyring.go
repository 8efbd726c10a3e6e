package beacon

import (
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Keyring holds keys that are known to have proved possession. It parses each at most once, and only
// when it is asked for, so evidence that lists thousands costs next to nothing the second time.
// It is safe for concurrent use. A nil keyring knows no key.
type Keyring map[bls.PublicKey]func() (*bls.ParsedKey, error)

// NewKeyring returns a keyring of these keys, among which there may be repeats.
func NewKeyring(keys []bls.PublicKey) Keyring {
	ring := make(Keyring, len(keys))
	for _, key := range keys {
		if ring[key] == nil {
			ring[key] = sync.OnceValues(key.Parse)
		}
	}
	return ring
}

// committee returns the evidence's own set, with the keys of its signers only.
func (r Keyring) committee(e *Evidence) (*Committee, error) {
	committee, err := NewCommittee(e.Sets[0])
	if err != nil {
		return nil, err
	}
	signers := e.Unproved()
	for _, key := range signers {
		if r[key] == nil {
			return nil, ErrUnknownSigner
		}
	}
	committee.allKeys = nil
	committee.keys = sync.OnceValues(func() (keys []*bls.ParsedKey, err error) {
		keys = make([]*bls.ParsedKey, committee.Size())
		for _, key := range signers {
			if keys[committee.index[key]], err = r[key](); err != nil {
				return nil, err
			}
		}
		return keys, nil
	})
	return committee, nil
}
