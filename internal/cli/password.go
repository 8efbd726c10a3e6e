package cli

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

const passwordFileFlag = "password-file"

// passwordFile is the flag's value. The file is read only once, since it may be a pipe.
type passwordFile struct {
	path string
	read func() (string, error)
}

func (f *passwordFile) String() string { return f.path }
func (*passwordFile) Type() string     { return "string" }

func (f *passwordFile) Set(path string) error {
	f.path, f.read = path, sync.OnceValues(func() (string, error) { return home.ReadPassword(path) })
	return nil
}

func passwordFlag(cmd *cobra.Command) {
	cmd.Flags().Var(new(passwordFile), passwordFileFlag, "a file that holds the password, if one is needed (default: ask)")
}

// password reads the file that --password-file names, or else asks at the terminal.
func password(cmd *cobra.Command, prompt string) (string, error) {
	if flag := cmd.Flags().Lookup(passwordFileFlag); flag != nil {
		if file, _ := flag.Value.(*passwordFile); file.path != "" {
			return file.read()
		}
	}
	terminal := int(os.Stdin.Fd())
	before, err := term.GetState(terminal)
	if err != nil {
		return "", errors.New("a password is needed, and there is no terminal to ask at; give --password-file")
	}
	fmt.Fprint(cmd.ErrOrStderr(), prompt+": ")
	defer fmt.Fprintln(cmd.ErrOrStderr())
	// The program catches Ctrl-C, so the read would not end by itself.
	var text []byte
	done := make(chan error, 1)
	go func() {
		var err error
		text, err = term.ReadPassword(terminal)
		done <- err
	}()
	select {
	case err := <-done:
		return string(text), err
	case <-cmd.Context().Done():
		return "", errors.Join(cmd.Context().Err(), term.Restore(terminal, before))
	}
}

// newPassword asks twice, since a slip of the finger would lock a key away for good.
func newPassword(cmd *cobra.Command, file string) (string, error) {
	chosen, err := password(cmd, "New password for "+file)
	if err != nil {
		return "", err
	}
	if home.IsEmptyPassword(chosen) {
		return "", errors.New("the password is empty")
	}
	if !utf8.Valid(textfile.Decode([]byte(chosen))) {
		return "", errors.New("the password is not text in UTF-8; save its file as that")
	}
	again, err := password(cmd, "The same again")
	if err == nil && again != chosen {
		err = errors.New("the two passwords differ; nothing was changed")
	}
	return chosen, err
}
