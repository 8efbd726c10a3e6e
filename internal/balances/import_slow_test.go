//go:build slow

package balances

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestAnImportTakesMoreAccountsThanAGenesisCanList(t *testing.T) {
	const accounts = 5_000_000
	csv, writer := io.Pipe()
	defer csv.Close()
	go func() {
		lines := bufio.NewWriter(writer)
		for i := range accounts {
			fmt.Fprintf(lines, "%s,2\n", address(i))
		}
		writer.CloseWithError(lines.Flush())
	}()
	named, err := Import(t.Context(), csv, io.Discard, Options{ScratchDir: t.TempDir()})
	if err != nil || named.Accounts != accounts || named.Supply != 2*accounts {
		t.Errorf("got %s, %v", named, err)
	}
}
