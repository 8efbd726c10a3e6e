package directory

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var checker = beacon.NewChecker(beacon.ID{1})

func secret(i byte) *bls.SecretKey { return bls.KeyFromSeed([32]byte{i}) }

func committeeOf(t testing.TB, validators ...byte) *beacon.Committee {
	var set beacon.Set
	for _, i := range validators {
		set.Members = append(set.Members, beacon.Member{Key: secret(i).PublicKey(), Stake: 1})
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	return committee
}

func signAs(node byte, claim Claim, validators ...byte) Record {
	var secrets []*bls.SecretKey
	for _, i := range validators {
		secrets = append(secrets, secret(i))
	}
	identity := p2p.Identity{node}
	signed := claim.Root(checker.BeaconID)
	return Sign(checker.BeaconID, claim, bls.SumSecretKeys(secrets).Sign(signed[:]), func(root []byte) []byte {
		return ed25519.Sign(ed25519.NewKeyFromSeed(identity[:]), root)
	})
}

func record(node byte, sequence uint64, validators ...byte) Record {
	claim := Claim{Sequence: sequence, Signal: wire.Hash{node}, Peer: []byte(p2p.Identity{node}.PeerID())}
	for _, i := range validators {
		claim.Keys = append(claim.Keys, secret(i).PublicKey())
	}
	slices.SortFunc(claim.Keys, CompareKeys)
	return signAs(node, claim, validators...)
}

func wantAdded(t *testing.T, d *Directory, r Record, nowMs uint64, want bool) {
	t.Helper()
	if added, err := d.Add(r, nowMs); added != want || err != nil {
		t.Fatalf("added is %v, want %v (error %v)", added, want, err)
	}
}

func TestNobodySpeaksForAnothersKeysOrNode(t *testing.T) {
	genuine := record(1, 1, 1, 2)
	redirected, repeated := genuine, genuine.Claim
	redirected.Claim.Address = []byte("elsewhere")
	repeated.Keys = []bls.PublicKey{repeated.Keys[0], repeated.Keys[0]}
	d := New(checker, committeeOf(t, 1, 2), nil)
	for name, forged := range map[string]Record{
		"changed address": redirected,
		"another's key":   signAs(1, genuine.Claim, 1),
		"another's node":  signAs(2, genuine.Claim, 1, 2),
		"a key twice":     signAs(1, repeated, 1, 1),
	} {
		if added, err := d.Add(forged, 0); added || err == nil {
			t.Errorf("%s: added is %v, and the error %v", name, added, err)
		}
	}
	wantAdded(t, d, record(1, 1, 1, 9), 0, false)
	wantAdded(t, d, record(1, 1), 0, false)
	wantAdded(t, d, genuine, 0, true)
}

func TestAKeyFollowsItsNewestRecordButNotTooOften(t *testing.T) {
	d := New(checker, committeeOf(t, 1, 2, 3), nil)
	first, moved := record(1, 10, 1, 2, 3), record(2, 20, 3)
	wantAdded(t, d, first, 0, true)
	wantAdded(t, d, moved, holdMs-1, false)
	wantAdded(t, d, moved, holdMs, true)
	wantAdded(t, d, first, 10*holdMs, false)
	if len(d.Hosts()) != 2 || d.Signalled(wire.Hash{1}) != 2 || d.Signalled(wire.Hash{2}) != 1 {
		t.Errorf("hosts: %+v", d.Hosts())
	}
	d.SetCommittee(committeeOf(t, 2, 3))
	if !reflect.DeepEqual(d.Records(), []Record{moved}) {
		t.Errorf("a record that names a departed key was kept: %+v", d.Records())
	}
}

func TestComparingSummariesMakesDirectoriesEqual(t *testing.T) {
	committee := committeeOf(t, 1, 2, 3, 4, 5)
	shared := record(5, 1, 5)
	a := New(checker, committee, []Record{record(1, 1, 1, 2), record(3, 2, 3), shared})
	b := New(checker, committee, []Record{record(2, 1, 2), record(3, 1, 3), record(4, 1, 4), shared})
	for _, pair := range [][2]*Directory{{a, b}, {b, a}} {
		for _, r := range pair[1].Differing(pair[0].Summarize(7, Buckets)) {
			if _, err := pair[0].Add(r, holdMs); err != nil || reflect.DeepEqual(r, shared) {
				t.Fatalf("was sent %+v: %v", r, err)
			}
		}
	}
	if !reflect.DeepEqual(a.Hosts(), b.Hosts()) || a.Differing(b.Summarize(8, Buckets)) != nil || a.Lookup(secret(3).PublicKey()).Sequence != 2 {
		t.Errorf("they differ:\n%+v\n%+v", a.Hosts(), b.Hosts())
	}
}

func FuzzAdd(f *testing.F) {
	committee, genuine := committeeOf(f, 1, 2), record(1, 1, 1, 2)
	f.Add(wire.MustMarshal(&genuine))
	f.Add(wire.MustMarshal(&Summary{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var summary Summary
		if wire.Unmarshal(encoded, &summary) == nil {
			New(checker, committee, []Record{genuine}).Differing(summary)
		}
		var r Record
		if wire.Unmarshal(encoded, &r) != nil {
			return
		}
		if added, _ := New(checker, committee, nil).Add(r, 0); added && r.Signature != genuine.Signature {
			t.Fatalf("a forgery was added: %+v", r)
		}
	})
}

func TestOneAnswerToAClaimSkipsTheWaitAndASecondDoesNot(t *testing.T) {
	d := New(checker, committeeOf(t, 1), nil)
	for i, want := range []bool{true, true, false} {
		claim := record(byte(i), uint64(i), 1).Claim
		claim.Run.ID, claim.Outbids = uint64(i+1), uint64(i)
		if added, err := d.Add(signAs(byte(i), claim, 1), holdMs); added != want || err != nil {
			t.Errorf("claim %d: added %t, %v", i, added, err)
		}
	}
}

// Each record names one key fewer than the last, and so stays the newest claim on one. A staker can have thousands of keys.
func TestNestedRecordsTakeNoMoreRoomThanTwiceTheirKeys(t *testing.T) {
	var keys []byte
	var nested []Record
	for key := range byte(48) {
		keys = append(keys, key)
		nested = append(nested, record(1, 100-uint64(key), keys...))
	}
	for _, order := range []string{"newest first", "oldest first"} {
		d, named := New(checker, committeeOf(t, keys...), nil), 0
		for i, r := range nested {
			if _, err := d.Add(r, uint64(i)*holdMs); err != nil {
				t.Fatal(err)
			}
		}
		for _, r := range d.Records() {
			named += len(r.Claim.Keys)
		}
		if named > 2*len(keys) {
			t.Errorf("%s: the records of %d keys name %d", order, len(keys), named)
		}
		slices.Reverse(nested)
	}
}

// If the key were free at once, two records could take turns for ever, at a signature check each.
func TestAKeyWhoseRecordHasLostMostOthersTakesAnyClaimAfterTheWait(t *testing.T) {
	d := New(checker, committeeOf(t, 1, 2, 3, 4), nil)
	wantAdded(t, d, record(1, 10, 1, 2, 3), holdMs, true)
	wantAdded(t, d, record(2, 20, 2, 3, 4), holdMs, true)
	if claim := d.Lookup(secret(1).PublicKey()); claim != nil || len(d.Hosts()) != 1 {
		t.Errorf("the key's host would not sign again: %+v", claim)
	}
	wantAdded(t, d, record(3, 5, 1), 2*holdMs-1, false)
	wantAdded(t, d, record(1, 10, 1, 2, 3), 2*holdMs, false)
	wantAdded(t, d, record(3, 5, 1), 2*holdMs, true)
}

// Key 0 has a host of its own, which nobody else's records may touch.
func TestDirectoriesThatSawOverlappingRecordsInAnyOrderComeToAgree(t *testing.T) {
	keys, random := []byte{0, 1, 2, 3, 4, 5, 6, 7}, rand.New(rand.NewPCG(1, 2))
	committee, bystander := committeeOf(t, keys...), record(0, 0, 0)
	var records []Record
	for node := range byte(24) {
		random.Shuffle(7, func(i, j int) { keys[1+i], keys[1+j] = keys[1+j], keys[1+i] })
		records = append(records, record(1+node, uint64(node), keys[1:2+random.IntN(5)]...))
	}
	for trial := range 200 {
		some := func() *Directory {
			random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			return New(checker, committee, append([]Record{bystander}, records[:5]...))
		}
		a, b := some(), some()
		for nowMs := uint64(0); a.Summarize(1, Buckets).Buckets != b.Summarize(1, Buckets).Buckets; a, b = b, a {
			if nowMs += holdMs; nowMs > 20*holdMs {
				t.Fatalf("trial %d: they never have the same records", trial)
			}
			for _, r := range b.Differing(a.Summarize(1, Buckets)) {
				if _, err := a.Add(r, nowMs); err != nil {
					t.Fatal(err)
				}
			}
		}
		if !reflect.DeepEqual(a.Hosts(), b.Hosts()) || a.Lookup(secret(0).PublicKey()) == nil {
			t.Fatalf("trial %d: with the same records, they give the keys to different hosts", trial)
		}
	}
}

func TestAKeyGoesBackToAnOlderRecordWhenTheNewerNamesOneThatHasLeft(t *testing.T) {
	older := record(1, 10, 1, 2)
	d := New(checker, committeeOf(t, 1, 2, 3), []Record{older, record(2, 20, 2, 3)})
	d.SetCommittee(committeeOf(t, 1, 2))
	if newcomer := New(checker, committeeOf(t, 1, 2), d.Records()); !reflect.DeepEqual(d.Hosts(), newcomer.Hosts()) {
		t.Error("a node with the same records gives the keys to other hosts")
	}
}
