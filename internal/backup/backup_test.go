package backup_test

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// counter is a store that keeps one number twice, in Pebble and in a file of rows that is often replaced.
type counter struct {
	db   *disk.DB
	rows *rowstore.Store
}

func openCounter(t *testing.T, dir home.Home) counter {
	t.Helper()
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), MemtableBytes: 256 << 10})
	must(t, err)
	kinds := []rowstore.Layout{{KeyBytes: 1, RowBytes: 9}}
	rows, err := rowstore.Open(db, rowstore.Config{Prefix: 'r', Kinds: kinds, LogBytes: 1})
	must(t, err)
	return counter{db, rows}
}

func (c counter) set(n uint64) error {
	batch, row := c.db.NewBatch(), binary.BigEndian.AppendUint64([]byte{1}, n)
	return errors.Join(batch.Set([]byte("n"), row, pebble.NoSync), c.rows.Commit(batch, [][]byte{row}), batch.Close())
}

func (c counter) get(t *testing.T) uint64 {
	t.Helper()
	inPebble, err := c.db.Read([]byte("n"))
	must(t, err)
	inRows, err := c.rows.Version().Range(nil, 0, []byte{1}, []byte{1}, new(rowstore.Buffer))
	if must(t, err); !bytes.Equal(inPebble, inRows) {
		t.Fatalf("Pebble has %x, and the rows %x", inPebble, inRows)
	}
	return binary.BigEndian.Uint64(inRows[1:])
}

func newHome(t *testing.T) home.Home {
	dir := home.Home(t.TempDir())
	for _, file := range []string{
		dir.NetworkFile(), dir.SettingsFile(), dir.SignatureLog(), dir.PasswordFile(),
		filepath.Join(dir.NetworksDir(), "installed.json"),
		filepath.Join(dir.ValidatorDir(), "key"), filepath.Join(dir.DataDir(home.ConsensusPart), "record"),
	} {
		must(t, home.WriteFile(file, []byte(dir), 0o600))
	}
	return dir
}

func TestEveryBackupOfABusyStoreHoldsOneMomentAndNoSecret(t *testing.T) {
	dir := newHome(t)
	release, err := dir.Lock(home.EnginePart)
	must(t, err)
	t.Cleanup(release)
	store := openCounter(t, dir)
	t.Cleanup(func() { must(t, store.db.Close()) })
	socket, err := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
	must(t, err)
	p2ptest.Start(t, func(ctx context.Context) error {
		return localhttp.Serve(ctx, socket, backup.Handler(store.db, http.NotFoundHandler()))
	})
	var committed atomic.Uint64
	must(t, store.set(committed.Add(1)))
	p2ptest.Start(t, func(ctx context.Context) (err error) {
		for err == nil && ctx.Err() == nil {
			err = store.set(committed.Load() + 1)
			committed.Add(1)
		}
		return err
	})

	for range 8 {
		var file bytes.Buffer
		var before uint64
		p2ptest.Await(t, "the last checkpoint is released", func() bool {
			before = committed.Load()
			_, err := backup.Write(t.Context(), dir, &file)
			if err != nil && !strings.Contains(err.Error(), "another backup") {
				t.Fatal(err)
			}
			return err == nil
		})
		copied := home.Home(filepath.Join(t.TempDir(), "new"))
		must(t, backup.Restore(copied, &file))
		restored := openCounter(t, copied)
		if n := restored.get(t); n < before {
			t.Fatalf("the backup holds %d, and was begun at %d", n, before)
		}
		must(t, restored.db.Close())
		if names := namesIn(t, copied); names != "engine engine.lock network.json networks node.toml" {
			t.Fatalf("the restored home holds %s", names)
		}
	}
	p2ptest.Await(t, "no checkpoint is left", func() bool {
		return namesIn(t, home.Home(filepath.Join(dir.DataDir(home.EnginePart), "staging"))) == ""
	})
	if err := backup.Restore(dir, nil); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("restoring under a running engine: %v", err)
	}
}

func namesIn(t *testing.T, dir home.Home) string {
	entries, err := os.ReadDir(string(dir))
	must(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return strings.Join(names, " ")
}

func TestARestoreTakesOnlyAWholeBackupAndReplacesNothing(t *testing.T) {
	dir := newHome(t)
	store := openCounter(t, dir)
	must(t, errors.Join(store.set(7), store.db.Close()))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)
	whole := file.Bytes()
	if err := backup.Restore(dir, bytes.NewReader(whole)); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Fatalf("restoring over a store: %v", err)
	}

	flipped := bytes.Clone(whole)
	flipped[bytes.Index(whole, []byte("[Options]"))] ^= 1
	bad := map[string][]byte{
		"a flipped bit": flipped, "cut within a file": whole[:520],
		"cut between files": whole[:bytes.Index(whole, []byte("SHA256SUMS"))],
	}
	for _, name := range []string{"keys/password", "../escaped", "engine/../../escaped", "consensus/record"} {
		var forged bytes.Buffer
		w := tar.NewWriter(&forged)
		must(t, errors.Join(w.WriteHeader(&tar.Header{Name: name}), w.Flush()))
		bad[name] = append(forged.Bytes(), whole...)
	}
	other := newHome(t)
	before := namesIn(t, other)
	for name, content := range bad {
		err := backup.Restore(other, bytes.NewReader(content))
		left := strings.Replace(namesIn(t, other), " engine.lock", "", 1)
		if !errors.Is(err, backup.ErrDamaged) || left != before {
			t.Fatalf("%s: %v, and the home holds %s", name, err, left)
		}
	}

	must(t, backup.Restore(other, bytes.NewReader(whole)))
	restored := openCounter(t, other)
	if n := restored.get(t); n != 7 {
		t.Errorf("the store holds %d", n)
	}
	must(t, restored.db.Close())
	for _, name := range []string{
		"network.json", "networks/installed.json", "node.toml", "signatures.log", "consensus/record",
	} {
		if text, _ := fs.ReadFile(os.DirFS(string(other)), name); string(text) != string(other) {
			t.Errorf("%s was changed", name)
		}
	}
}

// The engine is stopped, and its folder is a mount point whose disk is not mounted.
func TestABackupOfAFolderWithNoStoreFails(t *testing.T) {
	dir := newHome(t)
	must(t, os.Mkdir(dir.DataDir(home.EnginePart), 0o700))
	if size, err := backup.Write(t.Context(), dir, new(bytes.Buffer)); err == nil {
		t.Errorf("it reported success, with %d bytes", size)
	}
	must(t, openCounter(t, dir).db.Close())
	_, err := backup.Write(t.Context(), dir, new(bytes.Buffer))
	must(t, err)
}

// The word was given for the store that the home had then. An older one is below that height too.
func TestARestoreRefusesAHomeThatWouldGiveUpTheRestoredHistory(t *testing.T) {
	dir, other := newHome(t), newHome(t)
	must(t, openCounter(t, dir).db.Close())
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)
	settings := home.DefaultSettings()
	settings.Engine.GiveUpHistoryBelow = 501
	must(t, other.WriteSettings(settings))
	if err := backup.Restore(other, bytes.NewReader(file.Bytes())); err == nil || !strings.Contains(err.Error(), "give_up_history_below") {
		t.Fatalf("the restore ended with: %v", err)
	}
	must(t, other.WriteSettings(home.DefaultSettings()))
	must(t, backup.Restore(other, &file))
}

// The runbook has the operator back up and give the word at the same time, so the backup's own settings may hold it.
func TestARestoreIntoANewHomeDoesNotBringBackTheWordToGiveUpItsHistory(t *testing.T) {
	dir, other := newHome(t), home.Home(filepath.Join(t.TempDir(), "new"))
	settings := home.DefaultSettings()
	settings.HistoryGB, settings.Engine.GiveUpHistoryBelow = 7, 501
	must(t, errors.Join(openCounter(t, dir).db.Close(), dir.WriteSettings(settings)))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)
	must(t, backup.Restore(other, &file))
	restored, err := other.ReadSettings()
	if must(t, err); restored.Engine.GiveUpHistoryBelow != 0 || restored.HistoryGB != 7 {
		t.Fatalf("the new home has %+v", restored)
	}
}

func TestARestoreRefusesTheBackupOfAnotherChain(t *testing.T) {
	dir, other := newHome(t), newHome(t)
	follow := func(dir home.Home, timeMs uint64) {
		genesis := network.Genesis{TimeMs: timeMs, Difficulty: 64, BlockTimeMs: 1000, MinFee: 1}
		genesis.Accounts = []network.Account{{Address: ledger.Address{1}, Balance: 1}}
		file := &network.File{Sequence: 1, Signers: networktest.Signers(1, 1), Genesis: genesis}
		must(t, home.WriteNetwork(dir.NetworkFile(), networktest.SignedBy(file, 1)))
	}
	follow(dir, 1)
	must(t, errors.Join(openCounter(t, dir).db.Close(), os.RemoveAll(other.NetworksDir())))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)
	follow(other, 2)
	if err := backup.Restore(other, bytes.NewReader(file.Bytes())); err == nil || !strings.Contains(err.Error(), "of chain") {
		t.Errorf("the restore ended with: %v", err)
	}
	if names := namesIn(t, other); strings.Contains(names, "networks") {
		t.Fatalf("the home holds %s", names)
	}
	follow(other, 1)
	must(t, backup.Restore(other, &file))
}

// An archive's store often has a disk of its own. A mount point cannot be deleted, and without its link the store would
// land on the home's disk.
func TestARestoreFillsAnEmptyFolderOnAnotherDisk(t *testing.T) {
	dir, other, mount := newHome(t), newHome(t), home.Home(t.TempDir())
	store := openCounter(t, dir)
	must(t, errors.Join(store.set(7), store.db.Close()))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, errors.Join(err, os.Symlink(string(mount), other.DataDir(home.EnginePart))))
	must(t, os.Mkdir(filepath.Join(string(mount), "lost+found"), 0o700))

	err = backup.Restore(other, bytes.NewReader(file.Bytes()[:file.Len()/2]))
	if !errors.Is(err, backup.ErrDamaged) || namesIn(t, mount) != "lost+found" {
		t.Fatalf("half a backup: %v, and the disk holds %s", err, namesIn(t, mount))
	}
	must(t, home.WriteFile(filepath.Join(string(mount), "staging", "engine", "LOCK"), nil, 0o600)) // As a kill leaves it.
	must(t, backup.Restore(other, &file))
	restored := openCounter(t, other)
	if n := restored.get(t); n != 7 || !strings.Contains(namesIn(t, mount), "MANIFEST") {
		t.Errorf("the store holds %d, and the disk %s", n, namesIn(t, mount))
	}
	must(t, restored.db.Close())
}

// The record of the installed file names the signers. The backup's may have been replaced because they were stolen.
func TestARestoreBringsNoOlderSignersIntoAHomeThatHasANewerFile(t *testing.T) {
	follow := func(dir home.Home, sequence uint64) {
		genesis := network.Genesis{TimeMs: 1, Difficulty: 64, BlockTimeMs: 1000, MinFee: 1}
		genesis.Accounts = []network.Account{{Address: ledger.Address{1}, Balance: 1}}
		file := &network.File{Sequence: sequence, Signers: networktest.Signers(1, 1), Genesis: genesis}
		must(t, home.WriteNetwork(dir.NetworkFile(), networktest.SignedBy(file, 1)))
	}
	dir := newHome(t)
	follow(dir, 2)
	must(t, openCounter(t, dir).db.Close())
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)
	for sequence, brought := range map[uint64]bool{1: true, 2: true, 3: false} {
		other := newHome(t)
		must(t, os.RemoveAll(other.NetworksDir()))
		follow(other, sequence)
		must(t, backup.Restore(other, bytes.NewReader(file.Bytes())))
		if _, err := os.Stat(filepath.Join(other.NetworksDir(), "installed.json")); err == nil != brought {
			t.Errorf("beside file %d, the backup's record was brought: %t", sequence, !brought)
		}
	}
}

// firstWrite calls do before it takes its first bytes, as if its reader had been slow.
type firstWrite struct {
	bytes.Buffer
	do func()
}

func (w *firstWrite) Write(p []byte) (int, error) {
	if w.Len() == 0 {
		w.do()
	}
	return w.Buffer.Write(p)
}

func TestAStoppedEngineCanStartWhileItsBackupIsRead(t *testing.T) {
	for _, starts := range []bool{false, true} {
		dir := newHome(t)
		run := func(from, to uint64) {
			release, err := dir.Lock(home.EnginePart)
			must(t, err)
			defer release()
			store := openCounter(t, dir)
			for n := from; n <= to; n++ {
				if must(t, store.set(n)); n%20 == 5 {
					must(t, store.db.Flush()) // So that logs and tables come and go.
				}
			}
			must(t, store.db.Close())
		}
		run(1, 50)
		file := &firstWrite{do: func() {
			if starts {
				run(51, 300)
			}
		}}
		_, err := backup.Write(t.Context(), dir, file)
		must(t, err)
		copied := home.Home(filepath.Join(t.TempDir(), "new"))
		must(t, backup.Restore(copied, file))
		restored := openCounter(t, copied)
		if n := restored.get(t); n != 50 {
			t.Errorf("the backup holds %d, and was begun at 50", n)
		}
		must(t, restored.db.Close())
	}
}

func TestARestoreDoesNotFillTheHolesOfASparseFile(t *testing.T) {
	var file bytes.Buffer
	w := tar.NewWriter(&file) // It drops such records under their true names.
	must(t, errors.Join(w.WriteHeader(&tar.Header{Name: "engine/000001.sst", PAXRecords: map[string]string{
		"GNU.spars_.size": "1000000", "GNU.spars_.numblocks": "1", "GNU.spars_.map": "1000000,0",
	}}), w.Close()))
	sparse := bytes.ReplaceAll(file.Bytes(), []byte("spars_"), []byte("sparse"))
	if err := backup.Restore(newHome(t), bytes.NewReader(sparse)); err == nil || !strings.Contains(err.Error(), "it holds") {
		t.Errorf("the file was not refused by its header: %v", err)
	}
}
