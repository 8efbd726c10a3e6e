package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
)

// depthMax is how deeply objects and lists nest in a receipt: down to the keys of a step's grant.
const depthMax = 7

// ErrUnreadable means that a text is not JSON at all. That is no verdict, since an editor or a mailer may have done it to a true receipt.
var ErrUnreadable = errors.New("the receipt is not JSON, so it was not checked; get it again, " +
	"and save it as plain text with no wrapped lines or curly quotation marks")

// Parse reads a receipt that someone has handed over as text. Use it in place of json.Unmarshal,
// which lets "Amount" override "amount", and the later of two equal keys win. Another reader of the
// same text, or a person, might then see a value that was never checked.
//
// So the text must say just what the parsed receipt would be written as. Only white space, the order of keys
// and the spelling of numbers are free. The result is unchecked until a [Verifier] has accepted it.
func Parse(text []byte) (*rest.Receipt, error) {
	text = textfile.Decode(text)
	if err := checkSyntax(text); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	plain, respelt, err := respell(string(text))
	if err != nil {
		return nil, err
	}
	r, err := parsePlain([]byte(plain))
	if err == nil && respelt != "" && CheckUnsigned(r.ID, r) != nil { // The id and the proof fix every number.
		return nil, rounded(respelt)
	}
	return r, err
}

func parsePlain(text []byte) (*rest.Receipt, error) {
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

// checkSyntax passes one JSON value or more. No editor adds a second, which is left to be called false.
func checkSyntax(text []byte) (err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if err = decoder.Decode(new(json.RawMessage)); err != nil {
		return err
	} else if err = decoder.Decode(new(json.RawMessage)); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// members lists in sorted order, with repeats, the keys of a valid JSON object or the places of a list, each with
// its value as it is spelt. It opens the objects and lists within, down to a depth.
func members(text []byte, depth int) (list []string) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	first, _ := decoder.Token()
	if first != json.Delim('{') && first != json.Delim('[') || depth == 0 {
		return []string{string(text)}
	}
	for decoder.More() {
		var key json.Token = len(list)
		if first == json.Delim('{') {
			key, _ = decoder.Token()
		}
		var value json.RawMessage
		if decoder.Decode(&value) != nil {
			return nil
		}
		list = append(list, fmt.Sprintf("%#v:%s", key, members(value, depth-1)))
	}
	slices.Sort(list)
	return list
}
