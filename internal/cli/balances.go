package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/balances"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	readAheadBytes = 256 << 10
	// writeBackBytes has the disk work while a large file is made, and not only afterwards.
	writeBackBytes = 8 << 20
)

// besideNetwork names a file that goes with a network file, as network.state does with network.json.
func besideNetwork(path, extension string) string {
	return strings.TrimSuffix(path, filepath.Ext(path)) + extension
}

func refuseExisting(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists, and is never replaced; move it, or choose another name", path))
	}
	return nil
}

// writeLargeFile gives a file its name only once it is whole and synced. What a kill leaves is replaced by the next attempt.
func writeLargeFile(path string, fill func(io.Writer) error) error {
	draft, dir := path+".partial", filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lock := flock.New(draft, flock.SetPermissions(0o666))
	if held, err := lock.TryLock(); !held {
		return cmp.Or(err, fmt.Errorf("another command is writing %s; wait for it, or choose another name", path))
	}
	defer func() { _ = lock.Unlock() }()
	if err := os.Truncate(draft, 0); err != nil {
		return err
	}
	file, err := vfs.Default.OpenReadWrite(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), folder.Sync(), folder.Close())
}

var errNoOrigin = errors.New("this export does not name its chain, as none of an earlier release does, so payers' tools would pay again what was paid there. " +
	"Export again with this release; or, only for a network that nobody will take for the old one, give --no-predecessor")

// importBalances turns a CSV into a state file, and notes an export's chains in the network file. It must give that file's
// root and supply, if their flags are set.
func importBalances(cmd *cobra.Command, from, to string, into *network.File) (named network.State, err error) {
	currency, expected := into.Currency, into.Genesis.State
	bar := newStageBar(cmd.ErrOrStderr())
	defer bar.clear()
	in := &watchedReader{Reader: cmd.InOrStdin(), bar: bar}
	if from == standardStream {
		from = "standard input"
	} else {
		file, err := os.Open(from)
		if err != nil {
			return named, err
		}
		defer func() { _ = file.Close() }()
		in.Reader = file
	}
	if in.size = sizeOf(in.Reader); in.size == 0 {
		in.Reader = interruptible(cmd.Context(), in.Reader)
	}
	hasRoot, hasSupply := cmd.Flags().Changed("root"), cmd.Flags().Changed("supply")
	err = writeLargeFile(to, func(out io.Writer) error {
		named, err = balances.Import(cmd.Context(), bufio.NewReaderSize(in, readAheadBytes), out, balances.Options{
			ScratchDir: filepath.Dir(to), Currency: currency, Unchecked: !hasRoot && !hasSupply,
			Origin: func(predecessors []network.Predecessor, hasKeys bool) error {
				if unrelated, _ := cmd.Flags().GetBool("no-predecessor"); unrelated {
					return nil
				} else if into.Predecessors = predecessors; hasKeys && len(predecessors) == 0 {
					return errNoOrigin
				}
				return nil
			},
			Sorted: func(done, total uint64) { bar.show("sorting", done, total, "rows") },
		})
		if err != nil {
			return fmt.Errorf("%s: %w", from, err)
		}
		if hasRoot && expected.Root != named.Root || hasSupply && expected.Supply != named.Supply {
			return fmt.Errorf("%s has %s, which is not what --root or --supply says; it may be cut short, or edited", from, named)
		}
		return nil
	})
	return named, err
}

// sizeOf is zero for anything but an ordinary file.
func sizeOf(in io.Reader) uint64 {
	if file, isFile := in.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return uint64(info.Size())
		}
	}
	return 0
}

type watchedReader struct {
	io.Reader
	bar        *stageBar
	done, size uint64
}

func (r *watchedReader) Read(into []byte) (int, error) {
	read, err := r.Reader.Read(into)
	r.done += uint64(read)
	r.bar.show("reading", r.done/1e6, r.size/1e6, "MB")
	return read, err
}

// giveState puts in a new home the state file that is beside its network file, if the genesis names a state.
func giveState(cmd *cobra.Command, dir home.Home, networkFile string, genesis *network.Genesis) error {
	check := func(path string) error {
		file, err := state.OpenFile(vfs.Default, path, genesis.State)
		if err != nil {
			return err
		}
		return file.Close()
	}
	if !genesis.NamesState() || check(dir.StateFile()) == nil {
		return nil
	}
	path := besideNetwork(networkFile, ".state")
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		fmt.Fprintf(cmd.ErrOrStderr(), "There is no %s, so the node will fetch the accounts from its peers.\n", path)
		return nil
	}
	if err := cmp.Or(err, check(path), os.MkdirAll(string(dir), 0o755)); err != nil || os.Link(target, dir.StateFile()) == nil {
		return err
	}
	// A link cannot cross file systems.
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	bar := newStageBar(cmd.ErrOrStderr())
	defer bar.clear()
	return writeLargeFile(dir.StateFile(), func(out io.Writer) error {
		_, err := io.Copy(out, &watchedReader{Reader: interruptible(cmd.Context(), file), bar: bar, size: sizeOf(file)})
		return err
	})
}
