package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// StageUnregistered is the stage of a key that the finalized beacon chain does not know: it has no
// final deposit, or has been paid out, or there is no beacon chain yet.
const StageUnregistered = "unregistered"

// LookUpValidator asks the consensus process that runs in dir about a key.
func LookUpValidator(ctx context.Context, dir home.Home, key bls.PublicKey) (admin.Validator, error) {
	validator := admin.Validator{Key: key, Stage: StageUnregistered}
	settings, err := dir.ReadSettings()
	if err != nil {
		return validator, err
	}
	if settings.Consensus.AdminListen == "" {
		return validator, errors.New("set consensus.admin_listen in node.toml, so that validators can be looked up")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/validators/%s", settings.Consensus.AdminListen, key), nil)
	if err != nil {
		return validator, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return validator, fmt.Errorf("the consensus process is not running: %w", err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(response.Body).Decode(&validator)
	case http.StatusNotFound, http.StatusServiceUnavailable:
	default:
		err = fmt.Errorf("the consensus process answered %s", response.Status)
	}
	return validator, err
}
