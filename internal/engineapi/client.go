package engineapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Client is an [Engine] in another process. Calls may overlap, and end when their context does.
type Client struct {
	// Reports have connections of their own. The engine takes the end of one for that of this process, and any
	// other call closes its connection when it is given up.
	http, reports *http.Client
}

var _ Engine = (*Client)(nil)

// NewClient returns a client of the engine at that socket. It connects on first use.
func NewClient(socket Socket) *Client { return NewClientOver(nil, socket) }

// NewClientOver is [NewClient] on another network than the system's, if that is not nil.
func NewClientOver(network sockets.Network, socket Socket) *Client {
	transport := socket.Transport()
	if network != nil {
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			return network.DialContext(ctx, "unix", string(socket))
		}
	}
	transport.MaxIdleConnsPerHost = 16
	return &Client{http: &http.Client{Transport: transport}, reports: &http.Client{Transport: transport.Clone()}}
}

// Close drops idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.reports.CloseIdleConnections()
}

// NewPayloads implements [Engine].
func (c *Client) NewPayloads(ctx context.Context, payloads []*ledger.Block) ([]PayloadStatus, error) {
	return c.offer(ctx, pathNewPayloads, payloads)
}

// FinalPayloads implements [Engine].
func (c *Client) FinalPayloads(ctx context.Context, payloads []*ledger.Block) ([]PayloadStatus, error) {
	return c.offer(ctx, pathFinalPayloads, payloads)
}

func (c *Client) offer(ctx context.Context, path string, payloads []*ledger.Block) ([]PayloadStatus, error) {
	statuses, err := call[[]PayloadStatus](ctx, c, path, &payloadList{Payloads: payloads})
	if err != nil {
		return nil, err
	}
	if len(statuses) != len(payloads) {
		return nil, fmt.Errorf("engine: judged %d of %d payloads", len(statuses), len(payloads))
	}
	for _, status := range statuses {
		if status.Verdict == "" {
			return nil, errNoVerdict
		}
	}
	return statuses, nil
}

var errNoVerdict = errors.New("engine: answered with no verdict")

// ForkChoiceUpdated implements [Engine].
func (c *Client) ForkChoiceUpdated(ctx context.Context, choice ForkChoice) (ForkChoiceStatus, error) {
	status, err := call[ForkChoiceStatus](ctx, c, pathForkChoiceUpdated, &choice)
	if err == nil && status.Verdict == "" {
		err = errNoVerdict
	}
	return status, err
}

// GetPayload implements [Engine].
func (c *Client) GetPayload(ctx context.Context, request PayloadRequest) (*ledger.Block, error) {
	payload, err := call[ledger.Block](ctx, c, pathGetPayload, &request)
	if err != nil {
		return nil, err
	}
	return &payload, nil
}

// FillPayload implements [Engine].
func (c *Client) FillPayload(ctx context.Context, fill *Fill) (*Filled, error) {
	if fill.Parity != nil {
		filled, err := call[Filled](ctx, c, pathRepairPayload, &fillWithParity{Fill: *fill, Parity: *fill.Parity})
		if refusal := new(*remoteError); !errors.As(err, refusal) { // An engine need not have this call.
			return &filled, err
		}
	}
	return pointer(call[Filled](ctx, c, pathFillPayload, fill))
}

// ReadPayload implements [Engine].
func (c *Client) ReadPayload(ctx context.Context, excerpt *Excerpt) (*ledger.CompactBlock, error) {
	return pointer(call[ledger.CompactBlock](ctx, c, pathReadPayload, excerpt))
}

// HandoffSettings implements [Engine].
func (c *Client) HandoffSettings(ctx context.Context, known wire.Hash) (Settings, error) {
	return call[Settings](ctx, c, pathHandoffSettings, &blockQuery{Hash: known})
}

// ExchangeConfiguration implements [Engine].
func (c *Client) ExchangeConfiguration(ctx context.Context, ours Configuration, report Report) (Configuration, error) {
	return call[Configuration](ctx, c, pathExchangeConfiguration, &configurationExchange{Configuration: ours, Report: report})
}

// WorkBlock implements [Engine].
func (c *Client) WorkBlock(ctx context.Context, hash wire.Hash) (ledger.Header, error) {
	return call[ledger.Header](ctx, c, pathWorkBlock, &blockQuery{Hash: hash})
}

// TerminalBlocks implements [Engine].
func (c *Client) TerminalBlocks(ctx context.Context) ([]ledger.Header, error) {
	list, err := call[headerList](ctx, c, pathTerminalBlocks, &nothing{})
	return list.Headers, err
}

// StakeRequests implements [Engine].
func (c *Client) StakeRequests(ctx context.Context, upTo wire.Hash) ([]ledger.StakeRequest, error) {
	return call[[]ledger.StakeRequest](ctx, c, pathStakeRequests, &blockQuery{Hash: upTo})
}

// PendingStakeRequests implements [Engine].
func (c *Client) PendingStakeRequests(ctx context.Context) ([]ledger.StakeRequest, error) {
	return call[[]ledger.StakeRequest](ctx, c, pathPendingStakeRequests, &nothing{})
}

// SealPayload implements [Engine].
func (c *Client) SealPayload(ctx context.Context, hash wire.Hash) error {
	_, err := call[nothing](ctx, c, pathSealPayload, &blockQuery{Hash: hash})
	return err
}

// AddEra implements [Engine].
func (c *Client) AddEra(ctx context.Context, era uint64, proof []byte) error {
	_, err := call[nothing](ctx, c, pathAddEra, &eraRecord{Era: era, Proof: proof})
	return err
}

func call[Out any](ctx context.Context, c *Client, path string, in any) (out Out, err error) {
	request, err := newRequest(ctx, path, in)
	if err != nil {
		return out, err
	}
	via := c.http
	if path == pathExchangeConfiguration {
		via = c.reports
	}
	response, err := via.Do(request)
	if err != nil {
		return out, fmt.Errorf("cannot reach the engine: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if size := response.ContentLength; response.StatusCode == http.StatusOK && isBinary(&out) && size >= streamedBytesMin && size <= messageBytesMax {
		err = wire.Read(response.Body, int(size), &out)
		return out, err
	}
	data, err := readMessage(io.LimitReader(response.Body, messageBytesMax), response.ContentLength)
	if err != nil {
		return out, fmt.Errorf("read the engine's answer: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return out, &remoteError{text: string(bytes.TrimSpace(data)), identity: statusErrors[response.StatusCode]}
	}
	err = decode(data, &out)
	return out, err
}

func newRequest(ctx context.Context, path string, in any) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://engine"+path, nil)
	if err == nil {
		err = setBody(request, in)
	}
	if err != nil {
		return nil, err
	}
	// This lets net/http send again on a connection that a restarted engine has dropped. No header is sent.
	request.Header["Idempotency-Key"] = nil
	return request, nil
}

func setBody(request *http.Request, in any) (err error) {
	if list, ok := in.(*payloadList); ok && len(list.Payloads) <= PayloadsMax && wire.MustSize(in) >= streamedBytesMin {
		request.Header.Set("Content-Type", binaryType)
		request.ContentLength = int64(wire.MustSize(in))
		request.GetBody = func() (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			go func() { writer.CloseWithError(wire.Write(writer, in)) }() // It ends when net/http closes the body.
			return reader, nil
		}
	} else {
		body, contentType, err := encode(in)
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", contentType)
		request.ContentLength = int64(len(body))
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	}
	request.Body, err = request.GetBody()
	return err
}
