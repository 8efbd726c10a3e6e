//go:build slow

package network

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/revisions"
)

// headOfAMisser has two miners miss the day's file and be cut off, of which one has a quarter of the stake. The attacker has
// another quarter. It hands off with the rest, and also runs its key on the second miner, which casts `here` for it.
// It describes any head that the first serves long after the handoff.
func headOfAMisser(t *testing.T, attacked bool) (symptom error) {
	playStory(t, `nodes = 5, validators = 4, validator_nodes = 4, miners = 5, handoff_after = "10s"`, "terminal+1s", "", func(l *rehearse.Live) {
		ctx, validators, spare := context.Background(), staked(l, true), staked(l, false)[0]
		victim, attacker := validators[3], validators[0]
		var mend []func()
		for _, node := range []int{victim, spare} {
			// The engine has yet to notice the new file, so the one that it has installed is the one before.
			file := l.Home(node).NetworkFile()
			newer, err := home.ReadNetwork(file)
			must(t, err)
			installed, err := revisions.Read(l.Home(node), "installed")
			must(t, err)
			older, err := installed.File(newer.Genesis)
			must(t, errors.Join(err, home.WriteNetwork(file, older)))
			mend = append(mend, func() { must(t, home.WriteNetwork(file, newer)) })
		}
		mend = append(mend, cutOff(l, link.Engine|link.Consensus, victim, spare))
		time.Sleep(2 * time.Second)
		restart, second := l.Kill(spare, "consensus"), l.Home(spare)
		if attacked {
			password, err := os.ReadFile(l.Home(attacker).PasswordFile())
			must(t, err)
			must(t, os.WriteFile(second.PasswordFile(), password, 0o600))
			must(t, os.CopyFS(second.ValidatorDir(), os.DirFS(l.Home(attacker).ValidatorDir())))
			keys, err := keystore.List(second.ValidatorDir())
			must(t, err)
			must(t, signing.Begin(second, keys))
		}
		restart()
		time.Sleep(60 * time.Second)
		final := l.API.Status(ctx, attacker).Finalized
		if final.Hash == "" {
			t.Error("the run is void: the others have not handed off")
		}
		time.Sleep(2 * staleMax)
		if status := l.API.Status(ctx, victim); status.Head.Hash != "" {
			symptom = fmt.Errorf("it serves mined block %d as the head, a minute after staked block %d was final", status.Head.Height, final.Height)
		}
		wantNoFreshRead(t, l, victim)
		mend = append(mend, l.Kill(spare, "consensus"))
		must(t, os.RemoveAll(second.ValidatorDir()))
		for _, undo := range mend {
			undo()
		}
		time.Sleep(20 * time.Second)
	})
	return symptom
}

func TestANodeThatMissedTheFileAndHearsAnAttackerServesAShadowChain(t *testing.T) {
	if err := headOfAMisser(t, false); err != nil {
		t.Fatalf("control: %v", err)
	}
	if headOfAMisser(t, true) == nil {
		t.Error("it told a shadow chain from a stall; correct docs/limits.md")
	}
}
