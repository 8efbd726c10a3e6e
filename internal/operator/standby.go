package operator

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// standbyPatience is short, since `status` has the rest of its answer already.
const standbyPatience = 5 * time.Second

// IsStandby reports whether a home's consensus process says that its signer is not serving it. The public API does not
// say which node is served, so this reads the metric on the home's own socket.
func IsStandby(ctx context.Context, dir home.Home) bool {
	transport := engineapi.Socket(dir.ConsensusSocket()).Transport()
	transport.DisableKeepAlives = true
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/metrics", nil)
	if err != nil {
		return false
	}
	response, err := (&http.Client{Transport: transport, Timeout: standbyPatience}).Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	return err == nil && strings.Contains(string(metrics), "\nlarchmont_beacon_standby 1\n")
}
