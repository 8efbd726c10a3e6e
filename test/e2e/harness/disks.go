//go:build e2e

package harness

import (
	"errors"
	"io/fs"
	"os"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// CopyChain replaces all that stopped parts hold of the chain with what they hold in another home.
func CopyChain(from, to home.Home, parts ...home.Part) error {
	err := to.RemoveChain(parts...)
	for _, part := range parts {
		for i, dir := range from.ChainDirs(part) {
			if _, missing := os.Stat(dir); !errors.Is(missing, fs.ErrNotExist) { // Earlier releases keep no spare copies.
				err = errors.Join(err, os.CopyFS(to.ChainDirs(part)[i], os.DirFS(dir)))
			}
		}
	}
	return err
}
