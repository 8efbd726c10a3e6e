// Package pagecache drops files from the system's cache, to play a state that is far larger than memory.
package pagecache

import (
	"io/fs"
	"os"
	"path/filepath"
)

// Evict drops the files under dir that have at least so many bytes. Files come and go under a running store, so only
// a refusal to evict is an error.
func Evict(dir string, bytesMin int64) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() || info.Size() < bytesMin {
			return nil //nolint:nilerr // It has gone.
		}
		file, err := os.Open(path)
		if err != nil {
			return nil //nolint:nilerr // It has gone.
		}
		defer func() { _ = file.Close() }()
		return evict(file)
	})
}
