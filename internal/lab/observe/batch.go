package observe

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// SubmitBatch posts transfers in one call, which the node may hold for up to wait. It calls answered once
// for each: as soon as the transfer is refused or final, or else, with its last status, when the call ends.
func (c *Client) SubmitBatch(
	ctx context.Context, node int, transfers [][]byte, wait time.Duration, answered func(int, record.Answer),
) {
	asked := record.Reply{Node: node, AskedMs: time.Now().UnixMilli()}
	latest, done := make([]record.Answer, len(transfers)), make([]bool, len(transfers))
	ending := c.streamBatch(ctx, asked, transfers, wait, func(i int, a record.Answer) {
		if i < 0 || i >= len(done) || done[i] {
			return
		}
		if latest[i], done[i] = a, a.Final || a.Code != ""; done[i] {
			answered(i, a)
		}
	})
	ending.AtMs = time.Now().UnixMilli()
	for i, a := range latest {
		if a.HTTP == 0 {
			a.Reply = ending
		}
		if !done[i] {
			answered(i, a)
		}
	}
}

// streamBatch passes on each event as the answer to a single call, and returns what the whole call came to.
func (c *Client) streamBatch(
	ctx context.Context, asked record.Reply, transfers [][]byte, wait time.Duration, event func(int, record.Answer),
) record.Reply {
	ctx, cancel := context.WithTimeout(ctx, wait+patience)
	defer cancel()
	url := c.urls[asked.Node] + "/v1/transfers/batch"
	if wait > 0 {
		url += "?wait=" + wait.String()
	}
	body := slices.Concat([]byte(`{"transfers":[`), bytes.Join(transfers, []byte(",")), []byte("]}"))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return asked
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"text/event-stream"}}
	response, err := c.http.Do(request)
	if err != nil {
		return asked
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		var problem struct{ Code string }
		if json.NewDecoder(response.Body).Decode(&problem) != nil {
			problem.Code = "unreadable"
		}
		asked.HTTP, asked.Code, asked.RetryAfterS = response.StatusCode, problem.Code, retryAfterS(response.Header)
		return asked
	}
	isProblem := false // The event that ends a stream early is about no transfer.
	for lines := bufio.NewScanner(response.Body); !isProblem && lines.Scan(); {
		isProblem = lines.Text() == "event: problem"
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data:")); found {
			event(readEvent(asked, data))
		}
	}
	return asked
}

// readEvent returns the index -1 for an event that was cut short.
func readEvent(reply record.Reply, data []byte) (index int, _ record.Answer) {
	var e struct {
		Index   int
		Status  transferStatus
		Problem *struct {
			Status int
			Code   string
		}
	}
	if json.Unmarshal(data, &e) != nil {
		return -1, record.Answer{}
	}
	switch reply.AtMs = time.Now().UnixMilli(); {
	case e.Problem != nil:
		reply.HTTP, reply.Code = e.Problem.Status, e.Problem.Code
	case e.Status.Final:
		reply.HTTP = http.StatusOK
	default:
		reply.HTTP = http.StatusAccepted
	}
	return e.Index, e.Status.answer(reply)
}
