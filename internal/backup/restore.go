package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
)

// ErrDamaged means that a file is not a whole backup.
var ErrDamaged = errors.New("the backup is damaged or cut short; use another")

// ErrFinished means that the home has a restored store, on which no engine has yet started.
var ErrFinished = errors.New("an earlier restore has finished, so the node can be started")

// Restore puts a backup into a home, which it makes if need be. The engine must be stopped, and must
// have no store. Settings that the home already has are kept, since they are likely to be newer.
//
// A backup that was made between a restore and the next start has two mempools. The mergers add one to the other.
func Restore(dir home.Home, in io.Reader, mergers ...func(dir home.Home, from, into string) error) error {
	if err := os.MkdirAll(string(dir), 0o755); err != nil {
		return err
	}
	release, err := dir.Lock(home.EnginePart)
	if err != nil {
		return err
	}
	defer release()
	store := dir.DataDir(home.EnginePart)
	if err := undoUnfinishedMove(store); err != nil {
		return err
	}
	entries, err := os.ReadDir(store)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isNew {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return !slices.Contains([]string{disk.StagingDir, restoredMempool, lostAndFound}, e.Name())
	}) {
		return finishOrRefuse(dir, tar.NewReader(in))
	}
	// Settings that cannot be read are left for the node's start to refuse.
	if settings, _ := dir.ReadSettings(); settings.Engine.GiveUpHistoryBelow > 0 {
		return fmt.Errorf("%s sets engine.give_up_history_below, so the node might delete the restored history; set it to 0 first",
			dir.SettingsFile())
	}
	// Nothing has its real name until all has been checked and synced. The store's folder may be a disk of its own.
	draft := filepath.Join(store, disk.StagingDir)
	defer func() {
		if undoUnfinishedMove(store) != nil {
			return // The draft tells the next restore to try again.
		}
		if _ = removeDraft(draft); isNew {
			_ = syscall.Rmdir(store) // This leaves a store that was restored, and a link that leads nowhere.
		}
	}()
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	if err := unpack(tar.NewReader(in), draft); err != nil {
		return err
	}
	if err := restoreSettings(dir, home.Home(draft)); err != nil {
		return err
	}
	second := filepath.Join(draft, restoredMempool)
	if _, err := os.Stat(second); !errors.Is(err, fs.ErrNotExist) {
		for _, merge := range mergers {
			if err := merge(dir, second, filepath.Join(draft, mempoolFolder)); err != nil {
				return fmt.Errorf("merge the backup's waiting transfers: %w", err)
			}
		}
	}
	if err := moveMempool(filepath.Join(draft, mempoolFolder), RestoredMempoolDir(dir)); err != nil {
		return err
	}
	if err := home.WriteFile(filepath.Join(draft, storeFolder, restoredMark), nil, fileMode); err != nil {
		return err
	}
	if err := moveStore(filepath.Join(draft, storeFolder), store); err != nil {
		return err
	}
	return syncFolder(string(dir))
}

// finishOrRefuse is for a home that has a store. It succeeds only if a restore of the same backup put that in
// place, and was killed before it had cleaned up. A start deletes the draft, so the store is still the backup's.
func finishOrRefuse(dir home.Home, in *tar.Reader) error {
	store := dir.DataDir(home.EnginePart)
	draft := filepath.Join(store, disk.StagingDir)
	refusal := fmt.Errorf("%s exists and is not empty, and a restore replaces nothing; move its files away first, and keep them until the node has caught up", store)
	if _, err := os.Stat(filepath.Join(store, restoredMark)); err != nil {
		return refusal
	}
	if sums, err := os.ReadFile(filepath.Join(draft, sumsName)); err != nil || !hasSums(in, sums) {
		return fmt.Errorf("%w. To restore anew: %w", ErrFinished, refusal)
	}
	if err := errors.Join(syncFolder(store), syncFolder(string(dir))); err != nil {
		return err
	}
	return removeDraft(draft)
}

func hasSums(in *tar.Reader, sums []byte) bool {
	for {
		if header, err := in.Next(); err != nil {
			return false
		} else if header.Name == sumsName {
			return holdsOnly(in, sums)
		}
	}
}

func holdsOnly(in io.Reader, want []byte) bool {
	got, _ := io.ReadAll(io.LimitReader(in, int64(len(want))+1))
	return bytes.Equal(got, want)
}

// removeDraft deletes the list of checksums last, since [finishOrRefuse] knows the backup by it.
func removeDraft(draft string) error {
	entries, _ := os.ReadDir(draft) // The last step reports any failure.
	for _, entry := range entries {
		if entry.Name() != sumsName {
			_ = os.RemoveAll(filepath.Join(draft, entry.Name()))
		}
	}
	return os.RemoveAll(draft)
}

// restoredMark is an empty file in a store that no engine has tried to start on since it was restored.
const restoredMark = "restored"

// AdmitStart keeps a word to give up history, which was given for an earlier store, from applying to a restored one.
// A restore cannot see the flags or the environment that the node will start with.
func AdmitStart(dir home.Home, settings home.Settings) error {
	mark := filepath.Join(dir.DataDir(home.EnginePart), restoredMark)
	if _, err := os.Stat(mark); err != nil {
		return nil //nolint:nilerr // Opening the store reports a folder that cannot be read.
	}
	if settings.Engine.GiveUpHistoryBelow > 0 {
		return errors.New("the store has just been restored, and engine.give_up_history_below might delete its history; " +
			"take that setting out of node.toml, the flags and LARCHMONT_ENGINE_GIVE_UP_HISTORY_BELOW, and start again")
	}
	return os.Remove(mark)
}

// RestoredMempoolDir is where a restore leaves the backup's transfers. The home may have a log of its own, so the
// engine adds them to that at its next start.
func RestoredMempoolDir(dir home.Home) string {
	return filepath.Join(dir.DataDir(home.EnginePart), restoredMempool)
}

const restoredMempool = "restored-mempool"

func moveMempool(from, to string) error {
	if err := syncFolder(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(err, os.RemoveAll(to)); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// moveStore moves the file that names the manifest last. Until then a start refuses the folder: see [disk.CheckMarker].
func moveStore(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, markers := range []bool{false, true} {
		for _, entry := range entries {
			if name := entry.Name(); err == nil && disk.NamesManifest(name) == markers {
				err = os.Rename(filepath.Join(from, name), filepath.Join(to, name))
			}
		}
		if err = errors.Join(err, syncFolder(to)); err != nil {
			return err
		}
	}
	return nil
}

const lostAndFound = "lost+found"

// undoUnfinishedMove deletes what [moveStore] has moved, if it did not get to its last file. The folder was empty
// when that restore began, and no engine has started on it since.
func undoUnfinishedMove(store string) (err error) {
	namesManifest := func(e fs.DirEntry) bool { return disk.NamesManifest(e.Name()) }
	// Either may be missing.
	moved, _ := os.ReadDir(store)
	left, _ := os.ReadDir(filepath.Join(store, disk.StagingDir, storeFolder))
	if slices.ContainsFunc(moved, namesManifest) || !slices.ContainsFunc(left, namesManifest) {
		return nil
	}
	for _, entry := range moved {
		if name := entry.Name(); name != disk.StagingDir && name != lostAndFound {
			err = errors.Join(err, os.RemoveAll(filepath.Join(store, name)))
		}
	}
	return errors.Join(err, syncFolder(store))
}

// restoreSettings gives a home those that it lacks. Files that cannot be read are left for the node's start to refuse.
func restoreSettings(dir, draft home.Home) error {
	ours, oursErr := home.ReadNetwork(dir.NetworkFile())
	theirs, theirsErr := home.ReadNetwork(draft.NetworkFile())
	if oursErr == nil && theirsErr == nil && ours.ChainID() != theirs.ChainID() {
		return fmt.Errorf("the backup is of chain %s, and %s follows %s; use another backup, or a new home",
			theirs.ChainID().Short(), dir, ours.ChainID().Short())
	}
	if err := adaptSettings(dir, draft); err != nil {
		return err
	}
	// The home's file may be under signers that the backup has never heard of, so the engine would not start on it.
	if oursErr == nil && theirsErr == nil && ours.Sequence > theirs.Sequence {
		if err := revisions.Supersede(draft, theirs.Revision(), ours.Revision()); err != nil {
			return err
		}
	}
	for _, name := range settingsIn(string(draft)) {
		text, err := os.ReadFile(filepath.Join(string(draft), name))
		if err == nil {
			err = home.CreateFile(filepath.Join(string(dir), name), text, 0o644)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return restoreStakes(dir, draft)
}

func restoreStakes(dir, draft home.Home) error {
	stakes, err := os.ReadFile(filepath.Join(string(draft), stakesEntry))
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(dir.RestoredStakesFile())
	} else if err != nil {
		return err
	}
	return home.WriteFile(dir.RestoredStakesFile(), stakes, fileMode)
}

// adaptSettings prepares the backup's node.toml for a home that has none, and gives that home the checkpoint that it names.
func adaptSettings(dir, draft home.Home) error {
	if _, err := os.Stat(dir.SettingsFile()); err == nil {
		return restoreLostCheckpoint(dir, draft)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	settings, _ := draft.ReadSettings()
	checkpoint, err := os.ReadFile(filepath.Join(string(draft), checkpointEntry))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && settings.Consensus.Checkpoint != "":
		settings.Consensus.Checkpoint = checkpointName // A forged backup must not choose the path.
		if err := home.WriteFile(dir.CheckpointFile(settings), checkpoint, 0o644); err != nil {
			return err
		}
	case settings.Engine.GiveUpHistoryBelow == 0:
		return nil
	}
	// The word to give up history may have been given for this very store, on the strength of this backup.
	settings.Engine.GiveUpHistoryBelow = 0
	return draft.WriteSettings(settings)
}

// restoreLostCheckpoint puts the backup's where the home's own settings name one, if that is free and within the home.
func restoreLostCheckpoint(dir, draft home.Home) error {
	settings, _ := dir.ReadSettings()
	name := dir.CheckpointFile(settings)
	if _, err := os.Lstat(name); !errors.Is(err, fs.ErrNotExist) || !filepath.IsLocal(settings.Consensus.Checkpoint) {
		return nil
	}
	checkpoint, err := os.ReadFile(filepath.Join(string(draft), checkpointEntry))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return home.CreateFile(name, checkpoint, 0o644)
}

// unpack takes only the names that [Write] gives, so a forged backup can put no file anywhere else.
func unpack(in *tar.Reader, draft string) error {
	last, err := unpackUpTo(sumsName, in, draft, append(settingsNames(), storeFolder+"/*", mempoolFolder+"/*", restoredMempool+"/*")...)
	if err == nil && last.PAXRecords["comment"] != "" {
		_, err = unpackUpTo(appendixSumsName, in, draft, journalFolder+"/*")
	}
	return err
}

// unpackUpTo checks the files before a list of checksums against that. It keeps the list too, and returns its header.
func unpackUpTo(list string, in *tar.Reader, draft string, patterns ...string) (*tar.Header, error) {
	var sums []byte
	for {
		header, err := in.Next()
		if errors.Is(err, tar.ErrHeader) && list == sumsName && len(sums) == 0 {
			return nil, fmt.Errorf("this is not a plain tar file: if it is compressed, unpack it first; otherwise %w", ErrDamaged)
		} else if err != nil {
			return nil, fmt.Errorf("%w (%w)", ErrDamaged, err)
		}
		if header.Name == list {
			if !holdsOnly(in, sums) {
				return nil, fmt.Errorf("%w (its checksums differ)", ErrDamaged)
			}
			return header, create(filepath.Join(draft, list), bytes.NewReader(sums))
		}
		known := slices.ContainsFunc(patterns, func(pattern string) bool {
			matches, _ := path.Match(pattern, header.Name)
			return matches
		})
		if !known || !isPlain(header) || !fs.ValidPath(header.Name) {
			return nil, fmt.Errorf("%w (it holds %q)", ErrDamaged, header.Name)
		}
		sum := sha256.New()
		if err := create(filepath.Join(draft, header.Name), io.TeeReader(in, sum)); errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w (%w)", ErrDamaged, err)
		} else if err != nil {
			return nil, err
		}
		sums = appendSum(sums, sum.Sum(nil), header.Name)
	}
}

// isPlain rules out a sparse file too. The reader fills its holes with zeros, so a tiny backup could fill a disk.
func isPlain(header *tar.Header) bool {
	for key := range header.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") {
			return false
		}
	}
	return header.Typeflag == tar.TypeReg
}

func create(name string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}

func syncFolder(name string) error {
	folder, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
