package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A Move is one export or import of validator keys.
type Move struct {
	Home home.Home
	// File holds the keys between the two homes, under Password.
	File, Password string
	Cost           keystore.Cost
	// Progress is that of [keystore.Reader], for the import of a folder.
	Progress func(done, total int)
}

// parcel is the content of a [Move.File].
type parcel struct {
	ChainID   wire.Hash         `json:"chain_id"`
	Keystores []keystore.Sealed `json:"keystores"`
	// Records has one for each keystore, or none if there is no beacon chain yet or the export broke off. A key that had none has nil.
	Records []*signing.Record `json:"signing_records"`
	// RecordsSum shows damage to the records, as each keystore's checksum does for its key. Earlier releases wrote none.
	RecordsSum wire.Hash `json:"signing_records_sum,omitzero"`
	// FeeAccounts has those of the keys that have their own.
	FeeAccounts home.FeeAccounts `json:"fee_accounts,omitempty"`
}

func (p parcel) sumRecords() wire.Hash {
	encoded, _ := json.Marshal(p.Records) // If this fails, so does the writing of the parcel.
	return wire.Sum("larchmont/exported-records/v1", encoded)
}

// feeAccountsOf leaves out other keys, so that one customer's file cannot redirect another's fees.
func (p parcel) feeAccountsOf(keys []bls.PublicKey) home.FeeAccounts {
	accounts := maps.Clone(p.FeeAccounts)
	maps.DeleteFunc(accounts, func(key bls.PublicKey, _ home.FeeAccount) bool { return !slices.Contains(keys, key) })
	return accounts
}

// Export takes keys out of the home, or all if none is chosen. It returns once the node signs with them no more.
// If it fails, it leaves them in the home.
func (m Move) Export(ctx context.Context, chosen []bls.PublicKey) (keys []bls.PublicKey, err error) {
	file, err := home.ReadNetwork(m.Home.NetworkFile())
	if err != nil {
		return nil, err
	}
	secrets, keys, err := m.load(chosen)
	if err != nil {
		return nil, err
	}
	p := parcel{ChainID: file.ChainID()}
	if p.FeeAccounts, err = m.Home.ReadFeeAccounts(); err != nil {
		return nil, err
	}
	p.FeeAccounts = p.feeAccountsOf(keys)
	if p.Keystores, err = keystore.Seal(secrets, m.Password, m.Cost); err != nil {
		return nil, err
	}
	// Opening and sealing take seconds, and this is the last moment at which stopping changes nothing.
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("no key was taken out: %w", err)
	}
	// The file is written before the keys are removed, so that no crash can lose them. It is written
	// again afterwards, with their records, which only then have all that they signed.
	if err := m.write(p, home.CreateFile); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists, and may hold other keys; choose another name", m.File)
	} else if err != nil {
		return nil, err
	}
	unrecorded := signing.Unrecorded(m.Home, keys)
	err = keystore.Remove(m.Home.ValidatorDir(), keys)
	if err == nil && file.Beacon() != nil {
		err = awaitDropped(ctx, m.Home, keys)
	}
	if err == nil && file.Beacon() != nil {
		p.Records, err = signing.Of(m.Home, beacon.NewID(p.ChainID, file.Beacon()), keys, unrecorded)
	}
	if err == nil {
		err = m.write(p, home.WriteFile)
	}
	if err != nil {
		if undoErr := m.undoExport(secrets, keys, unrecorded); undoErr != nil {
			return nil, fmt.Errorf("the keys are in %s, but this node may still be signing with them; "+
				"stop it before you import them: %w", m.File, errors.Join(err, undoErr))
		}
		return nil, fmt.Errorf("nothing was exported, and the keys are back in the home; stop the node, and export again: %w", err)
	}
	_ = signing.End(m.Home, keys) // A failure matters only if a key is copied back by hand.
	if len(p.FeeAccounts) > 0 {   // A failure matters only if a key comes back with none.
		_ = m.Home.ChangeFeeAccounts(func(accounts home.FeeAccounts) {
			for key := range p.FeeAccounts {
				delete(accounts, key)
			}
		})
	}
	return keys, nil
}

// undoExport puts keys back, since a file without their records could end no stall. They have been nowhere else, so the
// home's record covers those that it did.
func (m Move) undoExport(secrets []*bls.SecretKey, keys, unrecorded []bls.PublicKey) error {
	password, err := m.Home.Password()
	if err == nil {
		err = keystore.Save(m.Home.ValidatorDir(), secrets, password, m.Cost)
	}
	recorded := bls.Without(keys, unrecorded)
	if err == nil && len(recorded) > 0 {
		err = signing.Begin(m.Home, recorded)
	}
	if err != nil {
		return err
	}
	return os.Remove(m.File)
}

func (m Move) load(chosen []bls.PublicKey) (secrets []*bls.SecretKey, keys []bls.PublicKey, _ error) {
	password, err := m.Home.Password()
	if err != nil {
		return nil, nil, err
	}
	all, unopened := new(keystore.Reader).Load(m.Home.ValidatorDir(), password, m.Home.SparePasswords()...)
	if unopened != nil && len(chosen) == 0 {
		return nil, nil, fmt.Errorf("a key might be left behind, so restore this file or move it away, "+
			"or name the others with --validator: %w", unopened)
	}
	for _, secret := range all {
		if key := secret.PublicKey(); len(chosen) == 0 || slices.Contains(chosen, key) {
			secrets, keys = append(secrets, secret), append(keys, key)
		}
	}
	for _, key := range chosen {
		if !slices.Contains(keys, key) {
			return nil, nil, cmp.Or(unopened, fmt.Errorf("%s does not hold validator %s", m.Home, key))
		}
	}
	if len(keys) == 0 {
		return nil, nil, fmt.Errorf("%s has no validator keys", m.Home)
	}
	return secrets, keys, nil
}

func (m Move) write(p parcel, publish func(string, []byte, fs.FileMode) error) error {
	p.RecordsSum = p.sumRecords()
	encoded, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return publish(m.File, encoded, 0o600)
}

// awaitDropped returns nil once the consensus process is not running, or runs without these keys.
func awaitDropped(ctx context.Context, dir home.Home, keys []bls.PublicKey) (err error) {
	poll(ctx, nodePatience, func() bool {
		for _, key := range keys {
			validator := admin.Validator{Key: key}
			if err = askConsensus(ctx, dir, &validator, onlyHosted); err == nil && validator.Hosted {
				err = errors.New("it has not dropped them yet")
				return false
			} else if err != nil {
				break
			}
		}
		if err != nil {
			if release, lockErr := dir.Lock(home.ConsensusPart); lockErr == nil {
				release()
				err = nil
			}
		}
		return err == nil
	})
	return err
}

// Import puts the file's keys in the home, under the home's own password.
func (m Move) Import() (keys []bls.PublicKey, err error) {
	file, err := home.ReadNetwork(m.Home.NetworkFile())
	if err != nil {
		return nil, err
	}
	secrets, p, err := m.read(file.ChainID())
	if err != nil {
		return nil, err
	}
	password, err := PasswordForNewKeys(m.Home)
	for i, secret := range secrets {
		if keys = append(keys, secret.PublicKey()); err == nil && len(p.Records) > 0 && p.Records[i] != nil {
			err = p.Records[i].Save(m.Home, keys[i])
		}
	}
	if err == nil && len(p.FeeAccounts) > 0 {
		err = m.Home.ChangeFeeAccounts(func(accounts home.FeeAccounts) { maps.Copy(accounts, p.feeAccountsOf(keys)) })
	}
	if err == nil {
		arriving := slices.DeleteFunc(slices.Clone(keys), func(key bls.PublicKey) bool {
			_, absent := os.Stat(keystore.Path(m.Home.ValidatorDir(), key))
			return absent == nil
		})
		// A key that was taken out by hand has left its mark.
		err = errors.Join(signing.End(m.Home, arriving), signing.BeginProbation(m.Home, arriving))
	}
	if err != nil {
		return nil, err
	}
	if err := keystore.Save(m.Home.ValidatorDir(), secrets, password, m.Cost); err != nil {
		return nil, err
	}
	return keys, m.checkOpen(keys, password)
}

// AwaitVoting gives a running node the time to take up imported keys, and reports whether it votes with them all. Until
// then they would sit out a stall, so the next export could halt the chain.
//
// It does not wait for a signer, for a key that has no seat, or in a long stall, which the next import may be needed to end.
// Nor does it for a node of the first release, which does not note that it has begun to vote.
func AwaitVoting(ctx context.Context, dir home.Home, keys []bls.PublicKey) (voting bool) {
	const patience, stalledAfter = time.Minute, 30 * time.Second
	const unsaid = math.MaxUint64 // Only the first release's answers have no forfeit.
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil || file.Beacon() == nil {
		return false
	}
	slots := beacon.Clock{GenesisMs: file.Beacon().TimeMs, SlotMs: file.Beacon().SlotMs}
	age := func(slot beacon.Slot) time.Duration { return time.Since(time.UnixMilli(int64(slots.StartMs(slot)))) }
	if age(0) < 0 {
		return false
	}
	poll(ctx, patience, func() bool {
		allSeated := true
		for _, key := range keys {
			v, one := admin.Validator{Key: key, Forfeit: unsaid}, []bls.PublicKey{key}
			switch err := askConsensus(ctx, dir, &v, ""); {
			case err != nil:
				return !errors.Is(err, errStarting)
			case v.Stage != registry.Active.String() || v.Slashed:
				allSeated = false
			case v.Forfeit == unsaid || age(v.FinalizedSlot) > stalledAfter:
				return true
			case !v.Hosted || len(signing.OnProbation(dir, one)) > 0 || len(signing.Unrecorded(dir, one)) > 0:
				return false
			}
		}
		voting = allSeated
		return true
	})
	return voting
}

// read takes an export, a plain EIP-2335 keystore, or a folder of those. Only an export has records.
func (m Move) read(chainID wire.Hash) (secrets []*bls.SecretKey, _ *parcel, err error) {
	if info, statErr := os.Stat(m.File); statErr == nil && info.IsDir() {
		reader := keystore.Reader{Progress: m.Progress}
		if secrets, err = reader.Load(m.File, m.Password); err == nil && len(secrets) == 0 {
			err = fmt.Errorf("the folder %s has no keystore, which is a file whose name ends in .json", m.File)
		}
		return secrets, new(parcel), err
	}
	encoded, err := textfile.Read(m.File)
	if err != nil {
		return nil, nil, err
	}
	var p struct {
		parcel
		keystore.Sealed
	}
	err = json.Unmarshal(encoded, &p)
	if p.Version != 0 {
		p.parcel = parcel{ChainID: chainID, Keystores: []keystore.Sealed{p.Sealed}}
	}
	if err != nil || len(p.Keystores) == 0 || len(p.Records) != 0 && len(p.Records) != len(p.Keystores) {
		return nil, nil, fmt.Errorf("%s is no EIP-2335 keystore, and was not made by `larchmont validator export`, or is damaged", m.File)
	}
	if p.RecordsSum != (wire.Hash{}) && p.RecordsSum != p.sumRecords() {
		return nil, nil, fmt.Errorf("the signing records in %s are damaged; copy the export again. If no sound copy is left, "+
			"delete its signing_records and signing_records_sum, and the keys come with no record", m.File)
	}
	if p.ChainID != chainID {
		return nil, nil, fmt.Errorf("those keys are from chain %s, and this node follows %s", p.ChainID.Short(), chainID.Short())
	}
	if secrets, err = keystore.Open(p.Keystores, m.Password); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", m.File, err)
	}
	return secrets, &p.parcel, nil
}

// PasswordForNewKeys is the home's, unless a key that is there has another. One that was added under it
// would be lost when the other was put back.
func PasswordForNewKeys(dir home.Home) (string, error) {
	password, err := dir.Password()
	if err != nil {
		return "", err
	}
	if _, err := new(keystore.Reader).Load(dir.ValidatorDir(), password); errors.Is(err, keystore.ErrWrongPassword) {
		return "", fmt.Errorf("%s does not open all of the home's keys, so none was added; restore it from a backup, "+
			"or put the new keys in another home. You can also export the keys and import them again, or move away those that do not open, "+
			"but finality stalls if a third of the stake is away at once. So move well under that at a time, "+
			"and go on only once `larchmont status` passes, and counts those keys as voting: %w", dir.PasswordFile(), err)
	}
	return password, nil
}

// checkOpen is needed because a file that was there already is left as it is, and may be damaged or under
// another password.
func (m Move) checkOpen(keys []bls.PublicKey, password string) error {
	secrets, err := new(keystore.Reader).Load(m.Home.ValidatorDir(), password, m.Home.SparePasswords()...)
	opened := map[bls.PublicKey]bool{}
	for _, secret := range secrets {
		opened[secret.PublicKey()] = true
	}
	for _, key := range keys {
		if !opened[key] {
			return errors.Join(fmt.Errorf("the home has a file for validator %s that it cannot open; "+
				"keep %s, move that file away, and import again", key, m.File), err)
		}
	}
	return nil
}
