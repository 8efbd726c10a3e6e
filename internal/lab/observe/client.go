package observe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// patience is how long a node may take beyond any wait that it was asked for.
	patience = 2 * time.Second
	// headWait is how long a node may hold a read for a late block.
	headWait = 3 * time.Second
	// blockPatience is longer, because a full block is megabytes of JSON.
	blockPatience      = 15 * time.Second
	answerBytesMax     = 64 << 20
	idleConnectionsMax = 4000
	// briefCallsMax is shared among the nodes. Without it, slow nodes under a backlog made the lab
	// run out of open files, and then its proxies and pollers failed too.
	briefCallsMax, briefCallsEachMin = 2000, 64
)

// ErrNoHistory is a node's answer `history_unavailable`.
var ErrNoHistory = errors.New("it began from a snapshot, or has pruned its history")

// ErrUnknownTransfer is a node's answer `unknown_transfer`.
var ErrUnknownTransfer = errors.New("it does not know the transfer")

// errDeferred is a node's answer `syncing` or `busy`, which says nothing of what it holds.
var errDeferred = errors.New("it may answer later")

// Client calls the nodes of one network by their index.
type Client struct {
	urls  []string
	hosts []*host
	http  *http.Client // For streams.
	// briefCalls has, for each node, a place for each merchant's call that asks for no wait.
	briefCalls []chan struct{}
}

// NewClient takes each node's base URL.
func NewClient(urls []string) *Client { return NewClientOver(nil, urls) }

// NewClientOver is [NewClient] on other sockets than the system's, if they are not nil.
func NewClientOver(network sockets.Network, urls []string) *Client {
	briefCalls, hosts, idleMax := make([]chan struct{}, len(urls)), make([]*host, len(urls)), max(4, idleConnectionsMax/len(urls))
	for node, url := range urls {
		hosts[node] = newHost(sockets.OrSystem(network), url, idleMax)
		briefCalls[node] = make(chan struct{}, max(briefCallsEachMin, briefCallsMax/len(urls)))
	}
	return &Client{urls: urls, hosts: hosts, briefCalls: briefCalls, http: &http.Client{Transport: &http.Transport{
		DialContext:         sockets.OrSystem(network).DialContext,
		MaxIdleConns:        idleConnectionsMax,
		MaxIdleConnsPerHost: idleMax,
		IdleConnTimeout:     idleFor,
		DisableCompression:  true,
	}}}
}

// Close drops idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	for _, h := range c.hosts {
		h.closeIdle(0)
	}
}

// call makes one request, a POST if there is a body, and decodes a success into answer.
func (c *Client) call(ctx context.Context, node int, path string, body []byte, limit time.Duration, answer any) record.Reply {
	reply := record.Reply{Node: node, AskedMs: time.Now().UnixMilli()}
	status, header, text := c.hosts[node].exchange(ctx, path, body, limit)
	reply.AtMs, reply.HTTP, reply.RetryAfterS = time.Now().UnixMilli(), status, retryAfterS(header)
	if status == 0 {
		return reply
	}
	var problem struct{ Code string }
	if status >= http.StatusBadRequest {
		answer = &problem
	}
	err := json.Unmarshal(text, answer)
	if reply.Code = problem.Code; err != nil {
		reply.Code = "unreadable"
	}
	return reply
}

// merchantCall is a call that the node may hold for up to wait. One that finds no place in time
// counts as unanswered, as it would have been in the node's own queue.
func (c *Client) merchantCall(ctx context.Context, node int, path string, body []byte, wait time.Duration, answer any) record.Reply {
	began := time.Now()
	if wait == 0 {
		select {
		case c.briefCalls[node] <- struct{}{}:
			defer func() { <-c.briefCalls[node] }()
		case <-time.After(patience):
			return record.Reply{Node: node, AskedMs: began.UnixMilli(), AtMs: time.Now().UnixMilli()}
		}
	}
	if body == nil {
		wait += headWait
	}
	return c.call(ctx, node, path, body, wait+patience, answer)
}

func retryAfterS(header http.Header) int {
	seconds, _ := strconv.Atoi(cmp.Or(header.Get("Retry-After"), "0"))
	return seconds
}

// Succeeded reports whether a reply is a readable answer, not an error.
func Succeeded(r record.Reply) bool { return r.HTTP/100 == 2 && r.Code == "" }

func failure(r record.Reply, what string) error {
	switch {
	case Succeeded(r):
		return nil
	case r.Code == "history_unavailable":
		return fmt.Errorf("node %d, asked for %s: %w", r.Node, what, ErrNoHistory)
	case r.Code == "unknown_transfer":
		return fmt.Errorf("node %d, asked for %s: %w", r.Node, what, ErrUnknownTransfer)
	case r.Code == "syncing" || r.Code == "busy":
		return fmt.Errorf("node %d answered %s for %s: %w", r.Node, r.Code, what, errDeferred)
	case r.HTTP == 0:
		return fmt.Errorf("node %d gave no answer for %s", r.Node, what)
	default:
		return fmt.Errorf("node %d answered %d %s for %s", r.Node, r.HTTP, r.Code, what)
	}
}

// Status is one answer to GET /v1/status.
type Status struct {
	record.View
	AskedMs, AtMs int64
	// TotalWork is the head's, or 0 if the node would not say.
	TotalWork uint64
	// Armed says that the node's plan has a threshold.
	Armed bool
}

// Status asks a node how it is.
func (c *Client) Status(ctx context.Context, node int) Status {
	var body struct {
		record.View
		Rules     string `json:"rules"`
		Threshold string `json:"threshold"`
		TotalWork uint64 `json:"total_work,string"`
	}
	reply := c.call(ctx, node, "/v1/status", nil, patience, &body)
	if !Succeeded(reply) {
		return Status{View: record.View{Down: true}, AskedMs: reply.AskedMs, AtMs: reply.AtMs}
	}
	body.Legacy = body.Rules == "legacy"
	return Status{View: body.View, AskedMs: reply.AskedMs, AtMs: reply.AtMs, TotalWork: body.TotalWork, Armed: body.Threshold != ""}
}

// SyncCause returns the kind of reason for which a node says syncing. It is empty if the node does not.
func (c *Client) SyncCause(ctx context.Context, node int) string {
	var body struct{ Sync struct{ Cause string } }
	if !Succeeded(c.call(ctx, node, "/v1/handoff", nil, patience, &body)) {
		return "unknown"
	}
	return body.Sync.Cause
}

// MostWork returns the greatest total work in a node's tree, which it shows in a stall too. It is zero if there is no answer.
func (c *Client) MostWork(ctx context.Context, node int) (most uint64) {
	var body struct {
		Blocks []struct {
			TotalWork uint64 `json:"total_work,string"`
		} `json:"blocks"`
	}
	c.call(ctx, node, "/v1/tree", nil, patience, &body)
	for _, block := range body.Blocks {
		most = max(most, block.TotalWork)
	}
	return most
}

// Block fetches a block by height or hash, with the view that the node gave it.
func (c *Client) Block(ctx context.Context, node int, name string) (block *record.Block, view string, err error) {
	var body struct {
		record.Block
		View string `json:"view"`
	}
	reply := c.call(ctx, node, "/v1/blocks/"+name, nil, blockPatience, &body)
	body.SeenMs = reply.AtMs
	return &body.Block, body.View, failure(reply, "block "+name)
}

// Balance reads an account at "head" or "finalized".
func (c *Client) Balance(ctx context.Context, node int, address, at string) record.BalanceRead {
	var body struct {
		Balance uint64          `json:"balance,string"`
		Block   record.BlockRef `json:"block"`
		Stale   bool            `json:"stale"`
	}
	reply := c.merchantCall(ctx, node, "/v1/accounts/"+address+"?at="+at, nil, 0, &body)
	reply.Block = body.Block
	return record.BalanceRead{Reply: reply, Address: address, At: at, Balance: body.Balance, Stale: body.Stale}
}

// Submit posts a transfer's JSON, and lets the node hold the call for up to wait.
func (c *Client) Submit(ctx context.Context, node int, transfer []byte, wait time.Duration) record.Answer {
	return c.transferCall(ctx, node, "/v1/transfers", transfer, wait)
}

// Lookup asks for a transfer's status, and lets the node hold the call for up to wait.
func (c *Client) Lookup(ctx context.Context, node int, id string, wait time.Duration) record.Answer {
	return c.transferCall(ctx, node, "/v1/transfers/"+id, nil, wait)
}

func (c *Client) transferCall(ctx context.Context, node int, path string, transfer []byte, wait time.Duration) record.Answer {
	if wait > 0 {
		path += "?wait=" + wait.String()
	}
	var body transferStatus
	reply := c.merchantCall(ctx, node, path, transfer, wait, &body)
	return body.answer(reply)
}

type transferStatus struct {
	Status, Reason string
	Final          bool
	Block          record.BlockRef
}

func (s transferStatus) answer(reply record.Reply) record.Answer {
	reply.Block = s.Block
	return record.Answer{Reply: reply, Status: s.Status, Final: s.Final, Reason: s.Reason}
}

// Get decodes the JSON at any other path into answer.
func (c *Client) Get(ctx context.Context, node int, path string, answer any) error {
	return failure(c.call(ctx, node, path, nil, patience, answer), path)
}

// Text returns the body at a path that does not serve JSON.
func (c *Client) Text(ctx context.Context, node int, path string) ([]byte, error) {
	status, _, text := c.hosts[node].exchange(ctx, path, nil, patience)
	return text, failure(record.Reply{Node: node, HTTP: status}, path)
}
