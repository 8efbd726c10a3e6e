package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// ErrOtherUser is the refusal of [Home.CheckUser].
var ErrOtherUser = errors.New("whose node could not read what root writes there")

// CheckUser keeps root from writing in another user's home. Root would succeed, and leave keys, locks or stores there
// that the node could not open. Anyone else is stopped by the file system.
func (h Home) CheckUser() error {
	info, err := os.Stat(string(h))
	if err != nil || os.Geteuid() != 0 {
		return nil //nolint:nilerr // A home that is missing is reported by whoever needs it.
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	if !known || stat.Uid == 0 {
		return nil
	}
	name := "#" + strconv.Itoa(int(stat.Uid))
	if owner, err := user.LookupId(name[1:]); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("%s belongs to the user %s, %w; put `sudo -u %s` before this command", h, name, ErrOtherUser, name)
}

// checkUserIfMissing is [Home.CheckUser] for a file that is made on first use. Root may use one that is there.
func (h Home) checkUserIfMissing(path string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return h.CheckUser()
	}
	return nil
}
