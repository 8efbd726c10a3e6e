package balances

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A backup waits less for an answer, since it can read the store instead.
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
// It returns nil with no error if the home knows of no final block.
func StakesToBackUp(ctx context.Context, dir home.Home) (encoded []byte, block wire.Hash, _ error) {
	asking, cancel := context.WithTimeout(ctx, backupPatience)
	stakes, err := askStakes(asking, dir)
	if cancel(); err != nil { // The process is stopped, starting or hung, or is of the first release.
		stakes, err = peekAtStakes(ctx, dir)
	}
	if err != nil || stakes.Block.IsZero() { // A restored list is not passed on, since the ledger may be far ahead of it.
		return nil, block, err
	}
	encoded, err = json.Marshal(keptStakes{Stakes: stakes, Sum: sumOf(stakes)})
	return encoded, stakes.Block, err
}

// peekAtStakes reads a store that may be in use. A read fails if its owner replaces a file meanwhile, so it is repeated.
// It cannot give wrong stakes, since the store checks them against the finalized block.
func peekAtStakes(ctx context.Context, dir home.Home) (admin.Stakes, error) {
	const triesMax, tryAgainIn = 10, 200 * time.Millisecond
	if _, err := os.Stat(dir.DataDir(home.ConsensusPart)); errors.Is(err, fs.ErrNotExist) {
		return admin.Stakes{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, consensusPatience)
	defer cancel()
	// Nothing can interrupt a read from a disk that hangs, so that is left behind.
	var stakes admin.Stakes
	read := make(chan error, 1)
	go func() {
		var err error
		for try := 1; ; try++ {
			if stakes, err = readStakes(dir, nil); err == nil || try == triesMax || !await.Sleep(ctx, tryAgainIn) {
				break
			}
		}
		read <- err
	}()
	select {
	case err := <-read:
		return stakes, err
	case <-ctx.Done():
		return admin.Stakes{}, fmt.Errorf("read %s: %w", dir.DataDir(home.ConsensusPart), ctx.Err())
	}
}

func readStakes(dir home.Home, logger *slog.Logger) (stakes admin.Stakes, _ error) {
	finalized, found, err := store.ReadCheckpoint(disk.Config{Dir: dir.DataDir(home.ConsensusPart), Logger: logger})
	if found {
		stakes = admin.StakesAt(finalized)
	}
	return stakes, err
}

// restoredStakes returns those of the backup that was last restored, if they are sound.
func restoredStakes(dir home.Home) (_ admin.Stakes, found bool) {
	var kept keptStakes
	encoded, err := os.ReadFile(dir.RestoredStakesFile())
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
	if err := findStore(e.Home.DataDir(home.ConsensusPart)); err != nil {
		return stakes, err
	}
	return readStakes(e.Home, e.Logger)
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
