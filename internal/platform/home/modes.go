package home

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CloseToGroup takes back what Kubernetes gives at each mount of a volume with an fsGroup, which is the group's right to
// read and write everything. It looks only at the keys and the sockets' folders, and returns how many it changed.
//
// It leaves what is open to all, since that may have been read and its owner must be told. Whatever it cannot change is
// refused later, by whoever needs it.
func (h Home) CloseToGroup() (changed int) {
	for _, folder := range []string{h.path("keys"), filepath.Dir(h.EngineSocket()), filepath.Dir(h.ConsensusSocket())} {
		_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, _ error) error {
			if entry == nil || !entry.IsDir() && !entry.Type().IsRegular() {
				return nil
			}
			if info, err := entry.Info(); err == nil && info.Mode().Perm()&0o067 == 0o060 && os.Chmod(path, info.Mode().Perm()&0o700) == nil {
				changed++
			}
			return nil
		})
	}
	return changed
}

// isPrivate also passes a secret as Kubernetes mounts one, which the pod's group may read and its user cannot write.
func isPrivate(info fs.FileInfo) bool {
	mode := info.Mode().Perm()
	stat, known := info.Sys().(*syscall.Stat_t)
	mounted := mode&0o200 == 0 || known && stat.Uid == 0 && os.Geteuid() != 0
	return mode&0o077 == 0 || mode&0o037 == 0 && mounted
}
