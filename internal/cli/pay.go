package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type payment struct {
	order    client.Order
	amount   string
	request  string
	keyFile  string
	saveFile string
	payments payments
	again    bool
	signOnly bool
	timeout  time.Duration
	until    string
	memo     string
	when     string // The text of --start or --deadline.

	// unreferenced is the request, with the amount to be paid, if it has no reference to name it.
	unreferenced *client.Order

	// Any of these makes it a bundle. Its first step is a payment unless step has a kind.
	step        ledger.Step
	splits      []string
	sponsorFile string

	// These say that the transfer was found among the payments, and that an earlier run exited 0 for it.
	resumed, paidBefore bool
	lane                *flock.Flock
	// expired is an earlier run's transfer, which this one has found expired and replaces.
	expired wire.Hash
	// expiredLocks keep other repeats from a reference's expired transfers, so that each takes an instalment of its own.
	expiredLocks []*flock.Flock
	// overtakes are the unsettled transfers with no reference that --again has passed, in this run or the one that it repeats.
	overtakes []wire.Hash
	// nodes is nil with --sign-only.
	nodes *client.Client
}

func payCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N",
		Short: "Sign a transfer once, and send it until its outcome is proved",
		Long: "Sign a transfer once, and send it until some node proves its outcome.\n\n" +
			"Exit code 0 means finalized, 2 rejected, and 3 that the outcome is not known yet. Before the handoff\n" +
			"nothing is final, so it stops with 3 once a block includes the transfer.\n\n" +
			"The transfer is saved before it is sent. If the command is killed or exits with 3, run it again: it sends\n" +
			"the same one. A reference or a request is paid only once, unless you give --again. Any other payment is\n" +
			"made anew if an equal one is still running, or has shown that it was paid.",
		Args: cobra.NoArgs,
	}
	connect := p.sendingFlags(cmd)
	p.payeeFlags(cmd)
	p.splitFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&p.request, "request", "", "a larchmont: URI, in place of --to, --reference and --memo, and of --amount unless it asks for any")
	// This keeps the key off the network. It is off because nothing is paid until the file is sent. Turn it on where the key
	// is on a machine with no connection. Nothing was measured, and it has no journal entry.
	flags.BoolVar(&p.signOnly, "sign-only", false, "sign and save with no node at hand; send the file later with --save")
	flags.StringVar(&p.until, "until", string(rest.Finalized),
		"finalized; or included, to exit 0 on the nodes' word for a block that may be undone")
	flags.Func("start", "sign a transfer that can apply only in the hour after this `time`, local date, or span from now", func(text string) (err error) {
		p.order.Start, err = parseStart(text, time.Local)
		p.order.Lifetime, p.when = 0, text
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("start", "lifetime")
	cmd.MarkFlagsOneRequired("key", "save")
	for _, flag := range []string{"to", "reference", "memo"} {
		cmd.MarkFlagsMutuallyExclusive("request", flag)
	}

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := p.readFlags(cmd); err != nil {
			return err
		}
		return p.send(cmd, connect)
	}
	return cmd
}

// sendingFlags are those of every command that signs, saves and settles as pay does.
func (p *payment) sendingFlags(cmd *cobra.Command) connector {
	flags := cmd.Flags()
	flags.StringVar(&p.keyFile, "key", "", "the payer's key file")
	passwordFlag(cmd)
	flags.Var(textFlag{&p.order.Fee, "amount"}, "fee", "the fee (default: the lowest that a node suggests)")
	// No one node can then hold the fee down. It is off because a liar can then cost the whole limit. Turn it on for a
	// payment that cannot wait. The time that it saves was not measured (journal/fees.md).
	flags.BoolVar(&p.order.Urgent, "urgent", false, "pay the highest fee that a node suggests, within the limit")
	flags.Var(textFlag{&p.order.FeeMax, "amount"}, "fee-limit",
		"the most that the fee may be (default: 100 times the network's least)")
	flags.StringVar(&p.sponsorFile, "sponsor", "", "the key file of another account, which pays the fee")
	flags.StringVar(&p.memo, "memo", "", "up to 160 bytes of text, which everyone can read")
	flags.DurationVar(&p.order.Lifetime, "lifetime", client.DefaultLifetime, "how long until the transfer expires")
	flags.StringVar(&p.saveFile, "save", "", "keep the signed transfer in this file; if it exists, send that one")
	paymentsFlag(cmd, &p.payments)
	flags.DurationVar(&p.timeout, "timeout", time.Minute, "how long to wait for the outcome")
	return provingFlags(cmd)
}

func (p *payment) payeeFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(textFlag{&p.order.Payee, "address"}, "to", "the payee")
	flags.StringVar(&p.amount, "amount", "",
		`how much to pay: a whole amount, or with the network's unit, as in "12.50 LAR"`)
	flags.Func("reference", "a UUID, or 16 bytes in `hex` (default: random)", p.order.SetReference)
	// It is off because a repeat is nearly always a retry. Turn it on for an instalment (journal/paying-once.md).
	flags.BoolVar(&p.again, "again", false, "pay once more, though this reference or request has been paid")
}

func (p *payment) send(cmd *cobra.Command, connect connector) error {
	defer p.release()
	p.order.Memo = []byte(p.memo)
	if cmd.Flags().Changed("fee-limit") && p.order.FeeMax == 0 { // In an order, zero stands for the default.
		return errors.New("--fee-limit is 0, and every transfer has a fee")
	} else if cmd.Flags().Changed("fee") && p.order.Fee == 0 {
		return errors.New("--fee is 0, and every transfer has a fee; raise it, or leave it out")
	}
	if p.signOnly {
		return p.signOffline(cmd)
	}
	nodes, err := connect()
	if err != nil {
		return err
	}
	p.nodes = nodes
	p.dateSpan(cmd.Context())
	return p.run(cmd, nodes)
}

func (p *payment) release() {
	unlock(p.lane)
	for _, lock := range p.expiredLocks {
		unlock(lock)
	}
}

func (p *payment) readFlags(cmd *cobra.Command) error {
	described := cmd.Flags().Changed("to")
	if (p.keyFile != "") != (described || p.request != "") || p.keyFile == "" && (len(p.splits) > 0 || p.sponsorFile != "") {
		return errors.New("a new payment needs --key, and either --to and --amount or --request; " +
			"--save alone sends a saved one")
	}
	if p.until != string(rest.Finalized) && p.until != string(rest.Included) {
		return fmt.Errorf("--until is %q; give finalized or included", p.until)
	}
	if p.request == "" && described != (p.amount != "") {
		return errors.New("--to and --amount go together")
	}
	_, err := currencyOf(cmd)
	if p.amount != "" {
		p.order.Amount, err = parseAmount(cmd, "amount", p.amount)
	}
	return err
}

// parseAmount reads a flag's amount, which may have the network's unit.
func parseAmount(cmd *cobra.Command, flag, text string) (ledger.Amount, error) {
	currency, err := currencyOf(cmd)
	if err != nil {
		return 0, err
	}
	amount, err := currency.Parse(text)
	if err != nil {
		return 0, fmt.Errorf("--%s: %w", flag, err)
	}
	return amount, nil
}

func (p *payment) run(cmd *cobra.Command, nodes *client.Client) error {
	if _, err := os.Stat(p.saveFile); err != nil && p.keyFile != "" && nodes.ChainID().IsZero() {
		// Until a trusted node says which chain this is, what an earlier run saved cannot be found.
		if _, err := nodes.Status(cmd.Context()); err != nil {
			return unfinished(err)
		}
	}
	p.nodes = nodes
	enough := enoughNever
	if p.until == string(rest.Included) {
		enough = enoughAlways
	}
	left := p.timeout
	transfer, err := p.transfer(cmd, nodes.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		return signWithin(cmd.Context(), nodes, key, order, &left)
	})
	if err != nil {
		return err
	}
	if !p.expired.IsZero() { // Until now it had to stay open, or a repeat would take an earlier instalment for this one.
		if err := p.payments.mark(p.expired, shownRejected); err != nil {
			return unsettled(err)
		}
	}
	status, err := awaitOutcome(cmd.Context(), nodes, transfer, max(left, min(p.timeout, stepTimeMin)), enough)
	if p.resumed && p.saveFile == "" && status.Reason == rest.ReasonExpired { // This run has not had its own try.
		p.expired = status.ID
		return p.run(cmd, nodes)
	}
	if p.step.Kind == ledger.StepCount && status.Status == rest.Rejected { // Another run's may have come first.
		p.mark(cmd, status.ID, shownRejected)
		if counted, err := p.showIfCounted(cmd, nodes); counted || err != nil {
			return err
		}
	}
	timedOut, refusals := err != nil && !status.WouldDecline, err
	err = showOutcome(cmd, transfer, outcome{status, p.paidBefore && status.Status == rest.Finalized}, err, enough)
	if p.paidBefore && err == nil { // The earlier run may have been content with a block that was then undone.
		logger(cmd).Warn("this was paid before, so nothing more is paid" + adviceOnAgain(cmd, "; to pay it once more, give --again"))
	}
	switch {
	case err == nil:
		for _, id := range p.overtakes {
			p.mark(cmd, id, shownOvertaken)
		}
		p.mark(cmd, status.ID, shownPaid)
	case status.Status == rest.Rejected:
		p.mark(cmd, status.ID, shownRejected)
		if expires := p.order.Expires; status.Reason == rest.ReasonExpired && !expires.IsZero() {
			err = fmt.Errorf("%w\nThe request is good only until %s; after that, ask the payee for another", err, expires.Format(time.RFC3339))
		}
	case status.Status == rest.Included && !timedOut:
		p.mark(cmd, status.ID, shownUnsettled)
	case expiredBeforeHandoff(cmd.Context(), nodes, transfer, refusals):
		if p.again { // The node may be lying or behind, so a repeat of this very command must not sign anew.
			logger(cmd).Warn("the transfer is past its expiry, but a block may have it; if none has, run this once with no --again, and then with it")
		} else {
			p.mark(cmd, status.ID, shownUnsettled)
		}
	}
	return err
}

// stepTimeMin lets signing, and then sending, get past a stuck node.
const stepTimeMin = 5 * time.Second

// signWithin spends the time that is left on an order that may end at a fixed time, since that waits for a node's answer.
func signWithin(ctx context.Context, nodes *client.Client, key client.Key, order client.Order, left *time.Duration) (ledger.Transfer, error) {
	if order.Reference == (ledger.Reference{}) || order.Start.IsZero() && order.Expires.IsZero() {
		return nodes.Sign(ctx, key, order)
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(*left, stepTimeMin))
	defer cancel()
	transfer, err := nodes.Sign(ctx, key, order)
	if *left -= time.Since(began); ctx.Err() != nil {
		return ledger.Transfer{}, advising(cmp.Or(err, ctx.Err()), "Run the same command again, with a longer --timeout if the nodes are slow")
	}
	return transfer, err
}

// expiredBeforeHandoff reports whether a transfer is over, though nothing can prove that until the handoff.
func expiredBeforeHandoff(ctx context.Context, nodes *client.Client, transfer ledger.Transfer, refusals error) bool {
	return anyNodeSays(refusals, rest.CodePastExpiry) && time.Now().UnixMilli() > int64(transfer.ExpiresAtMs) &&
		nodes.BeforeHandoff(context.WithoutCancel(ctx))
}

// adviceOnAgain is empty for a command that has no --again.
func adviceOnAgain(cmd *cobra.Command, advice string) string {
	if cmd.Flags().Lookup("again") == nil {
		return ""
	}
	return advice
}

// mark only warns, since the exit code must tell of the payment.
func (p *payment) mark(cmd *cobra.Command, id wire.Hash, outcome shown) {
	if err := p.payments.mark(id, outcome); err != nil {
		logger(cmd).Warn("the outcome could not be noted, so the same command would send this transfer again", "why", err)
	}
}

func (p *payment) signOffline(cmd *cobra.Command) error {
	path, _ := cmd.Flags().GetString("network")
	if path == "" || p.saveFile == "" {
		return errors.New("--sign-only needs --network, which names the chain, and --save")
	}
	file, err := home.ReadNetwork(path)
	if err != nil {
		return err
	}
	state := "signed earlier, and may have been sent"
	transfer, err := p.transfer(cmd, file.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		state = "signed, and not sent"
		return client.SignOffline(cmd.Context(), file, key, order)
	})
	if err != nil {
		return err
	}
	id := transfer.ID(file.ChainID())
	p.mark(cmd, id, shownUnsettled)
	return show(cmd, map[string]any{"id": id, "status": "signed", "final": false}, "%s: %s", state, id)
}

// transfer returns the one to send, which is on disk by then: under --save, among the payments, or both.
func (p *payment) transfer(cmd *cobra.Command, chainID wire.Hash, sign orderSigner) (transfer ledger.Transfer, err error) {
	if err := p.readRequest(cmd, chainID); err != nil {
		return transfer, err
	}
	if p.keyFile == "" {
		return p.saved()
	}
	in := intent{chainID: chainID, again: p.again, once: p.request != "" || p.order.Reference != ledger.Reference{} || p.step.Kind.EndsHold()}
	if in.request, in.replaces = p.unreferenced, p.expired; in.once && p.lane != nil {
		p.expiredLocks, p.lane = append(p.expiredLocks, p.lane), nil
	}
	if in.Order, err = p.bundled(cmd); err != nil {
		return transfer, err
	}
	switch {
	case p.saveFile == "":
		return p.fromPayments(cmd, in, sign)
	case in.once: // A new file must not pay a reference again.
		if in.owner, err = filepath.Abs(p.saveFile); err != nil {
			return transfer, err
		}
		return p.fromFile(in, func() (ledger.Transfer, error) { return p.fromPayments(cmd, in, sign) })
	}
	return p.fromFile(in, func() (ledger.Transfer, error) { return p.signNew(cmd, in, sign) })
}

func (p *payment) saved() (ledger.Transfer, error) {
	transfer, err := readTransfer(p.saveFile)
	return transfer, unread(err)
}

func (p *payment) signNew(cmd *cobra.Command, in intent, sign orderSigner) (ledger.Transfer, error) {
	// Nodes may lack the history to prove an old expiry. A recent one is left to them, since our clock may be fast.
	if age := time.Since(in.Expires); !in.Expires.IsZero() && age > time.Hour && !p.nodeIsBefore(cmd.Context(), in.Expires.Add(time.Hour)) {
		return ledger.Transfer{}, exitError{exitNo, fmt.Errorf("the request expired %v ago, by this machine's clock; ask the payee for another", age.Round(time.Minute))}
	}
	for { // With a fixed expiry, an earlier run may have signed the very same transfer.
		t, err := p.signAll(cmd, in, sign)
		if err != nil {
			return t, unsignedError{err}
		}
		if isNew, err := p.payments.adopt(t.ID(in.chainID), in); err != nil || isNew {
			return t, err
		}
	}
}

// nodeIsBefore reports whether a node's clock has yet to reach a time. That is only its word.
func (p *payment) nodeIsBefore(ctx context.Context, at time.Time) bool {
	if p.nodes == nil {
		return false
	}
	status, err := p.nodes.Status(ctx)
	return err == nil && status.TimeMs != 0 && int64(status.TimeMs) < at.UnixMilli()
}

// now is the time by which a transfer would be signed.
func (p *payment) now(ctx context.Context) time.Time {
	if p.nodes == nil {
		return time.Now()
	}
	return p.nodes.Now(ctx)
}

// dateSpan counts a span of --start or --deadline from the time by which the transfer is signed, since our clock may be slow.
func (p *payment) dateSpan(ctx context.Context) {
	span, err := duration.Parse(p.when)
	if err != nil {
		return // It is a time, or there is none.
	}
	if at := p.now(ctx).Add(span); p.step.Kind == ledger.StepHold {
		p.step.DeadlineMs = uint64(at.UnixMilli())
	} else {
		p.order.Start = at
	}
}

func (p *payment) readRequest(cmd *cobra.Command, chainID wire.Hash) error {
	if p.request == "" {
		return nil
	}
	asked, err := client.ParseRequest(p.request, chainID)
	switch {
	case err != nil:
		return err
	case asked.AnyAmount && p.amount == "":
		return errors.New("the request leaves the amount to you, so give --amount")
	case !asked.AnyAmount && p.amount != "":
		return fmt.Errorf("the request is for %s, so leave out --amount", asked.Amount)
	case asked.Label != "":
		logger(cmd).Info("the request names its payee", "label", asked.Label, "payee", asked.Payee.String())
	}
	p.order.Payee, p.order.Reference, p.order.Memo, p.order.Expires = asked.Payee, asked.Reference, asked.Memo, asked.Expires
	p.order.Amount = cmp.Or(asked.Amount, p.order.Amount)
	if asked.Reference == (ledger.Reference{}) {
		asked.Amount, asked.AnyAmount = p.order.Amount, false
		p.unreferenced = &asked
	}
	return nil
}

func (p *payment) fromPayments(cmd *cobra.Command, in intent, sign orderSigner) (transfer ledger.Transfer, err error) {
	if in.payer, _, err = addressOfKey(p.keyFile); err != nil {
		return transfer, err
	}
	if p.payments, err = p.payments.orDefault(); err != nil {
		return transfer, err
	}
	var path string
	if !in.once && !in.replaces.IsZero() && p.lane != nil { // In its own lane, the replacement ends the expired transfer as it is saved.
		path, err = p.payments.fileIn(filepath.Dir(p.lane.Path()), in)
	} else {
		unlock(p.lane) // Its transfer is not this run's.
		path, p.lane, err = p.payments.claim(cmd.Context(), in)
	}
	if err != nil {
		return transfer, err
	}
	if exists(p.saveFile) { // Another run has filled it meanwhile. If that one has ended, path is for a further instalment.
		return p.saved()
	}
	p.resumed = exists(path)
	if transfer, err = signOnce(path, func() (ledger.Transfer, error) { return p.signNew(cmd, in, sign) }); err != nil {
		return transfer, err
	}
	if anothers, err := p.payments.isAnothers(transfer.ID(in.chainID), in); err != nil {
		return transfer, unread(err)
	} else if anothers && in.again || p.payments.isBeside(transfer.ID(in.chainID), in) || !in.describes(&transfer) {
		return p.fromPayments(cmd, in, sign) // Another payment was saved in that place first.
	}
	if p.payments.wasShown(transfer.ID(in.chainID), shownOvertaken) {
		return transfer, exitError{exitNotKnown, fmt.Errorf("nothing was sent, since this could be a new payment or the repeat of an equal one "+
			"that was never shown to be final; %s settles that one, and --again makes a new one", p.payments.sendCommand(path))}
	} else if !in.once && (in.again || p.resumed && p.payments.lacksOutcome(path, in)) {
		p.overtakes = p.payments.unsettledEquals(in)
	}
	p.paidBefore = p.resumed && p.payments.wasShown(transfer.ID(in.chainID), shownPaid)
	if p.resumed && !p.paidBefore && p.needsAnotherPayer(cmd.Context(), in, transfer) {
		in.passedOver = append(in.passedOver, transfer.ID(in.chainID))
		return p.fromPayments(cmd, in, sign)
	} else if p.resumed && !p.paidBefore {
		logger(cmd).Info("an earlier run signed this payment, so this one goes on with that transfer"+
			adviceOnAgain(cmd, "; for a second payment, give --again afterwards"), "saved", path)
	}
	return transfer, nil
}

// fromFile fails if the file holds another payment than the flags describe.
func (p *payment) fromFile(in intent, sign func() (ledger.Transfer, error)) (ledger.Transfer, error) {
	transfer, err := signOnce(p.saveFile, sign)
	if err != nil && p.resumed {
		return transfer, unfinished(err)
	} else if err != nil {
		return transfer, err
	}
	if !in.describes(&transfer) {
		return transfer, fmt.Errorf("%s holds another payment, of %s; give each payment its own file", p.saveFile,
			describeMoves(transfer.Amount, transfer.Payer, transfer.Payee, transfer.Steps()))
	} else if transfer.Bundle != nil {
		return transfer, nil // Its steps name who pays.
	}
	// The key need not be at hand to send a saved transfer again.
	if payer, _, err := addressOfKey(p.keyFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return transfer, err
	} else if err == nil && payer != transfer.Payer {
		return transfer, fmt.Errorf("%s holds a payment by another payer, %s; give each payment its own file", p.saveFile, transfer.Payer)
	}
	return transfer, nil
}

// inclusion says when a block that is not final is enough for a command to succeed.
type inclusion int

const (
	enoughNever inclusion = iota
	enoughBeforeHandoff
	enoughAlways
)

const whyDepositsAreDeclined = "the payer lacked the money, or the stake queue had no place for that amount " +
	"(before the handoff, a long queue takes only larger deposits)"

func awaitOutcome(
	ctx context.Context, nodes *client.Client, transfer ledger.Transfer, timeout time.Duration, enough inclusion,
) (rest.TransferStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	send := nodes.Settle
	if enough == enoughAlways || nodes.BeforeHandoff(ctx) {
		send = nodes.Include
	}
	return send(ctx, transfer)
}

// outcome is what a command prints of a transfer.
type outcome struct {
	rest.TransferStatus
	PaidBefore bool `json:"paid_before,omitempty"`
}

// showOutcome prints what [awaitOutcome] returned, and gives the exit code.
func showOutcome(cmd *cobra.Command, transfer ledger.Transfer, status outcome, err error, enough inclusion) error {
	switch {
	case canProveNothing(err): // This run sent nothing, but an earlier one may have.
		return notKnown(cmd, err, transfer)
	case err != nil && !errors.Is(err, client.ErrUnknown):
		return err
	case status.Status == rest.Finalized:
		status.Receipt = nil // `larchmont receipt get` prints it.
		return showSent(cmd, status, "finalized in %s: %s", describe(status.Block), status.ID)
	case status.Status == rest.Rejected:
		status.Receipt = nil
		err = errors.New("the transfer will never apply, so it is safe to sign another")
		if status.Reason == rest.ReasonDepositDeclined {
			err = fmt.Errorf("%s; %w", whyDepositsAreDeclined, err)
		} else if status.Reason == rest.ReasonBundleDeclined {
			err = fmt.Errorf("a payer lacked the money, or a hold had ended or was on the wrong side of its deadline; %w", err)
		} else if status.Reason == rest.ReasonExpired && time.Now().UnixMilli() < int64(transfer.ExpiresAtMs) {
			err = fmt.Errorf("this machine's clock is behind the network's, so set it right; %w", err)
		}
		err = exitError{exitNo, err}
		return errors.Join(show(cmd, status, "rejected (%s): %s", status.Reason, status.ID), err)
	case status.Status == rest.Included && status.WouldDecline:
		shown := show(cmd, status, "declined, not final, in %s: %s", describe(status.Block), status.ID)
		if transfer.Payee == ledger.StakingAccount {
			return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%w\nEither %s.\n"+
				"You may deposit with --again: should both apply, the second for a key is refunded after the handoff", err, whyDepositsAreDeclined)})
		}
		return errors.Join(shown, notKnown(cmd, err, transfer))
	case status.Status == rest.Included:
		shown := showSent(cmd, status, "included, not final, in %s: %s", describe(status.Block), status.ID)
		if err == nil && enough != enoughNever {
			return shown
		}
		err = cmp.Or(err, errors.New("nothing is final before the handoff, or on a node that has not upgraded"))
		return errors.Join(shown, notKnown(cmd, err, transfer))
	}
	shown := show(cmd, map[string]any{"id": status.ID, "status": "unknown", "final": false}, "unknown: %s", status.ID)
	return errors.Join(shown, notKnown(cmd, err, transfer))
}

func canProveNothing(err error) bool {
	return errors.Is(err, receipt.ErrStale) || errors.Is(err, receipt.ErrNewerRules)
}

func notKnown(cmd *cobra.Command, why error, transfer ledger.Transfer) error {
	dir, _ := cmd.Flags().GetString("payments") // It is empty for a command that has none.
	signed, _ := json.Marshal(transfer)
	return exitError{exitNotKnown,
		fmt.Errorf("%w\nDo not pay in any other way. Repeat this command with no --again, or put this in a file and run %s\n%s",
			why, payments(dir).sendCommand("FILE"), signed)}
}

func describe(block *rest.BlockRef) string {
	if block == nil {
		return "none"
	}
	return fmt.Sprintf("block %d (%s)", block.Height, block.Hash.Short())
}
