//go:build e2e

package operators

import (
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// The owner has its key, the network file and a public node's URL.
func TestAnOwnerWhoseProviderIsGoneSeesKeepsAndRetiresItsValidatorThroughAnotherNode(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5, 0)
	public, provider := w.nodes[0], w.nodes[2]
	w.upgradeAll()
	w.startBeacon("--slot 500ms --epoch-slots 4 --era-slots 32", 2, 2, 1)
	file := w.schedule("plan --at 10s")
	w.install(file, w.nodes[1:]...)
	w.awaitSettled(w.nodes...)
	w.stop(provider.supervisor, syscall.SIGTERM)

	key, through := provider.validators[0], "--network "+file+" --node "+public.URL
	await := func(what string, holds func(rest.Validator) bool) (v rest.Validator) {
		w.await(what, func() bool {
			if _, _, code := w.try("validator status %s --validator %s", through, key); code != 0 {
				return false
			}
			v = ask[rest.Validators](w.shell, "validator status %s --validator %s", through, key).Validators[0]
			return holds(v)
		})
		return v
	}
	before := await("it is listed", func(v rest.Validator) bool { return v.Stage == "active" && v.RetiresFromMs != nil })
	if own := ask[rest.Validators](w.shell, "validator status %s --owner %s", through, w.owner).Validators; len(own) != 5 {
		t.Errorf("the owner of five validators is shown %+v", own)
	}
	w.refused("owns no validator", "validator status %s --owner %s", through, w.shopper)
	w.refused("can retire", "validator exit %s --key shopper.key --validator %s", through, key)
	w.refused("--network", "validator exit --node %s --key owner.key --validator %s", public.URL, key)

	// A stay counts from the end of its era, so the first that comes in a later era than the last sign shows.
	await("its retirement is put off", func(v rest.Validator) bool {
		putOff := *v.RetiresFromMs >= *before.RetiresFromMs+32*500
		if !putOff {
			w.run("validator stay %s --key owner.key --validator %s", through, key)
		}
		return putOff
	})
	w.run("validator exit %s --key owner.key --validator %s", through, key)
	if v := await("it is on its way out", func(v rest.Validator) bool { return v.Stage != "active" }); v.RetiredForSilence || v.Stake != stake {
		t.Errorf("after its owner's exit it is %+v", v)
	}
	w.refused("no seat to keep", "validator stay %s --key owner.key --validator %s", through, key)
}
