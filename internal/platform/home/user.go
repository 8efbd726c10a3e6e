package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// ErrOtherUser is the refusal of [Home.CheckUser].
var ErrOtherUser = errors.New("whose node could not read what root writes there")

// CheckUser keeps root from writing in another user's home. Root would succeed, and leave keys, locks or stores there
// that the node could not open. Anyone else is stopped by the file system. A home that is yet to be made counts as
// belonging to the owner of the folder that will hold it.
func (h Home) CheckUser() error {
	folder := filepath.Clean(string(h))
	info, err := os.Stat(folder)
	var orElse string
	for errors.Is(err, fs.ErrNotExist) && folder != filepath.Dir(folder) {
		folder, orElse = filepath.Dir(folder), fmt.Sprintf(", or if root is to run the node, first make the folder %s", h)
		info, err = os.Stat(folder)
	}
	if err != nil || os.Geteuid() != 0 {
		return nil //nolint:nilerr // A home that cannot be read is reported by whoever needs it.
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	if !known || stat.Uid == 0 {
		return nil
	}
	name := "#" + strconv.Itoa(int(stat.Uid))
	if owner, err := user.LookupId(name[1:]); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("%s belongs to the user %s, %w; put `sudo -u %s` before this command%s", folder, name, ErrOtherUser, name, orElse)
}

// checkUserIfMissing is [Home.CheckUser] for a file that is made on first use. Root may use one that is there.
func (h Home) checkUserIfMissing(path string) error {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return h.CheckUser()
	}
	return nil
}
