package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// CheckAdoption says why a home's keys must not be adopted. Under version 4 they need not be wherever the others can waive a
// stalled round, and two adoptions can fork the chain. Only the running node or signer knows whether that is so.
func CheckAdoption(ctx context.Context, dir home.Home) error {
	file, err := home.ReadNetwork(dir.NetworkFile())
	if err != nil {
		return err
	}
	genesis, nowMs := file.Beacon(), uint64(time.Now().UnixMilli())
	if genesis == nil || nowMs < genesis.TimeMs { // Nothing can have been signed yet.
		return nil
	}
	answer, err := askAdoption(ctx, dir)
	switch {
	case err != nil && mayHaveWaivers(genesis, nowMs):
		return fmt.Errorf("nothing was adopted; start the node or the signer first, since the keys will most likely join by themselves: %w", err)
	case answer.Refusal != "":
		return fmt.Errorf("nothing was adopted, since that could fork the chain: %s", answer.Refusal)
	}
	return nil
}

// mayHaveWaivers goes by the network file alone. A change of the rules takes a notice period.
func mayHaveWaivers(genesis *network.Beacon, nowMs uint64) bool {
	return genesis.Version().HasWaivers() || genesis.NoticeSlots > 0 && (nowMs-genesis.TimeMs)/genesis.SlotMs >= genesis.NoticeSlots
}

func askAdoption(ctx context.Context, dir home.Home) (answer admin.Adoption, _ error) {
	transport := engineapi.Socket(dir.ConsensusSocket()).Transport()
	transport.DisableKeepAlives = true
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/adoption", nil)
	if err != nil {
		return answer, err
	}
	response, err := (&http.Client{Transport: transport}).Do(request)
	if err != nil {
		return answer, fmt.Errorf("the consensus process is not running: %w", err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(response.Body).Decode(&answer)
	case http.StatusNotFound: // It is of a release that knows no waivers.
	default:
		err = fmt.Errorf("the consensus process answered %s", response.Status)
	}
	return answer, err
}
