//go:build slow

package network

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

type blockTurn struct {
	Slot       int `json:"slot"`
	TurnInSlot int `json:"turn_in_slot"`
}

// signedBlocks reads a home's log of signatures, and returns its length too.
func signedBlocks(t *testing.T, dir home.Home) (blocks map[blockTurn]string, signatures int) {
	text, err := os.ReadFile(dir.SignatureLog())
	must(t, err)
	blocks = map[blockTurn]string{}
	for encoded := range bytes.Lines(text) {
		var line struct {
			blockTurn

			Kind  string `json:"kind"`
			Block string `json:"block"`
		}
		if must(t, json.Unmarshal(encoded, &line)); line.Kind == "block" {
			blocks[line.blockTurn] = line.Block
		}
		signatures++
	}
	return blocks, signatures
}

// copyAndCutOff starts a copy of a key beside its working node, and later cuts that node off for a while.
func copyAndCutOff(t *testing.T, l *rehearse.Live, heardFor time.Duration) (older, newer home.Home) {
	awaitFinality(l)
	first, spare := staked(l, true)[0], staked(l, false)[0]
	older, newer = l.Home(first), l.Home(spare)
	restart := l.Kill(spare, "consensus")
	password, err := os.ReadFile(older.PasswordFile())
	must(t, err)
	must(t, os.WriteFile(newer.PasswordFile(), password, 0o600))
	must(t, os.CopyFS(newer.ValidatorDir(), os.DirFS(older.ValidatorDir())))
	restart()
	time.Sleep(heardFor)
	heal := cutOff(l, link.Engine|link.Consensus, first)
	time.Sleep(80 * time.Second)
	heal()
	time.Sleep(20 * time.Second)
	return older, newer
}

// Under version 4 one vote proves no twin, so a copy that has heard only one takes over. That costs nothing, and one copy stops once they meet.
func TestUnderVersion4OneCopyOfAKeyGoesOnThoughTheOlderNodeIsCutOffForAWhile(t *testing.T) {
	for name, heardFor := range map[string]time.Duration{"control": 20 * time.Second, "heard briefly": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			playStory(t, `nodes = 5, validators = 4, validator_nodes = 4, miners = 2, handoff_after = "5s"`, "terminal+1s", "", func(l *rehearse.Live) {
				older, newer := copyAndCutOff(t, l, heardFor)
				count := func(dir home.Home) int { _, signatures := signedBlocks(t, dir); return signatures }
				olders, newers := count(older), count(newer)
				if name == "control" && newers > 0 {
					t.Errorf("the copy made %d signatures", newers)
				}
				if time.Sleep(10 * time.Second); (count(older) > olders) == (count(newer) > newers) {
					t.Errorf("the older node went on to sign %d times, and the copy %d", count(older)-olders, count(newer)-newers)
				}
			})
		})
	}
}

// Under version 3 it would be slashed. After 7 s the copy has heard that node vote in one or two fresh slots.
func TestACopyOfAKeyThatHasHeardItVoteStaysSilentThoughTheOlderNodeIsThenCutOff(t *testing.T) {
	for name, heardFor := range map[string]time.Duration{"control": 20 * time.Second, "heard briefly": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			playStory(t, `nodes = 5, validators = 4, validator_nodes = 4, miners = 2, handoff_after = "5s", rules = 3`, "terminal+1s", "", func(l *rehearse.Live) {
				older, newer := copyAndCutOff(t, l, heardFor)
				olders, _ := signedBlocks(t, older)
				newers, signatures := signedBlocks(t, newer)
				if signatures > 0 {
					t.Errorf("the copy made %d signatures", signatures)
				}
				for turn, block := range newers {
					if other, signed := olders[turn]; signed && other != block {
						t.Errorf("the key signed two blocks in turn %+v, which is slashable", turn)
					}
				}
			})
		})
	}
}
