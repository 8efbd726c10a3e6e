package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

const networkPollInterval = 200 * time.Millisecond

// ReadNetwork reads and checks a network file.
func ReadNetwork(path string) (*network.File, error) {
	data, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no network file at %s; copy the network's there, or make one with `larchmont network init`", path)
	}
	if err != nil {
		return nil, err
	}
	file, err := network.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; if it is damaged, copy the current file from its publisher over it", path, err)
	}
	return file, nil
}

// Installer is no part of a node, but is locked as one by whoever replaces the home's network file.
const Installer Part = "install"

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

// WatchNetwork calls changed each time that the network file is replaced or edited, until ctx ends.
// The version that the caller already has was stamped seen.
func (h Home) WatchNetwork(ctx context.Context, seen NetworkStamp, changed func()) {
	for range await.Ticks(ctx, networkPollInterval) {
		if now := h.StampNetwork(); now.info != nil && !now.matches(seen) {
			seen = now
			changed()
		}
	}
}
