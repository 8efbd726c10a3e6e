package process

import (
	"cmp"
	"runtime/debug"
)

// A release sets these with the linker's -X. Other builds have what the Go toolchain recorded: a module's
// version under `go install`, and in a clone of the repository the commit, with its tag if it has one.
var version, commit string

// Unknown is the commit of a test, and of a build from a module or an archive.
const Unknown = "unknown"

// Version is this program's, such as v0.1.0.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return cmp.Or(info.Main.Version, Unknown)
	}
	return cmp.Or(version, Unknown)
}

// Commit is the one that this program was built from, with "+dirty" if the checkout had changes.
func Commit() string {
	info, ok := debug.ReadBuildInfo()
	if !ok || commit != "" {
		return cmp.Or(commit, Unknown)
	}
	revision, dirty := Unknown, ""
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			revision = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			dirty = "+dirty"
		}
	}
	return revision + dirty
}
