package home

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// isMounted reports whether a file is mounted by itself, as a container's secret is.
func isMounted(path string) bool {
	var file, folder unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &file) != nil || unix.Statx(unix.AT_FDCWD, filepath.Dir(path), 0, 0, &folder) != nil {
		return false
	}
	if file.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT == 0 { // Linux has said so only since 5.8.
		return file.Dev_major != folder.Dev_major || file.Dev_minor != folder.Dev_minor
	}
	return file.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
