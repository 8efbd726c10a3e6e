package operator

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

func TestADraftNeverUndoesANewerFileUnawares(t *testing.T) {
	dir := home.Home(t.TempDir())
	first := networktest.SignedBy(&network.File{
		Sequence: 1, Signers: networktest.Signers(1, 1, 2), Genesis: network.Genesis{Difficulty: 10, BlockTimeMs: 1000},
	}, 1)
	newer := first.Next()
	newer.Signers = networktest.Signers(1, 1, 3)
	heard := networktest.SignedBy(newer, 1).Revision()
	kept, err := revisions.Open(dir)
	if err == nil {
		err = errors.Join(home.WriteNetwork(dir.NetworkFile(), first), kept.SetInstalled(first.Revision()), kept.Keep(heard))
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Draft(dir, false); err == nil || !strings.Contains(err.Error(), "network install "+heard.Name()) {
		t.Errorf("with a newer file kept: %v", err)
	}
	if draft, err := Draft(dir, true); err != nil || draft.Sequence != 3 {
		t.Errorf("to overrule it: %+v, %v", draft, err)
	}
	if err := errors.Join(home.WriteNetwork(dir.NetworkFile(), newer), kept.SetInstalled(heard)); err != nil {
		t.Fatal(err)
	}
	if draft, err := Draft(dir, false); err != nil || draft.Signers.Keys[1] != newer.Signers.Keys[1] {
		t.Errorf("once it is installed: %+v, %v", draft, err)
	}
}
