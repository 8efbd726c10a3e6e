package balances

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

const consensusPatience = 30 * time.Second

// stakes asks the consensus process, or reads its store if it is stopped.
func (e *exporter) stakes(ctx context.Context) (stakes admin.Stakes, err error) {
	release, err := e.Home.Borrow(home.ConsensusPart)
	if errors.Is(err, home.ErrOtherUser) {
		return stakes, err
	} else if err != nil {
		if stakes, err = askStakes(ctx, e.Home); err != nil {
			err = fmt.Errorf("the consensus process is running, but does not list the stakes; try again, or stop the node first: %w", err)
		}
		return stakes, err
	}
	defer release()
	dir := e.Home.DataDir(home.ConsensusPart)
	if err := findStore(dir); err != nil {
		return stakes, err
	}
	beacon, err := store.Open(disk.Config{Dir: dir, Logger: e.Logger}, e.network.Beacon().Hash())
	if err != nil {
		return stakes, err
	}
	if finalized, found := beacon.Checkpoint(); found {
		stakes = admin.StakesAt(finalized)
	}
	return stakes, beacon.Close()
}

// findStore keeps an export from making a store where there is none.
func findStore(dir string) error {
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		return fmt.Errorf("no store can be read in %s; export from a node that has followed the chain, as its user", dir)
	}
	return nil
}

func askStakes(ctx context.Context, dir home.Home) (stakes admin.Stakes, _ error) {
	client := &http.Client{Transport: engineapi.Socket(dir.ConsensusSocket()).Transport(), Timeout: consensusPatience}
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/stakes", nil)
	if err != nil {
		return stakes, err
	}
	response, err := client.Do(request)
	if err != nil {
		return stakes, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return stakes, errors.New(response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&stakes)
	return stakes, err
}
