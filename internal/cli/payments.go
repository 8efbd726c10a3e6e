package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// payments is the folder in which the commands keep what they have signed, and what became of each:
//
//	SERIES/000000001.json   the transfers that were signed for one name on one chain, in order; never replaced
//	shown/ID.paid           the finalized block that applied it
//	shown/ID.rejected       an empty file, as are the other kinds of [shown]
//	shown/ID.request        the request for which it was signed
//	shown/MARK.claim        the transfer for which that mark was made
//	payrolls/CHAIN/NAME/    the record of each payroll
//	names.lock              held while a transfer is added to either
type payments string

// transferBytesMax is enough for any signed transfer in JSON.
const transferBytesMax = 64 << 10

const seriesFileName = "%09d.json"

var errNotSaved = errors.New("nothing was sent, since it could not be saved (see --payments and --save)")

// shown is an outcome that a run has learned.
type shown string

const (
	shownPaid     shown = "paid"
	shownRejected shown = "rejected"
	shownIncluded shown = "included" // It is no verdict.
	shownRequest  shown = "request"  // Nor is this.
)

// shownLeftOut names the export, since another network may begin from a later one.
func shownLeftOut(old network.Predecessor) shown {
	return shown(fmt.Sprint("left-out-at-", old.Block.Height))
}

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

// wasShown reports whether any of these outcomes is noted.
func (dir payments) wasShown(id wire.Hash, outcomes ...shown) bool {
	dir, err := dir.orDefault()
	return err == nil && slices.ContainsFunc(outcomes, func(outcome shown) bool { return exists(dir.markFile(id, outcome)) })
}

func (dir payments) mark(id wire.Hash, outcome shown, details []byte) error {
	dir, err := dir.orDefault()
	if err != nil {
		return err
	}
	return home.WriteFile(dir.markFile(id, outcome), details, 0o600)
}

// note keeps what a status says, if it says anything.
func (dir payments) note(status rest.TransferStatus) error {
	switch status.Status {
	case rest.Finalized:
		block, err := json.Marshal(status.Block)
		return cmp.Or(err, dir.mark(status.ID, shownPaid, block))
	case rest.Rejected:
		return dir.mark(status.ID, shownRejected, nil)
	case rest.Included:
		return dir.mark(status.ID, shownIncluded, nil)
	default:
		return nil
	}
}

// notePayroll copies a payroll's note that it has paid, for a command that goes on with that transfer.
func (dir payments) notePayroll(s savedTransfer) error {
	if s.paidAt == 0 || dir.wasShown(s.id, shownPaid) {
		return nil
	}
	return unsettled(dir.note(rest.TransferStatus{ID: s.id, Status: rest.Finalized, Block: &rest.BlockRef{View: rest.ViewFinalized, Height: s.paidAt}}))
}

// paidIn returns nil unless the block that applied a transfer is noted.
func (dir payments) paidIn(id wire.Hash) (block *rest.BlockRef) {
	dir, err := dir.orDefault()
	if err != nil || readJSON(dir.markFile(id, shownPaid), &block) != nil {
		return nil
	}
	return block
}

// intent is a payment as the command line asks for it.
type intent struct {
	client.Order
	chainID wire.Hash
	payer   ledger.Address
	// request is set for a request with no reference.
	request *client.Order
}

func (in intent) endsHold() bool { return len(in.Steps) > 0 && in.Steps[0].Kind.EndsHold() }

// series names what is paid for: a hold's end, the first payee's reference, or without one the request, or else all the terms.
// Earlier releases' payments are filed under it, so it must never change.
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

// undated leaves out the deadlines of new holds. One that is given as a span differs in each run of the same command,
// as may the period of a grant.
func undated(steps []ledger.Step) []ledger.Step {
	steps = slices.Clone(steps)
	for i := range steps {
		if steps[i].Period = 0; steps[i].Kind == ledger.StepHold {
			steps[i].DeadlineMs = 0
		}
	}
	return steps
}

type savedTransfer struct {
	ledger.Transfer
	id     wire.Hash
	number int
	path   string
	// A payroll's has its name in place of a number and a path, and the height at which it paid, if that is known.
	payroll string
	paidAt  uint64
}

func (dir payments) hasPaid(s savedTransfer) bool {
	return s.paidAt > 0 || dir.wasShown(s.id, shownPaid)
}

func (dir payments) howToSettle(s savedTransfer) string {
	if s.payroll != "" {
		return "see it through by running the payroll " + s.payroll
	}
	return "see it through with " + dir.sendCommand(s.path)
}

// readSeries returns a folder's transfers, oldest first.
func readSeries(folder string, chainID wire.Hash) (all []savedTransfer, _ error) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, unread(err)
	}
	for _, entry := range entries {
		s := savedTransfer{path: filepath.Join(folder, entry.Name())}
		if _, err := fmt.Sscanf(entry.Name(), seriesFileName, &s.number); err != nil {
			continue // A draft, or an earlier release's lock.
		} else if s.Transfer, err = readTransfer(s.path); err != nil {
			return nil, unread(err)
		} else if s.id = s.ID(chainID); !isSignedFor(chainID, &s.Transfer) {
			return nil, damaged(s.path, ledger.ErrBadSignature)
		}
		all = append(all, s)
	}
	return all, nil
}

func nextInSeries(folder string, all []savedTransfer) string {
	number := 1
	if len(all) > 0 {
		number += all[len(all)-1].number
	}
	return filepath.Join(folder, fmt.Sprintf(seriesFileName, number))
}

// standing returns those of a name's transfers that have paid, or still may. The one for a repeat to go on with is first.
func (dir payments) standing(all []savedTransfer, saveFile string) []savedTransfer {
	left := slices.DeleteFunc(slices.Clone(all), func(s savedTransfer) bool { return dir.wasShown(s.id, shownRejected) || dir.wasReplaced(s.id, all) })
	slices.Reverse(left)
	slices.SortStableFunc(left, func(a, b savedTransfer) int {
		return dir.claimOnRepeat(b.id, saveFile) - dir.claimOnRepeat(a.id, saveFile)
	})
	return left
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

// signOnce returns the transfer in a file. If there is none, it signs one and saves it there.
func signOnce(path string, sign func() (ledger.Transfer, error)) (ledger.Transfer, error) {
	transfer, err := readTransfer(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return transfer, unread(err)
	}
	if transfer, err = sign(); err != nil {
		return transfer, err
	}
	if err = saveTransfer(path, transfer); errors.Is(err, fs.ErrExist) {
		transfer, err = readTransfer(path) // Another run saved first. Ours was never sent, so there is still one payment.
		return transfer, unread(err)
	}
	return transfer, err
}

// saveTransfer never replaces a file.
func saveTransfer(path string, transfer ledger.Transfer) error {
	text, err := json.Marshal(transfer)
	if err = cmp.Or(err, home.CreateFile(path, append(text, '\n'), 0o600)); err != nil {
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return nil
}

// damaged has advice of its own, since no repeat can get past such a file.
func damaged(path string, why error) error {
	return exitError{exitNotKnown, fmt.Errorf("%s is damaged, and the transfer that it held may have been paid: %w\n"+
		"Put back a copy of the file, if you have one. If not, wait until that transfer has expired, which is at most an hour after it was signed "+
		"or after its --start, and look for it with `larchmont statement`. Only if it is not there, delete the file and pay again", path, why)}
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
		return transfer, damaged(path, problem)
	}
	return transfer, nil
}

func (dir payments) noteRequest(id wire.Hash, request string) error {
	if request == "" {
		return nil
	}
	return dir.mark(id, shownRequest, []byte(request))
}

// requestOf returns the request for which this folder signed a transfer, if any.
func (dir payments) requestOf(id wire.Hash) string {
	dir, _ = dir.orDefault() // With no folder there is no note to read.
	request, _ := os.ReadFile(dir.markFile(id, shownRequest))
	return string(request)
}
