package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// The first release keeps its waiting transfers in a journal within the engine's folder, and calls a backup damaged
// that lists such a file. But it reads no further than the checksums. So the journal follows those, as an appendix with
// checksums of its own, and either release can restore the backup.
const (
	journalFolder    = storeFolder + "/pool"
	appendixSumsName = sumsName + ".pool"
	// appendixFollows is a comment on the first checksums, so that a backup which is cut just there is refused.
	appendixFollows = "an appendix follows"
)

// A JournalWriter adds the transfers that wait in a mempool's folder to such a journal, which either release reads at its start.
type JournalWriter func(dir home.Home, mempool, journal string) error

// openJournal opens the files that the journal had at one moment. A running engine only appends to a file, and deletes
// one only when another holds what it needs, so they are whole if no name came or went meanwhile.
func openJournal(dir home.Home) ([]source, error) {
	const triesMax = 100
	folder := filepath.Join(string(dir), journalFolder)
	for range triesMax {
		before, err := os.ReadDir(folder)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		var files []source
		for i := 0; err == nil && i < len(before); i++ {
			var file source
			if file, err = open(filepath.Join(folder, before[i].Name())); err == nil {
				files = append(files, file)
			}
		}
		after, _ := os.ReadDir(folder) // A failure makes the lists differ.
		if err == nil && slices.EqualFunc(before, after, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() }) {
			return files, nil
		}
		if closeEach(files); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, errors.New("the files of waiting transfers keep changing; make the backup again, or stop the engine first")
}

func closeEach(files []source) {
	for _, file := range files {
		_ = file.Close()
	}
}

// fillJournal gives a draft's journal the transfers that its engine would not find otherwise: those of a second mempool
// in the backup, and the home's own if the backup is of the first release.
func fillJournal(dir home.Home, draft string, write JournalWriter) error {
	journal := filepath.Join(draft, journalFolder)
	if _, err := os.Stat(filepath.Join(draft, restoredMempool)); !errors.Is(err, fs.ErrNotExist) {
		if err := write(dir, filepath.Join(draft, restoredMempool), journal); err != nil {
			return err
		}
	}
	if !mayBeOfFirstRelease(draft) {
		return nil
	}
	return write(dir, dir.MempoolDir(), journal)
}

// mayBeOfFirstRelease goes by the store's format. The folders cannot tell, since a home that has gone back to that
// release still has this one's mempool, and so do its backups.
func mayBeOfFirstRelease(draft string) bool {
	const firstFormat = "engine/10"
	return disk.CheckFormat(disk.Config{Dir: filepath.Join(draft, storeFolder), Format: firstFormat}) == nil
}
