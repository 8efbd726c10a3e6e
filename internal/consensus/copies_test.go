//go:build slow

package consensus_test

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// copyKey makes a validator's key the only one of some nodes, as a copy by hand would.
func (c *cluster) copyKey(validator byte, to ...*node) {
	for _, n := range to {
		dir := n.config.Home
		password, err := dir.Password()
		c.must(errors.Join(err, os.RemoveAll(dir.ValidatorDir()), os.RemoveAll(dir.SigningDir())))
		c.must(keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.KeyFromSeed([32]byte{validator})}, password, keystore.Cheap))
	}
}

// countSlashable counts the homes that have signed more than here votes.
func (c *cluster) countSlashable(homes ...home.Home) (count int) {
	for _, dir := range homes {
		text, err := os.ReadFile(dir.SignatureLog())
		if c.must(err); bytes.Contains(text, []byte(`"notarize"`)) || bytes.Contains(text, []byte(`"kind":"block"`)) {
			count++
		}
	}
	return count
}

func TestOfTwoHandMadeCopiesThatStartTogetherOnlyOneEverSigns(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 7)
		copies := c.nodes[5:]
		c.copyKey(5, copies...)
		c.start(c.nodes...)
		time.Sleep(30 * time.Second)
		c.await("one signs", func(engineState) bool { return c.notarizesCast(copies[0])+c.notarizesCast(copies[1]) > 0 }, c.nodes[0])
		c.cutPower(c.nodes...)
		if count := c.countSlashable(copies[0].config.Home, copies[1].config.Home); count != 1 {
			t.Errorf("%d copies signed what can be slashed", count)
		}
	})
}

// Two signers that start together with one key can therefore both sign.
func TestKnownIssueAKeyThatIsCopiedToASignerSignsWithNoProbation(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		c.copyKey(3, c.nodes[3])
		config := c.nodes[3].config
		c.start(c.nodes[:3]...)
		c.front(&config)
		c.startSigner(config)
		time.Sleep(11 * time.Second)
		var symptom error
		if c.countSlashable(config.Home) > 0 {
			symptom = errors.New("it signed before a twin was sure to have answered")
		}
		knownissue.Shows(t, symptom)
	})
}

// A twin may have gone on with the key while the node was off, and finalized in the stalled round.
func TestKnownIssueAKeyWhoseNodeStopsOnProbationSitsOutALaterStall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		heir := c.nodes[3]
		c.copyKey(3, heir)
		c.start(c.nodes[:3]...)
		c.awaitSettling(c.nodes[0])
		c.start(heir)
		time.Sleep(5 * time.Second)
		c.cutPower(heir)
		time.Sleep(5 * time.Second)
		c.cutPower(c.nodes[2])
		time.Sleep(10 * time.Second)
		before := c.nodes[0].State().Finalized.Height
		c.start(heir)
		time.Sleep(96 * time.Second)
		var symptom error
		if c.nodes[0].State().Finalized.Height == before {
			symptom = errors.New("nothing became final in 96 s, with three quarters of the stake online")
		}
		knownissue.Shows(t, symptom)
	})
}

func TestTheLogNamesTheRemedyWhenFinalityWaitsForAKeyWithNoRecord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 2)
		lost := c.nodes[1]
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)
		c.cutPower(lost)
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		c.must(errors.Join(err, os.RemoveAll(lost.config.Home.SigningDir())))
		defer log.Close()
		lost.config.Logger = slog.New(slog.NewTextHandler(log, nil))
		time.Sleep(10 * time.Second)
		c.start(lost)
		c.await("it logs the remedy", func(engineState) bool {
			text, _ := os.ReadFile(log.Name())
			return bytes.Contains(text, []byte("larchmont validator adopt"))
		}, lost)
	})
}
