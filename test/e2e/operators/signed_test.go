//go:build e2e

package operators

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func (w *network) metrics(n *node) string {
	request, err := http.NewRequestWithContext(w.Context(), http.MethodGet, n.URL+"/metrics", nil)
	w.must(err)
	response, err := http.DefaultClient.Do(request)
	w.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	w.must(err)
	return string(text)
}

func (w *network) nameOf(file string) string {
	return ask[struct{ Name string }](w.shell, "network show %s", file).Name
}

func TestUnderLoadForgedAndReplayedFilesAreRefusedAndEveryOperatorHearsOfARealOne(t *testing.T) {
	w := newNetwork(t, 0.4, 0.3, 0.3)
	first, victim, legacy := w.nodes[0], w.nodes[1], w.nodes[2]
	w.awaitServing(w.nodes...)
	load := w.startLoad(w.nodes...)
	w.run("network signers network.json --out keys.json --signer %s --signer %s --signer %s",
		w.newAccount("a.key"), w.newAccount("b.key"), w.newAccount("c.key"))
	w.run("network sign keys.json --key a.key")
	w.run("network sign keys.json --key b.key")
	w.install("keys.json", w.nodes...)

	w.run("network upgrade keys.json --out upgrade.json --sign a.key")
	w.refused("needs 2 of 3 keys, and has 1", "network install upgrade.json --home %s", first.home)
	w.run("network sign upgrade.json --key c.key")
	name, published := w.nameOf("upgrade.json"), time.Now()
	w.install("upgrade.json", first)
	w.awaitEach("has heard, and installed nothing", func(h rest.Handoff) bool {
		return h.NetworkFile.Newer == name && h.Rules == rest.RulesLegacy
	}, victim, legacy)
	t.Logf("all had heard after %v", time.Since(published))
	if !strings.Contains(w.metrics(legacy), `larchmont_network_file_newer{file="`+name+`"} 1`) ||
		!strings.Contains(w.run("status --home %s", legacy.home), "larchmont network install "+name) {
		t.Error("the metrics or the status do not name the file")
	}
	logged := regexp.MustCompile("`larchmont (network install " + name + "[^`]*)`")
	w.await("the log gives the command", func() bool { return logged.MatchString(w.read(victim.log())) })
	w.run("%s", logged.FindStringSubmatch(w.read(victim.log()))[1])

	genuine, err := home.ReadNetwork(w.path("upgrade.json"))
	w.must(err)
	altered, usurped := genuine.Next(), genuine.Next()
	altered.Handoff.Threshold, altered.Signatures = genuine.Genesis.Difficulty+1, genuine.Signatures
	usurped.Handoff.Threshold, usurped.Signers = genuine.Genesis.Difficulty+1, networktest.Signers(1, 9)
	w.must(home.WriteNetwork(w.path("altered.json"), altered))
	w.must(home.WriteNetwork(w.path("usurped.json"), networktest.SignedBy(usurped, 9)))
	for file, why := range map[string]string{"altered.json": "not signed", "usurped.json": "not signed", "keys.json": "is older"} {
		w.refused(why, "network install %s --home %s", file, victim.home)
		w.must(home.WriteFile(home.Home(victim.home).NetworkFile(), []byte(w.read(w.path(file))), 0o644))
		bad := w.nameOf(file)
		w.awaitEach("refuses it when it is put there by hand", func(h rest.Handoff) bool {
			return h.Refusal != nil && h.Refusal.File == bad && strings.Contains(h.Refusal.Reason, why) &&
				h.NetworkFile.Installed == name && h.NetworkFile.Newer == "" && h.Threshold == nil
		}, victim)
	}
	w.install(name, victim)

	// The signers slip, and use the number again.
	w.run("network signers keys.json --out twin.json --signer %s --sign a.key --sign b.key", w.run("keys show a.key"))
	w.refused("one number", "network install twin.json --home %s", victim.home)
	w.awaitEach("reports both", func(h rest.Handoff) bool { return len(h.NetworkFile.Twins) == 2 }, w.nodes...)

	w.run("network signers upgrade.json --out mended.json --signer %s --sign a.key --sign b.key", w.run("keys show a.key"))
	w.install("mended.json", w.nodes...)
	w.must(home.WriteFile(w.path("network.key"), []byte(w.read(w.path("a.key"))), 0o600))
	w.startBeacon("--slot 1s", 1, 1, 1)
	w.install(w.schedule("plan --at 5s"), w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	w.refused("is older", "network install %s --home %s", name, victim.home)
	load.finish(w.nodes...)
}

// Either side may win. Whichever does, no node may halt, and all must settle on one terminal block.
func TestUnderLoadAFileThatCallsTheDayOffRacesWithTheHandoff(t *testing.T) {
	t.Parallel()
	t.Run("operators install it one by one", func(t *testing.T) { raceWithTheHandoff(t, "--manual-plans") })
	t.Run("nodes also follow it", func(t *testing.T) { raceWithTheHandoff(t, "") })
}

func raceWithTheHandoff(t *testing.T, nodeFlags string) {
	w := newNetworkWith(t, nodeFlags, 0.25, 0.25, 0.25, 0.25)
	first := w.nodes[0]
	w.upgradeAll()
	w.startBeacon("--slot 1s", 1, 1, 1, 1)
	load := w.startLoad(w.nodes...)
	w.install(w.schedule("plan --at 10s"), w.nodes[1:]...)
	w.run("handoff override --home %s --threshold 0 --force --out off.json", first.home)

	for began := time.Now(); time.Since(began) < patience; time.Sleep(5 * time.Millisecond) {
		if now, err := first.Handoff(t.Context()); err == nil && now.Phase != rest.PhaseWork {
			break
		}
	}
	var operators sync.WaitGroup
	for i, n := range w.nodes {
		operators.Go(func() {
			time.Sleep(time.Duration(i) * 400 * time.Millisecond)
			if _, stderr, code := w.try("network install off.json --home %s", n.home); code != 0 {
				t.Errorf("%s: %s", n.home, stderr)
			}
		})
	}
	operators.Wait()

	// A payload that is notarized shows within a few slots. Planning is refused from then on.
	calledOff := false
	w.await("the handoff has settled, or another day is planned", func() bool {
		time.Sleep(3 * time.Second)
		_, stderr, code := w.try("handoff plan --home %s --at 5s --out again.json", first.home)
		calledOff = code == 0
		return calledOff || strings.Contains(stderr, "is settled")
	})
	if t.Logf("the file came in time: %t", calledOff); calledOff {
		w.install("again.json", w.nodes...)
	}
	w.awaitSettled(w.nodes...)
	load.finish(w.nodes...)
}
