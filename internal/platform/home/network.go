package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/network"
)

const networkPollInterval = 500 * time.Millisecond

// ReadNetwork reads and checks a network file.
func ReadNetwork(path string) (*network.File, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network file at %s; copy the network's there, or make one with `larchmont network init`", path)
	}
	if err != nil {
		return nil, err
	}
	file, err := network.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// WriteNetwork replaces a network file at once, so that a running node never reads half of one.
func WriteNetwork(path string, file *network.File) error {
	data, err := file.Encode()
	if err != nil {
		return err
	}
	return WriteFile(path, data, publicMode)
}

// A NetworkStamp tells one version of a network file from the next. The zero stamp matches none.
type NetworkStamp struct{ info fs.FileInfo }

// StampNetwork is for calling before the file is read, so that a change in between is not missed.
func (h Home) StampNetwork() NetworkStamp {
	info, _ := os.Stat(h.NetworkFile()) // Reading it will say what is wrong.
	return NetworkStamp{info}
}

func (s NetworkStamp) matches(other NetworkStamp) bool {
	return s.info != nil && other.info != nil &&
		os.SameFile(s.info, other.info) && s.info.ModTime().Equal(other.info.ModTime()) && s.info.Size() == other.info.Size()
}

// WatchNetwork offers take each change to the handoff section of the file that the node started
// with, until ctx ends. That file was stamped seen. A file that is broken, for another chain or refused by take is logged and
// changes nothing.
func (h Home) WatchNetwork(ctx context.Context, log *slog.Logger, current *network.File, seen NetworkStamp, take func(*network.File) error) {
	chainID, digest := current.ChainID(), current.Handoff.Digest()
	offer := func() error {
		next, err := ReadNetwork(h.NetworkFile())
		switch {
		case err != nil:
			return err
		case next.ChainID() != chainID:
			return fmt.Errorf("it is for chain %s, and this node follows %s", next.ChainID().Short(), chainID.Short())
		case next.Handoff.Digest() == digest:
			return nil
		}
		if err := take(next); err != nil {
			return err
		}
		digest = next.Handoff.Digest()
		log.Info("took new handoff settings", "digest", digest.Short())
		return nil
	}

	ticker := time.NewTicker(networkPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := h.StampNetwork()
		if now.info == nil || now.matches(seen) {
			continue
		}
		seen = now
		if err := offer(); err != nil {
			log.Error("refused the changed network file, and kept the old settings", "why", err)
		}
	}
}
