package proxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// sendTimeMin is for a call that asks for less. It gets a transfer past a first node that is frozen.
	sendTimeMin = 3 * time.Second
	// These two are a node's limits.
	waitMax       = 5 * time.Minute
	batchBytesMax = 1200 << 10

	lookupPause = 250 * time.Millisecond
	// readPatience bounds a read, with its wait for a fresh block.
	readPatience = 30 * time.Second
)

// wish is what a caller wants of a transfer's status.
type wish struct {
	wait    time.Duration
	receipt bool
}

func wishIn(r *http.Request) (wanted wish, err error) {
	if text := r.URL.Query().Get("wait"); text != "" {
		if wanted.wait, err = time.ParseDuration(text); err != nil || wanted.wait < 0 {
			return wanted, malformed("wait is %.24q; give a span such as 30s", text)
		}
	}
	wanted.wait = min(wanted.wait, waitMax)
	wanted.receipt, err = truthIn(r, "receipt")
	return wanted, err
}

// shape says only `pending` of a transfer that is not final, since nothing proves that a block holds it.
func (wanted wish) shape(status rest.TransferStatus) *rest.TransferStatus {
	if !status.Final {
		return &rest.TransferStatus{ID: status.ID, Status: rest.Pending, Transfer: status.Transfer}
	} else if !wanted.receipt {
		status.Receipt = nil
	}
	return &status
}

// resultOf takes a payment that has ended, and whether that was because its time was up.
func (wanted wish) resultOf(result client.Result, timedOut bool) rest.BatchResult {
	if result.Err == nil || timedOut && errors.Is(result.Err, client.ErrUnknown) {
		return rest.BatchResult{Status: wanted.shape(result.Status)}
	}
	return rest.BatchResult{Problem: problemOf(problemAmong(result.Err, rest.CodeUnfunded, rest.CodeFeeTooLow, rest.CodeNoBundlesYet))}
}

func bodyOf(w http.ResponseWriter, r *http.Request, bytesMax int64) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, bytesMax))
	if err != nil {
		return nil, answerError{rest.NewProblem(rest.CodeMalformed, "the body is cut short, or is over %d bytes", bytesMax).WithStatus(http.StatusRequestEntityTooLarge)}
	}
	return body, nil
}

func (p proxy) decode(text []byte) (ledger.Transfer, *rest.Problem) {
	transfer, problem := rest.DecodeTransfer(text)
	if problem == nil && !transfer.Verify(transfer.ID(p.nodes.ChainID())) {
		problem = rest.InvalidTransfer(ledger.ErrBadSignature)
	}
	return transfer, problem
}

func (p proxy) sendTransfer(w http.ResponseWriter, r *http.Request) error {
	wanted, err := wishIn(r)
	if err != nil {
		return err
	}
	body, err := bodyOf(w, r, rest.TransferTextMax)
	if err != nil {
		return err
	}
	transfer, problem := p.decode(body)
	if problem != nil {
		return answerError{problem}
	}
	ctx, cancel := context.WithTimeout(r.Context(), max(wanted.wait, sendTimeMin))
	defer cancel()
	status, err := p.nodes.Settle(ctx, transfer)
	switch result := wanted.resultOf(client.Result{Status: status, Err: err}, ctx.Err() != nil); {
	case result.Problem != nil:
		return answerError{result.Problem}
	case result.Status.Final:
		return answer(w, http.StatusOK, result.Status)
	default:
		return answer(w, http.StatusAccepted, result.Status)
	}
}

func (p proxy) sendBatch(w http.ResponseWriter, r *http.Request) error {
	wanted, err := wishIn(r)
	if err != nil {
		return err
	} else if wantsStream(r) {
		return malformed("through the proxy a batch has no stream; leave out Accept, and give wait")
	}
	body, err := bodyOf(w, r, batchBytesMax)
	if err != nil {
		return err
	}
	texts, problem := rest.SplitBatch(body)
	if problem != nil {
		return answerError{problem}
	}
	// A batch may list a transfer twice, and the client takes each once.
	results, places := make([]rest.BatchResult, len(texts)), map[wire.Hash][]int{}
	var transfers []ledger.Transfer
	for i, text := range texts {
		transfer, problem := p.decode(text)
		if results[i].Problem = problem; problem == nil {
			id := transfer.ID(p.nodes.ChainID())
			if places[id] = append(places[id], i); len(places[id]) == 1 {
				transfers = append(transfers, transfer)
			}
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), max(wanted.wait, sendTimeMin))
	defer cancel()
	err = p.nodes.SettleAll(ctx, transfers, func(index int, result client.Result) {
		for _, i := range places[transfers[index].ID(p.nodes.ChainID())] {
			results[i] = wanted.resultOf(result, ctx.Err() != nil)
		}
	})
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, rest.BatchResults{Results: results})
}

func idIn(r *http.Request) (wire.Hash, error) {
	id, err := wire.ParseHash(r.PathValue("id"))
	if err != nil {
		return id, malformed("the transfer's id: %v", err)
	}
	return id, nil
}

func (p proxy) getTransfer(w http.ResponseWriter, r *http.Request) error {
	id, err := idIn(r)
	if err != nil {
		return err
	}
	wanted, err := wishIn(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), wanted.wait+readPatience)
	defer cancel()
	until := time.Now().Add(wanted.wait)
	status, err := p.nodes.Lookup(ctx, id)
	for !status.Final && time.Now().Before(until) && await.Sleep(ctx, lookupPause) {
		status, err = p.nodes.Lookup(ctx, id)
	}
	if err != nil {
		return problemAmong(err, rest.CodeUnknownTransfer)
	}
	return answer(w, http.StatusOK, wanted.shape(status))
}

func (p proxy) getReceipt(w http.ResponseWriter, r *http.Request) error {
	id, err := idIn(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), readPatience)
	defer cancel()
	proved, err := p.nodes.Receipt(ctx, id, p.nodes.Verifier())
	if err != nil {
		return problemAmong(err, rest.CodeNoReceipt, rest.CodeUnknownTransfer)
	}
	return answer(w, http.StatusOK, proved.Receipt)
}
