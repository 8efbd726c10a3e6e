//go:build e2e

package merchant

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// startLiar fronts a node. It calls every transfer finalized and sends none on, and it alters every balance's proof.
func (w *world) startLiar(t *testing.T) string {
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(w.Nodes[1].URL))(t))
	honest.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	liar := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		var transfer ledger.Transfer
		if r.Method == http.MethodPost && json.NewDecoder(r.Body).Decode(&transfer) == nil {
			_ = json.NewEncoder(out).Encode(rest.TransferStatus{ID: transfer.ID(w.ChainID), Status: rest.Finalized, Final: true, Block: &rest.BlockRef{Height: 1}})
		} else if strings.HasSuffix(r.URL.Path, "/proof") {
			truth, proof := httptest.NewRecorder(), new(rest.BalanceProof)
			if honest.ServeHTTP(truth, r); json.Unmarshal(truth.Body.Bytes(), proof) == nil && len(proof.Leaf) > 0 {
				proof.Leaf[len(proof.Leaf)-1]++
			}
			_ = json.NewEncoder(out).Encode(proof)
		} else {
			honest.ServeHTTP(out, r)
		}
	}))
	t.Cleanup(liar.Close)
	return liar.URL
}

func (w *world) startProxy(t *testing.T, nodes ...string) string {
	cmd := exec.CommandContext(t.Context(), w.program, "proxy", "--listen", "127.0.0.1:0", "--node", strings.Join(nodes, ","))
	cmd.Env = w.environment()
	printed := must(cmd.StdoutPipe())(t)
	must(0, cmd.Start())(t)
	t.Cleanup(func() { _ = cmd.Wait() })
	return strings.TrimSpace(must(bufio.NewReader(printed).ReadString('\n'))(t))
}

// ask posts the body, if there is one. It asks again while the answer is syncing, unless that is wanted.
func ask[Answer any](t *testing.T, url string, body any, want int) (answer Answer) {
	t.Helper()
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == nil]
	await(t, url, func() bool {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(patient(t), method, url, bytes.NewReader(must(json.Marshal(body))(t))))(t))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		text := must(io.ReadAll(response.Body))(t)
		if response.StatusCode != want && response.StatusCode == http.StatusServiceUnavailable {
			return false
		} else if response.StatusCode != want || json.Unmarshal(text, &answer) != nil {
			t.Fatalf("%s: %d %s", url, response.StatusCode, text)
		}
		return true
	})
	return answer
}

func (w *world) proxy(t *testing.T) {
	liar := w.startLiar(t)
	fooled, proxy := w.startProxy(t, liar), w.startProxy(t, append([]string{liar}, w.urls...)...)
	payer := strings.TrimSpace(string(w.run(t, 0, "keys", "show", w.path("payer.key"))))
	for i, example := range [][]string{{"python3", "python/pay.py", " transfer 70\n"}, {"java", "java/Pay.java", "balance 70\n"}} {
		t.Run(example[0], func(t *testing.T) {
			t.Parallel()
			w.payByExample(t, proxy, example, ledger.Address{0xbe, byte(i)}, payer)
		})
	}
	t.Run("a liar alone", func(t *testing.T) {
		t.Parallel()
		transfer := must(w.nodes.Sign(patient(t), w.key(1), client.Order{Payee: ledger.Address{0xbf}, Amount: 1}))(t)
		if status := ask[rest.TransferStatus](t, fooled+"/v1/transfers", transfer, http.StatusAccepted); status.Final || status.Block != nil {
			t.Errorf("%+v", status)
		}
		ask[rest.Problem](t, fooled+"/v1/accounts/"+payer, nil, http.StatusServiceUnavailable)
	})
	t.Run("a feed", func(t *testing.T) {
		t.Parallel()
		w.proxiedFeed(t, proxy)
	})
}

// payByExample takes an example's interpreter, its file, and what it prints last.
func (w *world) payByExample(t *testing.T, proxy string, example []string, payee ledger.Address, payer string) {
	const invoice = "123e4567-e89b-12d3-a456-426614174000"
	folder, to, key := t.TempDir(), payee.String(), w.path("payer.key")
	pay := func(want int, args ...string) []byte {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), example[0], slices.Concat([]string{"../../../examples/" + example[1]}, args, []string{invoice, folder})...)
		cmd.Env = append(os.Environ(), "http_proxy=http://127.0.0.1:1", "no_proxy=", "NO_PROXY=")
		said, _ := cmd.CombinedOutput()
		if got := cmd.ProcessState.ExitCode(); got != want {
			t.Fatalf("%v exited with %d, and not %d: %s", args, got, want, said)
		}
		return said
	}
	// No slip spoils the invoice, and nor does a transfer that has expired.
	pay(1, proxy, key, payer, to[:10]+"qqqq"+to[6:10]+to[18:], "70")
	pay(1, proxy, key, w.key(1).Address().String(), to, "70")
	pay(1, proxy, key, payer, to, "0")
	pay(3, "http://127.0.0.1:1", key, payer, to, "70")
	order := client.Order{Payee: payee, Amount: 7, Expires: time.Now().Add(-time.Second)}
	expired := must(json.Marshal(must(w.nodes.Sign(patient(t), w.key(0), order))(t)))(t)
	if err := os.WriteFile(filepath.Join(folder, invoice+".json"), expired, 0o600); err != nil {
		t.Fatal(err)
	}
	pay(20, proxy, key, payer, to, "7")

	for range 2 { // The repeat pays nothing more.
		if said := pay(0, proxy, key, payer, to, "70"); !bytes.HasSuffix(said, []byte(example[2])) {
			t.Fatalf("%s", said)
		}
	}
	pay(1, proxy, key, payer, to, "700")
	pay(1, proxy, key, payer, ledger.Address{0xbc}.String(), "70")
	w.requireBalance(t, payee, 70)
}

// proxiedFeed pays a batch, and holds the proxy's pages and its stream to a node's.
func (w *world) proxiedFeed(t *testing.T, proxy string) {
	payee, batch := ledger.Address{0xbd}, rest.Batch{}
	for range 3 {
		batch.Transfers = append(batch.Transfers, must(w.nodes.Sign(patient(t), w.key(1), client.Order{Payee: payee, Amount: 5}))(t))
	}
	forged := batch.Transfers[0]
	forged.Amount++
	batch.Transfers = append(batch.Transfers, batch.Transfers[0], forged)
	results := ask[rest.BatchResults](t, proxy+"/v1/transfers/batch?wait=80s", batch, http.StatusOK).Results
	first, last := ^uint64(0), uint64(0)
	for _, result := range results[:4] {
		if result.Status == nil || result.Status.Status != rest.Finalized || results[4].Problem.Code != rest.CodeBadSignature {
			t.Fatalf("%+v, and %+v", result, results[4])
		}
		first, last = min(first, result.Status.Block.Height), max(last, result.Status.Block.Height)
	}
	w.awaitFinalized(t, last)
	path := fmt.Sprintf("/v1/accounts/%s/transfers?cursor=", payee)
	want := ask[rest.Feed](t, fmt.Sprint(w.Nodes[1].URL, path, first, "-0&movements=true"), nil, http.StatusOK)
	one := ask[rest.Feed](t, fmt.Sprint(proxy, path, first, "-0&movements=true&limit=2"), nil, http.StatusOK)
	two := ask[rest.Feed](t, proxy+path+one.NextCursor+"&movements=true", nil, http.StatusOK)
	if !one.HasMore || two.HasMore || len(want.Transfers) != 3 || !reflect.DeepEqual(append(one.Transfers, two.Transfers...), want.Transfers) ||
		!reflect.DeepEqual(append(one.Movements, two.Movements...), want.Movements) {
		t.Errorf("the pages are %+v and %+v, and the node's is %+v", one, two, want)
	}

	request := must(http.NewRequestWithContext(patient(t), http.MethodGet, proxy+path, nil))(t)
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {one.NextCursor}}
	stream, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Body.Close()
	event := fmt.Sprintf("id: %s\ndata: %s\n\n", want.Transfers[2].Cursor, must(json.Marshal(want.Transfers[2]))(t))
	if got := string(must(io.ReadAll(io.LimitReader(stream.Body, int64(len(event)))))(t)); got != event {
		t.Errorf("the stream began %q", got)
	}
}
