package execution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	followInterval = time.Second
	// reportLife is how long the consensus process's word on the stake is believed.
	reportLife = 4 * time.Second
)

// followPlans installs the signed files that need no operator, until the handoff is settled. Package revisions says which.
func (n *node) followPlans(ctx context.Context) {
	defer n.notFollowed.Store(nil)
	failed := ""
	for n.chain.Status().Finalized == nil {
		changed, standing := n.revisions.Changed(), n.standing()
		n.chain.SetRivalRule(n.revisions.RivalRule(standing.Roll, standing.HearsQuorum))
		switch name, whyNot := n.revisions.ToFollow(standing); {
		case n.Settings.ManualPlans:
		case name == "":
			n.notFollowed.Store(&whyNot)
		case name != failed:
			if err := n.follow(name, standing); err != nil && !errors.Is(err, home.ErrInUse) && !errors.Is(err, chain.ErrClosed) {
				failed = name
				n.notFollowed.Store(new(errors.New("the attempt failed, as the log says")))
				n.Logger.Error("could not install a signed plan; install it by hand", "file", name, "why", err)
			}
		}
		if !await.Signal(ctx, changed, followInterval) {
			return
		}
	}
}

func (n *node) standing() revisions.Standing {
	now, notice := n.chain.Status(), cmp.Or(n.Settings.PlanNotice.Duration, home.PlanNoticeDefault)
	standing := revisions.Standing{
		ServesMinedHead: now.Phase == handoff.PhaseWork && now.Syncing.IsZero(),
		HasNotice: func(threshold ledger.Work) bool {
			return !work.Within(&now.Head, threshold, uint64(notice.Milliseconds()), n.chain.Genesis().BlockTimeMs)
		},
	}
	if now.Phase == handoff.PhaseHandoff && now.Terminal != nil && now.Target == nil {
		standing.AtTerminal, standing.SinceTerminal = true, time.UnixMilli(int64(n.Clock.NowMs())).Sub(time.UnixMilli(int64(now.Terminal.TimeMs)))
	}
	staying := n.moveTo(nil)
	staying.To = staying.From
	standing.Roll, standing.HearsQuorum, standing.LacksConsent = staying.Roll, staying.HearsQuorum, n.witness.CheckConsent(staying)
	return standing
}

// moveTo says what the node would leave for another handoff section, and what it hears there.
func (n *node) moveTo(section *network.Handoff) rollcall.Move {
	move := rollcall.Move{From: n.chain.Settings(), To: section}
	if contact := n.engine.Contact(); contact != nil {
		report := &contact.Report
		move.Roll = report.Roll
		move.HearsQuorum = contact.Within(reportLife) && report.TotalStake > 0 && report.OnlineStake >= report.TotalStake-report.TotalStake/3
	}
	return move
}

// follow writes the home's file before it installs it, as an operator would, since the engine will not start on an older one than it has run.
func (n *node) follow(name string, standing revisions.Standing) error {
	installed := n.revisions.Installed()
	next, err := revisions.Read(n.Home, name)
	if err == nil {
		err = n.revisions.CheckInstall(next)
	}
	if err == nil {
		err = n.swapNetwork(installed, next, func() error { return n.revisions.NoteFollowing(name, standing) })
	}
	if err != nil {
		return err
	}
	n.Logger.Info("following a signed plan", "file", name, "rule", handoff.RuleOf(next.Handoff()).String())
	if err = n.install(next); err != nil && !errors.Is(err, chain.ErrClosed) {
		return errors.Join(err, n.swapNetwork(next, installed, func() error { return nil }))
	}
	return err
}

// swapNetwork leaves alone any other file than the expected one, since an operator has put that there.
// It calls before only if it is about to write, and while no operator can.
func (n *node) swapNetwork(expected, next *network.Revision, before func() error) error {
	release, err := n.Home.Lock(home.Installer)
	if err != nil {
		return err
	}
	defer release()
	file, err := home.ReadNetwork(n.Home.NetworkFile())
	if err != nil {
		return err
	}
	switch there := file.Revision().Name(); there {
	case next.Name():
		return nil
	case expected.Name():
		if file, err = next.File(file.Genesis); err == nil {
			err = before()
		}
		if err != nil {
			return err
		}
		return home.WriteNetwork(n.Home.NetworkFile(), file)
	default:
		return fmt.Errorf("%s holds file %s, which the node does not run", n.Home.NetworkFile(), there)
	}
}
