package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func receiptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "receipt", Short: "Fetch and check proofs of payment"}
	cmd.AddCommand(receiptGetCommand(), receiptVerifyCommand())
	return cmd
}

func receiptGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Print a transfer's receipt, as JSON", Args: cobra.ExactArgs(1)}
	connect := nodeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := wire.ParseHash(args[0])
		if err != nil {
			return fmt.Errorf("the transfer's id: %w", err)
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		return nodes.AnyNode(cmd.Context(), func(node client.Node) error {
			proof, err := node.Receipt(cmd.Context(), id)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(proof)
		})
	}
	return cmd
}

func receiptVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE --network FILE",
		Short: "Check a receipt, trusting no node; exit code 2 if it is false, or proves a decline",
		Long: "Check a receipt against the validators who signed it. They are followed era by era from the network\n" +
			"file or a checkpoint. Nothing is fetched unless the receipt's era is new to the cache.",
		Args: cobra.ExactArgs(1),
	}
	connect := nodeFlag(cmd)
	networkFile := cmd.Flags().String("network", "", "the network file, from a source that you trust")
	checkpoint := cmd.Flags().String("checkpoint", "", "a file with a trusted answer of /v1/eras/N, to start from in place of genesis")
	cacheDir := cmd.Flags().String("cache", "", "a folder in which to keep the eras that have been followed")
	require(cmd, "network")

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var proof rest.Receipt
		if err := readJSON(args[0], &proof); err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		cache := eraCache{dir: *cacheDir, source: nodes.Era, fetched: map[uint64][]byte{}}
		verifier, err := newVerifier(*networkFile, *checkpoint, cache.get)
		if err != nil {
			return err
		}
		err = verifier.Verify(cmd.Context(), &proof)
		if errors.Is(err, receipt.ErrInvalid) {
			// A script that asked for JSON gets its "no" in JSON too.
			shown := show(cmd, map[string]any{"verified": false, "reason": err.Error()}, "not verified")
			return exitError{exitNo, errors.Join(err, shown)}
		}
		if err = errors.Join(err, cache.keep(verifier.Latest())); err != nil {
			return err
		}
		t := proof.Transfer
		err = show(cmd, map[string]any{"verified": true, "id": proof.ID, "outcome": proof.Outcome, "transfer": t, "block": proof.Block},
			"verified: %s from %s to %s was %s in finalized %s", t.Amount, t.Payer, t.Payee, proof.Outcome, describe(&proof.Block))
		if err == nil && proof.Outcome == ledger.Declined {
			err = exitError{exitNo, errors.New("the receipt is true, and proves that the money did not move")}
		}
		return err
	}
	return cmd
}

func newVerifier(networkFile, checkpoint string, source receipt.EraSource) (*receipt.Verifier, error) {
	file, err := home.ReadNetwork(networkFile)
	if err != nil {
		return nil, err
	}
	if checkpoint == "" {
		return receipt.FromNetwork(file, source)
	}
	var era rest.Era
	if err := readJSON(checkpoint, &era); err != nil {
		return nil, err
	}
	return receipt.FromCheckpoint(file, era.Proof, source)
}

func readJSON(path string, into any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// eraCache keeps era proofs on disk. They are verified on every use, so it need not be trusted.
type eraCache struct {
	dir     string
	source  receipt.EraSource
	fetched map[uint64][]byte
}

func (c eraCache) path(era uint64) string { return fmt.Sprintf("%s/era-%d.ssz", c.dir, era) }

func (c eraCache) get(ctx context.Context, era uint64) (proof []byte, err error) {
	if c.dir == "" {
		return c.source(ctx, era)
	}
	if proof, err = os.ReadFile(c.path(era)); errors.Is(err, fs.ErrNotExist) {
		proof, err = c.source(ctx, era)
		c.fetched[era] = proof
	}
	return proof, err
}

// keep saves the proofs that led to a set, and so none that a node made up.
func (c eraCache) keep(reached beacon.Set) error {
	for era, proof := range c.fetched {
		if era < uint64(reached.Era) {
			if err := home.WriteFile(c.path(era), proof, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}
