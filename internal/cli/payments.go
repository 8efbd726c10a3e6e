package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// payments is the folder in which `pay` keeps what it has signed, and what it has said of each:
//
//	SERIES/000000001.json   the transfers that were signed for one thing, in order
//	SERIES/000000001.lock   held by the run that is signing or sending that transfer of a reference
//	SERIES/2/lock           with no reference, a series has a numbered lane for each payment that was open at once
//	owners/ID               the --save file for which a reference's transfer was signed; empty if there was none
//	beside/ID.OTHER         an empty file: ID is an instalment on top of OTHER, and does not replace it
//	replaces/ID             the expired transfer of a reference in whose place ID was signed
//	shown/ID.paid           an empty file, made once that outcome has been printed
//	payrolls/CHAIN/NAME/    the record of each payroll
//
// Files are only ever created: of two runs that sign a reference's next transfer, one saves it and both send that.
type payments string

// transferBytesMax is enough for any signed transfer in JSON.
const transferBytesMax = 64 << 10

// signingPoll is how often a run looks whether another has saved the transfer that it is signing.
const signingPoll = 20 * time.Millisecond

var errNotSaved = errors.New("nothing was sent, since it could not be saved (see --payments and --save)")

// shown is an outcome that the user has been told.
type shown string

const (
	shownPaid     shown = "paid" // With exit code 0.
	shownRejected shown = "rejected"
	// shownUnsettled is the last word of a run that cannot wait for finality: one before the handoff, or with --sign-only.
	shownUnsettled shown = "unsettled"
	// shownOvertaken is for an unsettled transfer with no reference, once a later equal payment has been shown as paid.
	// The same command could then be a repeat of the first, or follow the second.
	shownOvertaken shown = "overtaken"
)

func paymentsFlag(cmd *cobra.Command, dir *payments) {
	cmd.Flags().StringVar((*string)(dir), "payments", "", "the folder that keeps your payments (default: one in your configuration folder)")
}

func (dir payments) orDefault() (payments, error) {
	if dir != "" {
		return dir, nil
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("there is nowhere to save the payment (%w); name a folder with --payments", err)
	}
	return payments(filepath.Join(config, "larchmont", "payments")), nil
}

func (dir payments) markFile(id wire.Hash, outcome shown) string {
	return filepath.Join(string(dir), "shown", fmt.Sprintf("%s.%s", id, outcome))
}

func (dir payments) wasShown(id wire.Hash, outcome shown) bool {
	return exists(dir.markFile(id, outcome))
}

// knows reports whether any outcome has been shown for a transfer.
func (dir payments) knows(id wire.Hash) bool {
	dir, _ = dir.orDefault()
	return dir.wasShown(id, shownPaid) || dir.wasShown(id, shownRejected) || dir.wasShown(id, shownUnsettled)
}

// mark does nothing if there is no folder, since no transfer there can be waiting for it.
func (dir payments) mark(id wire.Hash, outcome shown) error {
	dir, _ = dir.orDefault()
	if _, err := os.Stat(string(dir)); errors.Is(err, fs.ErrNotExist) || dir.wasShown(id, outcome) {
		return nil
	}
	return home.WriteFile(dir.markFile(id, outcome), nil, 0o600)
}

func (dir payments) ownerFile(id wire.Hash) string {
	return filepath.Join(string(dir), "owners", id.String())
}

// adopt notes whose a transfer is that has just been signed. It reports false if an earlier run signed the very same.
func (dir payments) adopt(id wire.Hash, in intent) (isNew bool, _ error) {
	if known := dir.knows(id); known || !in.once {
		return !known, nil
	}
	err := home.CreateFile(dir.ownerFile(id), []byte(in.owner), 0o600)
	if err == nil && (in.again || !in.replaces.IsZero()) {
		err = dir.noteBeside(id, in)
	}
	if err == nil && !in.replaces.IsZero() {
		err = home.WriteFile(dir.replacesFile(id), []byte(in.replaces.String()), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return false, fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return err == nil, nil
}

func (dir payments) replacesFile(id wire.Hash) string {
	return filepath.Join(string(dir), "replaces", id.String())
}

// predecessor returns the expired transfer that another replaces, or zero.
func (dir payments) predecessor(id wire.Hash) (expired wire.Hash, _ error) {
	text, err := os.ReadFile(dir.replacesFile(id))
	if errors.Is(err, fs.ErrNotExist) {
		return expired, nil
	} else if err == nil && expired.UnmarshalText(text) != nil {
		err = fmt.Errorf("%s is damaged", dir.replacesFile(id))
	}
	return expired, err
}

// unsettledEquals returns the unsettled transfers in the lanes of a payment with no reference.
func (dir payments) unsettledEquals(in intent) (ids []wire.Hash) {
	for number := 1; ; number++ {
		lane := filepath.Join(string(dir), in.series(), strconv.Itoa(number))
		if !exists(lane) {
			return ids
		}
		path, _ := dir.fileIn(lane, intent{Order: in.Order, chainID: in.chainID}) // A run that meets a damaged lane refuses.
		if transfer, err := readTransfer(path); err == nil && dir.wasShown(transfer.ID(in.chainID), shownUnsettled) {
			ids = append(ids, transfer.ID(in.chainID))
		}
	}
}

func (dir payments) besideFile(id, other wire.Hash) string {
	return filepath.Join(string(dir), "beside", fmt.Sprintf("%s.%s", id, other))
}

// noteBeside notes which open transfers an instalment is paid on top of. That --again made it is not enough, since a
// user who has been shown a rejection may give that flag to make up for it. A file's own transfer is never replaced.
//
// A replacement stands beside the same instalments as the transfer that it replaces.
func (dir payments) noteBeside(id wire.Hash, in intent) error {
	series := filepath.Join(string(dir), in.series())
	names, _ := fs.Glob(os.DirFS(series), "[0-9]*.json") // The pattern is well formed.
	for _, name := range names {
		transfer, err := readTransfer(filepath.Join(series, name))
		if err != nil {
			return err
		}
		other := transfer.ID(in.chainID)
		if !in.replaces.IsZero() && !dir.isBeside(other, in) {
			continue
		}
		hasFile, err := dir.isAnothers(other, intent{})
		if err == nil && !hasFile && !dir.wasShown(other, shownPaid) && !dir.wasShown(other, shownRejected) {
			err = home.WriteFile(dir.besideFile(id, other), nil, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isBeside reports whether a transfer is another instalment than the expired one that this run replaces.
func (dir payments) isBeside(id wire.Hash, in intent) bool {
	return exists(dir.besideFile(id, in.replaces)) || exists(dir.besideFile(in.replaces, id))
}

// isAnothers reports whether a transfer was signed by a command with another --save file than this one's, if any.
func (dir payments) isAnothers(id wire.Hash, in intent) (bool, error) {
	owner, err := os.ReadFile(dir.ownerFile(id))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // To resume it cannot pay twice.
	}
	return string(owner) != in.owner, err
}

// intent is a payment as the command line asks for it.
type intent struct {
	client.Order
	chainID wire.Hash
	payer   ledger.Address
	once    bool // It has a reference, or is a request.
	again   bool
	owner   string // The absolute path of --save, if that is given.
	// request is set for a request with no reference.
	request *client.Order
	// replaces is a transfer that expired. Those that were signed before it are other instalments.
	replaces wire.Hash
	// passedOver are saved transfers that cannot pay their fees, and cannot apply as well as this one.
	passedOver []wire.Hash
	// underWay are the files of transfers that other runs are sending.
	underWay []string
}

func (in intent) endsHold() bool { return len(in.Steps) > 0 && in.Steps[0].Kind.EndsHold() }

// series names what is paid for: a hold's end, the first payee's reference, or without one the request, or else all the terms.
func (in intent) series() string {
	terms := ledger.Transfer{Payer: in.payer, Payee: in.Payee, Reference: in.Reference}
	switch {
	case in.request != nil:
		return wire.Sum("larchmont/request/v1", in.payer[:], []byte(in.request.Request(in.chainID))).String()
	case in.endsHold():
		terms.Memo = in.Steps[0].Hold[:]
	case len(in.Steps) > 0 && in.Reference != ledger.Reference{}:
		terms.Payee = in.Steps[0].To
	case len(in.Steps) > 0:
		terms.Memo, terms.Bundle = in.Memo, &ledger.Bundle{Steps: undated(in.Steps)}
	case in.Reference == ledger.Reference{}:
		terms.Amount, terms.Memo = in.Amount, in.Memo
	}
	return terms.ID(in.chainID).String()
}

// describes is [client.Order.Describes] but for a new hold's deadline.
func (in intent) describes(t *ledger.Transfer) bool {
	saved := *t
	if in.Steps = undated(in.Steps); t.Bundle != nil {
		saved.Bundle = &ledger.Bundle{Steps: undated(t.Steps())}
	}
	return in.Describes(&saved)
}

// undated leaves out the deadlines of new holds. One that is given as a span differs in each run of the same command.
func undated(steps []ledger.Step) []ledger.Step {
	steps = slices.Clone(steps)
	for i := range steps {
		if steps[i].Kind == ledger.StepHold {
			steps[i].DeadlineMs = 0
		}
	}
	return steps
}

// claim returns the file of the transfer that stands for an intent. It does not exist yet if one must be signed.
//
// A run that is still alive may be making another payment, and one that has died left this one. So each run holds a
// lock until it ends, unless its --save file tells it from the others.
func (dir payments) claim(ctx context.Context, in intent) (path string, _ *flock.Flock, err error) {
	series := filepath.Join(string(dir), in.series())
	switch {
	case !in.once:
		return dir.claimLane(series, in)
	case in.owner == "":
		return dir.claimInstalment(ctx, series, in)
	}
	path, err = dir.fileIn(series, in)
	return path, nil, err
}

// claimLane takes a lane whose transfer has no outcome, or else one whose transfer is unsettled, or else the first that is free.
func (dir payments) claimLane(series string, in intent) (path string, held *flock.Flock, _ error) {
	for number := 1; ; number++ {
		lane := filepath.Join(series, strconv.Itoa(number))
		if held != nil && (dir.lacksOutcome(path, in) || !exists(lane)) {
			return path, held, nil
		}
		lock, err := tryLock(filepath.Join(lane, "lock"))
		if err != nil {
			return "", held, err
		} else if lock == nil {
			continue
		}
		next, err := dir.fileIn(lane, in)
		if held == nil && next != "" || exists(next) {
			path, held, lock = next, lock, held
		}
		if unlock(lock); err != nil {
			return "", held, err
		}
	}
}

// claimInstalment leaves their transfers to the runs that are alive. Without --again it joins one, unless another was left.
func (dir payments) claimInstalment(ctx context.Context, series string, in intent) (string, *flock.Flock, error) {
	for {
		path, err := dir.fileIn(series, in)
		if slices.Contains(in.underWay, path) {
			return path, nil, nil // Another run has replaced the same transfer.
		} else if len(in.underWay) > 0 && !in.again && !dir.lacksOutcome(path, in) {
			if still, _ := dir.fileIn(series, in); still != path {
				continue // Its outcome was shown only just now.
			}
			return in.underWay[0], nil, nil
		} else if err != nil {
			return "", nil, err
		}
		lock, err := tryLock(strings.TrimSuffix(path, "json") + "lock")
		switch {
		case err != nil:
			return "", nil, err
		case lock != nil: // Its run may have shown an outcome, and ended, since we looked.
			if still, err := dir.fileIn(series, in); err != nil || still == path {
				return path, lock, err
			}
			unlock(lock)
		case exists(path):
			if still, _ := dir.fileIn(series, in); still == path { // It may have been saved only just now.
				in.underWay = append(in.underWay, path)
			}
		case !await.Sleep(ctx, signingPoll): // To pass it would leave a gap, in which one reference could be signed twice.
			return "", nil, ctx.Err()
		}
	}
}

// tryLock returns nil if another run has the lock.
func tryLock(path string) (*flock.Flock, error) {
	lock, unmade := flock.New(path), error(nil)
	if !exists(path) {
		unmade = home.CreateFile(path, nil, 0o600) // It syncs the new folders. Another run may be first.
	}
	if free, err := lock.TryLock(); err != nil {
		return nil, unread(fmt.Errorf("%w: %w", errNotSaved, cmp.Or(unmade, err)))
	} else if !free {
		return nil, nil
	}
	return lock, nil
}

// lacksOutcome reports whether a file holds a transfer of which nothing has been shown.
func (dir payments) lacksOutcome(path string, in intent) bool {
	transfer, err := readTransfer(path)
	return err == nil && !dir.knows(transfer.ID(in.chainID))
}

// sendCommand is the command that sends a saved transfer, and notes its outcome in this folder.
func (dir payments) sendCommand(file string) string {
	if usual, _ := payments("").orDefault(); dir == "" || dir == usual {
		return fmt.Sprintf("`larchmont pay --save %s`", file)
	}
	path, _ := filepath.Abs(string(dir))
	return fmt.Sprintf("`larchmont pay --save %s --payments '%s'`", file, strings.ReplaceAll(cmp.Or(path, string(dir)), "'", `'\''`))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func unlock(lane *flock.Flock) {
	if lane != nil {
		_ = lane.Unlock()
	}
}

// fileIn returns no path if a new transfer would bury a lane's unsettled one, which no repeat could then reach.
func (dir payments) fileIn(folder string, in intent) (string, error) {
	const name = "%09d.json"
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", unread(err)
	}
	last, standing, nearest, other := 0, "", 0, error(nil)
	replaced := map[wire.Hash]bool{}
	for _, entry := range slices.Backward(entries) {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), name, &number); err != nil {
			continue // A draft, a lane or a lock.
		} else if last = max(last, number); number < last && !in.once {
			break // Those before are other payments.
		}
		path := filepath.Join(folder, entry.Name())
		transfer, err := readTransfer(path)
		id := transfer.ID(in.chainID)
		if err != nil || !transfer.Verify(id) {
			return "", unread(errors.Join(fmt.Errorf("%s cannot be read, and may have been paid; see `larchmont find %s` before you delete it", path, in.payer), err))
		}
		anothers, err := dir.isAnothers(id, in)
		predecessor, damage := dir.predecessor(id)
		if replaced[predecessor] = true; err != nil || damage != nil {
			return "", unread(cmp.Or(err, damage))
		} else if id == in.replaces && !anothers {
			break
		}
		paid := dir.wasShown(id, shownPaid)
		switch {
		case replaced[id] || dir.wasShown(id, shownRejected) || paid && !in.once || slices.Contains(in.passedOver, id):
		case predecessor == in.replaces && !predecessor.IsZero():
			return path, nil
		case id == in.replaces || dir.isBeside(id, in) || slices.Contains(in.underWay, path):
		case !in.describes(&transfer) && transfer.Bundle != nil:
			other = fmt.Errorf("%s was signed for this reference, so nothing was sent; %s settles that one",
				describeMoves(0, transfer.Payer, transfer.Payee, transfer.Steps()), dir.sendCommand(path))
		case !in.describes(&transfer):
			other = fmt.Errorf("another payment, of %s, was signed for this reference, so nothing was sent; "+
				"%s settles that one, and --again makes this one as well", transfer.Amount, dir.sendCommand(path))
		case !anothers && !paid && !dir.wasShown(id, shownUnsettled):
			return path, nil // Even with --again, or a run with that flag could not be repeated.
		case in.endsHold():
			return path, nil // Any before it were passed over.
		case nearness(anothers, paid) > nearest:
			standing, nearest = path, nearness(anothers, paid)
		}
	}
	if !in.once && standing != "" && (in.again || !in.replaces.IsZero()) {
		return "", nil
	} else if !in.again && standing != "" {
		return standing, nil
	} else if !in.again && other != nil {
		return "", other
	}
	return filepath.Join(folder, fmt.Sprintf(name, last+1)), nil
}

// nearness ranks the transfers that a repeat could stand by. Another file's may have been signed to be sent later.
func nearness(anothers, paid bool) int {
	switch {
	case !anothers:
		return 3
	case paid:
		return 2
	}
	return 1
}

// signOnce returns the transfer in a file. If there is none, it signs one and saves it there.
func signOnce(path string, sign func() (ledger.Transfer, error)) (ledger.Transfer, error) {
	transfer, err := readTransfer(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return transfer, unread(err)
	}
	if transfer, err = sign(); err != nil {
		return transfer, err
	}
	var text bytes.Buffer
	if err := json.NewEncoder(&text).Encode(transfer); err != nil {
		return transfer, err
	}
	if err = home.CreateFile(path, text.Bytes(), 0o600); errors.Is(err, fs.ErrExist) {
		transfer, err = readTransfer(path) // Another run saved first. Ours was never sent, so there is still one payment.
		return transfer, unread(err)
	} else if err != nil {
		return transfer, fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return transfer, nil
}

// readTransfer reads a signed transfer, which an editor or a shell may have saved with a byte-order mark.
func readTransfer(path string) (ledger.Transfer, error) {
	file, err := os.Open(path)
	if err != nil {
		return ledger.Transfer{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(textfile.NewReader(io.LimitReader(file, transferBytesMax)))
	if err != nil {
		return ledger.Transfer{}, err
	}
	transfer, problem := rest.DecodeTransfer(text)
	if problem != nil {
		return transfer, fmt.Errorf("%s: %w", path, problem)
	}
	return transfer, nil
}
