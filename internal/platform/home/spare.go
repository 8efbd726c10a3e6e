package home

import (
	"crypto/rand"
	"io/fs"
	"os"
	"slices"
)

// One keys/ that is copied over another replaces its password. So each password also has a spare copy, under a name
// that no other home has.
const sparePrefix = "password.spare-"

// SparePasswords returns those of which the home has a copy. They open the keystores that its present password does not.
func (h Home) SparePasswords() (passwords []string) {
	for _, path := range h.spareFiles() {
		if password, err := ReadPassword(path); err == nil && !slices.Contains(passwords, password) {
			passwords = append(passwords, password)
		}
	}
	return passwords
}

func (h Home) spareFiles() []string {
	names, _ := fs.Glob(os.DirFS(h.path("keys")), sparePrefix+"*") // Only a malformed pattern is an error.
	for i, name := range names {
		names[i] = h.path("keys", name)
	}
	return names
}

// keepSpare sees that the present password has a copy. One that is linked or mounted from elsewhere is meant to stay
// off this disk, so that loses its copy instead. Failures are passed over, since keys/ may be read-only.
func (h Home) keepSpare(password string) {
	info, err := os.Lstat(h.PasswordFile())
	if err != nil || h.CheckUser() != nil {
		return
	}
	copies := slices.DeleteFunc(h.spareFiles(), func(path string) bool {
		spare, _ := ReadPassword(path)
		return spare != password
	})
	switch {
	case !info.Mode().IsRegular() || isMounted(h.PasswordFile()):
		for _, path := range copies {
			_ = os.Remove(path)
		}
	case len(copies) == 0:
		_ = CreateFile(h.path("keys", sparePrefix+rand.Text()), []byte(password), 0o600)
	}
}
