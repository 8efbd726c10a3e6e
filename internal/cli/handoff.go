package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func handoffCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "handoff", Short: "Schedule the handoff, and see it coming"}
	cmd.AddCommand(planCommand(), overrideCommand(), readinessCommand())
	return cmd
}

// scheduleCommand is a command that changes the handoff section of a running node's network file.
func scheduleCommand(use, short string, change func(*cobra.Command, rest.Handoff, *network.Handoff) (answer any, text string, err error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	out := cmd.Flags().String("out", "", "the file to write (default: the home's, which the node then takes)")
	dryRun := cmd.Flags().Bool("dry-run", false, "write nothing")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, err := home.ReadNetwork(dir.NetworkFile())
		if err != nil {
			return err
		}
		if file.Beacon() == nil {
			return errors.New("the network file has no beacon chain to hand off to; run `larchmont network beacon-genesis` first")
		}
		node, err := operator.PublicAPI(*dir)
		if err != nil {
			return err
		}
		state, err := node.Handoff(cmd.Context())
		if err != nil {
			return err
		}
		answer, text, err := change(cmd, state, file.Handoff)
		if err != nil {
			return err
		}
		if path := cmp.Or(*out, dir.NetworkFile()); !*dryRun {
			if err := home.WriteNetwork(path, file); err != nil {
				return err
			}
			text += fmt.Sprintf("\nWrote %s (settings %s). Every operator must copy it to network.json in their home.", path, file.Handoff.Digest().Short())
		}
		return show(cmd, answer, "%s", text)
	}
	return cmd
}

func planCommand() *cobra.Command {
	var at string
	cmd := scheduleCommand("plan --home DIR --at TIME", "Arm the threshold that the present hash rate reaches at that time",
		func(_ *cobra.Command, node rest.Handoff, settings *network.Handoff) (any, string, error) {
			when, err := parseTime(at)
			if err != nil {
				return nil, "", err
			}
			f, err := operator.Plan(node, when)
			if err != nil {
				return nil, "", err
			}
			*settings = network.Handoff{Beacon: settings.Beacon, Threshold: f.Threshold}
			text := fmt.Sprintf("Threshold %s, at %.0f hashes a second, is expected at %s.\nNine times in ten it falls between %s and %s.",
				f.Threshold, f.WorkPerSecond, formatTime(f.ExpectedMs), formatTime(f.EarliestMs), formatTime(f.LatestMs))
			for _, change := range f.IfRate {
				text += fmt.Sprintf("\n  at %.1f times the hash rate: %s", change.Factor, formatTime(change.ExpectedMs))
			}
			return f, text, nil
		})
	cmd.Flags().StringVar(&at, "at", "", "a time such as 2027-03-01T09:00:00Z, or a span from now such as 48h")
	require(cmd, "at")
	return cmd
}

func overrideCommand() *cobra.Command {
	var override network.Handoff
	var now, force bool
	cmd := scheduleCommand("override --home DIR (--now | --terminal HASH | --threshold WORK)", "Rescue a plan that the hash rate has overtaken",
		func(_ *cobra.Command, node rest.Handoff, settings *network.Handoff) (any, string, error) {
			if err := operator.CheckBeacon(node); err != nil && (!force || node.Phase == rest.PhaseStaked) {
				return nil, "", err
			}
			if now {
				// The block that brought the work to where it stands is then terminal, on every node.
				override.Threshold = node.Work.TotalWork
			}
			*settings = network.Handoff{Beacon: settings.Beacon, Threshold: override.Threshold, TerminalHash: override.TerminalHash}
			if !override.TerminalHash.IsZero() {
				return override, "Mining ends at block " + override.TerminalHash.String() + ".", nil
			}
			return override, fmt.Sprintf("Mining ends at total work %s; it stands at %s.", override.Threshold, node.Work.TotalWork), nil
		})
	flags := cmd.Flags()
	flags.BoolVar(&now, "now", false, "end mining at the present head")
	flags.Var(textFlag{&override.TerminalHash, "hash"}, "terminal", "end mining at this block, and no other")
	flags.Var(textFlag{&override.Threshold, "work"}, "threshold", "end mining at this total work; 0 calls the handoff off")
	flags.BoolVar(&force, "force", false, "go ahead although the beacon chain is not safely finalizing, as when postponing")
	cmd.MarkFlagsOneRequired("now", "terminal", "threshold")
	cmd.MarkFlagsMutuallyExclusive("now", "terminal", "threshold")
	return cmd
}

func readinessCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Check the network and this node; exit code 2 if it is not ready", Args: cobra.NoArgs}
	node := operatorNodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := node()
		if err != nil {
			return err
		}
		state, err := node.Handoff(cmd.Context())
		if err != nil {
			return exitError{exitNo, fmt.Errorf("the engine is not running; start it with `larchmont node`: %w", err)}
		}
		readiness := operator.Assess(state)
		if err := show(cmd, readiness, "%s", describeReadiness(readiness)); err != nil || readiness.Ready {
			return err
		}
		return exitError{exitNo, errors.New("this node is not ready")}
	}
	return cmd
}

func describeReadiness(r operator.Readiness) string {
	var text strings.Builder
	switch {
	case r.Phase == rest.PhaseStaked:
		text.WriteString("The handoff is settled.\n")
	case r.Phase == rest.PhaseHandoff:
		text.WriteString("Mining has ended, and the first payload is not final yet.\n")
	case r.TimeLeftMs != nil:
		fmt.Fprintf(&text, "The handoff is expected in %s.\n", (time.Duration(*r.TimeLeftMs) * time.Millisecond).Round(time.Second))
	default:
		text.WriteString("No handoff is in sight.\n")
	}
	fmt.Fprintf(&text, "Stake: %.0f%% online, %.0f%% with these settings. On the old rules: %.0f%% of peers, %.0f%% of recent mined blocks.\n",
		100*r.StakeOnline, 100*r.StakeSignalled, 100*r.PeersOnOldRules, 100*r.BlocksOnOldRules)
	for _, peer := range r.DifferingPeers {
		fmt.Fprintf(&text, "Peer %s has other handoff settings (%s).\n", peer.ID, peer.Digest.Short())
	}
	for _, check := range r.Checks {
		if check.OK {
			fmt.Fprintf(&text, "\n  ok    %-17s %s", check.Name, check.Detail)
		} else {
			fmt.Fprintf(&text, "\n  FAIL  %-17s %s\n        %-17s → %s", check.Name, check.Detail, "", check.Remedy)
		}
	}
	return text.String()
}

// parseTime reads a time, a date, or a span from now.
func parseTime(text string) (time.Time, error) {
	if span, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(span), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as 2027-03-01T09:00:00Z, a date, or a span from now such as 48h", text)
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
