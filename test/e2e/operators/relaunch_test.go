//go:build e2e

package operators

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/balances"
	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type books map[ledger.Address]ledger.Amount

func (s shell) writeBooks(name string, accounts books) {
	text := []byte("address,balance\r\n")
	for address, balance := range accounts {
		text = fmt.Appendf(text, "%s,%s\r\n", address, balance)
	}
	s.must(os.WriteFile(s.path(name), text, 0o600))
}

// replay applies a node's blocks, but leaves each deposit with its payer.
func (w *network) replay(accounts books, n *node, height uint64) {
	for i := range height {
		block, err := n.Block(w.Context(), i+1)
		w.must(err)
		for _, t := range block.Transfers {
			accounts[t.Payer] -= t.Fee
			accounts[block.FeeAccount] += t.Fee
			if t.Outcome == ledger.Applied && t.Payee != ledger.StakingAccount {
				accounts[t.Payer] -= t.Amount
				accounts[t.Payee] += t.Amount
			}
		}
	}
}

// launch takes a network from a CSV to its handoff. Only the first node is given the state file.
func (w *network) launch(flags string, validators ...int) {
	w.run("network init %s --block-time 1s --difficulty %d", flags, hashesPerSecond)
	for range validators {
		w.start(w.newNode(1 / float64(len(validators))))
		w.must(os.RemoveAll(w.path("network.state")))
	}
	w.upgradeAll()
	w.startBeacon("", validators...)
	w.install(w.schedule("plan --at 20s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
}

// checkExportOfOldStores makes a stopped node one that has answered for a later block than its stores hold.
func (w *network) checkExportOfOldStores(n *node, held balances.Exported) {
	dir := home.Home(n.home)
	file, err := home.ReadNetwork(dir.NetworkFile())
	w.must(err)
	fields := fmt.Sprintf("%20d %5d", held.Block.Height+1, 2)
	mark := fmt.Appendf(nil, "%s %08x\n", fields, crc32.ChecksumIEEE([]byte(file.ChainID().String()+fields)))
	w.must(os.WriteFile(dir.WatermarkFile(), mark, 0o600))
	w.refused("lacks the last finalized block", "node export old.csv --home %s", n.home)
	if got := ask[balances.Exported](w.shell, "node export old.csv --home %s --height %d", n.home, held.Block.Height); got != held {
		w.Errorf("with --height it exported %+v, not %+v", got, held)
	}
}

// exportBackup restores a node's backup in a home that never starts, and exports that at the height which it names.
func (w *network) exportBackup(n *node, name string) balances.Exported {
	w.run("node backup %s.tar --home %s", name, n.home)
	w.run("node restore %s.tar --home %s", name, name)
	_, err := balances.Export(w.Context(), balances.Source{Home: home.Home(w.path(name))}, io.Discard)
	var height uint64
	if _, unread := fmt.Sscanf(fmt.Sprint(err), "the backup that was restored here goes only to block %d;", &height); unread != nil {
		w.Fatalf("an export with no height gave %v", err)
	}
	return ask[balances.Exported](w.shell, "node export %s.csv --home %s --height %d", name, name, height)
}

// checkExportBesideOlderStakes gives a restored home a consensus layer that has finalized less than the backup holds.
func (w *network) checkExportBesideOlderStakes(name string, older wire.Hash, held balances.Exported) {
	dir := home.Home(w.path(name))
	unlock, err := dir.Lock(home.ConsensusPart)
	w.must(err)
	defer unlock()
	listener, err := engineapi.Socket(dir.ConsensusSocket()).Listen(w.Context())
	w.must(err)
	server := &http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(out).Encode(admin.Stakes{Block: older})
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	w.refused("finalized only up to", "node export beside.csv --home %s --height %d", dir, held.Block.Height+1)
	if got := ask[balances.Exported](w.shell, "node export beside.csv --home %s --height %d", dir, held.Block.Height); got != held {
		w.Errorf("beside older stakes it exported %+v, not %+v", got, held)
	}
}

func TestAfterAThirdOfTheStakeIsGoneTheRestLaunchAgainFromAnExport(t *testing.T) {
	old := &network{shell: newShell(t)}
	old.owner, old.shopper = old.newAccount("owner.key"), old.newAccount("shopper.key")
	accounts := books{old.owner: openingBalance, old.shopper: openingBalance}
	for i := range 100_000 {
		accounts[ledger.Address(wire.Sum("customer", fmt.Append(nil, i)))] = ledger.Amount(i)
	}
	old.writeBooks("opening.csv", accounts)
	old.launch("--balances opening.csv", 1, 1, 1, 2)
	first, second, gone := old.nodes[0], old.nodes[1], old.nodes[3]

	// While the chain moves, two nodes are compared at one height.
	load := old.startLoad(first, second)
	old.await("a payment is final", func() bool {
		load.mu.Lock()
		defer load.mu.Unlock()
		return len(load.sent) > 0
	})
	live := ask[balances.Exported](old.shell, "node export live.csv --home %s", first.home)
	old.awaitEach("is past it", func(h rest.Handoff) bool { return h.Sync.FinalizedHeight > live.Block.Height+2 }, second)
	if other := old.run("node export other.csv --home %s --height %d", second.home, live.Block.Height); !strings.Contains(other, live.State.String()) ||
		!strings.Contains(other, "Nothing ends the old chain") || old.read(old.path("other.csv")) != old.read(old.path("live.csv")) {
		t.Errorf("one node exported %+v, and the other: %s", live, other)
	}
	old.refused("whose the stakes were", "node export early.csv --home %s --height 1", second.home)
	backedUp := old.exportBackup(first, "running")
	if want := ask[balances.Exported](old.shell, "node export then.csv --home %s --height %d", first.home, backedUp.Block.Height); backedUp != want {
		t.Errorf("a running node's backup exported %+v, and not %+v", backedUp, want)
	}

	// A payload takes 64 deposits, so many of these still wait when the chain stops.
	const late = 900
	old.createValidators(gone, late)
	old.run("validator deposit --home %s --key owner.key", gone.home)
	old.stop(gone.supervisor, syscall.SIGTERM)
	old.must(os.RemoveAll(gone.home + "/keys"))
	old.awaitEach("has stalled", func(h rest.Handoff) bool { return h.Sync.Syncing }, first, second)
	load.stopSending()

	last := ask[balances.Exported](old.shell, "node export last.csv --home %s", first.home)
	old.replay(accounts, first, last.Block.Height)
	if last.Returned != (5+late)*ledger.DepositMin || last.WaitingDeposits == 0 {
		t.Errorf("%s was returned, with %d deposits that were waiting", last.Returned, last.WaitingDeposits)
	}
	for _, survivor := range old.nodes[:3] {
		old.stop(survivor.supervisor, syscall.SIGTERM)
	}
	if stopped := ask[balances.Exported](old.shell, "node export stopped.csv --home %s", second.home); stopped != last {
		t.Fatalf("one survivor exported %+v, and the other %+v", last, stopped)
	}
	if backedUp = old.exportBackup(second, "halted"); backedUp != last {
		t.Errorf("a stopped node's backup exported %+v, and not %+v", backedUp, last)
	}
	old.checkExportBesideOlderStakes("halted", live.Block.Hash, last)
	old.checkExportOfOldStores(second, last)
	old.writeBooks("replay.csv", accounts)
	old.run("network init --balances replay.csv --out replay.json --root %s", last.State.Root)

	next := &network{shell: shell{T: t, dir: t.TempDir()}}
	next.must(os.Link(old.path("owner.key"), next.path("owner.key")))
	next.launch(fmt.Sprintf("--balances %s --root %s", old.path("last.csv"), last.State.Root), 1, 1, 1, 1)
	next.run("pay --node %s --network %s/network.json --checkpoint checkpoint.json --save payment.json --key %s --to %s --amount 7",
		next.nodes[1].URL, next.nodes[1].home, old.path("shopper.key"), payee)
	for address, want := range (books{payee: accounts[payee] + 7, old.shopper: accounts[old.shopper] - 8, gone.feeAccount: accounts[gone.feeAccount]}) {
		if got, err := next.nodes[1].Account(t.Context(), address, rest.ViewFinalized); err != nil || got.Balance != want {
			t.Errorf("on the new network %s has %s (%v), not %s", address, got.Balance, err, want)
		}
	}
}
