package observe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestAHeadThatIsFinalAlreadyIsReadAsFinal(t *testing.T) {
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		view, height := "finalized", 1
		switch path.Base(r.URL.Path) {
		case "head":
			view = "head"
		case "0", "block0":
			height = 0
		}
		_, _ = fmt.Fprintf(w, `{"view": %q, "height": %d, "hash": "block%[2]d", "parent_hash": "block0"}`, view, height)
	})

	var read record.Node
	if err := NewArchive(client, true).ReadChain(t.Context(), &read); err != nil {
		t.Fatal(err)
	}
	if len(read.Chain) != 2 || read.FinalizedCount != 2 {
		t.Errorf("%d of %d blocks were read as final, want both of two", read.FinalizedCount, len(read.Chain))
	}
}

// answering is a node with no socket, so that it can be asked on a fake clock.
type answering http.HandlerFunc

func clientOf(t *testing.T, node answering) *Client {
	client := NewClientOver(node, []string{"http://node"})
	t.Cleanup(client.Close)
	return client
}

func (answering) Listen(context.Context, string, string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}

func (a answering) DialContext(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
			answer := httptest.NewRecorder()
			a(answer, request)
			_ = answer.Result().Write(far)
		}
	}()
	return near, nil
}

func TestANamedBlockIsAskedForAsLongAsItsNodeDefersAndTheRunLasts(t *testing.T) {
	for _, c := range []struct {
		code      string
		refuseFor time.Duration
		want      int
	}{
		{"syncing", time.Minute, 1}, {"busy", time.Minute, 1}, {"syncing", time.Hour, 0}, {"unknown_block", time.Minute, 0},
	} {
		race.Bubble(t, func(t *testing.T) {
			began := time.Now()
			client := clientOf(t, func(w http.ResponseWriter, _ *http.Request) {
				if time.Since(began) < c.refuseFor {
					http.Error(w, `{"code": "`+c.code+`"}`, http.StatusServiceUnavailable)
					return
				}
				_, _ = w.Write([]byte(`{"hash": "ab"}`))
			})
			archive := NewArchive(client, true)
			archive.Want(t.Context(), 0, "ab")
			time.Sleep(2 * time.Minute)
			if got := len(archive.Blocks()); got != c.want {
				t.Errorf("after %s for %s, the archive has %d blocks", c.code, c.refuseFor, got)
			}
		})
	}
}
