package network

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Format2 adds time servers, ancestors and predecessors. The first two releases refuse a file with a field that they do not know,
// so a file has this format only if none of them can be following its chain: the network is new, or on version 4.
const Format2 = 2

// ancestorsMax bounds the list. A home that is further behind installs a file in between first.
const ancestorsMax = 1024

// ErrNotDescendant is why a file may not replace one that it was not made from.
var ErrNotDescendant = errors.New("the network file was not made from the one that is installed, and would undo what that changed")

// BeginFormat2 changes the format of a draft that [File.Next] made from parent, given the version of the rules in force.
func (f *File) BeginFormat2(parent string, inForce ledger.Version) error {
	if !inForce.AllowsSecondFileFormat() {
		return errors.New("nodes of the last release may still follow this chain, and would refuse such a file; " +
			"until version 4 is in force, each operator names time servers in consensus.time_servers")
	}
	f.Format = Format2
	f.AddAncestors(parent)
	return nil
}

// AddAncestors lets the file replace the revisions of those names. It does nothing in the first format.
func (f *File) AddAncestors(names ...string) {
	for _, name := range names {
		if f.Format == Format2 && !slices.Contains(f.Ancestors, name) {
			f.Ancestors = append(slices.Clip(f.Ancestors[max(len(f.Ancestors)+1-ancestorsMax, 0):]), name)
		}
	}
}

func (f *File) checkFormat() error {
	switch {
	case f.Format != 0 && f.Format != Format2:
		return fmt.Errorf("its format is %d, which needs a newer release", f.Format)
	case f.Format == 0 && len(f.TimeServers)+len(f.Ancestors)+len(f.Predecessors) > 0:
		return errors.New("time_servers, ancestors and predecessors need format 2, which `larchmont network time-servers` begins")
	case len(f.Ancestors) > ancestorsMax:
		return fmt.Errorf("at most %d ancestors can be listed", ancestorsMax)
	}
	_, err := ParseTimeServers(f.TimeServers)
	return err
}

// HasAncestry reports whether the revision's format lists all that it may replace.
func (r *Revision) HasAncestry() bool { return r.file.Format == Format2 }

func (r *Revision) checkDescends(installed *Revision) error {
	if !r.HasAncestry() && !installed.HasAncestry() || slices.Contains(r.file.Ancestors, installed.Name()) {
		return nil
	}
	return fmt.Errorf("%w (%s does not list %s); if you have missed a file, install that first; "+
		"or have the signers make it again from the newest, or with `--replaces %[3]s`", ErrNotDescendant, r.Name(), installed.Name())
}
