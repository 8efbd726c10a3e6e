package driver

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A proposer stores its own payloads whole. Engines keep spare copies too, but not those of earlier releases, and this node's
// may die before it has made one.
//
// The core stores a block only once it has the parent's notarization, and a block may be proposed before that. So the whole
// is kept in memory until then, for the last unstoredMax proposals. An older one that is still not stored has lost its round.
const unstoredMax = 4

// expectOwn is given the whole of a block that is about to be proposed blinded.
func (d *Driver) expectOwn(whole *beacon.Block) {
	d.unstored = append(slices.Delete(d.unstored, 0, max(len(d.unstored)+1-unstoredMax, 0)), whole)
}

// unblindOwn is given each block that has just been stored.
func (d *Driver) unblindOwn(stored *beacon.Block) {
	if i := slices.IndexFunc(d.unstored, func(own *beacon.Block) bool { return own.Header.Payload == stored.Header.Payload }); i >= 0 {
		d.config.Store.Unblind(stored.Header.Hash(), d.unstored[i].Payload())
		d.unstored, d.needSync = slices.Delete(d.unstored, i, i+1), true
	}
}
