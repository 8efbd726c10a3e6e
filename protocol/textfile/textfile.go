// Package textfile reads the files that people bring, as their editors and shells save them. Notepad may begin UTF-8
// with a byte order mark, and PowerShell's > writes UTF-16. Every such file is read through here.
package textfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decoder leaves bytes that begin with no mark as they are, so that a parser can still name a bad one.
func decoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// Decode returns UTF-8 with no byte order mark.
func Decode(saved []byte) []byte {
	text, _, _ := transform.Bytes(decoder(), saved) // It cannot fail: broken UTF-16 becomes U+FFFD.
	return text
}

// NewReader is [Decode] for a stream.
func NewReader(saved io.Reader) io.Reader { return transform.NewReader(saved, decoder()) }

// Read is [os.ReadFile] and then [Decode].
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(saved), nil
}

const (
	// SmallBytesMax is hundreds of times the size of any key, password or receipt.
	SmallBytesMax = 2 << 20
	// ListBytesMax is for a file with a line for each merchant, of which it holds over half a million.
	ListBytesMax = 128 << 20
)

// ReadSmall is [ReadUpTo] with [SmallBytesMax].
func ReadSmall(path string) ([]byte, error) { return ReadUpTo(path, SmallBytesMax) }

// ReadUpTo is [os.ReadFile], but refuses a larger file without reading it all. It does not decode.
func ReadUpTo(path string, bytesMax int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	saved, err := io.ReadAll(io.LimitReader(file, int64(bytesMax)+1))
	if len(saved) > bytesMax {
		return nil, fmt.Errorf("%s is over %d MiB, which is too large for a file of its kind", path, bytesMax>>20)
	}
	return saved, err
}
