package httpapi

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// unsentBytesMax has room for three of the largest blocks.
	unsentBytesMax = 20 << 20
	// shortAnswerBytes is counted as part of what a connection costs. A receipt fits.
	shortAnswerBytes = 8 << 10
)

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

func (d *draft) sendTo(w http.ResponseWriter) {
	maps.Copy(w.Header(), d.header)
	write(w, d.status, d.body)
}

// encode is for a connection that net/http no longer serves.
func (d *draft) encode(method string, keepAlive bool) []byte {
	d.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	response := http.Response{
		ProtoMajor: 1, ProtoMinor: 1, StatusCode: d.status, Header: d.header, Close: !keepAlive,
		ContentLength: int64(len(d.body)), Body: io.NopCloser(bytes.NewReader(d.body)), Request: &http.Request{Method: method},
	}
	var text bytes.Buffer
	_ = response.Write(&text) // A buffer takes anything.
	return text.Bytes()
}

// unsent bounds the long answers that clients have yet to read.
type unsent struct {
	mu    sync.Mutex
	bytes int
}

// reserve lets an answer take half of what is left, so that blocks leave room for shorter ones.
func (u *unsent) reserve(size int) (release func(), err error) {
	if size <= shortAnswerBytes {
		return func() {}, nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if 2*size > unsentBytesMax-u.bytes {
		return nil, rest.NewProblem(rest.CodeBusy, "this node is still sending other long answers; try again shortly, or use another node")
	}
	u.bytes += size
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.bytes -= size
	}, nil
}

// serveBulky drafts an answer in its turn, and has send deliver it afterwards. So only one is ever
// being made, and a client that reads slowly holds up nobody.
func (s *Server) serveBulky(r *http.Request, compose func(http.ResponseWriter, *http.Request) error, send func(*draft)) error {
	endTurn, err := clientOf(r).takeBulkyTurn(r.Context())
	if err != nil {
		return err
	}
	defer endTurn()
	reply := &draft{header: http.Header{}, status: http.StatusOK}
	var release func()
	err = s.bulkyTurns.take(r.Context(), func() (err error) {
		if err = compose(reply, r); err == nil {
			release, err = s.unsent.reserve(cap(reply.body))
		}
		return err
	})
	if err != nil {
		return err
	}
	defer release()
	send(reply)
	return nil
}
