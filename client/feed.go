package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// CursorNow starts a feed after all that is final already.
const CursorNow = "now"

const (
	// streamSilenceMax is two of a node's heartbeats, and a little more.
	streamSilenceMax  = 35 * time.Second
	complaintInterval = 30 * time.Second
)

// ErrHistoryMissing means that a node has pruned, or never held, the part of a feed after the cursor.
var ErrHistoryMissing = errors.New("the node lacks the history after that cursor; use one that keeps all of it")

func feedPath(address ledger.Address, cursor string) string {
	path := fmt.Sprintf("/v1/accounts/%s/transfers?limit=1000", address)
	if cursor != "" {
		path += "&cursor=" + url.QueryEscape(cursor)
	}
	return path
}

// Feed reads the page of an account's finalized entries that follows a cursor: one from any node,
// "now", or "" for the beginning. A page with a gap before it is [ErrHistoryMissing].
func (n Node) Feed(ctx context.Context, address ledger.Address, cursor string) (rest.Feed, error) {
	feed, err := get[rest.Feed](ctx, n, feedPath(address, cursor))
	if err == nil && feed.HistoryMissing != nil {
		err = ErrHistoryMissing
	}
	return feed, err
}

// FeedEnd returns the cursor after all that is final now. Before the handoff nothing is, so that is "".
func (c *Client) FeedEnd(ctx context.Context, address ledger.Address) (cursor string, err error) {
	err = c.AnyNode(ctx, func(node Node) error {
		page, err := node.Feed(ctx, address, CursorNow)
		cursor = page.NextCursor
		return err
	})
	if hasCode(err, rest.CodeNoFinalityYet) {
		return "", nil
	}
	return cursor, err
}

// Follow calls visit with each finalized entry of an account after the cursor, in order and once,
// and then with each new one, moving between nodes as they fail. It returns when ctx ends, visit
// fails, the cursor is malformed, or every upgraded node says [ErrHistoryMissing]. Save an entry's
// Cursor to go on after a restart.
func (c *Client) Follow(ctx context.Context, address ledger.Address, cursor string, visit func(rest.FeedEntry) error) error {
	var complained time.Time
	for {
		over, err := c.followRound(ctx, address, &cursor, visit)
		if over {
			return err
		}
		if ctx.Err() == nil && time.Since(complained) > complaintInterval {
			complained = time.Now()
			c.log.Warn("no node is serving the feed; trying on", "cursor", cursor, "why", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryPause):
		}
	}
}

// followRound streams from each node until it fails, and reports whether more rounds are of no use.
func (c *Client) followRound(ctx context.Context, address ledger.Address, cursor *string, visit func(rest.FeedEntry) error) (over bool, err error) {
	// "Now" is fixed once, or each new connection would skip what became final since the last.
	if *cursor == CursorNow {
		end, err := c.FeedEnd(ctx, address)
		if err != nil {
			return false, err
		}
		*cursor = end
	}
	var visitErr error
	var lacking, refusing int
	err = c.AnyNode(ctx, func(node Node) error {
		err := node.stream(ctx, address, cursor, func(entry rest.FeedEntry) bool {
			if visitErr = ctx.Err(); visitErr == nil {
				visitErr = visit(entry)
			}
			return visitErr == nil
		})
		switch {
		case errors.Is(err, ErrHistoryMissing):
			lacking++
		case hasCode(err, rest.CodeMalformed):
			refusing++
		}
		return err
	})
	if visitErr != nil {
		return true, visitErr
	}
	return lacking+refusing >= max(c.upgradedCount(), 1), err
}

func hasCode(err error, code rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Code == code
}

// stream reads server-sent events and advances the cursor. It returns nil only if visit says stop.
func (n Node) stream(ctx context.Context, address ledger.Address, cursor *string, visit func(rest.FeedEntry) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(streamSilenceMax, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(n.URL, "/")+feedPath(address, *cursor), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Accept", "text/event-stream")
	response, err := n.do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()

	var name, id, data string
	for lines := bufio.NewScanner(response.Body); lines.Scan(); silence.Reset(streamSilenceMax) {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
		case "event":
			name = value
		case "id":
			id = value
		case "data":
			data = value
		case "": // Only a whole event counts, so one that is cut short is sent again.
			if lines.Text() != "" {
				continue // A proxy's comment.
			}
			silence.Stop()
			if more, err := dispatch(name, data, visit); err != nil || !more {
				return err
			}
			if id != "" {
				*cursor = id
			}
			name, id, data = "", "", ""
		}
	}
	return errors.New("the feed was broken off")
}

func dispatch(name, data string, visit func(rest.FeedEntry) bool) (more bool, err error) {
	switch {
	case name == rest.EventHistoryMissing:
		return false, ErrHistoryMissing
	case name == rest.EventProblem:
		return false, fmt.Errorf("the node ended the feed: %s", data)
	case data == "":
		return true, nil
	}
	var entry rest.FeedEntry
	if err := json.Unmarshal([]byte(data), &entry); err != nil {
		return false, fmt.Errorf("unreadable feed entry: %w", err)
	}
	return visit(entry), nil
}
