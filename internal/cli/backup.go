package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/balances"
	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// standardStream names standard input or output in place of a file.
const standardStream = "-"

func nodeBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE --home DIR",
		Short: "Write the node's ledger and settings to a new tar file, or to -, while it runs; keys are left out",
		Args:  cobra.ExactArgs(1),
	}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := dir.Find(); err != nil {
			return err
		}
		if err := checkStartable(*dir); err != nil {
			return fmt.Errorf("no node could start from a backup of this home: %w", err)
		}
		if args[0] == standardStream {
			return backUpToStream(cmd.Context(), *dir, cmd.OutOrStdout())
		}
		bytes, err := backUpTo(cmd.Context(), *dir, args[0])
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"file": args[0], "bytes": bytes},
			"wrote %.2f GB to %s. It holds no keys: back those up apart, and never run one on two nodes",
			float64(bytes)/1e9, args[0])
	}
	return cmd
}

// checkStartable is [backup.CheckSettings], and also checks the values and the checkpoint as a start does.
func checkStartable(dir home.Home) error {
	settings, err := dir.ReadSettings()
	// The signer's settings go together, and a flag may well give one of them.
	settings.Signer = home.DefaultSettings().Signer
	err = cmp.Or(backup.CheckSettings(dir), err, checkSettings(settings))
	if checkpoint := dir.CheckpointFile(settings); err == nil && checkpoint != "" {
		err = checkCheckpoint(dir, checkpoint)
	}
	return err
}

func checkCheckpoint(dir home.Home, path string) error {
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err == nil {
		_, err = catchup.ReadTrusted(path, beacon.IDOf(file), file.Handoff, nil)
	}
	if errors.Is(err, catchup.ErrSetAside) {
		return nil
	}
	return err
}

// errNoStakes fails the command but keeps its backup, since the ledger is worth saving all the more beside a bad disk.
var errNoStakes = errors.New("the backup was written, but lacks the list of stakes, so it can be exported only by a node that has caught up")

func writeBackup(ctx context.Context, dir home.Home, out io.Writer) (int64, error) {
	stakes, block, unread := balances.StakesToBackUp(ctx, dir)
	if stakes != nil {
		operator.AwaitEngineAt(ctx, dir, block)
	}
	bytes, err := backup.WriteWithStakes(ctx, dir, stakes, out, state.CheckFiles)
	if err == nil && unread != nil {
		err = cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", errNoStakes, unread))
	}
	return bytes, err
}

// backUpToStream returns once ctx has ended, even if a write is waiting for a pipe that nobody reads.
func backUpToStream(ctx context.Context, dir home.Home, out io.Writer) error {
	done := make(chan error, 1)
	go func() {
		_, err := writeBackup(ctx, dir, out)
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return fmt.Errorf("the backup was interrupted; make it again: %w", ctx.Err())
	}
}

// backUpTo never replaces a file, so a backup that fails cannot cost the one before it.
// The file gets its name only once it is whole, so a run that is killed leaves nothing that passes for a backup.
func backUpTo(ctx context.Context, dir home.Home, path string) (int64, error) {
	checkFree := func() error {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("name a new file for the backup: %s: %w", path, cmp.Or(err, fs.ErrExist))
		}
		return nil
	}
	if err := checkFree(); err != nil {
		return 0, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return 0, err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	bytes, err := writeBackup(ctx, dir, file)
	var lacking error
	if errors.Is(err, errNoStakes) {
		lacking, err = err, nil
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	if os.Link(file.Name(), path) != nil { // A removable disk may have no hard links.
		if err = checkFree(); err == nil {
			err = os.Rename(file.Name(), path)
		}
	}
	// A folder that others collect from may not be readable, and not every file system can sync one.
	if folder, err := os.Open(filepath.Dir(path)); err == nil {
		_ = errors.Join(folder.Sync(), folder.Close())
	}
	return bytes, cmp.Or(err, lacking)
}

func nodeRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --home DIR",
		Short: "Put a backup, from a file or from -, into a home whose engine is stopped and has no store",
		Args:  cobra.ExactArgs(1),
	}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := dir.CheckUser(); err != nil {
			return err
		}
		in := cmd.InOrStdin()
		if args[0] != standardStream {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			in = file
		}
		err := backup.Restore(*dir, interruptible(cmd.Context(), in), mergeMempools)
		if err != nil && !errors.Is(err, backup.ErrFinished) { // One that finished may have been killed before the next step.
			return cmp.Or(cmd.Context().Err(), err)
		}
		// A backup has no keys, and the engine's service cannot make its peer key: it may not write to keys/.
		for _, part := range home.Parts() {
			if _, err := dir.PeerSeed(part); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		answer, next := map[string]any{"home": *dir}, "start the node, and it will catch up"
		// The home's own settings are kept, and a backup of the first release holds no checkpoint.
		if err := checkStartable(*dir); err != nil {
			answer["before_start"], next = err.Error(), "the node cannot start yet: "+err.Error()
		}
		return show(cmd, answer, "restored %s; %s. Give it validator keys only once no other node has them", *dir, next)
	}
	return cmd
}

func mergeMempools(dir home.Home, from, into string) error {
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return err
	}
	return mempool.Merge(file.ChainID(), from, into)
}

// interruptible fails its reads once ctx has ended, even one that is waiting for a pipe or a terminal.
func interruptible(ctx context.Context, in io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, in)
		writer.CloseWithError(err)
	}()
	return reader
}
