//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

func TestKeysOfTheReleaseOpen(t *testing.T) {
	s := newShell(t)
	s.write("password", []byte("correct horse\n"))
	for name, flags := range map[string]string{"plain.key": "", "locked.key": "--encrypt"} {
		address := s.run(s.released, "keys new %s --password-file password %s", name, flags)
		s.run(s.released, "network init --account %s=1000 --signer %[1]s --unit LAR --decimals 2 --out %s.json", address, name)
		s.run(s.current, "network sign %s.json --key %[1]s --password-file password", name)
		// The release takes only a file that its signer has signed.
		s.run(s.released, "node init --home %s.home --network %[1]s.json", name)
	}
}

// requireSigningRecord fails if this source does not find a node's keys covered by the record that the release kept.
// While others finalize such keys vote all the same, so only a stall would show the loss.
func (r *rollout) requireSigningRecord(node int) {
	r.Helper()
	var keys []bls.PublicKey
	for _, v := range r.Plan.Nodes[node].Validators {
		if key := r.Plan.ValidatorKey(v).PublicKey(); key != r.moved {
			keys = append(keys, key)
		}
	}
	if lost := signing.Unrecorded(r.Home(node), keys); len(lost) > 0 {
		r.Errorf("node %d has no signing record for %v", node, lost)
	}
}

// moveValidator has the release export one of a node's keys. This source takes it through a spare home, which must give
// back all of its signing record, to another node.
func (r *rollout) moveValidator(from, to int) {
	r.moved = r.Plan.ValidatorKey(r.Plan.Nodes[from].Validators[0]).PublicKey()
	r.write("password", []byte("correct horse\n"))
	r.run(r.released, "validator export --home %s --validator %s --out old.json --password-file password", r.Home(from), r.moved)
	r.run(r.current, "node init --home spare --network network.json")
	r.run(r.current, "validator import old.json --home spare --password-file password")
	r.run(r.current, "validator export --home spare --out new.json --password-file password")
	r.run(r.current, "validator import new.json --home %s --password-file password", r.Home(to))

	before, after := r.exportedRecord("old.json"), r.exportedRecord("new.json")
	for field, value := range before {
		if !reflect.DeepEqual(after[field], value) {
			r.Errorf("the signing record's %s was %v, and is %v", field, value, after[field])
		}
	}
}

func (s shell) exportedRecord(name string) map[string]any {
	var exported struct {
		Records []map[string]any `json:"signing_records"`
	}
	if s.must(json.Unmarshal(s.read(name), &exported)); len(exported.Records) != 1 || len(exported.Records[0]) == 0 {
		s.Fatalf("%s has the signing records %v", name, exported.Records)
	}
	return exported.Records[0]
}

// restore replaces a node's ledger with a backup. The checker then requires of that node the whole chain.
func (r *rollout) restore(backup string, node int) {
	restart := r.Kill(node, scenario.Engine)
	r.must(os.RemoveAll(r.Home(node).DataDir(home.EnginePart)))
	r.run(r.current, "node restore %s --home %s", backup, r.Home(node))
	restart()
	r.awaitSuccess(r.current, "status --home %s", r.Home(node))
}

// requireBackupHolds restores a backup into a home without peers, where nothing that it lacks can be fetched again.
func (r *rollout) requireBackupHolds(backup string, finalHeight uint64) {
	address := harness.FreePort()
	r.run(r.current, "node init --home alone --network network.json --api.listen %s --engine.p2p.listen %s", address, harness.FreePort())
	r.run(r.current, "node restore %s --home alone", backup)
	defer r.daemon(r.current, "engine --home alone")()
	r.await("the restored engine has what was final", func() error {
		state, err := client.Node{URL: "http://" + address}.Handoff(r.Context())
		if err == nil && state.Sync.FinalizedHeight < finalHeight {
			err = fmt.Errorf("it has finalized %d blocks of %d", state.Sync.FinalizedHeight, finalHeight)
		}
		return err
	})
}
