package network

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The TypeScript SDK works out the same id from the same file, which uses every part of a genesis.
func TestTheChainIDOfAGenesisNeverChanges(t *testing.T) {
	var vector struct {
		ChainID wire.Hash `json:"chain_id"`
		Network File      `json:"network"`
	}
	data, err := os.ReadFile("testdata/chain_id.json")
	if err = errors.Join(err, json.Unmarshal(data, &vector)); err != nil {
		t.Fatal(err)
	}
	if got := vector.Network.ChainID(); got != vector.ChainID {
		t.Errorf("got %s, want %s", got, vector.ChainID)
	}
}
