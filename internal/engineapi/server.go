package engineapi

import (
	"context"
	"net/http"
	"path"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// NewHandler serves engine to whoever reaches it, so it belongs on a [Socket].
func NewHandler(engine Engine) http.Handler {
	mux := http.NewServeMux()
	route(mux, pathNewPayloads, func(ctx context.Context, in *payloadList) (*[]PayloadStatus, error) {
		return pointer(engine.NewPayloads(ctx, in.Payloads))
	})
	route(mux, pathFinalPayloads, func(ctx context.Context, in *payloadList) (*[]PayloadStatus, error) {
		return pointer(engine.FinalPayloads(ctx, in.Payloads))
	})
	route(mux, pathForkChoiceUpdated, func(ctx context.Context, in *ForkChoice) (*ForkChoiceStatus, error) {
		return pointer(engine.ForkChoiceUpdated(ctx, *in))
	})
	route(mux, pathGetPayload, func(ctx context.Context, in *PayloadRequest) (*ledger.Block, error) {
		return engine.GetPayload(ctx, *in)
	})
	route(mux, pathFillPayload, engine.FillPayload)
	route(mux, pathRepairPayload, func(ctx context.Context, in *fillWithParity) (*Filled, error) {
		in.Fill.Parity = &in.Parity
		return engine.FillPayload(ctx, &in.Fill)
	})
	route(mux, pathReadPayload, engine.ReadPayload)
	route(mux, pathHandoffSettings, func(ctx context.Context, in *blockQuery) (*Settings, error) {
		return pointer(engine.HandoffSettings(ctx, in.Hash))
	})
	route(mux, pathExchangeConfiguration, func(ctx context.Context, in *configurationExchange) (*Configuration, error) {
		return pointer(engine.ExchangeConfiguration(ctx, in.Configuration, in.Report))
	})
	route(mux, pathSealPayload, func(ctx context.Context, in *blockQuery) (*nothing, error) {
		return &nothing{}, engine.SealPayload(ctx, in.Hash)
	})
	route(mux, pathWorkBlock, func(ctx context.Context, in *blockQuery) (*ledger.Header, error) {
		return pointer(engine.WorkBlock(ctx, in.Hash))
	})
	route(mux, pathTerminalBlocks, func(ctx context.Context, _ *nothing) (*headerList, error) {
		headers, err := engine.TerminalBlocks(ctx)
		return &headerList{Headers: headers}, err
	})
	route(mux, pathStakeRequests, func(ctx context.Context, in *blockQuery) (*[]ledger.StakeRequest, error) {
		return pointer(engine.StakeRequests(ctx, in.Hash))
	})
	route(mux, pathPendingStakeRequests, func(ctx context.Context, _ *nothing) (*[]ledger.StakeRequest, error) {
		return pointer(engine.PendingStakeRequests(ctx))
	})
	route(mux, pathAddEra, func(ctx context.Context, in *eraRecord) (*nothing, error) {
		return &nothing{}, engine.AddEra(ctx, in.Era, in.Proof)
	})
	return mux
}

// Timed counts how long a handler's calls take. Filling, executing and building a block are what the next one waits for.
func Timed(handler http.Handler, metrics prometheus.Registerer) http.Handler {
	seconds := promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "larchmont_engine_call_seconds_total", Help: "Time spent answering the consensus process, by call.",
	}, []string{"call"})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		if handler.ServeHTTP(w, r); r.Pattern != "" {
			seconds.WithLabelValues(path.Base(r.Pattern)).Add(time.Since(began).Seconds())
		}
	})
}

// Preferring wraps a handler for all calls but [Bodies.ReadPayload]. Peers cause those at will, and must not go before clients.
func Preferring(handler http.Handler, prefer func(http.Handler) http.Handler) http.Handler {
	preferred := prefer(handler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathReadPayload {
			handler.ServeHTTP(w, r)
		} else {
			preferred.ServeHTTP(w, r)
		}
	})
}

func route[In, Out any](mux *http.ServeMux, path string, call func(context.Context, *In) (*Out, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var in In
		data, err := readMessage(http.MaxBytesReader(w, r.Body, messageBytesMax), r.ContentLength)
		if err == nil {
			err = decode(data, &in)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		var contentType string
		out, err := call(r.Context(), &in)
		if err == nil {
			data, contentType, err = encode(out)
		}
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		w.Header().Set("Content-Type", contentType)
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = w.Write(data) // A caller that has gone will call again.
	})
}

func pointer[T any](value T, err error) (*T, error) { return &value, err }
