package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// depthMax is how deeply objects nest in a receipt.
const depthMax = 2

// Parse reads a receipt that someone has handed over as text. Use it in place of json.Unmarshal,
// which lets "Amount" override "amount", and the later of two equal keys win. Another reader of the
// same text, or a person, might then see a value that was never checked.
//
// So the text must say just what the parsed receipt would be written as. Only white space and the
// order of keys are free. The result is unchecked until a [Verifier] has accepted it.
func Parse(text []byte) (*rest.Receipt, error) {
	r := new(rest.Receipt)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, invalid(err)
	}
	written, err := json.Marshal(r)
	if err != nil {
		return nil, invalid(err)
	}
	// No value in a receipt needs an escape, and each would be a second spelling.
	if bytes.ContainsRune(text, '\\') || !slices.Equal(members(text, depthMax), members(written, depthMax)) {
		return nil, invalid(errors.New("it has a field that is missing, repeated, unknown or oddly spelt"))
	}
	return r, nil
}

// members lists in sorted order, with repeats, the keys of a valid JSON object, each with its value
// as it is spelt. It opens the objects within, down to a depth.
func members(text []byte, depth int) (list []string) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if first, _ := decoder.Token(); first != json.Delim('{') || depth == 0 {
		return []string{string(text)}
	}
	for decoder.More() {
		key, _ := decoder.Token()
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			return nil
		}
		list = append(list, fmt.Sprintf("%q:%s", key, members(value, depth-1)))
	}
	slices.Sort(list)
	return list
}
