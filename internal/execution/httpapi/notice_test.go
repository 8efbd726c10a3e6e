package httpapi

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestVerifiersWarnOnceWhileNoticeStandsOfRulesThatTheyDoNotKnow(t *testing.T) {
	n, newest := stakedNode(t, nil), ledger.NewestVersion.Number()
	for versions, want := range map[rest.Versions]int{
		{InForce: newest}: 0, {InForce: newest - 1, ChangeAtMs: new(uint64(genesisMs))}: 0, {InForce: newest, ChangeAtMs: new(uint64(genesisMs))}: 1,
	} {
		n.contact.Store(&engine.Contact{Report: engineapi.Report{Versions: versions}})
		for name, use := range map[string]func(*merchant.Client) error{
			"a client":   func(c *merchant.Client) error { _, err := c.Account(t.Context(), shop, rest.ViewHead); return err },
			"a verifier": func(c *merchant.Client) error { return c.Verifier().CatchUp(t.Context(), c.Nodes()[0]) },
		} {
			var log strings.Builder
			c := n.behind(func(c *merchant.Config) { c.Logger = slog.New(slog.NewTextHandler(&log, nil)) }, honest)
			n.check(errors.Join(use(c), use(c)))
			if got := strings.Count(log.String(), "as_soon_as=2023-11-14T22:13:20Z"); got != want {
				t.Errorf("under %+v, %s logged %q", versions, name, log.String())
			}
		}
	}
}
