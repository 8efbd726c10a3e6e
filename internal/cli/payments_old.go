package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file reads what only release 70e3f0b2 wrote in the payments folder. It could pay one name several times, and
// pay with no name:
//
//	SERIES/2/000000001.json   payments with no name, in a numbered folder for each that was open at once
//	owners/ID                 the --save file for which a transfer was signed; empty if there was none
//	replaces/ID               the expired transfer in whose place ID was signed
//	shown/ID.unsettled        it was only included, or only signed
//	shown/ID.paid             empty, since it names no block; it was written for --until included too

// wasReplaced reports whether another of a name's transfers was signed because this one had expired.
func (dir payments) wasReplaced(id wire.Hash, among []savedTransfer) bool {
	for _, other := range among {
		if text, _ := os.ReadFile(filepath.Join(string(dir), "replaces", other.id.String())); string(text) == id.String() {
			return true
		}
	}
	return false
}

// claimOnRepeat ranks a name's instalments: a repeat goes on with the highest. That is one which this very command left with no
// outcome, or else one that was paid. Another file's may have been signed to be sent later.
func (dir payments) claimOnRepeat(id wire.Hash, saveFile string) int {
	owner, err := os.ReadFile(filepath.Join(string(dir), "owners", id.String()))
	if saveFile != "" {
		saveFile, _ = filepath.Abs(saveFile)
	}
	isOurs, isPaid := err != nil || string(owner) == saveFile, dir.wasShown(id, shownPaid)
	switch {
	case isOurs && !isPaid && !dir.wasShown(id, "unsettled"):
		return 3
	case isOurs:
		return 2
	case isPaid:
		return 1
	}
	return 0
}

// refuseOpenNameless stops a script that has been given names from paying anew what its last run, with none, left open.
func (dir payments) refuseOpenNameless(in intent, predecessors []network.Predecessor) error {
	in.Reference, in.request = ledger.Reference{}, nil
	for _, chain := range append([]network.Predecessor{{ChainID: in.chainID}}, predecessors...) {
		in.chainID = chain.ChainID
		series := filepath.Join(string(dir), in.series())
		lanes, _ := fs.Glob(os.DirFS(series), "[1-9]*") // The pattern is well formed.
		for _, lane := range lanes {
			saved, err := readSeries(filepath.Join(series, lane), in.chainID)
			if err != nil {
				return err
			} else if len(saved) == 0 {
				continue
			}
			last := saved[len(saved)-1] // Those before it have had their outcomes.
			if !dir.wasShown(last.id, shownPaid, shownRejected, shownIncluded, shownLeftOut(chain)) {
				return exitError{exitNotKnown, fmt.Errorf("nothing was signed, since an earlier release left an equal payment open, which has no name.\n"+
					"Settle that first, with %s. Run this command again only if another payment is due", dir.sendCommand(last.path))}
			}
		}
	}
	return nil
}
