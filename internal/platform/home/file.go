package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ReadPrivate returns the text of a file that only its owner can read, without the line's end.
func ReadPrivate(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return nil, fmt.Errorf("others can read the secret in %s; run `chmod 600 %s`", path, path)
	}
	data, err := os.ReadFile(path)
	return bytes.TrimRight(data, "\r\n"), err
}

// WriteFile replaces a file at once and durably: a reader, or a crash, finds the old one or the new.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return publish(path, data, mode, os.Rename)
}

// CreateFile is [WriteFile] that never replaces: of two racing callers, one gets [fs.ErrExist].
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return publish(path, data, mode, os.Link)
}

// publish writes a draft beside path, and gives it its name only once it is whole and synced.
func publish(path string, data []byte, mode fs.FileMode, name func(draft, path string) error) error {
	draft, err := os.CreateTemp(filepath.Dir(path), ".draft-*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft.Name()) }()
	_, err = draft.Write(data)
	if err = errors.Join(err, draft.Chmod(mode), draft.Sync(), draft.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := name(draft.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
