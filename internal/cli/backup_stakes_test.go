package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// openFinalStore gives the home h a consensus store that has finalized a payload.
func openFinalStore(t *testing.T) *store.Store {
	s, err := store.Open(disk.Config{Dir: "h/consensus"}, wire.Hash{1})
	noErrors(t, err)
	consensustest.NewNetwork(t, 0).NewChain(t, s).GrowFinal(4)
	s.Sync()
	return s
}

// The first release's consensus process has no call that lists them.
func TestABackupOfARunningFirstReleaseListsTheStakes(t *testing.T) {
	enterHome(t, "--api.listen 127.0.0.1:0")
	dir, s := home.Home("h"), openFinalStore(t)
	defer s.Close()
	unlock, err := dir.Lock(home.ConsensusPart)
	noErrors(t, err)
	defer unlock()
	listener, err := engineapi.Socket(dir.ConsensusSocket()).Listen(t.Context())
	noErrors(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler()}}
	server.Start()
	defer server.Close()

	succeed(t, "node backup node.tar --home h")
	succeed(t, "node restore node.tar --home restored")
	listed, err := os.ReadFile(home.Home("restored").RestoredStakesFile())
	var got admin.Stakes
	noErrors(t, err, json.Unmarshal(listed, &got))
	if final, _ := s.Checkpoint(); got.Block.IsZero() || !reflect.DeepEqual(got, admin.StakesAt(final)) {
		t.Errorf("it lists %s", listed)
	}

	// The list outlives the node's catching up, so it may be far older than the ledger.
	succeed(t, "node backup second.tar --home restored")
	succeed(t, "node restore second.tar --home second")
	if again, err := os.ReadFile(home.Home("second").RestoredStakesFile()); !os.IsNotExist(err) {
		t.Errorf("a backup of the restored home lists %s: %v", again, err)
	}
}

func TestABackupThatLacksTheStakesFailsAndIsKept(t *testing.T) {
	enterHome(t, "")
	noErrors(t, openFinalStore(t).Close())
	manifests, err := filepath.Glob("h/consensus/MANIFEST-*")
	noErrors(t, err)
	for _, manifest := range manifests {
		noErrors(t, os.Remove(manifest))
	}
	refuse(t, "node backup node.tar --home h", "lacks the list of stakes")
	succeed(t, "node restore node.tar --home restored")
}
