package signing

import "golang.org/x/sys/unix"

// birthNs is when a file was made, or zero if that is not known. A copy has its own, whatever tool makes it.
func birthNs(path string) uint64 {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info) != nil || info.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(info.Btime.Sec)*1e9 + uint64(info.Btime.Nsec)
}

// changeNs is when a file was last written, renamed, or given other rights, or zero if that is not known.
func changeNs(path string) uint64 {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return 0
	}
	return uint64(info.Ctim.Nano())
}
