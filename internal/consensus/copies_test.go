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

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// copyKey gives a node its key as a copy by hand would.
func (c *cluster) copyKey(i byte) {
	dir := c.nodes[i].config.Home
	password, err := dir.Password()
	c.must(errors.Join(err, os.RemoveAll(dir.ValidatorDir()), os.RemoveAll(dir.SigningDir())))
	c.must(keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.KeyFromSeed([32]byte{i})}, password, keystore.Cheap))
}

func (c *cluster) signedSlashable(dir home.Home) bool {
	text, err := os.ReadFile(dir.SignatureLog())
	c.must(err)
	return bytes.Contains(text, []byte(`"notarize"`)) || bytes.Contains(text, []byte(`"kind":"block"`))
}

func TestAKeyThatIsCopiedInSignsOnlyOnceATwinCouldHaveAnswered(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 4)
		heir := c.nodes[3]
		c.copyKey(3)
		c.start(c.nodes...)
		time.Sleep(11 * time.Second)
		if c.signedSlashable(heir.config.Home) {
			t.Fatal("it did not wait")
		}
		c.await("it signs", func(engineState) bool { return c.signedSlashable(heir.config.Home) }, heir)
	})
}

func TestAKeyThatIsImportedInASignerSignsOnlyOnceATwinCouldHaveAnswered(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 4)
		keys, config := c.moveKeys(t, c.nodes[3], c.nodes[3]), c.nodes[3].config
		c.start(c.nodes[:3]...)
		first := c.front(&config)
		c.front(&config)
		c.startSigner(config)
		time.Sleep(11 * time.Second)
		if c.signedSlashable(config.Home) {
			t.Fatal("it did not wait")
		}
		c.await("it signs, and need not wait again", func(engineState) bool {
			return c.signedSlashable(config.Home) && len(signing.OnProbation(config.Home, keys)) == 0
		}, first)
	})
}

// Two such copies that start together can therefore both sign.
func TestUnderVersion3ACopyThatIsAdoptedBeforeItsFirstStartHasNoProbation(t *testing.T) {
	c := newClusterUnder(t, ledger.Version3, 1)
	c.copyKey(0)
	dir := c.nodes[0].config.Home
	keys, err := keystore.List(dir.ValidatorDir())
	c.must(errors.Join(err, signing.Begin(dir, keys), signing.BeginProbationOfCopies(dir, keys)))
	if len(signing.OnProbation(dir, keys)) > 0 {
		t.Error("it waits for a twin to answer, so take this out of docs/limits.md")
	}
}

// A twin may have gone on with the key while the node was off, and finalized in the stalled round.
func TestOnlyUnderVersion3AKeyWhoseNodeStopsOnProbationSitsOutALaterStall(t *testing.T) {
	haltsOnlyUnderVersion3(t, 4, func(t *testing.T, c *cluster) (halted bool) {
		heir := c.nodes[3]
		c.copyKey(3)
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
		return c.nodes[0].State().Finalized.Height == before
	})
}

// Its export may have been imported elsewhere too, by a node that finalized in the stalled round.
func TestOnlyUnderVersion3AMovedKeySitsOutAStallThatTheNextMoveBeginsAtOnce(t *testing.T) {
	haltsOnlyUnderVersion3(t, 4, func(t *testing.T, c *cluster) (halted bool) {
		heir, next := c.nodes[2], c.nodes[3]
		c.moveKeys(t, heir, heir)
		c.start(c.nodes[0], c.nodes[1], next)
		c.awaitSettling(c.nodes[0])
		time.Sleep(5 * time.Second)
		c.start(heir)
		c.cutPower(next)
		move := operator.Move{Home: next.config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
		_, err := move.Export(t.Context(), nil)
		move.Home = heir.config.Home
		_, importErr := move.Import()
		c.must(errors.Join(err, importErr))
		time.Sleep(5 * time.Second)
		before := c.nodes[0].State().Finalized.Height
		time.Sleep(40 * time.Second)
		return c.nodes[0].State().Finalized.Height == before
	})
}

func TestTheLogNamesTheRemedyWhenFinalityWaitsForAKeyWithNoRecord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newClusterUnder(t, ledger.Version3, 2)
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
