package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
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

func (n *node) dial() *socket {
	conn, err := net.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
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

func (s *socket) wantClosed() {
	s.n.t.Helper()
	if count, err := s.reader.Read(make([]byte, 1)); count > 0 || os.IsTimeout(err) {
		s.n.t.Errorf("the connection goes on: %v", err)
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

func TestAConnectionServesOnAfterAHeldCall(t *testing.T) {
	n := stakedNode(t, nil)
	transfer, id := n.sign(nil)
	s := n.dial()
	for range requestLinesMax {
		s.send(statusText).want("GET", 200, false)
	}
	s.send(postText(transfer, "?wait=1ms")).want("POST", 202, false)
	s.send(requestText("HEAD", byID(id)+"?wait=1ms", "")).want("HEAD", 200, false)
	s.send(requestText("GET", byID(id)+"?wait=5m", ""))
	n.eventually("the call waits", func() bool { return n.held.len() == 1 })
	s.send(statusText)
	n.finalize(n.propose())
	s.want("GET", 200, false)
	s.want("GET", 200, false)
}

func TestAHeldCallEndsAConnectionThatCannotGoOn(t *testing.T) {
	n := stakedNode(t, nil)
	path := byID(wire.Hash{7}) + "?wait=1ms"
	for _, text := range []string{
		requestText("GET", path, "Connection: close\r\n"),
		"GET " + path + " HTTP/1.0\r\n\r\n",
		requestText("GET", path, "") + statusText,
		requestText("GET", path, "Content-Length: 5\r\n"),
	} {
		s := n.dial().send(text)
		s.want("GET", 404, true)
		s.wantClosed()
	}
	n.eventually("all is given back", func() bool { return n.places.len() == 0 && n.clients.waits.Load() == 0 })
}

func TestAClientThatHangsUpGetsItsWaitBack(t *testing.T) {
	n := stakedNode(t, nil)
	text := requestText("GET", byID(wire.Hash{7})+"?wait=5m", "")
	leaves, stays := n.dial().send(text), n.dial().send(text)
	n.eventually("the calls wait", func() bool { return n.held.len() == 2 })
	n.check(leaves.Close())
	n.eventually("one wait is given back", func() bool {
		for _, call := range n.held.all() {
			n.held.wake(call) // As its timer does.
		}
		return n.clients.waits.Load() == 1
	})
	n.stop()
	stays.want("GET", 404, true)
}

func TestHeldCallsTakeNoPlaceAndLittleMemory(t *testing.T) {
	const calls, bytesEachMax = 500, 4000 // The test's own ends of the sockets count too.
	n := stakedNode(t, func(o *options) { o.limits.ConnectionsMax = 8 })
	transfer, id := n.sign(nil)
	n.post(transfer, "")
	text := requestText("GET", byID(id)+"?wait=5m&"+strings.Repeat("x", 4000), "Cookie: "+strings.Repeat("x", 4000)+"\r\n")
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // Pools are emptied by the second.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	before := inUse()
	sockets := make([]*socket, calls)
	for i := range sockets {
		sockets[i] = n.dial().send(text)
		for n.held.len() <= i {
			time.Sleep(10 * time.Microsecond)
		}
	}
	if each := (inUse() - before) / calls; each > bytesEachMax {
		t.Errorf("a held call takes %d bytes", each)
	}

	n.finalize(n.propose())
	kept := 0
	for _, s := range sockets {
		response, err := http.ReadResponse(s.reader, nil)
		n.check(err)
		n.check(response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Fatal(response.Status)
		} else if !response.Close {
			kept++
		}
	}
	if kept == 0 || kept > 6 {
		t.Errorf("%d connections were kept, with 8 places", kept)
	}
}

func TestARequestOfCountlessHeadersIsCutOff(t *testing.T) {
	n := stakedNode(t, nil)
	n.dial().send(requestText("GET", "/v1/status", strings.Repeat("a:\r\n", requestLinesMax-3))).want("GET", 200, false)
	n.dial().send(requestText("GET", "/v1/status", strings.Repeat("a:\r\n", requestLinesMax))).want("GET", 400, true)
}

func TestANewcomerDisplacesAnIdleConnection(t *testing.T) {
	n := stakedNode(t, func(o *options) { o.limits.ConnectionsMax = 1 })
	idle := n.dial().send(statusText)
	idle.want("GET", 200, false)
	n.eventually("it is idle", func() bool {
		n.places.mu.Lock()
		defer n.places.mu.Unlock()
		return n.places.taken[n.places.weakest()].idle
	})
	silent := n.dial()
	idle.wantClosed()
	// A client does not displace its own calls, and is told why.
	transfer, _ := n.sign(nil)
	refused := n.dial().send(postText(transfer, ""))
	refused.want("POST", http.StatusTooManyRequests, true)
	refused.wantClosed()
	silent.send(statusText).want("GET", 200, false)
}

func TestANodeWithNoPlaceLeftStillGivesItsStatus(t *testing.T) {
	onePlace := func(o *options) { o.limits.ConnectionsMax = 1 }
	for _, c := range []struct {
		n     *node
		other int
	}{{stakedNode(t, onePlace), 429}, {startNode(t, onePlace), 503}} {
		c.n.dial() // Silent, so not idle.
		c.n.dial().send(statusText).want("GET", 200, true)
		split := c.n.dial().send(statusText[:8])
		time.Sleep(10 * time.Millisecond)
		split.send(statusText[8:]).want("GET", 200, true)
		c.n.dial().send(requestText("HEAD", "/v1/status?probe", "")).want("HEAD", 200, true)
		c.n.dial().send(requestText("GET", "/readyz", "")).want("GET", 503, true) // Neither has a consensus process.
		c.n.dial().send(requestText("GET", accountPath(shop), "")).want("GET", c.other, true)
	}
}

func TestConnectionsKeptOpenShutNobodyOut(t *testing.T) {
	p := newPlaces(4)
	hog := new(client)
	var hogs []*connection
	for range 4 {
		hogs = append(hogs, &connection{client: hog})
		p.admit(hogs[len(hogs)-1])
	}
	p.follow(hogs[2], http.StateIdle)
	var others []*connection
	for i, want := range []*connection{hogs[2], hogs[0], hogs[1], hogs[3], nil} {
		others = append(others, &connection{client: new(client)})
		if want == nil {
			want = others[0] // Among equals, the stalest goes.
		}
		if displaced, admitted := p.admit(others[i]); !admitted || displaced != want || p.len() != 4 {
			t.Fatalf("newcomer %d: admitted %t, in the wrong place", i, admitted)
		}
	}
	if _, admitted := p.admit(&connection{client: others[4].client}); admitted || hog.places != 0 {
		t.Error("a client displaced its equal")
	}
}
