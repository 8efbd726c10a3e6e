package cli

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// enterHome is [enterNetwork], with a home h that has an empty store.
func enterHome(t *testing.T, flags string) (account string) {
	account = enterNetwork(t)
	succeed(t, "node init --home h --network network.json "+flags)
	db, err := disk.Open(chain.StoreConfig("h/engine"))
	noErrors(t, err)
	noErrors(t, db.Close())
	return account
}

func noErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestABackupFailsIfItsSettingsWouldNotStartANode(t *testing.T) {
	for _, c := range []struct{ file, text string }{
		{"node.toml", "lost"}, {"node.toml", ""}, {"node.toml", "history = '7"}, {"network.json", "{"}, {"networks/installed.json", ""},
	} {
		enterHome(t, "")
		succeed(t, "node backup whole.tar --home h")
		noErrors(t, os.MkdirAll("h/networks", 0o700), os.WriteFile("h/"+c.file, []byte(c.text), 0o600))
		if c.text == "lost" {
			noErrors(t, os.Remove("h/"+c.file))
		}
		refuse(t, "node backup node.tar --home h", c.file)
	}
}

func TestInitKeepsTheChainAndTheNewerFileOfAHomeThatHasLostItsSettings(t *testing.T) {
	for _, onlyTheRecord := range []bool{false, true} {
		succeed(t, "network init --out other.json --account "+enterHome(t, "")+"=7")
		succeed(t, "network upgrade network.json --out newer.json")
		succeed(t, "network install newer.json --home h")
		if noErrors(t, os.Remove("h/node.toml")); onlyTheRecord {
			file, err := home.ReadNetwork("newer.json")
			kept, keptErr := revisions.Open("h")
			noErrors(t, err, keptErr)
			noErrors(t, kept.SetInstalled(file.Revision()), os.Remove("h/network.json"))
		}
		refuse(t, "node init --home h --network other.json", "of chain")
		succeed(t, "node init --home h --network network.json")
		if held := succeed(t, "network show h/network.json"); held != succeed(t, "network show newer.json") {
			t.Errorf("the home has: %s", held)
		}
	}
}

func TestADraftFromAnOldFileDoesNotOverwriteANewerOne(t *testing.T) {
	enterNetwork(t)
	signer := " --signer " + succeed(t, "keys show network.key")
	succeed(t, "network upgrade network.json --out current.json")
	succeed(t, "network signers current.json"+signer)
	refuse(t, "network signers network.json --out current.json"+signer, "holds file 3")
	if said := succeed(t, "network signers network.json --out keys.json --sequence 4"+signer); !strings.Contains(said, "from 2 to 3, so it undoes") {
		t.Error(said)
	}
}

// The second of two drafts outnumbers a file that neither was made from.
func TestDraftsFromAnOldFileOfTheFirstFormatDoNotUndoANewerOne(t *testing.T) {
	added := " --signer " + enterFirstFormat(t)
	signer := " --needed 1 --signer " + succeed(t, "keys show network.key")
	succeed(t, "network signers network.json --out newer.json"+signer+added)
	succeed(t, "network install newer.json --home h")
	succeed(t, "network upgrade network.json --out draft.json")
	succeed(t, "network signers draft.json"+signer)
	refuse(t, "network install draft.json --home h", "who signs")
	succeed(t, "network install draft.json --home h --undo")
}

// enterFirstFormat is [enterHome] for a network that an earlier release began.
func enterFirstFormat(t *testing.T) (account string) {
	account = enterNetwork(t)
	file, err := home.ReadNetwork("network.json")
	noErrors(t, err)
	file.Format = 0
	noErrors(t, home.WriteNetwork("network.json", file))
	succeed(t, "network sign network.json --key network.key")
	succeed(t, "node init --home h --network network.json")
	return account
}

func TestAHomeThatNeverHadTheEarlierSignersRefusesAFileThatBringsThemBack(t *testing.T) {
	added := " --signer " + enterNetwork(t)
	succeed(t, "network signers network.json --out newer.json --needed 1 --signer "+succeed(t, "keys show network.key")+added)
	succeed(t, "network upgrade network.json --out draft.json --sequence 4")
	succeed(t, "node init --home late --network newer.json")
	refuse(t, "network install draft.json --home late", "not made from")
	refuse(t, "network install draft.json --home late --undo", "not made from")

	// The engine asks the same of a file that is copied in by hand.
	newer, err := home.ReadNetwork("newer.json")
	draft, draftErr := home.ReadNetwork("draft.json")
	kept, keptErr := revisions.Open("late")
	noErrors(t, err, draftErr, keptErr)
	noErrors(t, kept.SetInstalled(newer.Revision()))
	if err := kept.CheckInstall(draft.Revision()); !errors.Is(err, network.ErrNotDescendant) {
		t.Errorf("a copy gave %v", err)
	}
}

func TestAMergeReplacesBothParents(t *testing.T) {
	enterNetwork(t)
	succeed(t, "network upgrade network.json --out left.json")
	succeed(t, "network time-servers network.json --out right.json --time-server a.invalid")
	succeed(t, "network time-servers right.json --out later.json --time-server b.invalid")
	succeed(t, "network time-servers left.json --out merged.json --time-server b.invalid --replaces later.json")
	for _, parent := range []string{"network", "left", "right", "later"} {
		succeed(t, "node init --home "+parent+" --network "+parent+".json")
		succeed(t, "network install merged.json --home "+parent)
	}
	refuse(t, "network time-servers merged.json --time-server https://a.invalid", "no time server")
	refuse(t, "network time-servers merged.json --time-server a.invalid --time-server A.invalid:4460", "twice")
}

func TestNoNewFieldIsWrittenWhileTheLastReleaseMayFollowTheChain(t *testing.T) {
	enterFirstFormat(t)
	succeed(t, "network upgrade network.json")
	refuse(t, "network time-servers network.json --time-server a.invalid", "consensus.time_servers")
	text, err := os.ReadFile("network.json")
	if noErrors(t, err); strings.Contains(string(text), "ancestors") || strings.Contains(string(text), "format") {
		t.Errorf("it wrote %s", text)
	}

	file, err := home.ReadNetwork("network.json")
	noErrors(t, err)
	rules := network.DefaultRules()
	file.Handoff.Beacon = &network.Beacon{Rules: rules, Validators: []network.Validator{{Stake: rules.MinStake}}}
	noErrors(t, home.WriteNetwork("four.json", file))
	succeed(t, "network time-servers four.json --time-server a.invalid")
	if said := succeed(t, "network show four.json"); !strings.Contains(said, file.Revision().Name()) || !strings.Contains(said, "a.invalid") {
		t.Error(said)
	}
	file.Beacon().FirstVersion = 3
	noErrors(t, home.WriteNetwork("three.json", file))
	refuse(t, "network time-servers three.json --time-server a.invalid", "--node")
}

func TestTheNodeFlagBeatsAHomeInTheEnvironment(t *testing.T) {
	t.Setenv("LARCHMONT_HOME", t.TempDir())
	var asked atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(true)
		http.NotFound(w, r)
	}))
	defer node.Close()
	for _, command := range []string{"status", "handoff status"} {
		if said, _ := run(t, command+" --node "+node.URL); !asked.Swap(false) {
			t.Errorf("%s did not ask that node: %s", command, said)
		}
	}
}

func TestARestoredHomeHasTheCheckpointThatItsSettingsName(t *testing.T) {
	enterHome(t, "--consensus.checkpoint ../era.json")
	refuse(t, "node backup lacking.tar --home h", "era.json")
	want := writeCheckpoint(t, "era.json")
	succeed(t, "node backup node.tar --home h")
	noErrors(t, os.Remove("era.json"), os.RemoveAll("h/engine"))
	succeed(t, "node restore node.tar --home new")
	settings, err := home.Home("new").ReadSettings()
	if text, _ := os.ReadFile("new/" + settings.Consensus.Checkpoint); err != nil || string(text) != want {
		t.Errorf("its checkpoint holds %q: %v", text, err)
	}
	if said := succeed(t, "node restore node.tar --home h"); !strings.Contains(said, "era.json") {
		t.Errorf("in a home whose own settings name a lost one: %s", said)
	}
}

func TestRootMakesNoHomeInAnotherUsersFolder(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	enterHome(t, "")
	succeed(t, "node backup node.tar --home h")
	noErrors(t, os.MkdirAll("lib/roots", 0o700), os.Chown("lib", 65534, 65534))
	refuse(t, "node restore node.tar --home lib/node", "sudo -u")
	refuse(t, "node init --network network.json --home lib/nodes/first", "sudo -u")
	succeed(t, "node restore node.tar --home lib/roots")
}

func TestABackupThatIsKilledLeavesItsNameFree(t *testing.T) {
	enterHome(t, "")
	dir := home.Home("h")
	release, err := dir.Lock(home.EnginePart)
	socket, listenErr := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
	noErrors(t, err, listenErr)
	engine := &httptest.Server{Listener: socket, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if _, err := os.Stat("node.tar"); err == nil {
			t.Error("a kill now would leave node.tar")
		}
		http.Error(w, "half-way", http.StatusInternalServerError)
	})}}
	engine.Start()
	refuse(t, "node backup node.tar --home h", "half-way")
	engine.Close()
	release()
	succeed(t, "node backup node.tar --home h")
	refuse(t, "node backup node.tar --home h", "exists")
	if left, _ := filepath.Glob("node.tar*"); len(left) != 1 {
		t.Error(left)
	}
}

// writeCheckpoint writes one that a node with no store would start on, and returns its text.
func writeCheckpoint(t *testing.T, path string) string {
	next := beacon.Set{Era: 1, AnchorSlot: 40, Members: []beacon.Member{{Stake: 1}}}
	committee, err := beacon.NewCommittee(next)
	noErrors(t, err)
	header := beacon.Header{Slot: 40, Boundary: beacon.Boundary{Slot: 40, NextSet: committee.Hash()}}
	vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(1, 0)}
	proof := beacon.EraProof{Closing: beacon.FinalityProof{Finalization: vote, Certified: header}, Next: next}
	text, err := json.Marshal(rest.Era{Proof: wire.MustMarshal(&proof)})
	noErrors(t, err, os.WriteFile(path, text, 0o600))
	return string(text)
}

func TestABackupsCheckpointHasANameThatTheFirstReleaseTakes(t *testing.T) {
	enterHome(t, "--consensus.checkpoint era.json")
	want := writeCheckpoint(t, "h/era.json")
	// That release's restore of an earlier backup has left this.
	noErrors(t, os.MkdirAll("h/networks", 0o700), os.WriteFile("h/networks/restored-checkpoint.json", []byte("older"), 0o600))
	succeed(t, "node backup node.tar --home h")
	whole, err := os.ReadFile("node.tar")
	noErrors(t, err)
	taken := regexp.MustCompile(`^(networks/[^/]*\.json|network\.json|node\.toml|engine/[^/]*|SHA256SUMS)$`)
	in := tar.NewReader(bytes.NewReader(whole))
	for header, err := in.Next(); err == nil; header, err = in.Next() {
		if !taken.MatchString(header.Name) {
			t.Errorf("the first release refuses %s", header.Name)
		}
	}
	succeed(t, "node restore node.tar --home new")
	if text, err := os.ReadFile("new/restored-checkpoint.json"); string(text) != want {
		t.Errorf("its checkpoint holds %q: %v", text, err)
	}
}

func TestBackupAndRestoreReadTheSettingsAsAStartDoes(t *testing.T) {
	for _, c := range []struct{ file, text, says string }{
		{"node.toml", "history = '1h'", "history is"},
		{"node.toml", "[engine.p2p]\nboot = ['nobody']", "engine.p2p.boot"},
		{"era.json", "", "consensus.checkpoint"},
	} {
		enterHome(t, "--consensus.checkpoint era.json")
		writeCheckpoint(t, "h/era.json")
		succeed(t, "node backup whole.tar --home h")
		noErrors(t, os.WriteFile("h/"+c.file, []byte(c.text), 0o600))
		refuse(t, "node backup node.tar --home h", c.says)
		noErrors(t, os.RemoveAll("h/engine"))
		if said := succeed(t, "node restore whole.tar --home h"); !strings.Contains(said, c.says) {
			t.Errorf("want %q in: %s", c.says, said)
		}
	}
}

func TestARestorePutsBackALostCheckpoint(t *testing.T) {
	enterHome(t, "--consensus.checkpoint era.json")
	want := writeCheckpoint(t, "h/era.json")
	succeed(t, "node backup node.tar --home h")
	noErrors(t, os.Remove("h/era.json"), os.RemoveAll("h/engine"))
	succeed(t, "node restore node.tar --home h")
	if text, err := os.ReadFile("h/era.json"); string(text) != want {
		t.Errorf("its checkpoint holds %q: %v", text, err)
	}
}
