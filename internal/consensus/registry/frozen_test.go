package registry

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Beacon headers commit to these roots. Never change one here: a program that gets another would part from a running
// network, so it needs a new version.
func TestVersion4IsFrozen(t *testing.T) {
	want := func(what string, h *history, root string) {
		t.Helper()
		if got := h.state.Root().String(); got != root {
			t.Errorf("after %s the registry's root is %s, want %s", what, got, root)
		}
	}

	c := newCalendar(ledger.Version3, percents(94, 1, 2, 3)...)
	c.known = ledger.Version4
	c.until(20)
	c.wantVersion(t, ledger.Version4)
	want("the change from version 3", c.history, "12424c436cab183ad3f22a3e361a6488cf04a1eb4b390667cca6751a1275f31b")
	c.silence(1, 2)
	c.until(80)
	c.at(c.slot, stay(2, 2), deposit(7, 3_000_000), exit(3, 3))
	c.until(165)
	c.wantStage(t, 2, Active)
	if c.paid[owner(1)] == 0 || c.paid[owner(3)] == 0 {
		t.Errorf("the silent one and the one that left were paid %v", c.paid)
	}
	want("a stay, a deposit, an exit and a retirement", c.history, "c5d2e30f32319af62f848a9bca711b25e9741b5083962537f96e7574dd2e61ad")

	h := newUnderVersion4(6)
	if !h.carry(conflict(h.state.Current().Set, span(0, 4), span(2, 6))) {
		t.Fatal("the fork does not convict")
	}
	h.pass(200)
	want("a fork", h, "46c1d4f3df6a1d0fdba7fc624c9388c2f8fd5683f985c5dca73c29d182f85859")
}
