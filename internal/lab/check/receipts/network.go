package receipts

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

type beaconGenesis struct {
	TimeMs               uint64 `json:"time_ms"`
	SlotMs               uint64 `json:"slot_ms"`
	EpochSlots           uint64 `json:"epoch_slots"`
	MinStake             uint64 `json:"min_stake,string"`
	WithdrawalDelaySlots uint64 `json:"withdrawal_delay_slots"`
	SuspensionSlots      uint64 `json:"suspension_slots"`
	NoticeSlots          uint64 `json:"notice_slots"`
	Version              uint64
	EraSlots             uint64 `json:"era_slots"`
	DepositBlock         struct {
		Height uint64
		Hash   hexBytes
	} `json:"deposit_block"`
	Validators []struct {
		Key   hexBytes
		Owner address
		Stake uint64 `json:",string"`
	}
	Refunds []struct {
		Payee  address
		Amount uint64 `json:",string"`
	}
}

func (g *beaconGenesis) encode() []byte {
	const fixedSize = 104
	var validators, refunds []byte
	for _, v := range g.Validators {
		validators = append(validators, slices.Concat(v.Key, v.Owner[:], numbers(v.Stake))...)
	}
	for _, r := range g.Refunds {
		refunds = append(refunds, slices.Concat(r.Payee[:], numbers(r.Amount))...)
	}
	depositHash := make([]byte, hashSize)
	copy(depositHash, g.DepositBlock.Hash)
	return slices.Concat(
		numbers(g.TimeMs, g.SlotMs, g.EpochSlots, g.MinStake, g.WithdrawalDelaySlots, g.SuspensionSlots, g.NoticeSlots),
		numbers(g.DepositBlock.Height), depositHash,
		le.AppendUint32(le.AppendUint32(nil, fixedSize), uint32(fixedSize+len(validators))), validators, refunds)
}

func (g *beaconGenesis) hash() []byte {
	if g.Version == 0 {
		return hash("larchmont/beacon-genesis/v1", g.encode())
	}
	return hash("larchmont/beacon-genesis/v2", numbers(g.Version, g.EraSlots), g.encode())
}

// firstSet reads era 0 from the text of a network file.
func firstSet(chainID, networkFile []byte) (*set, error) {
	var file struct {
		Handoff struct{ Beacon beaconGenesis }
	}
	if err := json.Unmarshal(networkFile, &file); err != nil {
		return nil, fmt.Errorf("read the network file: %w", err)
	}
	genesis := &file.Handoff.Beacon
	s := &set{beaconID: hash("larchmont/beacon-id/v1", chainID, genesis.hash())}
	for _, v := range genesis.Validators {
		if len(v.Key) != keySize {
			return nil, errors.New("a validator's key in the network file has the wrong length")
		}
		m, err := readMember(slices.Concat(v.Key, numbers(v.Stake)))
		if err != nil {
			return nil, err
		}
		s.members = append(s.members, m)
	}
	return s, nil
}
