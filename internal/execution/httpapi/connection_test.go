package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// socket is a client that speaks HTTP by hand.
type socket struct {
	net.Conn
	n      *node
	reader *bufio.Reader
}

func (n *node) dial() *socket { return n.dialWith(new(net.Dialer)) }

func (n *node) dialWith(dialer *net.Dialer) *socket {
	conn, err := dialer.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
	n.check(err)
	n.t.Cleanup(func() { _ = conn.Close() })
	n.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	return &socket{Conn: conn, n: n, reader: bufio.NewReaderSize(conn, 16)}
}

func (s *socket) send(text string) *socket {
	_, err := io.WriteString(s, text)
	s.n.check(err)
	return s
}

func (s *socket) want(method string, status int, last bool) {
	s.n.t.Helper()
	response, err := http.ReadResponse(s.reader, &http.Request{Method: method})
	s.n.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || response.Close != last {
		s.n.t.Errorf("want %d and last %t; got %d, last %t: %s (%v)", status, last, response.StatusCode, response.Close, body, err)
	}
}

func requestText(method, path, headers string) string {
	return method + " " + path + " HTTP/1.1\r\nHost: node\r\n" + headers + "\r\n"
}

func postText(transfer ledger.Transfer, query string) string {
	body, _ := json.Marshal(transfer)
	return requestText("POST", "/v1/transfers"+query, fmt.Sprintf("Content-Length: %d\r\n", len(body))) + string(body)
}

var statusText = requestText("GET", "/v1/status", "")

func TestAConnectionServesOnAfterALongPoll(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(nil)
	s := n.dial()
	s.send(postText(transfer, "?wait=1ms")).want("POST", 202, false)
	s.send(requestText("HEAD", byID(id)+"?wait=1ms", "")).want("HEAD", 200, false)
	s.send(requestText("GET", byID(id)+"?wait=5m", ""))
	n.eventually("the call waits", func() bool { return n.watches.len() == 1 })
	s.send(statusText)
	n.finalize(n.propose())
	s.want("GET", 200, false)
	s.want("GET", 200, false)
}

func TestACallEndsWhenItsClientHangsUp(t *testing.T) {
	n := stakedNode(t, nil)
	poll := requestText("GET", byID(wire.Hash{7})+"?wait=5m", "")
	stays := n.dial().send(poll)
	leavers := []*socket{n.dial().send(poll), n.dial().send(requestText("GET", feedPath(shop), "Accept: "+eventStream+"\r\n"))}
	n.eventually("the calls wait", func() bool { return n.watches.len() == 2 && n.gate.Usage().Connections == 3 })
	for _, s := range leavers {
		n.check(s.Close())
	}
	n.eventually("only one is left", func() bool { return n.watches.len() == 1 && n.gate.Usage().Connections == 1 })
	n.stop()
	_, err := stays.reader.Peek(1)
	n.check(err)
}

func TestInACrowdAShortWaitTakesOneGoroutineAndALongOneStillEndsWithItsClient(t *testing.T) {
	const calls = 100
	n := stakedNode(t, func(o *options) { o.limits.MemoryMB = 8 })
	post := func(query string) *socket {
		polls := n.watches.len()
		transfer, _ := n.sign(nil)
		s := n.dial().send(postText(transfer, query))
		n.eventually("it waits", func() bool { return n.watches.len() != polls })
		return s
	}
	watchers := func() int {
		stacks := make([]byte, 8<<20)
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), ").backgroundRead(")
	}
	others := watchers()
	for range calls {
		post("?wait=5m")
	}
	n.check(post("?wait=5m").Close())
	n.eventually("the call that was given up ends", func() bool { return n.watches.len() == calls })

	short := post("?wait=10s")
	n.eventually("no goroutine watches the short call", func() bool { return watchers() <= others+calls })
	short.send(statusText)
	n.finalize(n.propose())
	short.want("POST", 200, false)
	short.want("GET", 200, false)
}

// While a body is outstanding net/http does not watch the connection, so such a call could not be cancelled.
func TestAReadThatAnnouncesABodyStillEndsWhenItsClientHangsUp(t *testing.T) {
	n := stakedNode(t, nil)
	poll := requestText("GET", byID(wire.Hash{7})+"?wait=5m", "Content-Length: 1\r\n")
	withheld, sent := n.dial().send(poll), n.dial().send(poll+"x")
	n.eventually("one waits", func() bool { return n.watches.len() == 1 && n.gate.Usage().Connections == 2 })
	n.check(withheld.Close())
	n.check(sent.Close())
	n.eventually("both end", func() bool { return n.watches.len() == 0 && n.gate.Usage().Connections == 0 })
}

// The budget is worth only as much as the charges are true. The test's own ends of the sockets count too.
func TestACallTakesNoMoreMemoryThanItIsCharged(t *testing.T) {
	const calls = 200
	// With many processors the runtime starts threads meanwhile, whose stacks would be taken for the calls'.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var tinyHeaders strings.Builder
	for i := range 1300 {
		fmt.Fprintf(&tinyHeaders, "%x:\r\n", i)
	}
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // Pools are emptied by the second.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	n := stakedNode(t, func(o *options) { o.limits.MemoryMB = 256 })
	transfer, id := n.sign(nil)
	for name, text := range map[string]string{
		"a payment":    postText(transfer, "?wait=5m"),
		"long headers": requestText("GET", byID(id)+"?wait=5m", "Cookie: "+strings.Repeat("x", 8000)+"\r\n"),
		"many headers": requestText("GET", byID(id)+"?wait=5m", tinyHeaders.String()),
	} {
		polls, charged, used := n.watches.len(), n.gate.Usage().Bytes, inUse()
		for i := range calls { // One at a time, so that none waits for its turn until it is refused.
			n.dial().send(text)
			n.eventually("it waits", func() bool { return n.watches.len() == polls+i+1 })
		}
		charged, used = (n.gate.Usage().Bytes-charged)/calls, (inUse()-used)/calls
		if t.Logf("%s: charged %d bytes, and takes %d", name, charged, used); used > charged+charged/4 && !raceDetector {
			t.Fail()
		}
	}
}

// A client may close only its own half of a connection. Its call is then cancelled, but writes to it still succeed.
func TestAStreamEndsWhenItsClientStopsSendingButReadsOn(t *testing.T) {
	const bytesMax = 64 << 10
	n := stakedNode(t, nil)
	s := n.dial().send(requestText("GET", feedPath(shop), "Accept: "+eventStream+"\r\n"))
	response, err := http.ReadResponse(s.reader, nil)
	n.check(err)
	defer response.Body.Close()
	defer s.Close()
	n.check(s.Conn.(*net.TCPConn).CloseWrite())
	if count, _ := io.CopyN(io.Discard, response.Body, bytesMax); count == bytesMax {
		t.Errorf("a feed with no entries has sent %d bytes, and goes on", count)
	}
}
