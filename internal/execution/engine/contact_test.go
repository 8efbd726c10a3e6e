package engine

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAReportCountsFromWhenItWasMade(t *testing.T) {
	s := newScene(t)
	waited := engineapi.Report{MadeAtMs: time.Now().Add(-2 * time.Hour).UnixMilli(), Census: new(rest.Validators)}
	_, _ = s.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, waited)
	if s.engine.Contact().Within(time.Hour) {
		t.Error("a report that waited in the socket counts as new")
	}
	_, _ = s.engine.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, engineapi.Report{MadeAtMs: time.Now().UnixMilli()})
	if contact := s.engine.Contact(); !contact.Within(time.Hour) || contact.Report.Census != nil {
		t.Errorf("the next must count, without the old census: %+v", contact)
	}
}

func TestAReportEndsWithItsSender(t *testing.T) {
	s, socket := newScene(t), engineapi.Socket(filepath.Join(t.TempDir(), "run", "engine.sock"))
	listener, err := socket.Listen(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	p2ptest.Start(t, func(ctx context.Context) error { return localhttp.Serve(ctx, listener, engineapi.NewHandler(s.engine)) })
	sender := engineapi.NewClient(socket)
	if _, err := sender.ExchangeConfiguration(t.Context(), engineapi.Configuration{}, engineapi.Report{}); err != nil {
		t.Fatal(err)
	}
	if !s.engine.Contact().Within(time.Hour) {
		t.Error("the report does not count")
	}
	p2ptest.Await(t, "the report ends", func() bool { sender.Close(); return !s.engine.Contact().Within(time.Hour) })
}
