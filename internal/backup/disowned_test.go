package backup_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

func TestARestoreBringsBackNoFileOfASignerWhoHasSinceBeenReplaced(t *testing.T) {
	signed := func(sequence uint64, signer byte) *network.File {
		genesis := network.Genesis{TimeMs: 1, Difficulty: 64, BlockTimeMs: 1000, MinFee: 1}
		genesis.Accounts = []network.Account{{Address: ledger.Address{1}, Balance: 1}}
		return networktest.SignedBy(&network.File{Sequence: sequence, Signers: networktest.Signers(1, signer), Genesis: genesis}, signer)
	}
	dir, earlier, installed, heard := newHome(t), signed(2, 0), signed(3, 0), signed(5, 0)
	must(t, os.RemoveAll(dir.NetworksDir()))
	must(t, home.WriteNetwork(dir.NetworkFile(), installed))
	kept, err := revisions.Open(dir)
	must(t, err)
	must(t, kept.SetInstalled(earlier.Revision()))
	must(t, kept.SetInstalled(installed.Revision()))
	must(t, kept.Keep(heard.Revision()))
	must(t, openCounter(t, dir).db.Close())
	var file bytes.Buffer
	_, err = backup.Write(t.Context(), dir, &file)
	must(t, err)
	for signer, replaced := range []bool{false, true} {
		other := home.Home(t.TempDir())
		must(t, home.WriteNetwork(other.NetworkFile(), signed(6, byte(signer))))
		must(t, backup.Restore(other, bytes.NewReader(file.Bytes())))
		for old, want := range map[*network.File]bool{earlier: true, installed: true, heard: !replaced} {
			if _, err := revisions.Read(other, old.Revision().Name()); err == nil != want {
				t.Errorf("its signer was replaced: %t, and of file %d it says %v", replaced, old.Sequence, err)
			}
		}
	}
}
