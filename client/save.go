package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Save keeps the signed transfers of one payment or payroll, in parts. If nothing is stored under that part's name, it
// stores them durably. It never replaces, and returns what is stored: in SQL, INSERT … ON CONFLICT DO NOTHING, then SELECT.
// For an order whose memo has no room for a salt it is given one blank, unsigned transfer, which it stores like any other.
type Save func(part string, signed []ledger.Transfer) (stored []ledger.Transfer, _ error)

// SaveIn returns a [Save] that keeps files in a folder. Give each payment or payroll its own.
func SaveIn(dir string) Save {
	return func(part string, signed []ledger.Transfer) (stored []ledger.Transfer, _ error) {
		path := filepath.Join(dir, part+".json")
		text, err := json.Marshal(signed)
		if err != nil {
			return nil, err
		}
		if err = publish(path, text, os.Link); !errors.Is(err, fs.ErrExist) {
			return signed, err
		}
		if text, err = os.ReadFile(path); err == nil && json.Unmarshal(text, &stored) != nil {
			err = fmt.Errorf("%s is damaged; restore it, since its transfers may have been paid", path)
		}
		return stored, err
	}
}

// publish writes a draft beside path, and gives it its name only once it is whole and synced.
func publish(path string, text []byte, name func(draft, path string) error) error {
	return inFolder(filepath.Dir(path), func() error {
		draft, err := os.CreateTemp(filepath.Dir(path), ".draft-*")
		if err != nil {
			return err
		}
		defer func() { _ = os.Remove(draft.Name()) }()
		_, err = draft.Write(text)
		if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
			return err
		}
		return name(draft.Name(), path)
	})
}

// inFolder changes a folder, which it makes if need be, so that both outlast a power cut.
func inFolder(dir string, change func() error) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) && dir != filepath.Dir(dir) {
		if err := inFolder(filepath.Dir(dir), func() error { return os.MkdirAll(dir, 0o700) }); err != nil {
			return err
		}
	}
	if err := change(); err != nil || runtime.GOOS == "windows" { // It cannot sync a folder.
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
