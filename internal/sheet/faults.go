package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// faultsMax ends the reading of a file that is wrong throughout.
const faultsMax = 100

// LineError is what is wrong with one row.
type LineError struct {
	Line  uint64
	Cause error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// Faults gathers what is wrong with a file's rows. It is safe for concurrent use.
type Faults struct {
	mu   sync.Mutex
	list []*LineError // The first faultsMax, by line.
}

// Add notes one.
func (f *Faults) Add(line uint64, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at, _ := slices.BinarySearchFunc(f.list, line, func(e *LineError, line uint64) int { return cmp.Compare(e.Line, line) })
	f.list = slices.Insert(f.list, at, &LineError{line, cause})
	f.list = f.list[:min(len(f.list), faultsMax)]
}

// Full reports whether there are too many for it to be worth reading on.
func (f *Faults) Full() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.list) == faultsMax
}

// Err lists them, or is nil. It is for when nobody adds any more.
func (f *Faults) Err() error {
	if len(f.list) == 0 {
		return nil
	}
	lines := []string{"these rows must be corrected:"}
	for _, fault := range f.list {
		lines = append(lines, fault.Error())
	}
	if f.Full() {
		lines = append(lines, fmt.Sprintf("and perhaps more, since the search stops at %d", faultsMax))
	}
	return errors.New(strings.Join(lines, "\n  "))
}
