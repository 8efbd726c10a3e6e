package receipt

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"
)

// ErrRounded means that a program has written a receipt's numbers in its own way, and it no longer agrees with its proof.
// That is no verdict, since a true receipt loses digits like this when it passes through floating point.
var ErrRounded = errors.New("a program has rewritten the receipt's numbers, and digits seem to be lost, so it proves nothing; " +
	"get it again, and keep it as text")

var (
	// numberField finds a number, with its key. A node writes those of the first keys as strings, and the others bare.
	// A string must be plain digits, since programs differ over what "5000e-2" is.
	numberField = regexp.MustCompile(`"(?:(amount|fee|held|limit|memo|reference)|\w+_ms|height|era|sale_step|threshold|periods?)"\s*:\s*("\d+"|\d[\d.eE+-]*)`)
	// shortNumber bounds the cost of working out a value.
	shortNumber = regexp.MustCompile(`^(0|[1-9]\d{0,99})(\.\d{1,99})?([eE][+-]?0*\d{1,2})?$`)
)

// respell writes a JSON text's numbers as a node does, such as 123 for 123.0 or 1.23e2, and changes no value.
// It also returns one of the fields that it changed, if any.
func respell(text string) (plain, changed string, err error) {
	plain = numberField.ReplaceAllStringFunc(text, func(field string) string {
		found := numberField.FindStringSubmatch(field)
		stringKey, given := found[1], found[2]
		if stringKey != "" && given[0] == '"' || stringKey == "" && strings.Trim(given, "0123456789") == "" {
			return field
		}
		digits, isWhole := wholeNumber(strings.Trim(given, `"`))
		if !isWhole || stringKey == "memo" || stringKey == "reference" { // Those are hex, whose leading zeros count.
			err = rounded(field)
		} else if stringKey != "" {
			digits = `"` + digits + `"`
		}
		changed = field
		return strings.TrimSuffix(field, given) + digits
	})
	return plain, changed, err
}

func wholeNumber(spelt string) (digits string, isWhole bool) {
	if !shortNumber.MatchString(spelt) {
		return "", false
	}
	value, _ := new(big.Rat).SetString(spelt)
	return value.Num().String(), value.IsInt() && value.Num().IsUint64()
}

func rounded(field string) error { return fmt.Errorf("%w (it has %.60s)", ErrRounded, field) }
