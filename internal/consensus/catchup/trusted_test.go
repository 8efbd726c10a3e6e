package catchup_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// closingOn is the proof with which one validator closes an era of a beacon chain.
func closingOn(t testing.TB, id beacon.ID, payload wire.Hash) []byte {
	secret := bls.KeyFromSeed([32]byte{1})
	next, err := beacon.NewCommittee(beacon.Set{Era: 1, AnchorSlot: 40, Members: []beacon.Member{{Key: secret.PublicKey(), Stake: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	header := beacon.Header{Slot: 40, Payload: payload, Boundary: beacon.Boundary{Slot: 40, NextSet: next.Hash()}}
	vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(1, 0)}
	root := vote.Statement.Root(id)
	vote.Signature = secret.Sign(root[:])
	return wire.MustMarshal(&beacon.EraProof{Closing: beacon.FinalityProof{Finalization: vote, Certified: header}, Next: next.Set})
}

func readTrusted(t testing.TB, era rest.Era, id beacon.ID, section *network.Handoff) (*catchup.Trusted, error) {
	path := filepath.Join(t.TempDir(), "checkpoint.json")
	text, err := json.Marshal(era)
	if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return catchup.ReadTrusted(path, id, section, nil)
}

func replacingSection() *network.Handoff {
	return &network.Handoff{Replaces: &network.Replaced{Beacon: wire.Hash{9}}}
}

func TestACheckpointIsTrustedOnlyOnItsOwnBeaconChain(t *testing.T) {
	const trusted, setAside, refused = "trusted", "set aside", "refused"
	ours, other, unnamed, payload := beacon.ID{1}, beacon.ID{2}, beacon.ID{}, wire.Hash{7}
	first, later := new(network.Handoff), replacingSection()
	for name, c := range map[string]struct {
		signedFor, named beacon.ID
		payload          wire.Hash
		section          *network.Handoff
		want             string
	}{
		"ours":                             {ours, ours, wire.Hash{}, later, trusted},
		"a replaced chain's":               {other, other, wire.Hash{}, later, setAside},
		"another network's":                {other, other, wire.Hash{}, first, refused},
		"a chain's that has handed off":    {other, other, payload, later, refused},
		"an old one, of the only genesis":  {ours, unnamed, wire.Hash{}, first, trusted},
		"an old one, of the new genesis":   {ours, unnamed, wire.Hash{}, later, trusted},
		"an old one, of the replaced":      {other, unnamed, wire.Hash{}, later, setAside},
		"an old one, whose signers differ": {other, unnamed, payload, later, trusted},
	} {
		got := refused
		switch _, err := readTrusted(t, rest.Era{BeaconID: wire.Hash(c.named), Proof: closingOn(t, c.signedFor, c.payload)}, ours, c.section); {
		case err == nil:
			got = trusted
		case errors.Is(err, catchup.ErrSetAside):
			got = setAside
		}
		if got != c.want {
			t.Errorf("%s is %s, and not %s", name, got, c.want)
		}
	}
}

func FuzzReadTrusted(f *testing.F) {
	f.Add(closingOn(f, beacon.ID{2}, wire.Hash{}))
	f.Fuzz(func(t *testing.T, proof []byte) {
		read, err := readTrusted(t, rest.Era{Proof: proof}, beacon.ID{1}, replacingSection())
		if err == nil && read.Closing.Certified.Payload.IsZero() {
			t.Error("a made-up proof from before the handoff passed for the new chain's")
		}
	})
}
