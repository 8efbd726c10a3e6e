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

func withPlan(from *network.File, threshold ledger.Work) *network.File {
	next := from.Next()
	next.Signers, next.Handoff.Threshold = networktest.Signers(1, 0), threshold<<40
	return next
}

func withSigner(from *network.File) *network.File {
	next := from.Next()
	next.Signers = networktest.Signers(1, 0, 1)
	return next
}

func TestAFileThatInheritsAnOldPlanIsNotInstalled(t *testing.T) {
	must := mustFor(t)
	_, homes := newHomes(t, bls.GenerateKey())
	first, err := home.ReadNetwork(homes[0].NetworkFile())
	must(err)
	unplanned := withPlan(first, 0)
	planned := withPlan(unplanned, 1)
	postponed, calledOff := withPlan(planned, 2), withPlan(planned, 0)
	onAgain, broughtBack := withPlan(calledOff, 1), withPlan(postponed, 1)
	deserted := withPlan(unplanned, 0)
	deserted.Handoff.Deserted = true
	for name, c := range map[string]struct {
		held, next *network.File
		undoes     bool
	}{
		"from before the plan":            {planned, withSigner(unplanned), true},
		"from before the postponement":    {postponed, withSigner(planned), true},
		"from before it was called off":   {calledOff, withSigner(planned), true},
		"from before it was on again":     {onAgain, withSigner(calledOff), true},
		"from before the plan came back":  {broughtBack, withSigner(postponed), true},
		"called off again":                {onAgain, withPlan(onAgain, 0), false},
		"postponed again":                 {broughtBack, withPlan(broughtBack, 2), false},
		"new signers once it is on again": {onAgain, withSigner(onAgain), false},
		"new signers":                     {postponed, withSigner(postponed), false},
		"a plan in place of another":      {planned, withPlan(unplanned, 3), false},
		"back to the first plan":          {postponed, withPlan(postponed, 1), false},
		"on again":                        {calledOff, withPlan(calledOff, 1), false},
		"a desertion is skipped":          {unplanned, withSigner(deserted), false},
		"a file is skipped":               {planned, withSigner(calledOff), false},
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

func TestAHomeThatMissedAFileTakesTheNextThoughAPlanHasComeBack(t *testing.T) {
	must := mustFor(t)
	_, homes := newHomes(t, bls.GenerateKey())
	first, err := home.ReadNetwork(homes[0].NetworkFile())
	must(err)
	first.Format = network.Format2
	onAgain := withPlan(withPlan(withPlan(first, 1), 0), 1)
	newest := withSigner(withPlan(onAgain, 0))
	onAgain.Sign(networktest.Key(0))
	newest.Sign(networktest.Key(0))
	must(home.WriteNetwork(homes[0].NetworkFile(), onAgain))
	_, err = Install(t.Context(), homes[0], newest)
	must(err)
}
