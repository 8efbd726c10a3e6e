//go:build !linux

package pagecache

import (
	"errors"
	"os"
)

func evict(*os.File) error { return errors.ErrUnsupported }
