package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var errNoVerifier = errors.New("a receipt cannot be checked without a verifier; " +
	"give the client the network file, and leave TrustNodes off")

// Receipt returns the first receipt for id that the verifier accepts, so no node need be trusted.
// Look at its Outcome: a receipt can also prove that a transfer was declined.
//
// Most nodes keep a week of history. An older receipt is found if one of the nodes is an archive.
//
// A client that trusts its nodes has no verifier of its own. Give it one from [receipt.NewVerifier].
func (c *Client) Receipt(ctx context.Context, id wire.Hash, verifier *receipt.Verifier) (*receipt.Proved, error) {
	if verifier == nil {
		return nil, errNoVerifier
	}
	return first(ctx, c, func(ctx context.Context, node Node) (*receipt.Proved, error) {
		return verifier.ProveID(ctx, node, id, nil)
	})
}

// Verify checks a receipt that was kept. If its signers have been replaced, it returns the receipt renewed
// by the first node that can do so. A false receipt is [receipt.ErrInvalid]; any other error is no verdict.
func (c *Client) Verify(ctx context.Context, kept *rest.Receipt) (*receipt.Proved, error) {
	if c.verifier == nil {
		return nil, errNoVerifier
	}
	if proved, err := c.verifier.Verify(ctx, nil, kept); !errors.Is(err, receipt.ErrOtherEra) {
		return proved, err
	}
	return first(ctx, c, func(ctx context.Context, node Node) (*receipt.Proved, error) {
		return c.verifier.Verify(ctx, node, kept)
	})
}

// Receipt fetches the proof of a transfer's final outcome, unchecked. The transfer may be nil, but
// no block holds one that expired, so an expiry can be proved only if it is given.
func (n Node) Receipt(ctx context.Context, id wire.Hash, transfer *ledger.Transfer) (rest.Receipt, error) {
	path := fmt.Sprintf("/v1/transfers/%s/receipt", id)
	if transfer != nil {
		text, err := json.Marshal(transfer)
		if err != nil {
			return rest.Receipt{}, err
		} else if transfer.Bundle != nil { // It may be too long for a URL.
			return call[rest.Receipt](ctx, n, http.MethodPost, "/v1/receipts", 0, text)
		}
		path += "?transfer=" + url.QueryEscape(string(text))
	}
	return get[rest.Receipt](ctx, n, path)
}

// Finality fetches, unchecked, the node's newest finalization, and the path to it from the block at a height, if one is given.
func (n Node) Finality(ctx context.Context, height *uint64) (rest.Finality, error) {
	if height == nil {
		return get[rest.Finality](ctx, n, "/v1/finality")
	}
	return get[rest.Finality](ctx, n, fmt.Sprint("/v1/finality?height=", *height))
}

// Eras fetches, unchecked, the changes of validators from one era on.
func (n Node) Eras(ctx context.Context, from uint64) (rest.Eras, error) {
	return get[rest.Eras](ctx, n.long(), fmt.Sprint("/v1/eras?from=", from))
}

// Era fetches, unchecked, the proof that closes an era, with the whole of the next set.
func (n Node) Era(ctx context.Context, era uint64) (rest.Era, error) {
	return get[rest.Era](ctx, n.long(), fmt.Sprint("/v1/eras/", era))
}

// CheckpointFile is a [receipt.Store] at a path. Nobody else must be able to write there.
type CheckpointFile string

// Load returns nothing if there is no file yet.
func (f CheckpointFile) Load() ([]byte, error) {
	text, err := textfile.Read(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// Save replaces the file at once, so that a reader or a crash finds the old checkpoint or the new.
func (f CheckpointFile) Save(text []byte) error { return publish(string(f), text, os.Rename) }
