//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

func TestKeysOfTheReleasesOpen(t *testing.T) {
	s := newShell(t)
	for _, release := range []string{s.first, s.second} {
		s.dir = t.TempDir()
		s.write("password", []byte("correct horse\n"))
		for name, flags := range map[string]string{"plain.key": "", "locked.key": "--encrypt --password-file password"} {
			address := s.run(release, "keys new %s %s", name, flags)
			s.run(release, "network init --account %s=1000 --signer %[1]s --unit LAR --decimals 2 --out %s.json", address, name)
			s.run(s.current, "network sign %s.json --key %[1]s --password-file password", name)
			// The release takes only a file that its signer has signed.
			s.run(release, "node init --home %s.home --network %[1]s.json", name)
		}
	}
}

// leftovers are what a release stored while the network ran it, in a folder of their own.
type leftovers struct {
	rollout

	paid        string
	finalHeight uint64
	till        *till
	wakeSleeper func()
}

// leave has the release that is being replaced store one of each kind of file.
func (r *rollout) leave() *leftovers {
	l := &leftovers{rollout: *r}
	l.dir = r.TempDir()
	l.write("network.json", r.read("network.json"))
	old := r.waiting[0]
	block := r.awaitFinalBlockOf(r.waiting)
	l.paid, l.finalHeight = block.Transfers[0].ID, block.Height
	r.Logf("the receipt is of version %d", r.version(old))
	l.saveReceipt("early.json", r.from, l.paid, old)
	l.verifyReceipt("early.json", r.from, old) // This leaves a checkpoint as the release keeps it.
	l.saveReceipt("crossed.json", r.from, l.paid, r.upgraded[0])
	l.verifyReceipt("crossed.json", r.from, r.upgraded[0])
	l.till = l.queueWebhooks()
	l.run(r.from, "node backup backup.tar --home %s", r.Home(old))
	return l
}

// requireWhole opens them with this source, and restores the backup on a node.
func (l *leftovers) requireWhole(node int) {
	l.aside("webhooks", func(r *rollout) { r.deliverWebhooks(l.till, r.awaitFinalBlockOf(r.upgraded).Height) })
	l.aside("backup", func(r *rollout) { r.requireBackupHolds("backup.tar", l.finalHeight) })
	l.restore("backup.tar", node)
}

// requireReceipts verifies the release's receipts from the checkpoint that it left, and one that each node makes now.
func (l *leftovers) requireReceipts() {
	for _, node := range l.Plan.Upgraded() {
		l.saveReceipt("again.json", l.current, l.paid, node)
		for _, name := range []string{"early.json", "crossed.json", "again.json"} {
			l.verifyReceipt(name, l.current, node)
		}
	}
}

// keepStores copies a stopped node's chain data. It returns a call that puts them back, as if the node had slept since.
func (r *rollout) keepStores(node int) (wake func()) {
	kept := home.Home(r.TempDir())
	r.must(harness.CopyChain(r.Home(node), kept, home.Parts()...))
	return func() {
		restart := r.Kill(node, scenario.Both)
		r.must(os.RemoveAll(r.Home(node).MempoolDir()))
		r.must(harness.CopyChain(kept, r.Home(node), home.Parts()...))
		restart()
		r.awaitSuccess(r.current, "status --home %s", r.Home(node))
		r.awaitFinalBlockOf([]int{node})
	}
}

// requireSigningRecord fails if this source does not find a node's keys covered by the record that the release kept.
// While others finalize such keys vote all the same, so only a stall would show the loss.
func (r *rollout) requireSigningRecord(node int) {
	r.Helper()
	var keys []bls.PublicKey
	for _, v := range r.Plan.Nodes[node].Validators {
		if key := r.Plan.ValidatorKey(v).PublicKey(); !slices.Contains(r.moved, key) {
			keys = append(keys, key)
		}
	}
	if lost := signing.Unrecorded(r.Home(node), keys); len(lost) > 0 {
		r.Errorf("node %d has no signing record for %v", node, lost)
	}
}

// moveValidator has the release export one of a node's keys, which goes to an upgraded node. This source also takes it
// through a spare home, which must give back all of its signing record.
func (r *rollout) moveValidator(from, to int) {
	key := r.Plan.ValidatorKey(r.Plan.Nodes[from].Validators[len(r.moved)]).PublicKey()
	r.moved = append(r.moved, key)
	r.write("password", []byte("correct horse\n"))
	name := fmt.Sprint("key", len(r.moved))
	r.run(r.from, "validator export --home %s --validator %s --out %s.old --password-file password", r.Home(from), key, name)
	r.aside("import", func(r *rollout) {
		r.run(r.to, "validator import %s.old --home %s --password-file password", name, r.Home(to))
	})
	r.aside("record", func(r *rollout) {
		r.run(r.current, "node init --home %s --network network.json", name)
		r.run(r.current, "validator import %s.old --home %[1]s --password-file password", name)
		r.run(r.current, "validator export --home %s --out %[1]s.new --password-file password", name)
		after := r.exportedRecord(name + ".new")
		for field, value := range r.exportedRecord(name + ".old") {
			if !reflect.DeepEqual(after[field], value) {
				r.Errorf("the signing record's %s was %v, and is %v", field, value, after[field])
			}
		}
	})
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
	r.must(r.Home(node).RemoveChain(home.EnginePart))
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
