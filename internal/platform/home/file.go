package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

// ReadPrivate returns the text of a file that only its owner can read, without the space around it.
func ReadPrivate(path string) ([]byte, error) { return ReadPrivateUpTo(path, textfile.SmallBytesMax) }

// ReadPrivateUpTo is [ReadPrivate] for a file that holds many secrets.
func ReadPrivateUpTo(path string, bytesMax int) ([]byte, error) {
	saved, err := readPrivate(path, bytesMax)
	return bytes.TrimSpace(textfile.Decode(saved)), err
}

// ReadPassword returns such a file as it was saved, which is how package keystore takes it.
func ReadPassword(path string) (string, error) {
	saved, err := readPrivate(path, textfile.SmallBytesMax)
	return string(saved), err
}

// IsEmptyPassword reports whether a password has no text. It may still open a key that the first release locked with a byte order mark.
func IsEmptyPassword(saved string) bool {
	return len(bytes.Trim(textfile.Decode([]byte(saved)), "\r\n")) == 0
}

func readPrivate(path string, bytesMax int) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !isPrivate(info) {
		return nil, fmt.Errorf("others can read the secret in %s; run `chmod 600 %s`, or mount it with the mode 0440", path, path)
	}
	return textfile.ReadUpTo(path, bytesMax)
}

// WriteFile replaces a file at once and durably: a reader, or a crash, finds the old one or the new.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return publish(path, data, mode, os.Rename)
}

// CreateFile is [WriteFile] that never replaces: of two racing callers, one gets [fs.ErrExist].
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	if err := makeFolder(filepath.Dir(path)); err != nil {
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
	return syncName(path)
}

// makeFolder syncs each folder that it makes, or a power cut could take that away with the files in it.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return syncName(path)
}

func syncName(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
