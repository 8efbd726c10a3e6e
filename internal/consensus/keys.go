package consensus

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const keysPollInterval = time.Second

// runBeacon runs the node, and starts it afresh whenever the home's validator keys change. Handing
// a key to the running node would be quicker, but that key may have signed elsewhere a moment ago,
// and only a start waits as rule 12 ("Starting") demands.
func (p *process) runBeacon(ctx context.Context, file *network.File) error {
	loadedAt := p.keysChangedAt()
	keys, err := p.loadKeys()
	for err == nil && ctx.Err() == nil {
		n := p.newNode(file, keys)
		running, stop := context.WithCancel(ctx)
		ended := make(chan error)
		go func() {
			err := n.run(running)
			stop()
			ended <- err
		}()
		keys, loadedAt = p.awaitOtherKeys(running, keys, loadedAt)
		stop()
		err = <-ended
		file = n.file
	}
	return err
}

// awaitOtherKeys returns the home's keys once they differ from held, or held if ctx ends first.
// A keystore that cannot be opened changes nothing: the validators that are running go on.
func (p *process) awaitOtherKeys(ctx context.Context, held []*bls.SecretKey, loadedAt time.Time) ([]*bls.SecretKey, time.Time) {
	for seen := loadedAt; sleep(ctx, keysPollInterval); {
		// A folder that changed since the last look may be half way through a copy.
		before := seen
		if seen = p.keysChangedAt(); !seen.Equal(before) || seen.Equal(loadedAt) {
			continue
		}
		loadedAt = seen
		keys, err := p.loadKeys()
		if err != nil {
			p.Logger.Error("refused the changed validator keys, and kept the old ones; the node will not start again like this", "why", err)
		} else if !slices.EqualFunc(keys, held, func(a, b *bls.SecretKey) bool { return a.PublicKey() == b.PublicKey() }) {
			p.Logger.Info("the validator keys changed; rejoining the beacon chain with them", "keys", len(keys), "before", len(held))
			return keys, loadedAt
		}
	}
	return held, loadedAt
}

// keysChangedAt is the zero time if there is no folder of keys.
func (p *process) keysChangedAt() time.Time {
	if info, err := os.Stat(p.Home.ValidatorDir()); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

func (p *process) loadKeys() ([]*bls.SecretKey, error) {
	password, err := p.Home.Password()
	if err != nil {
		return nil, err
	}
	return keystore.Load(p.Home.ValidatorDir(), password)
}
