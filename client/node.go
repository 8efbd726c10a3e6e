package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// answerTimeout is how long a node has to answer, beyond any wait that it was asked for.
	answerTimeout = 5 * time.Second
	// longTimeout lets a large answer arrive over a slow line. Other nodes must be asked meanwhile.
	longTimeout = 60 * time.Second
	// Blocks have longTimeout for each piece, and runTimeout in all. The largest then needs 800 kbit/s.
	pieceBytes     = 256 << 10
	runTimeout     = 4 * time.Minute
	answerBytesMax = 2 * ledger.BlockBytesMax
	// An item of two bytes can become a structure of hundreds. Only a full block needs more than answerItemsMax.
	answerItemsMax, blockItemsMax = 1 << 18, 8 * ledger.TransfersMaxEver
	remarkRunesMax                = 300
)

// cutShortError is why an answer that began did not end. The line may be too slow for it.
type cutShortError struct{ error }

func (e cutShortError) Unwrap() error { return e.error }

func wasCutShort(err error) bool { return errors.As(err, new(cutShortError)) }

// Node makes single calls to one node. A refusal is a [*rest.Problem].
type Node struct {
	URL string
	// HTTP is optional.
	HTTP *http.Client

	timeout  time.Duration // If set, it replaces answerTimeout.
	itemsMax int           // If set, it replaces answerItemsMax.
	refusals *refusals     // Nil unless the node is a [Client]'s.
	own      *ownWrites    // So is this.
}

// String is the node's URL without its user and password. Errors and logs name a node only so.
func (n Node) String() string { return Redact(n.URL) }

var credentials = regexp.MustCompile(`(?s)^(\w+://)?.*@`)

// Redact leaves the user and password out of a URL, even one that does not parse.
func Redact(url string) string { return credentials.ReplaceAllString(url, "$1") }

// after returns the node for the next try. One whose call timed out has twice the time.
func (n Node) after(err error) Node {
	if errors.Is(err, context.DeadlineExceeded) {
		n.timeout = min(2*n.patience(), longTimeout)
	}
	return n
}

// long returns the node for a large answer that cannot be asked for in parts.
func (n Node) long() Node {
	n.timeout = longTimeout
	return n
}

func (n Node) patience() time.Duration { return cmp.Or(n.timeout, answerTimeout) }

// Status asks how the node stands. It is answered even while the node is syncing.
func (n Node) Status(ctx context.Context) (rest.Status, error) {
	return get[rest.Status](ctx, n, "/v1/status")
}

// Handoff asks for the node's own account of its readiness.
func (n Node) Handoff(ctx context.Context) (rest.Handoff, error) {
	return get[rest.Handoff](ctx, n, "/v1/handoff")
}

// RollCall asks which network files and releases the validators have.
func (n Node) RollCall(ctx context.Context) (rest.RollCall, error) {
	return get[rest.RollCall](ctx, n, "/v1/roll-call")
}

// Tree asks for the node's recent blocks, which it shows even while syncing, if it is in touch. No payment may rest on them.
func (n Node) Tree(ctx context.Context) (rest.Tree, error) { return get[rest.Tree](ctx, n, "/v1/tree") }

// Account reads a balance.
func (n Node) Account(ctx context.Context, address ledger.Address, at rest.View) (rest.Account, error) {
	return getCurrent[rest.Account](ctx, n, fmt.Sprintf("/v1/accounts/%s?at=%s", address, at), 0)
}

// AccountAt reads a balance as it was after the finalized block at that height.
func (n Node) AccountAt(ctx context.Context, address ledger.Address, height uint64) (rest.Account, error) {
	return get[rest.Account](ctx, n, fmt.Sprintf("/v1/accounts/%s?at=%d", address, height))
}

// Block reads the block named by "head", "finalized", a height or a hash.
func (n Node) Block(ctx context.Context, name any) (rest.Block, error) {
	n.itemsMax = blockItemsMax
	return get[rest.Block](ctx, n, fmt.Sprint("/v1/blocks/", name))
}

// Transfer reads a transfer's status, and waits up to wait for it to be final.
func (n Node) Transfer(ctx context.Context, id wire.Hash, wait time.Duration) (rest.TransferStatus, error) {
	return getCurrent[rest.TransferStatus](ctx, n, "/v1/transfers/"+id.String(), wait)
}

// Submit sends a transfer, and waits up to wait for it to be final. The status is the node's word.
func (n Node) Submit(ctx context.Context, transfer ledger.Transfer, wait time.Duration) (rest.TransferStatus, error) {
	return n.submit(ctx, "/v1/transfers", transfer, wait)
}

func (n Node) submit(
	ctx context.Context, path string, transfer ledger.Transfer, wait time.Duration,
) (rest.TransferStatus, error) {
	body, err := json.Marshal(transfer)
	if err != nil {
		return rest.TransferStatus{}, err
	}
	return call[rest.TransferStatus](ctx, n, http.MethodPost, path, wait, body)
}

// Feed reads the page of an account's finalized entries that follows a cursor: one from any node,
// "now", or "" for the beginning. A page with a gap before it is [ErrHistoryMissing]. The page is the
// node's word; [Client.Follow] proves its entries.
func (n Node) Feed(ctx context.Context, address ledger.Address, cursor string) (rest.Feed, error) {
	feed, _, err := n.page(ctx, Query{Account: address, Cursor: cursor, Limit: 1000})
	if err == nil && feed.HistoryMissing != nil {
		err = ErrHistoryMissing
	}
	return feed, err
}

// page asks for an eighth as many entries each time that the answer is cut short. It returns the limit that it came to.
func (n Node) page(ctx context.Context, q Query) (_ rest.Feed, limit int, _ error) {
	if q.Cursor != CursorNow {
		n.own = nil // A node that is behind can still give the past.
	}
	for ; ; q.Limit = max(1, q.Limit/8) {
		feed, err := getCurrent[rest.Feed](ctx, n, q.path(), 0)
		if !wasCutShort(err) || q.Limit <= 1 {
			return feed, q.Limit, err
		}
	}
}

func get[Answer any](ctx context.Context, n Node, path string) (Answer, error) {
	return call[Answer](ctx, n, http.MethodGet, path, 0, nil)
}

func call[Answer any](
	ctx context.Context, n Node, method, path string, wait time.Duration, body []byte,
) (answer Answer, err error) {
	if wait > 0 {
		path = withParameter(path, "wait", fmt.Sprint(wait.Milliseconds(), "ms"))
	}
	ctx, cancel := context.WithTimeout(ctx, wait+n.patience())
	defer cancel()
	data, err := n.read(ctx, method, path, body, func() {})
	if err != nil {
		return answer, err
	}
	if bytes.Count(data, []byte(",")) > cmp.Or(n.itemsMax, answerItemsMax) {
		return answer, fmt.Errorf("unreadable answer from %s: it has too many items", n)
	}
	if err := json.Unmarshal(data, &answer); err != nil {
		return answer, fmt.Errorf("unreadable answer from %s: %w", n, err)
	}
	return answer, nil
}

// fetchFlowing gives an answer that may hold blocks more time for as long as it flows.
func (n Node) fetchFlowing(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	idle := time.AfterFunc(longTimeout, func() { giveUp(context.DeadlineExceeded) })
	defer idle.Stop()
	return n.read(ctx, http.MethodGet, path, nil, func() { idle.Reset(longTimeout) })
}

// read returns the body of a successful answer, and calls flowing after each piece. It reads every answer to its
// end, so that the connection can be used again.
func (n Node) read(ctx context.Context, method, path string, body []byte, flowing func()) ([]byte, error) {
	answer, err := n.open(ctx, method, path, body, rest.AcceptRules())
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	var data bytes.Buffer
	for ; data.Len() < answerBytesMax; flowing() {
		if _, err := io.CopyN(&data, answer, pieceBytes); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("unreadable answer from %s: %w", n, cutShortError{err})
		}
	}
	return data.Bytes(), nil
}

// open returns the body of a successful answer, unread.
func (n Node) open(ctx context.Context, method, path string, body []byte, accept string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(n.URL, "/")+path, bytes.NewReader(body))
	if err != nil || request.URL.Host == "" { // Package http would quote such a URL whole.
		return nil, fmt.Errorf("%q is not a node's URL, or its password is not escaped", n)
	}
	if request.Header.Set("Accept", accept); body != nil {
		request.Header.Set("Content-Type", "application/json")
		// Every call is safe to repeat. This has package http do so if a kept connection turns out closed, and is not sent.
		request.Header["Idempotency-Key"] = nil
	}
	if token, given := request.URL.User.Password(); given && request.URL.User.Username() == "bearer" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := cmp.Or(n.HTTP, defaultHTTP).Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the node: %w", err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	n.refusals.noteRetryAfter(response.Header)
	data, _ := io.ReadAll(io.LimitReader(response.Body, answerBytesMax)) // What is cut short does not decode.
	var problem rest.Problem
	if json.Unmarshal(data, &problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s answered %d, and not as a Larchmont node would", n, response.StatusCode)
	}
	n.refusals.note(&problem)
	return nil, printableProblem(&problem)
}

func printableProblem(problem *rest.Problem) *rest.Problem {
	problem.Code, problem.Detail = rest.Code(printable(string(problem.Code))), printable(problem.Detail)
	return problem
}

// printable makes a node's words one short line. They reach terminals and logs, where a liar could
// otherwise erase what we have said, and write a verdict of its own.
func printable(remark string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return '?'
	}, fmt.Sprintf("%.*s", remarkRunesMax, remark))
}

// AnyNodeSays reports whether some node's refusal in an error has that code. It is only that node's word.
func AnyNodeSays(err error, code rest.Code) bool {
	if problem, ok := errors.AsType[*rest.Problem](err); !ok || problem.Code == code {
		return ok
	}
	var joined interface{ Unwrap() []error }
	return errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), func(err error) bool { return AnyNodeSays(err, code) })
}

func hasCode(err error, codes ...rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && slices.Contains(codes, problem.Code)
}
