package rollcall

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestARedrawnGenesisMayLeaveOutTheUnheardAndATwentiethOfTheRest(t *testing.T) {
	first := &network.Handoff{Beacon: new(network.Beacon)}
	for i, stake := range []ledger.Amount{94, 1, 5, 300} {
		first.Beacon.Validators = append(first.Beacon.Validators, network.Validator{Key: bls.PublicKey{byte(i)}, Stake: stake})
	}
	roll := &Roll{Heard: rest.Heard{Genesis: first.Beacon.Hash(), Validators: wire.Bytes(beacon.NewBitmap(4, 0, 1, 2))}}
	for kept, taken := range map[int]bool{3: true, 2: true, 1: false} {
		next := &network.Handoff{Beacon: &network.Beacon{Validators: first.Beacon.Validators[:kept]}, Replaces: new(first.AsRedrawn())}
		if err := new(Witness).CheckRedraw(roll, first, next); (err == nil) != taken {
			t.Errorf("with the first %d kept: %v", kept, err)
		}
		if err := new(Witness).CheckRedraw(roll, next, next); err != nil {
			t.Errorf("a later file with the same genesis: %v", err)
		}
	}
	if Heard(rest.Heard{Validators: roll.Heard.Validators}, first.Beacon) != nil {
		t.Error("the roll of another genesis counts")
	}
}
