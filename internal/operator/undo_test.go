package operator

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

func TestAFileThatInheritsAnOldPlanIsNotInstalled(t *testing.T) {
	must := mustFor(t)
	_, homes := newHomes(t, bls.GenerateKey())
	first, err := home.ReadNetwork(homes[0].NetworkFile())
	must(err)
	plan := func(from *network.File, threshold ledger.Work) *network.File {
		next := from.Next()
		next.Signers, next.Handoff.Threshold = networktest.Signers(1, 0), threshold<<40
		return next
	}
	addSigner := func(from *network.File) *network.File {
		next := from.Next()
		next.Signers = networktest.Signers(1, 0, 1)
		return next
	}
	unplanned := plan(first, 0)
	planned := plan(unplanned, 1)
	postponed, calledOff := plan(planned, 2), plan(planned, 0)
	onAgain, broughtBack := plan(calledOff, 1), plan(postponed, 1)
	deserted := plan(unplanned, 0)
	deserted.Handoff.Deserted = true
	for name, c := range map[string]struct {
		held, next *network.File
		undoes     bool
	}{
		"from before the plan":            {planned, addSigner(unplanned), true},
		"from before the postponement":    {postponed, addSigner(planned), true},
		"from before it was called off":   {calledOff, addSigner(planned), true},
		"from before it was on again":     {onAgain, addSigner(calledOff), true},
		"from before the plan came back":  {broughtBack, addSigner(postponed), true},
		"called off again":                {onAgain, plan(onAgain, 0), false},
		"postponed again":                 {broughtBack, plan(broughtBack, 2), false},
		"new signers once it is on again": {onAgain, addSigner(onAgain), false},
		"new signers":                     {postponed, addSigner(postponed), false},
		"a plan in place of another":      {planned, plan(unplanned, 3), false},
		"back to the first plan":          {postponed, plan(postponed, 1), false},
		"on again":                        {calledOff, plan(calledOff, 1), false},
		"a desertion is skipped":          {unplanned, addSigner(deserted), false},
		"a file is skipped":               {planned, addSigner(calledOff), false},
	} {
		c.next.Sequence += 5
		c.held.Sign(networktest.Key(0))
		c.next.Sign(networktest.Key(0))
		must(home.WriteNetwork(homes[0].NetworkFile(), c.held))
		_, err := Install(t.Context(), homes[0], c.next)
		if (err != nil) != c.undoes || err != nil && !strings.Contains(err.Error(), "where mining ends") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
