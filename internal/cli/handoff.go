package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func handoffCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "handoff", Short: "Schedule the handoff, and see it coming"}
	cmd.AddCommand(planCommand(), overrideCommand(), readinessCommand(), rollCallCommand())
	return cmd
}

// schedule is a running node, and the network file that is to be changed by what it sees.
type schedule struct {
	node  client.Node
	state rest.Handoff
	file  *network.File
}

// scheduleCommand is a command that changes where mining ends.
func scheduleCommand(use, short string, change func(context.Context, schedule) (rule handoff.Rule, answer any, text string, err error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	dir := homeFlag(cmd)
	out := cmd.Flags().String("out", "", "the file to write (default: install it in the home)")
	// This shows the plan and binds nobody. It is off because the command is there to write the file. Turn it on to try
	// dates before choosing one. Nothing was measured, and it has no journal entry.
	dryRun := cmd.Flags().Bool("dry-run", false, "write nothing")
	finish := draftFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var s schedule
		if s.node, err = operator.PublicAPI(*dir); err != nil {
			return err
		}
		if s.file, err = operator.Draft(*dir, namesSequence(cmd)); err != nil {
			return err
		}
		if s.file.Beacon() == nil {
			return errors.New("the network file has no beacon chain to hand off to; run `larchmont network beacon-genesis` first")
		}
		if s.state, err = s.node.Handoff(cmd.Context()); err != nil {
			return err
		}
		s.file.Handoff.Deserted = false // Each file must say so anew.
		rule, answer, text, err := change(cmd.Context(), s)
		if err != nil {
			return err
		}
		s.file.Handoff.Threshold, s.file.Handoff.TerminalHash = rule.Threshold, rule.Pinned
		if s.state.Warning != "" { // A stranger can say this, so it stops nothing.
			text += fmt.Sprintf("\nThat may be too late. LEFT BEHIND: %s.", withHome(cmd, s.state.Warning))
		}
		if *dryRun {
			return show(cmd, answer, "%s\nNothing was written.", text)
		}
		if err := finish(s.file, s.file.Signers, *dir); err != nil {
			return err
		}
		path, revision := cmp.Or(*out, dir.NetworkFile()), s.file.Revision()
		signed, advice := signingAdvice(revision, s.file.Signers, path)
		switch {
		case *out == "" && !signed:
			err = errors.New("the new file lacks signatures, so it cannot be installed yet; " +
				"write it with --out, and have its signers run `larchmont network sign`")
		case *out == "":
			_, err = operator.Install(cmd.Context(), *dir, s.file)
		default:
			err = saveDraft(*out, s.file)
		}
		if err != nil {
			return err
		}
		return show(cmd, answer, "%s\nWrote %s: file %s.\n%s", text, path, revision.Name(), advice)
	}
	return cmd
}

func planCommand() *cobra.Command {
	var at string
	cmd := scheduleCommand("plan --home DIR --at TIME", "Arm the threshold that the present hash rate reaches at that time",
		func(ctx context.Context, s schedule) (handoff.Rule, any, string, error) {
			when, err := parseTime(at)
			if err != nil {
				return handoff.Rule{}, nil, "", err
			}
			f, err := operator.Plan(ctx, s.state, s.node, when)
			text := fmt.Sprintf("Threshold %s is expected at %s, at the %.0f hashes a second of the last %d blocks.\nIf that rate holds, nine times in ten it falls between %s and %s.",
				f.Threshold, formatTime(f.ExpectedMs), f.WorkPerSecond, f.SampleBlocks, formatTime(f.EarliestMs), formatTime(f.LatestMs))
			for _, change := range f.IfRate {
				text += fmt.Sprintf("\n  at %.1f times the hash rate: %s", change.Factor, formatTime(change.ExpectedMs))
			}
			return handoff.Rule{Threshold: f.Threshold}, f, text, err
		})
	cmd.Flags().StringVar(&at, "at", "", "a time such as 2027-03-01T09:00:00Z, or a span from now such as 48h or 21d")
	require(cmd, "at")
	return cmd
}

func overrideCommand() *cobra.Command {
	var override operator.Override
	cmd := scheduleCommand("override --home DIR (--now | --terminal HASH | --threshold WORK | --deserted)", "Rescue a plan that the hash rate has overtaken, or the validators have left",
		func(ctx context.Context, s schedule) (handoff.Rule, any, string, error) {
			rule, err := override.Resolve(ctx, s.state, s.node, s.file.Beacon())
			text := fmt.Sprintf("Mining ends at %s. Total work stands at %s; whatever is mined past the end is dropped, and its transfers are included again.", rule, s.state.Work.TotalWork)
			if !rule.Armed() {
				text = "The handoff is called off, and mining goes on."
			}
			if s.file.Handoff.Deserted = override.Deserted; override.Deserted {
				text += " Nodes serve the mined chain without the validators."
			}
			return rule, network.Handoff{Threshold: rule.Threshold, TerminalHash: rule.Pinned, Deserted: override.Deserted}, text, err
		})
	flags := cmd.Flags()
	// [operator.Override] says what --now, --deserted and --force gain, why each is off, and when to turn it on.
	flags.BoolVar(&override.Now, "now", false, "end mining at the present head")
	flags.Var(textFlag{&override.Pinned, "hash"}, "terminal", "end mining at this block, and no other")
	flags.Var(textFlag{&override.Threshold, "work"}, "threshold", "end mining at this total work; 0 calls the handoff off")
	flags.BoolVar(&override.Deserted, "deserted", false, "call the handoff off, and let nodes serve though the validators have left")
	flags.BoolVar(&override.Force, "force", false, "go ahead although the beacon chain is not safely finalizing, or mining has ended")
	cmd.MarkFlagsOneRequired("now", "terminal", "threshold", "deserted")
	cmd.MarkFlagsMutuallyExclusive("now", "terminal", "threshold", "deserted")
	// Either would otherwise pass for --threshold 0, and call the handoff off.
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("now") && !override.Now || flags.Changed("terminal") && override.Pinned.IsZero() {
			return errors.New("that names no block; to call the handoff off, use --threshold 0")
		}
		if flags.Changed("deserted") && !override.Deserted {
			return errors.New("to say that the validators are back, use --threshold 0")
		}
		return nil
	}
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
			return exitError{exitNo, unreachable(cmd, err)}
		}
		var file *network.File
		if dir, _ := cmd.Flags().GetString("home"); dir != "" {
			if file, err = home.ReadNetwork(home.Home(dir).NetworkFile()); err != nil {
				return exitError{exitNo, err}
			}
		}
		readiness := operator.Assess(state, file)
		if err := show(cmd, readiness, "%s", withHome(cmd, describeReadiness(readiness))); err != nil || readiness.Ready {
			return err
		}
		return exitError{exitNo, errors.New("this node is not ready")}
	}
	return cmd
}

func describeReadiness(r operator.Readiness) string {
	var text strings.Builder
	switch {
	case r.Warning != "":
		fmt.Fprintf(&text, "LEFT BEHIND: %s.\n", r.Warning)
	case r.Phase == rest.PhaseStaked:
		text.WriteString("The handoff is settled.\n")
	case r.Phase == rest.PhaseHandoff:
		text.WriteString("Mining has ended, and the first payload is not final yet.\n")
	case r.TimeLeftMs != nil:
		fmt.Fprintf(&text, "The handoff is expected in %s.\n", (time.Duration(*r.TimeLeftMs) * time.Millisecond).Round(time.Second))
	default:
		text.WriteString("No handoff is in sight.\n")
	}
	fmt.Fprintf(&text, "Stake: %s online, %.0f%% with these settings. On the old rules: %.0f%% of peers, %.0f%% of recent mined blocks.\n",
		operator.OnlineShare(r.StakeOnline, 0), 100*r.StakeSignalled, 100*r.PeersOnOldRules, 100*r.BlocksOnOldRules)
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
	if span, err := duration.Parse(text); err == nil {
		return time.Now().Add(span), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as 2027-03-01T09:00:00Z, a date, "+
		"or a span from now such as 48h or 21d", text)
}

func formatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
