package p2p

import (
	"fmt"
	"testing"

	ma "github.com/multiformats/go-multiaddr"
)

// Package net does not call 100.64.0.0/10 private, but overlay networks give their hosts such addresses. Nothing is dialled.
func TestAllNodesOfOnePrivateBlockCanBeChosen(t *testing.T) {
	for block, want := range map[string]int{"10.64.0": 6, "100.64.0": 6, "100.128.0": 1} {
		var chosen []*entry
		for host := range 6 {
			location := ma.StringCast(fmt.Sprintf("/ip4/%s.%d/tcp/8430", block, host+1))
			if e := (&entry{contact: new(Host).locate(contact{id: NewIdentity().PeerID(), location: location})}); e.isApart(chosen) {
				chosen = append(chosen, e)
			}
		}
		if len(chosen) != want {
			t.Errorf("of 6 nodes in %s, %d can be chosen, want %d", block, len(chosen), want)
		}
	}
}
