package payroll

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gofrs/flock"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	partName     = "signed-%06d.json"
	verdictsName = "verdicts.jsonl"
	// stageLeftOut is that of a line which gives a transfer's leftOutAt.
	stageLeftOut rest.Stage = "left_out"
)

// signed is a transfer of a payroll, and what is proved of it.
type signed struct {
	ledger.Transfer
	verdict
	// leftOutAt is a height up to which no block holds it. That is a verdict only once the chain has been exported there.
	leftOutAt uint64
}

// verdict has no status until one is final.
type verdict struct {
	Hash   wire.Hash  `json:"id"`
	Status rest.Stage `json:"status"`
	Reason string     `json:"reason,omitempty"`
	Height uint64     `json:"height,omitempty"`
}

// A record is the folder that has all that was ever signed for one payroll:
//
//	signed-000001.json   a batch of transfers, which is synced before any is sent
//	verdicts.jsonl       a line for each that is proved final; one that is lost is only proved again
//	again-NAME           says that this payroll may repeat the rows of that one
//	lock                 held by the run that is under way
type record struct {
	dir     string
	chainID wire.Hash
	lock    *flock.Flock
	file    *os.File
	// isPartial says that only some of its transfers were read.
	isPartial bool

	mu       sync.Mutex // Guards all below.
	verdicts *bufio.Writer
	parts    int
	all      []*signed // In the order in which they were signed.
	byID     map[wire.Hash]*signed
}

func openRecord(dir string, chainID wire.Hash) (*record, error) {
	r := &record{dir: dir, chainID: chainID, byID: map[wire.Hash]*signed{}}
	path := filepath.Join(dir, verdictsName)
	if err := home.CreateFile(path, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) { // It syncs the new folders.
		return nil, err
	}
	var err error
	if r.lock, err = takeLock(filepath.Join(dir, "lock"), "this payroll"); err != nil {
		return nil, err
	}
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0); err != nil {
		return nil, errors.Join(err, r.lock.Unlock())
	}
	r.verdicts = bufio.NewWriter(r.file)
	if err := cmp.Or(r.loadParts(), r.loadVerdicts(), r.verdicts.WriteByte('\n')); err != nil { // That ends a torn line.
		return nil, errors.Join(fmt.Errorf("%s is damaged; restore it, since its transfers may have been paid: %w", dir, err), r.close())
	}
	return r, nil
}

func takeLock(path, what string) (*flock.Flock, error) {
	lock := flock.New(path)
	if free, err := lock.TryLock(); !free {
		return nil, cmp.Or(err, fmt.Errorf("another run is paying %s; wait for it to end", what))
	}
	return lock, nil
}

// readRecord returns a record's transfers, if it is that payer's. The caller holds the payer's lock.
func readRecord(dir string, chainID wire.Hash, payer ledger.Address) ([]*signed, error) {
	r := &record{dir: dir, chainID: chainID, byID: map[wire.Hash]*signed{}}
	parts, err := r.countParts()
	if parts == 0 {
		return nil, err
	}
	last, err := r.readPart(parts)
	if err != nil || !slices.ContainsFunc(last, func(t ledger.Transfer) bool { return t.Payer == payer }) {
		return nil, err
	}
	err = cmp.Or(r.loadParts(), r.loadVerdicts())
	return r.all, err
}

func (r *record) countParts() (int, error) {
	names, err := fs.Glob(os.DirFS(r.dir), "signed-*.json")
	return len(names), err
}

func (r *record) readPart(number int) (batch []ledger.Transfer, _ error) {
	text, err := os.ReadFile(r.partPath(number))
	if err == nil {
		err = json.Unmarshal(text, &batch)
	}
	return batch, err
}

func (r *record) loadParts() error {
	parts, err := r.countParts()
	for ; err == nil && r.parts < parts; r.parts++ {
		var batch []ledger.Transfer
		batch, err = r.readPart(r.parts + 1)
		r.add(batch)
	}
	return err
}

func (r *record) loadVerdicts() error {
	text, err := os.ReadFile(filepath.Join(r.dir, verdictsName))
	for line := range bytes.Lines(text) {
		var v verdict
		switch {
		case json.Unmarshal(line, &v) != nil || !slices.Contains([]rest.Stage{rest.Finalized, rest.Rejected, stageLeftOut}, v.Status): // A kill tore it.
		case r.byID[v.Hash] == nil && r.isPartial:
		case r.byID[v.Hash] == nil:
			return fmt.Errorf("it lacks transfer %s", v.Hash)
		case v.Status == stageLeftOut:
			r.byID[v.Hash].leftOutAt = v.Height
		default:
			r.byID[v.Hash].verdict = v
		}
	}
	if slices.ContainsFunc(r.all, func(s *signed) bool { return s.Status == "" && !s.Verify(s.Hash) }) {
		return ledger.ErrBadSignature
	}
	return err
}

func (r *record) partPath(number int) string {
	return filepath.Join(r.dir, fmt.Sprintf(partName, number))
}

func (r *record) add(batch []ledger.Transfer) {
	for _, transfer := range batch {
		if id := transfer.ID(r.chainID); r.byID[id] == nil { // A transfer pays one row, however often it was signed.
			r.byID[id] = &signed{Transfer: transfer, verdict: verdict{Hash: id}}
			r.all = append(r.all, r.byID[id])
		}
	}
}

// save ignores the part's name, which goes by the places of rows, and so would not outlast an edit.
func (r *record) save(_ string, batch []ledger.Transfer) ([]ledger.Transfer, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text, err := json.Marshal(batch)
	if err = cmp.Or(err, r.sync()); err != nil { // A rejection must be kept before what replaces it is.
		return nil, err
	} else if err := home.CreateFile(r.partPath(r.parts+1), text, 0o600); err != nil {
		return nil, err
	}
	r.parts++
	r.add(batch)
	return batch, nil
}

// note keeps a status that is final. A failure to write is reported by the next save, or by close.
func (r *record) note(status rest.TransferStatus) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := verdict{status.ID, status.Status, status.Reason, cmp.Or(status.Block, new(rest.BlockRef)).Height}
	r.byID[v.Hash].verdict = v
	_ = json.NewEncoder(r.verdicts).Encode(v)
}

func (r *record) noteLeftOut(id wire.Hash, height uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byID[id].leftOutAt = height
	_ = json.NewEncoder(r.verdicts).Encode(verdict{Hash: id, Status: stageLeftOut, Height: height})
}

func (r *record) sync() error { return cmp.Or(r.verdicts.Flush(), r.file.Sync()) }

func (r *record) close() error { return errors.Join(r.sync(), r.file.Close(), r.lock.Unlock()) }
