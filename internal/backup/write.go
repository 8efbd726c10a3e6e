package backup

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
)

const (
	storeFolder   = string(home.EnginePart)
	mempoolFolder = "mempool"
	// sumsName is the last file of a backup, but for an appendix. It lists the others as sha256sum does, so that can check them too.
	sumsName = "SHA256SUMS"
	// checkpointName is for the file that node.toml names as its checkpoint, wherever that lay.
	checkpointName = "restored-checkpoint.json"
	// checkpointEntry is its name in a backup. The first release refuses unknown names, but takes any JSON file in that folder.
	checkpointEntry = "networks/" + checkpointName
	// stakesEntry becomes [home.Home.RestoredStakesFile]. It lies there for the same reason.
	stakesEntry = "networks/restored-stakes.json"
	fileMode    = 0o600
)

// The backup of a home of the first release ends with an appendix, which has that release's waiting transfers and
// checksums of its own.
const (
	journalFolder    = storeFolder + "/" + compat.JournalFolder
	appendixSumsName = sumsName + ".pool"
	// appendixFollows is a comment on the first checksums, so that a backup which is cut just there is refused.
	appendixFollows = "an appendix follows"
)

// settingsNames are the patterns of the files in a home that a backup holds beside the store.
func settingsNames() []string {
	const within = home.Home("")
	return []string{path.Join(within.NetworksDir(), "*.json"), within.NetworkFile(), within.SettingsFile()}
}

// settingsIn lists those files, by their names within the home.
func settingsIn(dir string) (names []string) {
	for _, pattern := range settingsNames() {
		matches, _ := fs.Glob(os.DirFS(dir), pattern) // Only a malformed pattern is an error.
		names = append(names, matches...)
	}
	// A restore by the first release leaves these among the network files.
	return slices.DeleteFunc(names, func(name string) bool { return name == checkpointEntry || name == stakesEntry })
}

// CheckSettings fails if a node could not start on the files that [Write] copies beside the store. A running node has
// read them already, and would not notice that one is lost.
func CheckSettings(dir home.Home) error {
	settings, settingsErr := dir.ReadSettings()
	file, networkErr := home.ReadNetwork(dir.NetworkFile())
	kept, keptErr := revisions.Open(dir)
	err := cmp.Or(dir.FindSettings(), settingsErr, networkErr, keptErr)
	if err == nil {
		err = kept.CheckInstall(file.Revision())
	}
	if checkpoint := dir.CheckpointFile(settings); err == nil && checkpoint != "" {
		if _, err = os.Stat(checkpoint); err != nil {
			err = fmt.Errorf("consensus.checkpoint: %w; put a checkpoint there, or clear that setting", err)
		}
	}
	return err
}

// Write writes a backup of a home to out, and returns the size of the files in it.
// It refuses a store that has lost a file. The checks are for those that the engine keeps beside Pebble's.
func Write(ctx context.Context, dir home.Home, out io.Writer, checks ...func(*disk.DB) error) (size int64, _ error) {
	return WriteWithStakes(ctx, dir, nil, out, checks...)
}

// WriteWithStakes is [Write], and adds a list of the stakes unless that is nil. The list is read first, so that the store has its block.
func WriteWithStakes(ctx context.Context, dir home.Home, stakes []byte, out io.Writer, checks ...func(*disk.DB) error) (size int64, _ error) {
	held, err := holdStores(ctx, dir, checks)
	if err != nil {
		return 0, err
	}
	defer held.release()
	journal, err := compat.OpenJournalFiles(filepath.Join(string(dir), journalFolder), open)
	if err != nil {
		return 0, err
	}
	for _, file := range journal {
		defer file.Close()
	}
	w := writer{Writer: tar.NewWriter(out)}
	for _, name := range settingsIn(string(dir)) {
		if err := w.add(name, func() (source, error) { return open(filepath.Join(string(dir), name)) }); err != nil {
			return 0, err
		}
	}
	if settings, _ := dir.ReadSettings(); settings.Consensus.Checkpoint != "" {
		if err := w.add(checkpointEntry, func() (source, error) { return open(dir.CheckpointFile(settings)) }); err != nil {
			return 0, err
		}
	}
	if stakes != nil {
		header := &tar.Header{Name: stakesEntry, Size: int64(len(stakes)), Mode: fileMode}
		if err := w.addContent(header, bytes.NewReader(stakes)); err != nil {
			return 0, err
		}
	}
	for _, file := range held.files {
		err := w.add(file.name, func() (source, error) { return held.open(file) })
		if held.lost.Err() != nil {
			return 0, errInterrupted
		} else if err != nil {
			return 0, err
		}
	}
	err = w.finish(journal)
	return w.bytes, errors.Join(err, w.Close())
}

type writer struct {
	*tar.Writer
	sums  []byte
	bytes int64
}

// A source is a file's content, and what was known of the file when it was opened.
type source struct {
	io.ReadCloser
	info fs.FileInfo
}

func open(name string) (source, error) {
	file, err := os.Open(name)
	if err != nil {
		return source{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return source{}, errors.Join(err, file.Close())
	}
	return source{ReadCloser: file, info: info}, nil
}

func (w *writer) add(name string, from func() (source, error)) error {
	file, err := from()
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return w.addContent(&tar.Header{Name: name, Size: file.info.Size(), Mode: fileMode, ModTime: file.info.ModTime()}, file)
}

func (w *writer) addContent(header *tar.Header, content io.Reader) error {
	if err := w.WriteHeader(header); err != nil {
		return err
	}
	sum := sha256.New()
	// A file that the store has not yet listed may still be growing.
	if _, err := io.CopyN(io.MultiWriter(w, sum), content, header.Size); err != nil {
		return fmt.Errorf("copy %s: %w", header.Name, err)
	}
	w.sums, w.bytes = appendSum(w.sums, sum.Sum(nil), header.Name), w.bytes+header.Size
	return nil
}

// finish writes the checksums, and the appendix if there is a journal.
func (w *writer) finish(journal []source) error {
	if len(journal) == 0 {
		return w.addSums(sumsName, nil)
	}
	if err := w.addSums(sumsName, map[string]string{"comment": appendixFollows}); err != nil {
		return err
	}
	for _, file := range journal {
		if err := w.add(journalFolder+"/"+file.info.Name(), func() (source, error) { return file, nil }); err != nil {
			return err
		}
	}
	return w.addSums(appendixSumsName, nil)
}

// addSums lists the files since the last such list.
func (w *writer) addSums(name string, records map[string]string) error {
	err := w.WriteHeader(&tar.Header{Name: name, Size: int64(len(w.sums)), Mode: fileMode, PAXRecords: records})
	if err == nil {
		_, err = w.Write(w.sums)
	}
	w.sums = nil
	return err
}

func appendSum(sums, sum []byte, name string) []byte { return fmt.Appendf(sums, "%x  %s\n", sum, name) }
