// Package execution assembles the execution engine: the process that keeps the ledger and serves clients.
package execution

import (
	"context"
	"errors"
)

// Run is the engine process. It returns nil once ctx has ended and all is closed.
func Run(context.Context, Config) error { return errors.New("the engine is not assembled yet") }

// BuildGenesis makes the store of a home's network file, and closes it. [disk.Clone] can then copy
// Home.DataDir(home.EnginePart) to other homes far faster than each could build its own.
func BuildGenesis(context.Context, Config) error {
	return errors.New("the engine is not assembled yet")
}
