package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/execution"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// homeCommand is a command that takes a home, and any of its settings as flags.
func homeCommand(name, short string, run func(*cobra.Command, home.Home, home.Settings, *slog.Logger) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " --home DIR", Short: short, Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	settingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		settings, err := readSettings(cmd, *dir)
		if err != nil {
			return err
		}
		if err := cmp.Or(dir.Find(), dir.FindSettings()); err != nil && name != "init" {
			return err
		}
		if err := dir.CheckUser(); err != nil {
			return err
		}
		if err := checkFormats(*dir); err != nil {
			return err
		}
		log, err := settings.NewLogger(cmd.ErrOrStderr(), home.Part(name))
		if err != nil {
			return err
		}
		return run(cmd, *dir, settings, log)
	}
	return cmd
}

// checkFormats looks at both stores, whichever part is starting. If one were migrated and the other then refused,
// no release could run the home.
func checkFormats(dir home.Home) error {
	return errors.Join(
		disk.CheckFormat(chain.StoreConfig(dir.DataDir(home.EnginePart))),
		disk.CheckFormat(store.WithFormat(disk.Config{Dir: dir.DataDir(home.ConsensusPart)})))
}

func engineCommand() *cobra.Command {
	return homeCommand(string(home.EnginePart), "Run the execution engine alone",
		func(cmd *cobra.Command, dir home.Home, settings home.Settings, log *slog.Logger) error {
			go tuning.Run(cmd.Context(), tuning.EngineBudget())
			return execution.Run(cmd.Context(), execution.Config{Home: dir, Settings: settings, Logger: log, Scale: tuning.Scale()})
		})
}

func consensusCommand() *cobra.Command {
	return homeCommand(string(home.ConsensusPart), "Run the consensus layer alone",
		func(cmd *cobra.Command, dir home.Home, settings home.Settings, log *slog.Logger) error {
			go tuning.Run(cmd.Context(), tuning.ConsensusBudget())
			return consensus.Run(cmd.Context(), consensus.Config{Home: dir, Settings: settings, Logger: log, Uptime: clock.SystemUptime, Scale: tuning.Scale()})
		})
}

func nodeCommand() *cobra.Command {
	node := homeCommand("node", "Run both parts as processes, and restart one that dies", superviseParts)
	node.AddCommand(nodeInitCommand(), nodeAddressCommand(), nodeBackupCommand(), nodeRestoreCommand(), nodeExportCommand())
	node.AddCommand(nodeAwaitClockCommand(clock.SystemErrorBound), nodeTrustCommand(), nodeRejoinCommand())
	return node
}

func superviseParts(cmd *cobra.Command, dir home.Home, settings home.Settings, log *slog.Logger) error {
	// What would stop one part is found before the other starts, so that it is said once.
	if _, err := home.ReadNetwork(dir.NetworkFile()); err != nil {
		return err
	}
	// If there is a store, only the engine can tell whether mining is over.
	if _, err := os.Stat(dir.DataDir(home.EnginePart)); errors.Is(err, fs.ErrNotExist) {
		if err := settings.CheckMining(); err != nil {
			return err
		}
	}
	release, err := dir.Lock("node") // The parts' own locks are free while they are being restarted.
	if err != nil {
		return err
	}
	defer release()
	for _, part := range home.Parts() {
		release, err := dir.LockToRun(cmd.Context(), part, log)
		if errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
		release()
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	var flags []string
	cmd.Flags().Visit(func(flag *pflag.Flag) { flags = append(flags, "--"+flag.Name+"="+flag.Value.String()) })

	parts, ctx := errgroup.WithContext(cmd.Context())
	for _, part := range home.Parts() {
		spec := process.Spec{Program: program, Args: append([]string{string(part)}, flags...), Output: cmd.ErrOrStderr()}
		spec.Prepare = process.SameProgram // A newer one might migrate a store that has not been backed up.
		parts.Go(func() error {
			if err := process.Supervise(ctx, spec, log.With("child", part)); err != nil {
				return fmt.Errorf("the %s %w", part, err)
			}
			return nil
		})
	}
	return parts.Wait()
}

func nodeInitCommand() *cobra.Command {
	var networkFile string
	cmd := homeCommand("init", "Make a home from a network file, with the settings given as flags",
		func(cmd *cobra.Command, dir home.Home, settings home.Settings, _ *slog.Logger) error {
			file, err := home.ReadNetwork(networkFile)
			if err != nil {
				return err
			}
			if _, err := os.Stat(dir.SettingsFile()); !errors.Is(err, fs.ErrNotExist) {
				if err := checkRepeat(dir, file, settings); err != nil {
					return err
				}
				return showAddresses(cmd, dir, settings)
			}
			if err := settings.CheckMining(); err != nil {
				return err
			}
			if err := file.Revision().CheckFirst(); err != nil {
				return fmt.Errorf("%s: %w; get the signed file from its publisher", networkFile, err)
			}
			if file, err = operator.FileForInit(dir, file); err != nil {
				return err
			}
			if err := giveState(cmd, dir, networkFile, &file.Genesis); err != nil {
				return err
			}
			if err := errors.Join(home.WriteNetwork(dir.NetworkFile(), file), dir.WriteSettings(settings)); err != nil {
				return err
			}
			return showAddresses(cmd, dir, settings)
		})
	cmd.Flags().StringVar(&networkFile, "network", "", "the network file to copy in")
	require(cmd, "network")
	return cmd
}

// checkRepeat lets `node init` run before each start, as in a container. A repeat writes nothing, since the home's network
// file may be the newer, so it must ask for nothing new.
func checkRepeat(dir home.Home, file *network.File, asked home.Settings) error {
	held, err := home.ReadNetwork(dir.NetworkFile())
	settings, settingsErr := dir.ReadSettings()
	switch err := cmp.Or(err, dir.FindSettings(), settingsErr); {
	case err != nil:
		return fmt.Errorf("%s is a home already, but %w", dir, err)
	case held.ChainID() != file.ChainID():
		return fmt.Errorf("%s is a home already, of chain %s; choose another folder", dir, held.ChainID().Short())
	case !reflect.DeepEqual(settings, asked):
		return fmt.Errorf("%s is a home already, with other settings; edit its node.toml to change one", dir)
	}
	return nil
}

func nodeAddressCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "address --home DIR", Short: "Print the addresses that make this node others' boot node", Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		settings, err := dir.ReadSettings()
		if err := cmp.Or(dir.Find(), dir.FindSettings(), err); err != nil {
			return err
		}
		return showAddresses(cmd, *dir, settings)
	}
	return cmd
}

func showAddresses(cmd *cobra.Command, dir home.Home, settings home.Settings) error {
	addresses := map[home.Part]string{}
	for part, peers := range map[home.Part]home.P2P{home.EnginePart: settings.Engine.P2P, home.ConsensusPart: settings.Consensus.P2P} {
		seed, err := dir.PeerSeed(part)
		if err != nil {
			return err
		}
		if addresses[part], err = p2p.Identity(seed).Address(cmp.Or(peers.Advertise, peers.Listen)); err != nil {
			return err
		}
	}
	if strings.Contains(addresses[home.EnginePart]+addresses[home.ConsensusPart], "/0.0.0.0/") {
		fmt.Fprintln(cmd.ErrOrStderr(), "To be a boot node, set engine.p2p.advertise and consensus.p2p.advertise to addresses that others can reach.")
	}
	return show(cmd, addresses, "--engine.p2p.boot=%s --consensus.p2p.boot=%s", addresses[home.EnginePart], addresses[home.ConsensusPart])
}
