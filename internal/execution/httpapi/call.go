package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// writeTimeout is for each piece of an answer, so that the largest block can cross a slow line.
	writeTimeout = 30 * time.Second
	pieceBytes   = 256 << 10
	eventStream  = "text/event-stream"
)

// call is one request. Its work is done in turns, and its reading, writing and waiting between them.
type call struct {
	*admission.Call
	w http.ResponseWriter
	r *http.Request
	// began is when its handler did.
	began time.Time
	// streaming is set once events have been sent. After that an error can only be another event.
	streaming bool
	// waited is how long it was held for a fresh block, and may have lain unread in a pause before that.
	waited time.Duration
	// dated says that the caller has set its own limit on the answer's age, which has been met.
	dated bool
	// released says why its wait was ended early, if some outcome was still to come.
	released error
	// retryAfter is how long its client should stay away if it is refused, where that is over a second.
	retryAfter time.Duration
}

// turn is [admission.Call.Turn] or [admission.Call.UrgentTurn].
type turn func(ctx context.Context, work func() error) error

// draft is an answer in memory, which can be made without waiting for the client to read it.
type draft struct {
	header http.Header
	status int
	body   []byte
}

func (d *draft) Header() http.Header    { return d.header }
func (d *draft) WriteHeader(status int) { d.status = status }

func (d *draft) Write(text []byte) (int, error) {
	d.body = append(d.body, text...)
	return len(text), nil
}

// answer drafts the answer in a turn and sends it afterwards, so a client that reads slowly holds up nobody.
func (c *call) answer(in turn, compose func(http.ResponseWriter) error) error {
	reply := &draft{header: http.Header{}, status: http.StatusOK}
	err := in(c.r.Context(), func() error {
		if err := compose(reply); err != nil {
			return err
		}
		return c.Reserve(cap(reply.body))
	})
	if err == nil {
		maps.Copy(c.w.Header(), reply.header)
		write(c.w, reply.status, reply.body)
	}
	return err
}

func (c *call) readBody(bytesMax int64, remedy string) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(c.w, c.r.Body, bytesMax))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, rest.NewProblem(rest.CodeMalformed, "the body is over %d bytes; %s", bytesMax, remedy).
			WithStatus(http.StatusRequestEntityTooLarge)
	} else if err != nil {
		return nil, rest.NewProblem(rest.CodeBusy, "the body did not arrive whole and in time; send it again, or in smaller batches")
	}
	return body, nil
}

// wantsStream is false for a client that would as soon have JSON, since a stream may never end.
func (c *call) wantsStream() bool {
	return c.r.Method != http.MethodHead && c.preference(eventStream) > c.preference("application/json")
}

// preference returns the weight that Accept gives a media type by name, or zero.
func (c *call) preference(media string) float64 {
	for listed := range strings.SplitSeq(strings.Join(c.r.Header.Values("Accept"), ","), ",") {
		if name, parameters, _ := mime.ParseMediaType(listed); name == media {
			if weight, err := strconv.ParseFloat(parameters["q"], 64); err == nil {
				return weight
			}
			return 1
		}
	}
	return 0
}

// sendEvents sends server-sent events, which stay charged to the client until it has taken them.
func (c *call) sendEvents(text []byte) error {
	if err := c.Reserve(cap(text)); err != nil {
		return err
	}
	if !c.streaming {
		c.streaming = true
		c.w.Header().Set("Content-Type", eventStream)
		c.w.Header().Set("X-Accel-Buffering", "no")
		c.w.Header().Set("Cache-Control", "no-store")
	}
	if writePieces(c.w, text) != nil || http.NewResponseController(c.w).Flush() != nil {
		return admission.ErrGone
	}
	return c.Reserve(0)
}

func appendEvent(text []byte, name, id string, data any) []byte {
	if name != "" {
		text = fmt.Appendf(text, "event: %s\n", name)
	}
	if id != "" {
		text = fmt.Appendf(text, "id: %s\n", id)
	}
	encoded, _ := json.Marshal(data) // The shapes of package rest cannot fail.
	return fmt.Appendf(text, "data: %s\n\n", encoded)
}

func writeProblem(w http.ResponseWriter, problem *rest.Problem, retryAfter time.Duration) {
	if problem.Code == rest.CodeBusy || problem.Code == rest.CodeSyncing {
		w.Header().Set("Retry-After", strconv.Itoa(max(int(retryAfter/time.Second), 1)))
		w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	}
	body, _ := json.Marshal(problem) // Strings and numbers cannot fail.
	w.Header().Set("Content-Type", rest.ProblemContentType)
	write(w, problem.Status, append(body, '\n'))
}

// unreadable is for a request that breaks the rules of HTTP, or our limit on its headers.
func unreadable() *rest.Problem {
	return rest.NewProblem(rest.CodeMalformed, "the request is not valid HTTP, or its URL or headers are over 8 kB; escape or shorten them")
}

// lastAnswer is the whole of what a connection is told when no handler will see its request.
func lastAnswer(problem *rest.Problem) []byte {
	reply := &draft{header: http.Header{"Access-Control-Allow-Origin": {"*"}, "Cache-Control": {"no-store"}}}
	writeProblem(reply, problem, 0)
	var whole bytes.Buffer
	_ = (&http.Response{
		ProtoMajor: 1, ProtoMinor: 1, StatusCode: reply.status, Header: reply.header, Close: true,
		Body: io.NopCloser(bytes.NewReader(reply.body)), ContentLength: int64(len(reply.body)),
	}).Write(&whole) // A buffer takes everything.
	return whole.Bytes()
}

func writeJSON(w http.ResponseWriter, status int, answer any) error { //nolint:unparam // Each route names its own status.
	body, err := json.Marshal(answer)
	if err != nil {
		return err
	}
	return writeText(w, status, body)
}

func writeText(w http.ResponseWriter, status int, body text) error {
	w.Header().Set("Content-Type", "application/json")
	write(w, status, append(body, '\n'))
	return nil
}

// write ignores failure, which means that the client has gone.
func write(w http.ResponseWriter, status int, body []byte) {
	if reply, drafting := w.(*draft); drafting {
		reply.status, reply.body = status, body // A full block is too large to copy.
		return
	}
	w.Header().Set("Cache-Control", cmp.Or(w.Header().Get("Cache-Control"), "no-store"))
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_ = writePieces(w, body)
}

// writePieces gives each piece its own deadline.
func writePieces(w http.ResponseWriter, text []byte) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	for piece := range slices.Chunk(text, pieceBytes) {
		if _, err := w.Write(piece); err != nil || len(piece) < pieceBytes {
			return err
		}
		_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	return nil
}
