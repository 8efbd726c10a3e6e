package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// vectors are true receipts of a small network: applied, declined and expired, and last one of a later era.
type vectors struct {
	Network    network.File
	Node       map[string]json.RawMessage
	False      map[string]string `json:"false_changes"`
	Valid      []rest.Receipt
	Checkpoint string
	Retired    *rest.Receipt `json:"retired_forgery"`
}

func readVectors(t *testing.T) (v vectors) {
	data, err := os.ReadFile("../protocol/receipt/testdata/receipts.json")
	if err = errors.Join(err, json.Unmarshal(data, &v)); err != nil {
		t.Fatal(err)
	}
	return v
}

// fake is a node in memory.
type fake struct {
	status func(*rest.Status) // Optional.
	// answer returns a problem, a run, events, a stream, or anything else to be sent as JSON. If it is nil, the node is frozen.
	answer func(*http.Request) any
	// retryAfter is optional, and goes with each problem.
	retryAfter string
}

func saying(answer any) fake       { return fake{answer: func(*http.Request) any { return answer }} }
func refusing(code rest.Code) fake { return saying(rest.NewProblem(code, "")) }

func (f fake) with(change func(*rest.Status)) fake { return fake{status: change, answer: f.answer} }

func legacy(s *rest.Status)  { s.Rules = rest.RulesLegacy }
func foreign(s *rest.Status) { s.ChainID = wire.Hash{2} }

// fakes is a network in which host i is node i.
type fakes struct {
	file  *network.File
	nodes []fake
}

func (f fakes) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	if f.nodes[i].answer == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	status := rest.Status{ChainID: f.file.ChainID(), Rules: rest.RulesUpgraded, MinFee: f.file.Genesis.MinFee}
	if f.nodes[i].status != nil {
		f.nodes[i].status(&status)
	}
	w, answer := httptest.NewRecorder(), any(status)
	if r.URL.Path != "/v1/status" {
		answer = f.nodes[i].answer(r)
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	if problem, ok := answer.(*rest.Problem); ok {
		if f.nodes[i].retryAfter != "" {
			w.Header().Set("Retry-After", f.nodes[i].retryAfter)
		}
		w.WriteHeader(problem.Status)
	}
	if run, ok := answer.(*rest.Run); ok {
		_, _ = w.Write(wire.MustMarshal(run))
	} else if stream, ok := answer.(io.ReadCloser); ok {
		return &http.Response{StatusCode: http.StatusOK, Body: stream}, nil
	} else if events, ok := answer.([]rest.BatchEvent); ok {
		for _, event := range events {
			data, _ := json.Marshal(event)
			_, _ = fmt.Fprintf(w, "data: %s\n\n", data)
		}
	} else {
		_ = json.NewEncoder(w).Encode(answer)
	}
	return w.Result(), nil
}

// connect returns a client of the vectors' network, which proves answers unless change says otherwise.
func (v vectors) connect(t *testing.T, change func(*Config), nodes ...fake) *Client {
	config := Config{
		Network: &v.Network, Now: func() time.Time { return time.UnixMilli(0) },
		HTTP: &http.Client{Transport: fakes{&v.Network, nodes}},
	}
	for i := range nodes {
		config.URLs = append(config.URLs, fmt.Sprint("http://", i))
	}
	if change != nil {
		change(&config)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func trusting(c *Config) { c.TrustNodes = true }

// simulate runs a test on a fake clock, with a context that ends after a minute.
func simulate(t *testing.T, test func(ctx context.Context, t *testing.T, v vectors)) {
	v := readVectors(t)
	race.Bubble(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // So that the calls to frozen nodes end.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		test(ctx, t, v)
	})
}
