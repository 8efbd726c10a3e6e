package httpapi

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestARequestThatCannotBeReadIsToldMalformed(t *testing.T) {
	n := stakedNode(t, nil)
	n.get("/v1/feed?"+strings.Repeat("account="+shop.String()+"&", 300)).wantProblem(400, rest.CodeMalformed)
	n.do(http.MethodGet, "/v1/status", nil, http.Header{"Cookie": {strings.Repeat("a", 10_000)}}).wantProblem(400, rest.CodeMalformed)
	decode[rest.Status](n.do(http.MethodGet, "/v1/status", nil, http.Header{"Cookie": {strings.Repeat("a", 7000)}}), 200)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.url, nil)
	n.check(err)
	request.URL.Opaque = "/v1/accounts/%zz"
	response, err := n.client.Do(request)
	n.check(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.check(err)
	reply{t: t, call: "a stray %", status: response.StatusCode, body: body}.wantProblem(400, rest.CodeMalformed)
}

func TestOnlyAClientThatPrefersAStreamGetsOne(t *testing.T) {
	for accept, want := range map[string]bool{
		"*/*":                             false,
		"text/event-stream":               true,
		"text/event-stream; rules=3, */*": true,
		"application/json;q=0.5, text/event-stream": true,
		"application/json, text/event-stream":       false,
		"text/event-stream;q=0":                     false,
	} {
		if c := (call{r: &http.Request{Header: http.Header{"Accept": {accept}}}}); c.wantsStream() != want {
			t.Errorf("%s: want a stream: %t", accept, want)
		}
	}
}
