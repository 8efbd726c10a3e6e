package network

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// checkKeysOnce refuses an object that has a key twice, in any case. Package json ignores case and merges the two,
// and a file's name and signatures cover only the result. Another reader could then see a value that nobody signed.
//
// The text must have no unknown keys, which keeps each object's list short.
func checkKeysOnce(data []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	var open [][]string // The keys so far of each object that has not ended.
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("not a network file: %w", err)
		}
		switch within, tokens := decoder.StackIndex(decoder.StackDepth()); {
		case token.Kind() == '{':
			open = slices.Grow(open, 1)[:len(open)+1] // The last object at this depth leaves its memory.
			open[len(open)-1] = open[len(open)-1][:0]
		case token.Kind() == '}':
			open = open[:len(open)-1]
		case within == '{' && tokens%2 == 1:
			key, keys := token.String(), &open[len(open)-1]
			if slices.ContainsFunc(*keys, func(other string) bool { return strings.EqualFold(key, other) }) {
				return fmt.Errorf("not a network file: it has the key %q twice, so it may have been doctored", key)
			}
			*keys = append(*keys, key)
		}
	}
}
