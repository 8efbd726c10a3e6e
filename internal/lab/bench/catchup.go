package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// A Case is one way for a node to come back.
type Case string

// The cases.
const (
	// Behind starts a node whose disk lacks the newest blocks.
	Behind Case = "behind"
	// Quarter is Behind on a quarter of one core.
	Quarter Case = "quarter"
	// Restart kills a node that is at the head, and starts it again.
	Restart Case = "restart"
	// Empty starts a node with no disk, which takes a checkpoint and a snapshot.
	Empty Case = "empty"
	// Serving times the votes of a small node on a narrow link, while others take a snapshot from it.
	Serving Case = "serving"
)

// CatchupOptions describe a run of [Catchup].
type CatchupOptions struct {
	// Cases share one history.
	Cases []Case
	// Dir keeps the nodes' logs. If it is empty, they are kept only after a failure.
	Dir        string
	StateBytes uint64
	Validators int
	Rate       int // Transfers a second, in the history and while the time runs.
	// HistoryBlocks come before the Blocks that a node lacks.
	HistoryBlocks, Blocks int
	Cores                 float64
	Seed                  uint64
	// In [Serving], Takers fetch for so many Slots. Uncapped lifts the servers' serve_mbit_s.
	Takers, Slots int
	Uncapped      bool
	Logger        *slog.Logger
}

// CatchupResult is what [Catchup] measured in one case. Costs are of both processes together.
type CatchupResult struct {
	Case Case `json:"case"`
	// Blocks is how far the node came, and Seconds runs from starting it until it serves the head.
	Blocks     uint64  `json:"blocks"`
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// ResidentBytes is the sum of each process's peak.
	ResidentBytes uint64         `json:"resident_bytes"`
	Cores         float64        `json:"cores"`
	Accounts      uint64         `json:"accounts"`
	Seed          uint64         `json:"seed"`
	Serving       *ServingResult `json:"serving,omitempty"`
}

func (o *CatchupOptions) check() error {
	for _, c := range o.Cases {
		if !slices.Contains([]Case{Behind, Quarter, Restart, Empty, Serving}, c) {
			return fmt.Errorf("there is no case %q; choose from behind, quarter, restart, empty and serving", c)
		}
	}
	switch {
	case len(o.Cases) == 0:
		return errors.New("name at least one case")
	case o.Validators < 2 || o.HistoryBlocks < 2 || o.Blocks < 1 || o.Cores <= 0:
		return errors.New("ask for at least two validators, two blocks of history, one to catch up, and some of a core")
	case slices.Contains(o.Cases, Serving) && (o.Takers < 1 || o.Slots < 2):
		return errors.New("serving needs at least one taker and two slots")
	case o.Rate < 1 || o.Rate*blockTimeMs/1000 > ledger.TransfersMax:
		return fmt.Errorf("ask for 1 to %d transfers a second", ledger.TransfersMax*1000/blockTimeMs)
	}
	return nil
}

// Catchup times real processes that return to a running network, and reports each case as it ends.
func Catchup(ctx context.Context, options CatchupOptions, report func(CatchupResult) error) (err error) {
	if err := options.check(); err != nil {
		return err
	}
	keepLogs := options.Dir != ""
	if keepLogs {
		err = os.MkdirAll(options.Dir, 0o755)
	}
	dir, tempErr := os.MkdirTemp(options.Dir, "larchmont-catchup-")
	if err := errors.Join(err, tempErr); err != nil {
		return err
	}
	s := &stage{CatchupOptions: options, dir: dir, old: home.Home(filepath.Join(dir, "old")), current: home.Home(filepath.Join(dir, "current"))}
	defer func() {
		if err = errors.Join(err, os.RemoveAll(string(s.old)), os.RemoveAll(string(s.current))); err != nil {
			err = fmt.Errorf("%w; the nodes' logs are in %s", err, dir)
		} else if !keepLogs {
			err = os.RemoveAll(dir)
		}
	}()
	if err := s.prepare(ctx); err != nil {
		return fmt.Errorf("prepare the history: %w", err)
	}
	for i, c := range options.Cases {
		result, err := s.try(ctx, c, filepath.Join(dir, fmt.Sprint(i+1, "-", c)))
		if err != nil {
			return fmt.Errorf("case %s: %w", c, err)
		}
		if err := report(result); err != nil {
			return err
		}
	}
	return nil
}

// stage is what the cases share: one history, and a node's stores at two points of it.
type stage struct {
	CatchupOptions
	dir, program string
	history      *history
	old, current home.Home
	oldHeight    uint64
}

func (s *stage) prepare(ctx context.Context) (err error) {
	if s.program, err = rehearse.FindProgram(ctx, s.dir); err != nil {
		return err
	}
	// A node offers no snapshot from before its start, so the history ends just short of one.
	const every, terminal, liveBlocks = snapshot.DefaultEveryBlocks, 1, 2
	before := s.HistoryBlocks + (every-(terminal+s.HistoryBlocks+s.Blocks+liveBlocks)%every)%every
	if s.history, err = newHistory(s.CatchupOptions, before+s.Blocks); err != nil {
		return err
	}
	s.Logger.Info("building the state and its history", "accounts", s.history.file.Genesis.Filler.Count, "blocks", before)
	if err := s.history.extend(ctx, s.current, before); err != nil {
		return err
	}
	if err := cloneStores(s.current, s.old); err != nil {
		return err
	}
	s.oldHeight = s.history.tip.Height
	s.Logger.Info("making the blocks to catch up", "blocks", s.Blocks)
	return s.history.extend(ctx, s.current, s.Blocks)
}
