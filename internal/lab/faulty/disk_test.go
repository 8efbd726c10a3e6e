package faulty

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAPowerCutKeepsExactlyWhatWasSynced(t *testing.T) {
	dir := t.TempDir()
	disk := newBadDisk(func() bool { return false })
	write := func(name, synced, unsynced string) {
		f := must(disk.Create(filepath.Join(dir, name), vfs.WriteCategoryUnspecified))
		must(f.Write([]byte(synced)))
		must(0, f.SyncData())
		must(f.Write([]byte(unsynced)))
		must(0, f.Close())
	}
	write("log", "kept", "lost")
	write("draft", "whole", "!")
	must(0, disk.Rename(filepath.Join(dir, "draft"), filepath.Join(dir, "renamed")))
	listing := must(disk.OpenDir(dir))
	must(0, errors.Join(listing.Sync(), listing.Close()))
	write("unlisted", "gone", "")

	if lost := must(disk.cutPower()); lost != int64(len("lost!gone")) {
		t.Errorf("%d bytes were lost", lost)
	}
	for name, want := range map[string]string{"log": "kept", "renamed": "whole", "unlisted": ""} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) != want {
			t.Errorf("%s holds %q, not %q", name, got, want)
		}
	}
}

func TestAFullDiskRefusesWrites(t *testing.T) {
	full := false
	disk := newBadDisk(func() bool { return full })
	f := must(disk.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified))
	defer f.Close()
	full = true
	if _, err := f.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
}

func TestACopyAtACrashLosesUnsyncedBytesOnlyWithThePowerAndLeavesTheDiskWorking(t *testing.T) {
	dir := t.TempDir()
	disk := newBadDisk(func() bool { return false })
	f := must(disk.Create(filepath.Join(dir, "log"), vfs.WriteCategoryUnspecified))
	defer f.Close()
	listing := must(disk.OpenDir(dir))
	must(f.Write([]byte("synced")))
	must(0, errors.Join(f.Sync(), listing.Sync(), listing.Close()))
	must(f.Write([]byte(", written")))
	must(disk.copyTrees([]string{dir}, ".killed", false))
	must(disk.copyTrees([]string{dir}, ".cut", true))
	must(f.Write([]byte(", later")))
	for folder, want := range map[string]string{
		dir + ".killed": "synced, written", dir + ".cut": "synced", dir: "synced, written, later",
	} {
		if got := must(os.ReadFile(filepath.Join(folder, "log"))); string(got) != want {
			t.Errorf("%s holds %q, not %q", folder, got, want)
		}
	}
}
