package signer

import (
	"encoding/json"
	"errors"
	"math"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const vaultStartMs = 60_000

func newVault(t *testing.T) *vault {
	v, err := openVault(&Config{
		Home: home.Home(t.TempDir()), BeaconID: testChain, Keyring: custody.NewKeyring(testChain, secret),
		Slots: beacon.Clock{SlotMs: 2000}, FirstSet: setOf(0, 0),
	}, vaultStartMs)
	if err != nil {
		t.Fatal(err)
	}
	v.run.ID = 1
	t.Cleanup(func() { _ = v.close() })
	return v
}

// rivalRecord claims the signer's key for an older run.
func rivalRecord() *directory.Record {
	return &directory.Record{Claim: directory.Claim{Keys: []bls.PublicKey{key}, Outbids: 1, Run: directory.Run{ID: math.MaxUint64}}}
}

// The link is in JSON, which has none of the limits of the encoding by which a record is hashed.
func TestAHostRecordThatIsOverItsLimitsIsRefusedUnhashed(t *testing.T) {
	record := rivalRecord()
	record.Claim.Address = make([]byte, 513)
	if err := newVault(t).judge(&twinned{Record: record}); !errors.As(err, new(refusal)) {
		t.Error(err)
	}
}

// FuzzANodesMessageEndsNoRun takes the bytes both for a line of the link and for the body of each kind of request.
func FuzzANodesMessageEndsNoRun(f *testing.F) {
	certificate := signedBy(others, at(beacon.Notarize, 0, 40))
	for _, heard := range []*twinned{{Record: rivalRecord()}, {Vote: certificate}} {
		line, _ := json.Marshal(toSigner{Twin: heard})
		f.Add(line)
	}
	f.Add(wire.MustMarshal(&vote{Statement: at(beacon.Notarize, 1, 30), Certificate: []beacon.Vote{*certificate}}))
	f.Add(wire.MustMarshal(&life{List: setOf(0, 0).Set}))
	f.Add(wire.MustMarshal(&rivalRecord().Claim))
	f.Add(wire.MustMarshal(&beacon.CompactBlock{}))
	f.Add(wire.MustMarshal(&beacon.EraProof{Next: setOf(1, 0).Set}))
	f.Fuzz(func(t *testing.T, data []byte) {
		v, errs := newVault(t), []error(nil)
		var line toSigner
		if json.Unmarshal(data, &line) == nil && line.Twin != nil {
			errs = append(errs, v.judge(line.Twin))
		}
		for _, kind := range []string{"vote", "waiver", "block", "seal", "claim", "reveal", "life"} {
			_, err := v.sign(t.Context(), vaultStartMs, &request{Keys: beacon.NewBitmap(1, 0), Kind: kind, Body: data})
			errs = append(errs, err)
		}
		for _, err := range errs {
			if err != nil && !errors.As(err, new(refusal)) {
				t.Error(err)
			}
		}
		if v.follower.takeEra(data) == nil {
			t.Error("a made-up era was taken")
		}
	})
}
