package signing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The record holds one beacon chain's signatures. When a home goes on to another, it keeps the last page of the one that it
// leaves. If it ever went back, its keys would otherwise pass for ones that had signed nothing there.

func leftPath(dir home.Home, beaconID wire.Hash) string {
	return filepath.Join(dir.SigningDir(), "left-"+beaconID.String())
}

// hasLeft reports whether the home has signed on a chain, and its record has since gone on to another.
func (p page) hasLeft(dir home.Home, beaconID beacon.ID) bool {
	_, err := os.Stat(leftPath(dir, wire.Hash(beaconID)))
	return p.BeaconID != wire.Hash(beaconID) && !errors.Is(err, fs.ErrNotExist)
}

// changeChains returns the record with which to begin on another chain than the newest page's. On one that the home has left,
// that covers no key, since keys may have come meanwhile that had signed there elsewhere.
func changeChains(dir home.Home, newest page, to beacon.ID) (page, error) {
	if !newest.BeaconID.IsZero() {
		if err := home.WriteFile(leftPath(dir, newest.BeaconID), newest.renewed(), 0o600); err != nil {
			return newest, err
		}
	}
	if !newest.hasLeft(dir, to) {
		return newest, nil
	}
	left, _, _ := readPages(leftPath(dir, wire.Hash(to))) // One that cannot be read bars nothing, as a record that is lost.
	left.BeaconID = wire.Hash(to)
	if err := home.WriteFile(dir.SigningRecord(), left.renewed(), 0o600); err != nil {
		return newest, err
	}
	newest, _, err := readNewest(dir)
	return newest, err
}
