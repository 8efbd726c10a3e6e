package beacon

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The TypeScript SDK works out the same id from the same file, which uses every part of a beacon genesis.
func TestTheIDOfABeaconGenesisNeverChanges(t *testing.T) {
	var vector struct {
		BeaconID wire.Hash `json:"beacon_id"`
		// VersionedID is that of the same genesis with version 3, eras of 64 slots, and no suspension.
		VersionedID wire.Hash    `json:"versioned_beacon_id"`
		Network     network.File `json:"network"`
	}
	data, err := os.ReadFile("../network/testdata/chain_id.json")
	if err = errors.Join(err, json.Unmarshal(data, &vector)); err != nil {
		t.Fatal(err)
	}
	if got := wire.Hash(NewID(vector.Network.ChainID(), vector.Network.Beacon())); got != vector.BeaconID {
		t.Errorf("got %s, want %s", got, vector.BeaconID)
	}
	genesis := vector.Network.Beacon()
	genesis.FirstVersion, genesis.EraSlots, genesis.SuspensionSlots = 3, 64, 0
	if got := wire.Hash(NewID(vector.Network.ChainID(), genesis)); got != vector.VersionedID {
		t.Errorf("with a version: got %s, want %s", got, vector.VersionedID)
	}
}
