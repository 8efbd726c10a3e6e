//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// author takes the network file one step further with the first release's own commands, which sign with network.key.
func (s shell) author(draft *network.File, at home.Home) ([]byte, error) {
	switch {
	case draft.Handoff == nil:
		s.initNetwork(draft)
	case draft.Beacon() == nil:
		s.run(s.first, "network upgrade network.json")
	case draft.Handoff.Threshold == 0:
		// The rules change at an era's end, and the release has only suspension with which to make eras short. These last 32 slots.
		s.awaitSuccess(s.first,
			"network beacon-genesis --home %s --out beacon.json --depth 12 --start-in 4s --slot %dms --suspension-slots 256 --notice-slots 1",
			at, draft.Beacon().SlotMs)
		s.write("network.json", s.read("beacon.json"))
	default:
		s.awaitSuccess(s.first, "handoff plan --home %s --out plan.json --at 20s", at)
		s.write("network.json", s.read("plan.json"))
	}
	return s.read("network.json"), nil
}

// initNetwork adds only the validators' deposits to what the release writes, since it has no flag for them.
func (s shell) initNetwork(draft *network.File) {
	var accounts strings.Builder
	for _, account := range draft.Genesis.Accounts {
		fmt.Fprintf(&accounts, " --account %s=%d", account.Address, account.Balance)
	}
	s.run(s.first, "network init --signer %s --block-time %dms --difficulty %d --filler %d %s",
		draft.Signers.Keys[0], draft.Genesis.BlockTimeMs, draft.Genesis.Difficulty, draft.Genesis.Filler.Count, &accounts)

	var file, genesis map[string]json.RawMessage
	s.must(json.Unmarshal(s.read("network.json"), &file))
	s.must(json.Unmarshal(file["genesis"], &genesis))
	genesis["deposits"] = s.encode(draft.Genesis.Deposits)
	file["genesis"] = s.encode(genesis)
	delete(file, "signatures")
	s.write("network.json", s.encode(file))
	s.run(s.first, "network sign network.json --key network.key")
}

func (s shell) encode(value any) []byte {
	text, err := json.Marshal(value)
	s.must(err)
	return text
}
