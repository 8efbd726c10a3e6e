package network

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The TypeScript SDK works out the same id from the same file.
func TestANamedStateIsInTheChainIDAndStandsAlone(t *testing.T) {
	var vector struct {
		ChainID wire.Hash `json:"chain_id"`
		Network File      `json:"network"`
	}
	data, err := os.ReadFile("testdata/named_state.json")
	if err = errors.Join(err, json.Unmarshal(data, &vector), vector.Network.Check()); err != nil {
		t.Fatal(err)
	}
	if file := vector.Network; file.ChainID() != vector.ChainID || file.Genesis.Supply() != 1<<63+5 {
		t.Errorf("got chain %s with a supply of %s", file.ChainID(), file.Genesis.Supply())
	}
	for name, spoil := range map[string]func(*Genesis){
		"no root":   func(g *Genesis) { g.State.Root = wire.Hash{} },
		"no count":  func(g *Genesis) { g.State.Accounts = 0 },
		"no supply": func(g *Genesis) { g.State.Supply = 0 },
		"accounts":  func(g *Genesis) { g.Accounts = sample().Genesis.Accounts },
		"deposits":  func(g *Genesis) { g.Deposits = sample().Genesis.Deposits },
		"filler":    func(g *Genesis) { g.Filler = sample().Genesis.Filler },
	} {
		file := vector.Network
		if spoil(&file.Genesis); file.Check() == nil {
			t.Errorf("a named state with %s passed", name)
		}
	}
}
