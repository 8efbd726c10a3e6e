package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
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
	oldNodes []string
	signOnly bool
	timeout  time.Duration
	until    string
	memo     string
	when     string // The text of --start or --deadline.

	// unreferenced is the request, with the amount to be paid, if it has no reference to name it.
	unreferenced *client.Order
	// requestIsOld says that the request names a predecessor, and so is only to be looked up.
	requestIsOld bool

	// Any of these makes it a bundle. Its first step is a payment unless step has a kind.
	step        ledger.Step
	splits      []string
	sponsorFile string
	under       grantFlag
	// replaces says that step opens a grant in the place of the one that it is under.
	replaces bool
	// due is the date of a bill under a grant, and subscribes the consent to a request's grant.
	due        time.Time
	subscribes bool
	// acceptsTerms is the consent to a request's splits or hold, and knownUnpaid the payer's word that nobody has paid it.
	acceptsTerms, knownUnpaid bool

	// isForStake says that it is a deposit or an exit.
	isForStake bool
	// madeUpName is the flag that a repeat must add, if the command had no name.
	madeUpName string

	// resumed says that an earlier run signed the transfer, and hasInstalments that an earlier release signed more for its name.
	resumed, hasInstalments bool
	// unlocked is the key, once it has been read.
	unlocked client.Key
	// signedNow is the transfer that this run signed last, and found is what the nodes last showed of the payment's names.
	signedNow wire.Hash
	found     findings
	// network is nil until it is known. If a trusted node has given it, it has only the predecessors.
	network *network.File
	// nodes is nil with --sign-only.
	nodes *client.Client
}

func payCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N",
		Short: "Sign a transfer once, and send it until its outcome is proved",
		Long: "Sign a transfer once, and send it until some node proves its outcome.\n\n" +
			"Exit code 0 means finalized, 20 rejected, and 3 that the outcome is not known yet. Before the handoff\n" +
			"nothing is final, so it stops with 3 once a block includes the transfer.\n\n" +
			"Every payment has a name: its --reference, its --request or its --save file. One name is one payment, so if\n" +
			"the command is killed or exits with 3, run it again. A payee and reference is paid once from any machine.\n" +
			"At a terminal a name is made up if you give none.",
		Args: cobra.NoArgs,
	}
	connect := p.sendingFlags(cmd)
	p.payeeFlags(cmd)
	p.splitFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&p.request, "request", "", "a request or its link, in place of --to and --memo, and of --amount and --reference unless it leaves those to you")
	// This keeps the key off the network. It is off because nothing is paid until the file is sent. Turn it on where the key
	// is on a machine with no connection. Nothing was measured, and it has no journal entry.
	flags.BoolVar(&p.signOnly, "sign-only", false, "sign and save with no node at hand; send the file later with --save")
	flags.StringVar(&p.until, "until", string(rest.Finalized),
		"finalized; or included, with --trust-node, to exit 0 on the nodes' word for a block that may be undone")
	flags.Func("start", "sign a transfer that can apply only in the hour after this `time`, local date, or span from now", func(text string) (err error) {
		p.order.Start, err = parseStart(text, time.Local)
		p.order.Lifetime, p.when = 0, text
		return err
	})
	flags.Func("due", "with --under, pay only in the grant's period that has this `time` or local date, so that a late bill uses no later limit", func(text string) (err error) {
		p.due, err = parseStart(text, time.Local)
		return err
	})
	flags.BoolVar(&p.subscribes, "subscribe", false, "agree to the subscription that a request asks for")
	flags.BoolVar(&p.acceptsTerms, "accept", false, "agree to the splits or the hold that a request asks for")
	// This lets an old or undated request be paid where no node goes back far enough. It is off because the request may have
	// been paid. Turn it on for one that you know to be open (journal/a-request-paid-twice.md).
	flags.BoolVar(&p.knownUnpaid, "unpaid", false, "you are sure that nobody has paid the request, so pay it even if the nodes cannot show that")
	cmd.MarkFlagsMutuallyExclusive("start", "lifetime")
	cmd.MarkFlagsOneRequired("key", "save")
	for _, flag := range []string{"to", "memo"} {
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
	p.under.add(cmd)
	flags.StringVar(&p.memo, "memo", "", "up to 160 bytes of text, or 146 beside a reference, which everyone can read")
	flags.DurationVar(&p.order.Lifetime, "lifetime", client.DefaultLifetime, "how long until the transfer expires")
	flags.StringVar(&p.saveFile, "save", "", "keep the signed transfer in this file; if it exists, send that one")
	paymentsFlag(cmd, &p.payments)
	oldNodesFlag(cmd, &p.oldNodes)
	flags.DurationVar(&p.timeout, "timeout", time.Minute, "how long to wait for the outcome")
	return provingFlags(cmd)
}

func (p *payment) payeeFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Var(textFlag{&p.order.Payee, "address"}, "to", "the payee")
	flags.StringVar(&p.amount, "amount", "",
		`how much to pay: a whole amount, or with the network's unit, as in "12.50 LAR"`)
	flags.Func("reference", "a UUID, or 16 bytes in `hex`, that names this payment", p.order.SetReference)
}

func (p *payment) send(cmd *cobra.Command, connect connector) error {
	p.order.Memo = []byte(p.memo)
	if cmd.Flags().Changed("fee-limit") && p.order.FeeMax == 0 { // In an order, zero stands for the default.
		return errors.New("--fee-limit is 0, and every transfer has a fee")
	} else if cmd.Flags().Changed("fee") && p.order.Fee == 0 {
		return errors.New("--fee is 0, and every transfer has a fee; raise it, or leave it out")
	}
	if p.signOnly {
		return p.signOffline(cmd)
	} else if err := p.requireName(cmd); err != nil {
		return err
	}
	nodes, err := connect()
	if err != nil {
		return err
	}
	defer func() { preferenceOf(cmd).note(nodes.Preferred()) }()
	p.nodes, p.network = nodes, nodes.Network()
	p.dateSpan(cmd.Context())
	err = p.run(cmd, nodes)
	if coded, _ := errors.AsType[exitError](err); err != nil && p.madeUpName != "" && (coded.code == exitNotKnown || cmd.Context().Err() != nil) {
		return exitError{exitNotKnown, fmt.Errorf("%w\nAny repeat must add %s, or it is a second payment", err, p.madeUpName)}
	}
	return err
}

func (p *payment) readFlags(cmd *cobra.Command) error {
	described := cmd.Flags().Changed("to")
	if !described && p.request == "" && p.saveFile != "" { // Variables that serve other commands have no part in sending a file.
		for name, value := range map[string]*string{"key": &p.keyFile, "sponsor": &p.sponsorFile, "under": &p.under.path} {
			if *value == os.Getenv(environmentName(name)) {
				*value = ""
			}
		}
	}
	if (p.keyFile != "") != (described || p.request != "") || p.keyFile == "" && (len(p.splits) > 0 || p.sponsorFile != "" || p.under.path != "") {
		return errors.New("a new payment needs --key, and either --to and --amount or --request; " +
			"--save alone sends a saved one")
	}
	if p.until != string(rest.Finalized) && p.until != string(rest.Included) {
		return fmt.Errorf("--until is %q; give finalized or included", p.until)
	} else if trusts, _ := cmd.Flags().GetBool("trust-node"); p.until == string(rest.Included) && !trusts {
		return errors.New("--until included needs --trust-node, since nothing proves that a block holds a transfer until it is final; name only nodes that you run")
	}
	if !p.due.IsZero() && p.under.path == "" {
		return errors.New("--due goes with --under")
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
	if err := p.learnChain(cmd.Context()); err != nil {
		return err
	}
	enough := enoughNever
	if p.until == string(rest.Included) {
		enough = enoughAlways
	}
	transfer, err := p.transfer(cmd, nodes.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		return nodes.Sign(cmd.Context(), key, order)
	})
	if err != nil {
		return err
	}
	if paid, err := p.askBeforeSending(cmd, &transfer, enough); err != nil {
		return err
	} else if paid != nil {
		return p.showPaidInstead(cmd, &transfer, paid)
	}
	paidBefore := p.resumed && p.payments.wasShown(transfer.ID(nodes.ChainID()), shownPaid)
	status, err := awaitOutcome(cmd.Context(), nodes, transfer, p.timeout, enough)
	if errors.Is(err, ledger.ErrBadSignature) { // It was not sent.
		if isOld, err := p.showIfPredecessors(cmd, nodes.ChainID(), transfer); isOld || err != nil {
			return err
		}
	}
	if errors.Is(err, client.ErrUnknown) && len(client.Awaited(&transfer)) > 0 {
		return p.showAwaited(cmd, status.ID, &transfer)
	}
	if unnoted := p.payments.note(status); unnoted != nil { // It only warns, since the exit code must tell of the payment.
		logger(cmd).Warn("the outcome could not be noted, so a repeat will ask the nodes for it", "why", unnoted)
	} else if p.resumed && p.saveFile == "" && len(client.Awaited(&transfer)) == 0 && !p.hasInstalments && status.Reason == rest.ReasonExpired { // This run has not had its own try.
		p.resumed = false
		return p.run(cmd, nodes)
	}
	if status.Status == rest.Rejected {
		if paid, err := p.askAfterDecline(cmd.Context(), &transfer, status); err != nil {
			return err
		} else if paid != nil {
			return p.showPaidInstead(cmd, &transfer, paid)
		} else if done, err := p.showIfDone(cmd, nodes); done || err != nil {
			return err
		}
	}
	if paidBefore = paidBefore && status.Status == rest.Finalized; paidBefore {
		logger(cmd).Warn("this was paid before, so nothing more is paid")
	}
	err = showOutcome(cmd, transfer, outcome{status, paidBefore}, err, enough)
	if expires := p.order.Expires; status.Reason == rest.ReasonExpired && !expires.IsZero() {
		err = fmt.Errorf("%w\nThe request is good only until %s; after that, ask the payee for another", err, expires.Format(time.RFC3339))
	} else if status.Status == rest.Rejected && p.hasInstalments {
		err = fmt.Errorf("%w\nThat was one of several instalments under this name, so give its replacement a name of its own", err)
	}
	return err
}

// learnChain waits for a trusted node to say which chain this is. Until then no request can be read, and no name looked up.
func (p *payment) learnChain(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	for p.nodes.ChainID().IsZero() {
		if _, err := p.nodes.Status(ctx); err != nil && (p.request != "" || !exists(p.saveFile) || !await.Sleep(ctx, openingPoll)) {
			return unsettled(err)
		}
	}
	return nil
}

// showIfDone reports whether another run's transfer has done what the ledger does only once, and then says so.
func (p *payment) showIfDone(cmd *cobra.Command, nodes *client.Client) (bool, error) {
	if p.step.Kind == ledger.StepCount {
		return p.showIfCounted(cmd, nodes)
	} else if p.step.Kind.NamesGrant() && !p.replaces {
		return p.showIfGrantIsDone(cmd, nodes)
	}
	return false, nil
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
	p.network = file
	state := "signed earlier, and may have been sent"
	transfer, err := p.transfer(cmd, file.ChainID(), func(key client.Key, order client.Order) (ledger.Transfer, error) {
		state = "signed, and not sent"
		return client.SignOffline(cmd.Context(), file, key, order)
	})
	if err != nil {
		return err
	}
	if isOld, err := p.showIfPredecessors(cmd, file.ChainID(), transfer); isOld || err != nil {
		return err
	}
	id := transfer.ID(file.ChainID())
	return show(cmd, map[string]any{"id": id, "status": "signed", "final": false}, "%s: %s", state, id)
}

func (p *payment) signNew(cmd *cobra.Command, in intent, sign orderSigner) (ledger.Transfer, error) {
	if p.requestIsOld {
		return ledger.Transfer{}, errOldRequest
	} else if paid, err := p.askBeforeSigning(cmd.Context(), in); err != nil || paid != nil {
		return *cmp.Or(paid, new(ledger.Transfer)), err
	}
	// Nodes may lack the history to prove an old expiry. A recent one is left to them, since our clock may be fast.
	if age := time.Since(in.Expires); !in.Expires.IsZero() && age > time.Hour && !p.nodeIsBefore(cmd.Context(), in.Expires.Add(time.Hour)) {
		return ledger.Transfer{}, exitError{exitRejected, fmt.Errorf("the request expired %v ago, by this machine's clock; ask the payee for another", age.Round(time.Minute))}
	}
	if dir, err := p.payments.orDefault(); err == nil && !p.isOnceByLedger() {
		predecessors, err := p.predecessors(cmd.Context())
		if err := cmp.Or(err, dir.refuseOpenNameless(in, predecessors)); err != nil {
			return ledger.Transfer{}, err
		}
	}
	transfer, err := p.signAll(cmd, in, sign)
	if err != nil {
		return transfer, unsignedError{err}
	}
	return transfer, nil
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
	asked, err := p.parseRequest(cmd.Context(), chainID)
	switch {
	case err != nil:
		return err
	case asked.Reference != ledger.Reference{} && asked.Reference != cmp.Or(p.order.Reference, asked.Reference):
		return errors.New("the request has its own reference, so leave out --reference; if more is due, ask the payee for another")
	case asked.AnyAmount && p.amount == "":
		return errors.New("the request leaves the amount to you, so give --amount")
	case !asked.AnyAmount && p.amount != "":
		return fmt.Errorf("the request is for %s, so leave out --amount", describeCost(asked))
	case !p.isForStake && (asked.Payee == ledger.StakingAccount || (&ledger.Transfer{Payer: asked.Payee, Payee: asked.Payee, Memo: asked.Memo}).IsExitOrStay()):
		return errors.New("nothing was sent, since this is no invoice: it would stake your money, or retire or keep a validator. " +
			"If your own provider has sent it, give it to `larchmont validator pay`")
	case asked.Grant != nil && !p.subscribes:
		return fmt.Errorf("nothing was sent, since the request is for %s now and a subscription: %s. To agree, add --subscribe", describeCost(asked), describeGrant(asked.Grant))
	case len(asked.Splits) > 0 && !p.acceptsTerms:
		return fmt.Errorf("nothing was sent, since the request is for %s. To agree, add --accept", describeCost(asked))
	case !asked.HoldUntil.IsZero() && !p.acceptsTerms:
		return fmt.Errorf("nothing was sent, since the request is to hold %s until %s, and its payee can take any of it until then. To agree, add --accept",
			describeCost(asked), asked.HoldUntil.Format(time.RFC3339))
	case asked.Label != "":
		logger(cmd).Info("the request names its payee", "label", asked.Label, "payee", asked.Payee.String())
	}
	p.order.Payee, p.order.Memo, p.order.Expires, p.order.Grant = asked.Payee, asked.Memo, asked.Expires, asked.Grant
	p.order.HoldUntil, p.order.Splits = asked.HoldUntil, asked.Splits
	p.order.Reference = cmp.Or(asked.Reference, p.order.Reference)
	p.order.Amount = cmp.Or(asked.Amount, p.order.Amount)
	if p.order.Reference == (ledger.Reference{}) {
		asked.Amount, asked.AnyAmount = p.order.Amount, false
		p.unreferenced = &asked
	}
	return nil
}

// describeCost says all that a request takes at once.
func describeCost(asked client.Order) string {
	parts := []string{asked.Amount.String()}
	if asked.AnyAmount {
		parts[0] = "the amount that you give"
	}
	for _, split := range asked.Splits {
		parts = append(parts, fmt.Sprintf("%s to %s", split.Amount, split.Payee))
	}
	return strings.Join(parts, " plus ")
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
	if len(client.Awaited(&transfer)) > 0 { // Its approvers may have sent a copy.
		send = nodes.Outcome
	} else if enough == enoughAlways || nodes.BeforeHandoff(ctx) {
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
		} else if status.Reason == rest.ReasonBundleDeclined && transfer.UsesGrants() {
			err = fmt.Errorf("money was lacking, or a grant did not allow it: `grant show` says whether one is open, and what is left of its limit; %w", err)
		} else if status.Reason == rest.ReasonBundleDeclined {
			err = fmt.Errorf("a payer lacked the money, or a hold had ended or was on the wrong side of its deadline; %w", err)
		} else if status.Reason == rest.ReasonExpired && time.Now().UnixMilli() < int64(transfer.ExpiresAtMs) {
			err = fmt.Errorf("this machine's clock is behind the network's, so set it right; %w", err)
		}
		err = exitError{exitRejected, err}
		return errors.Join(show(cmd, status, "rejected (%s): %s", status.Reason, status.ID), err)
	case status.Status == rest.Included && status.WouldDecline:
		shown := show(cmd, status, "declined, not final, in %s: %s", describe(status.Block), status.ID)
		if transfer.Payee == ledger.StakingAccount {
			return errors.Join(shown, exitError{exitNotKnown, fmt.Errorf("%w\nEither %s.\n"+
				"You may deposit again, by `validator deposit --again` or under another name: should both apply, the second for a key is refunded after the handoff", err, whyDepositsAreDeclined)})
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
		fmt.Errorf("%w\nDo not pay in any other way. Repeat this command, or put this in a file and run %s\n%s",
			why, payments(dir).sendCommand("FILE"), signed)}
}

func describe(block *rest.BlockRef) string {
	if block == nil {
		return "none"
	}
	return fmt.Sprintf("block %d (%s)", block.Height, block.Hash.Short())
}
