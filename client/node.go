package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// answerTimeout is how long a node has to answer, beyond any wait that it was asked for.
	answerTimeout  = 5 * time.Second
	answerBytesMax = 16 << 20
)

// Node makes single calls to one node. A refusal is a [*rest.Problem].
type Node struct {
	URL string
	// HTTP is optional.
	HTTP *http.Client
}

// Status asks how the node stands. It is answered even while the node is syncing.
func (n Node) Status(ctx context.Context) (rest.Status, error) {
	return get[rest.Status](ctx, n, "/v1/status")
}

// Handoff asks for the node's own account of its readiness.
func (n Node) Handoff(ctx context.Context) (rest.Handoff, error) {
	return get[rest.Handoff](ctx, n, "/v1/handoff")
}

// Account reads a balance.
func (n Node) Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error) {
	return get[rest.Account](ctx, n, fmt.Sprintf("/v1/accounts/%s?at=%s", address, at))
}

// AccountAt reads a balance as it was after the finalized block at that height.
func (n Node) AccountAt(ctx context.Context, address ledger.Address, height uint64) (rest.Account, error) {
	return get[rest.Account](ctx, n, fmt.Sprintf("/v1/accounts/%s?at=%d", address, height))
}

// Block reads the block named by "head", "finalized", a height or a hash.
func (n Node) Block(ctx context.Context, name any) (rest.Block, error) {
	return get[rest.Block](ctx, n, fmt.Sprint("/v1/blocks/", name))
}

// Transfer reads a transfer's status, and waits up to wait for it to be final.
func (n Node) Transfer(ctx context.Context, id wire.Hash, wait time.Duration) (rest.TransferStatus, error) {
	return call[rest.TransferStatus](ctx, n, http.MethodGet, "/v1/transfers/"+id.String(), wait, nil)
}

// Submit sends a transfer, and waits up to wait for it to be final.
func (n Node) Submit(ctx context.Context, transfer ledger.Transfer, wait time.Duration) (rest.TransferStatus, error) {
	body, err := json.Marshal(transfer)
	if err != nil {
		return rest.TransferStatus{}, err
	}
	return call[rest.TransferStatus](ctx, n, http.MethodPost, "/v1/transfers", wait, body)
}

func get[Answer any](ctx context.Context, n Node, path string) (Answer, error) {
	return call[Answer](ctx, n, http.MethodGet, path, 0, nil)
}

func call[Answer any](ctx context.Context, n Node, method, path string, wait time.Duration, body []byte) (answer Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, wait+answerTimeout)
	defer cancel()
	if wait > 0 {
		path += fmt.Sprintf("?wait=%dms", wait.Milliseconds())
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(n.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := n.do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, answerBytesMax))
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	if err != nil {
		return answer, fmt.Errorf("unreadable answer from %s: %w", n.URL, err)
	}
	return answer, nil
}

// do returns a response only if it is a success.
func (n Node) do(request *http.Request) (*http.Response, error) {
	client := n.HTTP
	if client == nil {
		client = http.DefaultClient
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the node: %w", err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	var problem rest.Problem
	if json.NewDecoder(io.LimitReader(response.Body, answerBytesMax)).Decode(&problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s answered %s, and not as a Larchmont node would", n.URL, response.Status)
	}
	return nil, &problem
}
