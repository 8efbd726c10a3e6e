package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func receiptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "receipt", Short: "Fetch and check proofs of payment"}
	cmd.AddCommand(receiptGetCommand(), receiptVerifyCommand(), receiptCheckpointCommand())
	return cmd
}

// receiptFlags are those that the receipt commands share.
type receiptFlags struct {
	network, checkpoint string
	urls                []string
}

func addReceiptFlags(cmd *cobra.Command, urls []string, urlsUsage string) *receiptFlags {
	f := new(receiptFlags)
	cmd.Flags().StringVar(&f.network, "network", "", "the network file, from a source that you trust")
	cmd.Flags().StringVar(&f.checkpoint, "checkpoint", "", "where the checkpoint is kept (default: in your configuration folder)")
	cmd.Flags().StringSliceVar(&f.urls, "node", urls, urlsUsage)
	return f
}

func addUntrustedReceiptFlags(cmd *cobra.Command) *receiptFlags {
	return addReceiptFlags(cmd, []string{"http://" + home.DefaultSettings().API.Listen}, "a node's URL; name several to fail over")
}

func (f *receiptFlags) verifier() (*receipt.Verifier, error) {
	file, err := home.ReadNetwork(f.network)
	if err != nil {
		return nil, err
	}
	return openVerifier(file, f.checkpoint)
}

const firstNodesHeadStart = 1500 * time.Millisecond

// firstAnswer asks the first node, and all the others once that has failed or had its head start, so that a frozen one
// holds nothing up. If none succeeds it returns all of their errors.
func firstAnswer[Answer any](
	ctx context.Context, urls []string, ask func(context.Context, client.Node) (*Answer, error),
) (*Answer, error) {
	if len(urls) == 0 {
		return nil, errors.New("name a node with --node")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart, endHeadStart := context.WithTimeout(ctx, firstNodesHeadStart)
	defer endHeadStart()
	var (
		calls sync.WaitGroup
		first atomic.Pointer[Answer]
		errs  = make([]error, len(urls))
	)
	for i, url := range urls {
		calls.Go(func() {
			defer endHeadStart()
			if answer, err := ask(ctx, client.Node{URL: url}); err != nil {
				errs[i] = fmt.Errorf("%s: %w", client.Redact(url), err)
			} else if first.CompareAndSwap(nil, answer) {
				cancel()
			}
		})
		<-headStart.Done()
	}
	calls.Wait()
	if answer := first.Load(); answer != nil {
		return answer, nil
	}
	return nil, errors.Join(errs...)
}

// openVerifier keeps its checkpoint at a path, or in the usual place if that is empty.
func openVerifier(file *network.File, checkpointPath string) (*receipt.Verifier, error) {
	store, err := checkpointStore(file, checkpointPath)
	if err != nil {
		return nil, err
	}
	return receipt.NewVerifier(receipt.Config{Network: file, Store: store, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))})
}

// checkpointStore names the usual file after the beacon chain, so that networks never share one.
func checkpointStore(file *network.File, path string) (client.CheckpointFile, error) {
	if path != "" || file.Beacon() == nil {
		return client.CheckpointFile(path), nil
	}
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("there is nowhere to keep the checkpoint (%w); name a file with --checkpoint", err)
	}
	id := beacon.NewID(file.ChainID(), file.Beacon())
	return client.CheckpointFile(filepath.Join(dir, "larchmont", fmt.Sprintf("checkpoint-%x.json", id[:8]))), nil
}

func receiptGetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "get ID", Short: "Print a transfer's receipt, as JSON", Args: cobra.ExactArgs(1),
		Long: "Print the first receipt that holds up, passing over nodes that give a false one. Without --network the\n" +
			"validators' signatures cannot be checked, so verify the receipt before you rely on it.",
	}
	flags := addUntrustedReceiptFlags(cmd)
	transferFile := cmd.Flags().String("transfer", "", "a file with the signed transfer, which the proof of an expiry needs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := wire.ParseHash(args[0])
		if err != nil {
			return fmt.Errorf("the transfer's id: %w", err)
		}
		var transfer *ledger.Transfer
		if *transferFile != "" {
			if err := readJSON(*transferFile, &transfer); err != nil {
				return err
			}
		}
		var verifier *receipt.Verifier
		if flags.network != "" {
			if verifier, err = flags.verifier(); err != nil {
				return err
			}
		}
		found, err := firstAnswer(cmd.Context(), flags.urls, func(ctx context.Context, node client.Node) (*rest.Receipt, error) {
			given, err := node.Receipt(ctx, id, transfer)
			if err != nil {
				return nil, err
			} else if verifier == nil {
				return &given, receipt.CheckUnsigned(id, &given)
			}
			proved, err := verifier.ProveID(ctx, node, id, &given)
			if err != nil {
				return nil, err
			}
			return &proved.Receipt, nil
		})
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(found)
	}
	return cmd
}

func receiptVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE --network FILE",
		Short: "Check a receipt, trusting no node; exit code 20 if it is false, or proves that the money did not move",
		Long: "Check a receipt against the validators who are in office. They are followed era by era from the saved\n" +
			"checkpoint, or at first from the network file. A node is needed only if others signed the receipt.",
		Args: cobra.ExactArgs(1),
	}
	flags := addUntrustedReceiptFlags(cmd)
	require(cmd, "network")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		proved, err := verifyFile(cmd, flags, args[0])
		if errors.Is(err, receipt.ErrInvalid) {
			// A script that asked for JSON gets its "no" in JSON too.
			shown := show(cmd, map[string]any{"verified": false, "reason": err.Error()}, "not verified")
			return exitError{exitRejected, errors.Join(err, shown)}
		} else if err != nil {
			return err
		}
		t := proved.Transfer
		answer := map[string]any{"verified": true, "id": proved.ID, "outcome": proved.Outcome, "transfer": t, "block": proved.Block}
		err = show(cmd, answer, "verified: %s was %s in finalized %s",
			describeMoves(t.Amount, t.Payer, t.Payee, t.Steps()), proved.Outcome, describe(&proved.Block))
		if err == nil && proved.Outcome != rest.Applied {
			err = exitError{exitRejected, errors.New("the receipt is true, and proves that the money did not move")}
		}
		return err
	}
	return cmd
}

func verifyFile(cmd *cobra.Command, flags *receiptFlags, path string) (proved *receipt.Proved, err error) {
	text, err := textfile.ReadSmall(path)
	if err != nil {
		return nil, err
	}
	given, err := receipt.Parse(text)
	if err != nil {
		return nil, err
	}
	verifier, err := flags.verifier()
	if err != nil {
		return nil, err
	}
	if proved, err = verifier.Verify(cmd.Context(), nil, given); !errors.Is(err, receipt.ErrOtherEra) {
		return proved, err
	}
	return firstAnswer(cmd.Context(), flags.urls, func(ctx context.Context, node client.Node) (*receipt.Proved, error) {
		return verifier.Verify(ctx, node, given)
	})
}

func receiptCheckpointCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checkpoint --network FILE --node URL",
		Short: "Take a checkpoint from a node that you trust",
		Long: "Believe what one node says the validators are now, and save that for the other commands and the libraries.\n" +
			"Every later proof rests on it, so use your own node, or reach one that you trust over HTTPS. It is needed\n" +
			"once, and again only if nothing has followed the validators for two thirds of the withdrawal delay.",
		Args: cobra.NoArgs,
	}
	flags := addReceiptFlags(cmd, nil, "the URL of the node that you trust")
	require(cmd, "network", "node")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(flags.urls) != 1 {
			return errors.New("name just one node, which you trust, with --node")
		}
		file, err := home.ReadNetwork(flags.network)
		if err != nil {
			return err
		}
		store, err := checkpointStore(file, flags.checkpoint)
		if err != nil {
			return err
		}
		if err := checkReplaceable(store); err != nil {
			return err
		}
		config := receipt.Config{Network: file, Store: store}
		era, until, err := receipt.TakeCheckpoint(cmd.Context(), config, client.Node{URL: flags.urls[0]})
		if err != nil {
			return err
		}
		return show(cmd, map[string]any{"era": era, "file": store, "trusted_until_ms": until.UnixMilli()},
			"saved the validators of era %d in %s; use it before %s, and it renews itself", era, store, until.UTC().Format(time.RFC3339))
	}
	return cmd
}

// checkReplaceable keeps a mistyped --checkpoint from destroying a key. A checkpoint of any age or network may go.
func checkReplaceable(store client.CheckpointFile) error {
	text, err := store.Load()
	if err != nil || len(text) == 0 {
		return err
	}
	var fields map[string]json.RawMessage
	if json.Unmarshal(text, &fields) != nil || fields["beacon_id"] == nil || fields["slot"] == nil {
		return fmt.Errorf("%s exists, and is not a checkpoint; choose another --checkpoint, or delete it if it is a damaged one", store)
	}
	return nil
}

func readJSON(path string, into any) error {
	data, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// describeMoves says what a transfer moves. A bundle has steps in place of an amount and a payee.
func describeMoves(amount ledger.Amount, payer, payee ledger.Address, steps []ledger.Step) string {
	if len(steps) == 0 {
		return fmt.Sprintf("%s from %s to %s", amount, payer, payee)
	}
	steps = ledger.Unmarked(steps)
	parts := make([]string, len(steps))
	for i, step := range steps {
		parts[i] = describeStep(step)
	}
	return fmt.Sprintf("a bundle by %s (%s)", payer, strings.Join(parts, "; "))
}
