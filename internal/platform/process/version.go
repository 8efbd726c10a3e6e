package process

import (
	"cmp"
	"runtime/debug"
)

// The Go toolchain stamps a build with what it was made from, so that no flag is needed: a module's version
// under `go install`, and in a checkout the commit, with its tag if it has one.

// Version is this program's, such as v0.1.0. Between releases it ends with the time and the commit.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}

// Commit is the one that this program was built from, with "+dirty" if the checkout had changes.
func Commit() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return unknownCommit
	}
	return CommitOf(info)
}

// unknownCommit is that of a test, or of a build from a module or an archive.
const unknownCommit = "unknown"

// CommitOf is [Commit] for any program.
func CommitOf(info *debug.BuildInfo) string {
	var commit, dirty string
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value[:min(len(setting.Value), 12)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			dirty = "+dirty"
		}
	}
	return cmp.Or(commit, unknownCommit) + dirty
}
