package disk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// AsideFolder lies within a store's, and holds its corrupt files until their rows have been salvaged.
	AsideFolder = "damaged"
	// SettingAsideMark is an empty file that keeps half a store from being opened.
	SettingAsideMark = "setting-aside"
)

// ErrUnsalvaged means that some of a store's rows are only in the files that it has set aside.
var ErrUnsalvaged = errors.New("it was damaged, and is not yet repaired; start the node once, which does that")

// CheckSalvaged is for whatever copies a closed store without salvaging it.
func CheckSalvaged(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if slices.Contains(names, AsideFolder) || slices.Contains(names, SettingAsideMark) {
		return fmt.Errorf("%s: %w", dir, ErrUnsalvaged)
	}
	return err
}
