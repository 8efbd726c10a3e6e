package keystore

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

// A password is given to this package as its file holds it, and keys are sealed with its text. The first release
// sealed them with the file's bytes, byte order mark and all, so those open a key too.

func textOf(password string) string { return string(textfile.Decode([]byte(password))) }

type salted struct {
	kdf      module[kdfParams]
	password string
}

// An opener stretches a password only once for each salt.
type opener struct {
	stretched map[salted][]byte
	earlier   map[salted][]byte // Another opener's work. It may be nil.
	worked    bool
}

func newOpener() *opener { return &opener{stretched: map[salted][]byte{}} }

// stretchAll does ahead what [opener.keyTo] would do, to tell of its progress, and leaves it to that to report an error.
// It takes one salt at a time, since two would take a node over its budget of memory.
func (o *opener) stretchAll(kdfs []module[kdfParams], password string, progress func(done, total int)) {
	due := map[salted]bool{}
	for _, kdf := range kdfs {
		if id := (salted{kdf, textOf(password)}); o.earlier[id] == nil {
			due[id] = true
		}
	}
	if len(due) < 2 {
		return
	}
	done := 0
	for id := range due {
		stretched, _ := stretch(id.kdf, id.password)
		runtime.GC() // Or the next would take new memory.
		if o.stretched[id], o.worked, done = stretched, true, done+1; progress != nil {
			progress(done, len(due))
		}
	}
}

// keyTo returns the stretched password that opens a box.
func (o *opener) keyTo(b *box, password string, spares ...string) (_ []byte, err error) {
	text := textOf(password)
	forms := []string{text, password}
	for _, spare := range spares {
		forms = append(forms, textOf(spare), spare)
	}
	for _, form := range slices.Compact(forms) {
		id := salted{b.KDF, form}
		if o.stretched[id] == nil {
			o.stretched[id] = o.earlier[id]
		}
		if o.stretched[id] == nil {
			o.worked = true
			if o.stretched[id], err = stretch(b.KDF, form); err != nil {
				return nil, err
			}
		}
		if _, err = b.open(o.stretched[id]); !errors.Is(err, ErrWrongPassword) {
			return o.stretched[id], err
		}
	}
	if !utf8.ValidString(text) {
		err = fmt.Errorf("%w; the password is not in UTF-8, so try a copy of its file that is saved as that", err)
	} else if line := strings.Trim(text, "\r\n"); line != strings.TrimSpace(line) {
		err = fmt.Errorf("%w; the password begins or ends with a space, which counts", err)
	} else if line == "" {
		err = fmt.Errorf("%w; the password is empty", err)
	}
	return nil, err
}
