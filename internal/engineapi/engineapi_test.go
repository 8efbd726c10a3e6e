package engineapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// mirror answers with what it was asked, or with err.
type mirror struct {
	Engine
	err    error
	choice ForkChoice
}

func (m *mirror) NewPayloads(_ context.Context, payloads []*ledger.Block) (statuses []PayloadStatus, _ error) {
	for _, p := range payloads {
		statuses = append(statuses, PayloadStatus{Verdict: ledger.Invalid, LatestValid: p.Body.Hash()})
	}
	return statuses, m.err
}

func (m *mirror) ForkChoiceUpdated(_ context.Context, choice ForkChoice) (ForkChoiceStatus, error) {
	m.choice = choice
	return ForkChoiceStatus{PayloadStatus: PayloadStatus{Verdict: ledger.Syncing}, Eras: 3}, m.err
}

func (m *mirror) FillPayload(_ context.Context, fill *Fill) (*Filled, error) {
	var payload ledger.Block
	for _, tag := range fill.Compact.ShortIDs {
		payload.Body.Transfers = append(payload.Body.Transfers, ledger.Transfer{Memo: tag[:]})
	}
	return &Filled{Payloads: []ledger.Block{payload}}, m.err
}

func (m *mirror) TerminalBlocks(context.Context) ([]ledger.Header, error) {
	return []ledger.Header{{Height: 7}}, m.err
}

func serve(t *testing.T, handler http.Handler) *Client {
	return serveOn(t, Socket(filepath.Join(t.TempDir(), "run", "engine.sock")), handler)
}

func serveOn(t *testing.T, socket Socket, handler http.Handler) *Client {
	listener, err := socket.Listen(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return NewClient(socket)
}

func TestCallsArriveWhole(t *testing.T) {
	engine := &mirror{}
	client := serve(t, NewHandler(engine))

	payload := &ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{{Amount: 5, Memo: []byte("x")}}, Outcomes: []ledger.Outcome{ledger.Declined}}}
	status, err := newPayload(t.Context(), client, payload)
	if err != nil || status.Verdict != ledger.Invalid || status.LatestValid != payload.Body.Hash() {
		t.Errorf("new payload: %+v, %v", status, err)
	}
	choice := ForkChoice{Head: wire.Hash{2}, LeaseUntilMs: 9, Finality: &ledger.Finality{Header: ledger.Header{Height: 4}, Proof: []byte{1, 2}}}
	answer, err := client.ForkChoiceUpdated(t.Context(), choice)
	if err != nil || answer.Verdict != ledger.Syncing || answer.Eras != 3 || !reflect.DeepEqual(engine.choice, choice) {
		t.Errorf("fork choice: engine saw %+v, answered %+v, %v", engine.choice, answer, err)
	}
	if headers, err := client.TerminalBlocks(t.Context()); err != nil || len(headers) != 1 || headers[0].Height != 7 {
		t.Errorf("terminal blocks: %+v, %v", headers, err)
	}
}

type parityReader struct {
	Engine

	got *Parity
}

func (r *parityReader) FillPayload(_ context.Context, fill *Fill) (*Filled, error) {
	r.got = fill.Parity
	return &Filled{Missing: fill.Places}, nil
}

func TestParityReachesAnEngineThatTakesItAndAnyOtherStillFills(t *testing.T) {
	engine, parity := new(parityReader), &Parity{Long: []uint16{3}, Parts: []byte{4}, Shards: []byte{1, 2}}
	handler := NewHandler(engine)
	older := http.NewServeMux()
	older.Handle("POST "+pathFillPayload, handler)
	for want, handler := range map[*Parity]http.Handler{parity: handler, nil: older} {
		filled, err := serve(t, handler).FillPayload(t.Context(), &Fill{Places: []uint16{7}, Parity: parity})
		if err != nil || !reflect.DeepEqual(filled.Missing, []uint16{7}) || !reflect.DeepEqual(engine.got, want) {
			t.Errorf("the engine got parity %v, want %v, and answered %v, %v", engine.got, want, filled, err)
		}
	}
}

func TestAFullBlockCrossesBothWaysUnchanged(t *testing.T) {
	client := serve(t, NewHandler(&mirror{}))
	fill := &Fill{Compact: ledger.CompactBlock{ShortIDs: make([]ledger.ShortID, ledger.TransfersMax)}}
	for i := range fill.Compact.ShortIDs {
		fill.Compact.ShortIDs[i] = ledger.ShortID{byte(i), byte(i >> 8)}
	}
	want, _ := new(mirror).FillPayload(t.Context(), fill)
	filled, err := client.FillPayload(t.Context(), fill)
	if err != nil {
		t.Fatal(err)
	}
	found := filled.Payloads[0].Body.Transfers
	if !reflect.DeepEqual(found, want.Payloads[0].Body.Transfers) {
		t.Fatalf("found %d transfers", len(found))
	}
	payload := &ledger.Block{Body: ledger.Body{Transfers: found}}
	status, err := newPayload(t.Context(), client, payload)
	if err != nil || status.LatestValid != wire.Sum("larchmont/body/v1", wire.MustMarshal(&payload.Body)) {
		t.Errorf("new payload: %+v, %v", status, err)
	}
}

func (m *mirror) ReadPayload(context.Context, *Excerpt) (*ledger.CompactBlock, error) {
	return new(ledger.CompactBlock), m.err
}

func TestReadsForPeersAreNotPreferred(t *testing.T) {
	var preferred atomic.Int64
	client := serve(t, Preferring(NewHandler(&mirror{}), func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { preferred.Add(1); next.ServeHTTP(w, r) })
	}))
	if _, err := client.ReadPayload(t.Context(), &Excerpt{}); err != nil || preferred.Load() != 0 {
		t.Errorf("a read: %v, and %d calls were preferred", err, preferred.Load())
	}
	if _, err := newPayload(t.Context(), client, &ledger.Block{}); err != nil || preferred.Load() != 1 {
		t.Errorf("an execution: %v, and %d calls were preferred", err, preferred.Load())
	}
}

func TestAnErrorIsNeverAVerdict(t *testing.T) {
	for _, failure := range []error{ErrUnknownBlock, ErrRefused, errors.New("disk on fire")} {
		client := serve(t, NewHandler(&mirror{err: fmt.Errorf("wrapped: %w", failure)}))
		status, err := newPayload(t.Context(), client, &ledger.Block{})
		if err == nil || status.Verdict != "" || !strings.Contains(err.Error(), failure.Error()) {
			t.Errorf("%v came back as %+v, %v", failure, status, err)
		}
		for _, known := range []error{ErrUnknownBlock, ErrRefused} {
			if errors.Is(err, known) != errors.Is(failure, known) {
				t.Errorf("%v changed its identity as to %v", failure, known)
			}
		}
	}
	for _, answer := range []string{`[]`, `[{}]`, `[{"verdict":"ACCEPTED"}]`, `<html>`} {
		client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(answer)) }))
		if status, err := newPayload(t.Context(), client, &ledger.Block{}); err == nil {
			t.Errorf("%s passed for %+v", answer, status)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(wire.MustMarshal(&payloadList{Payloads: []*ledger.Block{{}}}))
	f.Add([]byte(`{"finality":"00","lease_until_ms":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []any{&payloadList{}, &headerList{}, &ForkChoice{}, &PayloadRequest{}, &eraRecord{}, &Fill{}, &Excerpt{}} {
			if decode(data, message) != nil {
				continue
			}
			if _, _, err := encode(message); err != nil {
				t.Errorf("%T decoded but does not encode: %v", message, err)
			}
		}
	})
}

func newPayload(ctx context.Context, engine Engine, payload *ledger.Block) (PayloadStatus, error) {
	statuses, err := engine.NewPayloads(ctx, []*ledger.Block{payload})
	if err != nil {
		return PayloadStatus{}, err
	}
	return statuses[0], nil
}
