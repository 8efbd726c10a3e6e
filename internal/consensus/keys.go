package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

const (
	keysPollInterval = 250 * time.Millisecond
	// A change of a file's owner or content leaves its folder's time as it was, so the keys are also read this often:
	// soon while some cannot be read, and otherwise so that damage is found before the next start needs them.
	keysRetryInterval   = 3 * time.Second
	keysRecheckInterval = time.Minute
	keysPerProgressLine = 10
	// headStartMax leaves a node that was slow to start a second at least in which a twin can answer its host record.
	headStartMax = time.Second
)

// keyring is the home's validator keys, as last read.
type keyring struct {
	// changed holds a token when the keys are no longer those that the beacon chain was started with.
	changed chan struct{}
	reader  keystore.Reader // Only watchKeys uses it.
	fees    atomic.Pointer[custody.Fees]

	mu                         sync.Mutex // Guards the fields below.
	keys                       map[bls.PublicKey]*bls.SecretKey
	unreadable, unreadableFees error
	// inUse are the keys of the present run, and reading says that the folder is being read.
	inUse   map[bls.PublicKey]*bls.SecretKey
	reading bool
	marks   *signing.Marks // From just before the keys were read.
	// heldSince is set while the keys are those that the process began with: it is when it began to read them.
	heldSince time.Time
	// silent holds the keys that were left to a twin, each with the proof. Only a restart of the process, or the
	// removal of its file, takes a key off the list. A twin that has gone quiet may be about to return.
	silent map[bls.PublicKey]string
}

func (k *keyring) init() { k.changed, k.silent = make(chan struct{}, 1), map[bls.PublicKey]string{} }

// awaitRead waits for the first reading of the keys.
func (k *keyring) awaitRead(ctx context.Context) {
	select {
	case <-k.changed:
	case <-ctx.Done():
	}
}

// serveHosted tells `validator export` whether the process may yet sign with a key whose file is gone. That needs no chain.
func (k *keyring) serveHosted(w http.ResponseWriter, r *http.Request) {
	var key bls.PublicKey
	if err := key.UnmarshalText([]byte(r.PathValue("key"))); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	k.mu.Lock()
	hosted := k.inUse[key] != nil || k.keys[key] != nil || k.reading
	k.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(admin.Validator{Key: key, Hosted: hosted}) // It fails only if the client has gone.
}

// endRun says that the keys from [keyring.beginRun] are used no more.
func (k *keyring) endRun() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inUse = nil
}

// beginRun returns the keys with which a run may sign, and the marks from before they were read.
func (k *keyring) beginRun() ([]*bls.SecretKey, *signing.Marks) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.inUse = k.keys
	return k.unsilenced(), k.marks
}

// signing returns the keys that may sign.
func (k *keyring) signing() []*bls.SecretKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.unsilenced()
}

func (k *keyring) unsilenced() (secrets []*bls.SecretKey) {
	for _, key := range slices.SortedFunc(maps.Keys(k.keys), directory.CompareKeys) {
		if _, silent := k.silent[key]; !silent {
			secrets = append(secrets, k.keys[key])
		}
	}
	return secrets
}

// headStart is how long ago the first run of the beacon chain counts as having started, for rule 12 ("Starting").
// Opening a keystore takes about a second. All that time the process has held the home's lock and the keys have lain
// in the home, so the wait for a fresh slot can run meanwhile.
func (k *keyring) headStart() (span time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.heldSince.IsZero() {
		span = min(time.Since(k.heldSince), headStartMax)
	}
	k.heldSince = time.Time{}
	return span
}

func (k *keyring) silence(found *twin.Error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range found.Keys {
		k.silent[key] = found.Proof
	}
}

// runBeacon runs the node, and starts it afresh whenever the keys that may sign change, or their signer starts. Handing
// a key to the running node would be quicker, but that key may have signed elsewhere a moment ago,
// and only a start waits as rule 12 ("Starting") demands.
func (p *process) runBeacon(ctx context.Context, file *network.File) error {
	p.keyring.awaitRead(ctx)
	p.awaitSigner(ctx)
	for anonymous := false; ctx.Err() == nil; {
		n := p.newNode(file)
		n.anonymous = anonymous
		err := p.untilKeysChange(ctx, n.run)
		if found, ok := errors.AsType[*twin.Error](err); ok {
			if n.session != nil {
				n.session.Yield(found)
			} else {
				p.giveUp(found)
			}
			// A copy of a home has the original's peer id too, and would take messages that are meant for that.
			anonymous = anonymous || n.collector.Names(found.Keys[0])
		} else if err != nil && !errors.Is(err, errReplaced) {
			return err
		}
		file = n.file
	}
	return nil
}

// giveUp leaves keys to a twin.
func (p *process) giveUp(found *twin.Error) {
	p.keyring.silence(found)
	p.Logger.Error("stopped signing with keys that another node is running; "+twinRemedy,
		"keys", len(found.Keys), "first", found.Keys[0], "proof", found.Proof)
	if err := signing.LeaveToTwin(p.Home, found.Keys); err != nil {
		p.Logger.Warn("could not note that the signing record lacks what that node signs", "why", err)
	}
}

func (p *process) untilKeysChange(ctx context.Context, run func(context.Context) error) error {
	defer p.keyring.endRun()
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watching.Go(func() {
		select {
		case <-p.keyring.changed:
			p.Logger.Info("the validator keys changed; rejoining the beacon chain with them")
			stop()
		case <-ctx.Done():
		}
	})
	return run(ctx)
}

// watchKeys keeps the keyring up to date until ctx ends.
func (p *process) watchKeys(ctx context.Context) {
	loadedAt, feesFile := p.keysChangedAt(), p.readFees(nil)
	due := time.Now().Add(p.readKeys(true))
	for seen := loadedAt; await.Sleep(ctx, keysPollInterval); {
		feesFile = p.readFees(feesFile)
		// A folder that changed since the last look may be half way through a copy.
		before := seen
		if seen = p.keysChangedAt(); seen.Equal(before) && (!seen.Equal(loadedAt) || time.Now().After(due)) {
			loadedAt, due = seen, time.Now().Add(p.readKeys(false))
		}
	}
}

// keysChangedAt is the zero time if there is no folder of keys.
func (p *process) keysChangedAt() time.Time {
	if info, err := os.Stat(p.Home.ValidatorDir()); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// readKeys returns how soon to read again. A keystore that cannot be opened stops no other, and a key that
// is already in memory goes on for as long as its file exists.
func (p *process) readKeys(first bool) (next time.Duration) {
	k := &p.keyring
	folderAt, began := p.keysChangedAt(), time.Now()
	k.mu.Lock()
	k.reading = true
	k.mu.Unlock()
	marks := signing.ReadMarks(p.Home)
	secrets, err := p.loadKeys()
	keys := byPublicKey(secrets)
	k.mu.Lock()
	defer k.mu.Unlock()
	for key, secret := range k.keys {
		if err != nil && keys[key] == nil {
			if _, err := os.Stat(keystore.Path(p.Home.ValidatorDir(), key)); !errors.Is(err, fs.ErrNotExist) {
				keys[key] = secret
			}
		}
	}
	if err != nil && (k.unreadable == nil || k.unreadable.Error() != err.Error()) {
		p.Logger.Error("cannot read some validator keys; "+unreadableRemedy, "why", err)
	}
	same := maps.EqualFunc(keys, k.keys, func(_, _ *bls.SecretKey) bool { return true })
	k.keys, k.marks, k.unreadable, k.reading = keys, marks, err, false
	maps.DeleteFunc(k.silent, func(key bls.PublicKey, _ string) bool { return keys[key] == nil })
	if first || !same {
		if k.heldSince = (time.Time{}); first && len(keys) > 0 && p.keysChangedAt().Equal(folderAt) {
			k.heldSince = began
		}
		await.Nudge(k.changed)
	}
	if err != nil {
		return keysRetryInterval
	}
	return keysRecheckInterval
}

func (p *process) loadKeys() ([]*bls.SecretKey, error) {
	if _, err := os.Stat(p.Home.ValidatorDir()); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	password, err := p.Home.Password()
	if err != nil {
		return nil, err
	}
	p.keyring.reader.Progress = func(done, total int) {
		if done == 1 || done%keysPerProgressLine == 0 || done == total {
			p.Logger.Info("opening keystores that have a salt each; `validator export` and `import` give them one, which is far quicker",
				"done", done, "of", total)
		}
	}
	return p.keyring.reader.Load(p.Home.ValidatorDir(), password, p.Home.SparePasswords()...)
}

func byPublicKey(secrets []*bls.SecretKey) map[bls.PublicKey]*bls.SecretKey {
	keys := make(map[bls.PublicKey]*bls.SecretKey, len(secrets))
	for _, secret := range secrets {
		keys[secret.PublicKey()] = secret
	}
	return keys
}
