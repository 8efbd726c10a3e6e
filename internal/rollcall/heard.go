package rollcall

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// returnersDivisor allows for absent validators who come back between the drafting of a genesis and its installation. If a
// single one were enough, nodes that install late would refuse almost any honest file, which the early ones had taken.
const returnersDivisor = 20

// Heard returns those of a genesis's validators that have been heard in the last day. It is nil if the roll was of another genesis.
func Heard(heard rest.Heard, genesis *network.Beacon) map[bls.PublicKey]bool {
	if heard.Genesis != genesis.Hash() {
		return nil
	}
	keys := map[bls.PublicKey]bool{}
	for i, v := range genesis.Validators {
		if beacon.Bitmap(heard.Validators).Has(i) {
			keys[v.Key] = true
		}
	}
	return keys
}

// CheckRedraw refuses a section that draws the beacon genesis again without validators who are there, since its signers
// could otherwise keep only their friends. A node that has no roll, which is then nil, cannot tell.
func (r *Roll) CheckRedraw(old, next *network.Handoff) error {
	if r == nil || !next.Redraws(old) {
		return nil
	}
	heard, seated := Heard(r.Heard, old.Beacon), map[bls.PublicKey]bool{}
	for _, v := range next.Beacon.Validators {
		seated[v.Key] = true
	}
	var all, leftOut ledger.Amount
	var example bls.PublicKey
	for _, v := range old.Beacon.Validators {
		if !heard[v.Key] {
			continue
		}
		if all += v.Stake; !seated[v.Key] {
			leftOut, example = leftOut+v.Stake, v.Key
		}
	}
	if leftOut > all/returnersDivisor {
		return fmt.Errorf("the new beacon genesis leaves out %.1f%% of the stake that this node has heard in the last day, such as %s; "+
			"tell the file's signers, and see `larchmont handoff roll-call`", 100*float64(leftOut)/float64(all), example)
	}
	return nil
}
