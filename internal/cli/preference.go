package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
)

// preferenceLife is how long a node that has failed is asked last. Trying it again costs one payment 1.5 s.
const preferenceLife = 5 * time.Minute

// preference is the file that says which of a list of nodes ended the last payment, if not the first. It decides only
// who is asked first, so it is a cache: one that is missing, damaged or cannot be written is no error. It may be "".
type preference string

// preferenceOf returns none for a command that does not pay, or that names one node.
func preferenceOf(cmd *cobra.Command) preference {
	urls, _ := cmd.Flags().GetStringSlice("node")
	dir, err := os.UserCacheDir()
	if err != nil || len(urls) < 2 || cmd.Flags().Lookup("save") == nil {
		return ""
	}
	name := sha256.Sum256(fmt.Append(nil, urls))
	return preference(filepath.Join(dir, "larchmont", fmt.Sprintf("preferred-node-%x", name[:8])))
}

func (p preference) recall() (index int) {
	if info, err := os.Stat(string(p)); err == nil && time.Since(info.ModTime()).Abs() < preferenceLife {
		text, _ := os.ReadFile(string(p))
		index, _ = strconv.Atoi(string(text))
	}
	return index
}

// note leaves the file alone if nothing has changed, so that it ages, and the first node gets another try.
func (p preference) note(index int) {
	if p != "" && index != p.recall() && os.MkdirAll(filepath.Dir(string(p)), 0o700) == nil {
		_ = os.WriteFile(string(p), []byte(strconv.Itoa(index)), 0o600)
	}
}
