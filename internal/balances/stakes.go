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
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A backup waits less, since it can do without the stakes.
const consensusPatience, backupPatience = 30 * time.Second, 5 * time.Second

var errNoStore = errors.New("no store can be read")

// keptStakes is the content of [home.Home.RestoredStakesFile].
type keptStakes struct {
	admin.Stakes

	Sum wire.Hash `json:"sum"`
}

func sumOf(stakes admin.Stakes) wire.Hash {
	encoded, _ := json.Marshal(stakes) // Nothing in it can fail.
	return wire.Sum("larchmont/kept-stakes/v1", encoded)
}

// StakesToBackUp returns what an export of the restored backup needs from the consensus layer, and the block that it is of.
// It returns nil if that layer cannot say, since the ledger is worth saving all the more then.
func StakesToBackUp(ctx context.Context, dir home.Home) (encoded []byte, block wire.Hash) {
	ctx, cancel := context.WithTimeout(ctx, backupPatience)
	defer cancel()
	// Nothing can interrupt a read from a disk that hangs, so that is left behind.
	read := make(chan admin.Stakes, 1)
	go func() {
		defer close(read)
		if findStore(dir.DataDir(home.ConsensusPart)) != nil {
			return
		}
		if stakes, err := (&exporter{Source: Source{Home: dir}}).stakes(ctx); err == nil {
			read <- stakes
		}
	}()
	var stakes admin.Stakes
	select {
	case stakes = <-read:
	case <-ctx.Done():
	}
	if stakes.Block.IsZero() {
		return nil, block
	}
	encoded, _ = json.Marshal(keptStakes{Stakes: stakes, Sum: sumOf(stakes)})
	return encoded, stakes.Block
}

// restoredStakes returns those of the backup that was last restored, if they are sound.
func (e *exporter) restoredStakes() (_ admin.Stakes, found bool) {
	var kept keptStakes
	encoded, err := os.ReadFile(e.Home.RestoredStakesFile())
	found = err == nil && json.Unmarshal(encoded, &kept) == nil && kept.Sum == sumOf(kept.Stakes)
	return kept.Stakes, found
}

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
	finalized, found, err := store.ReadCheckpoint(disk.Config{Dir: dir, Logger: e.Logger})
	if found {
		stakes = admin.StakesAt(finalized)
	}
	return stakes, err
}

// findStore keeps an export from making a store where there is none.
func findStore(dir string) error {
	if files, _ := os.ReadDir(dir); len(files) == 0 {
		return fmt.Errorf("%w in %s; export from a node that has followed the chain, as its user", errNoStore, dir)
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
