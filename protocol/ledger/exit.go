package ledger

import "bytes"

// ExitPrefix begins the memo of an exit. The validator's key follows it.
const ExitPrefix = "exit"

const validatorKeyBytes = 48

// Exit returns the key of the validator that a transfer asks to retire, if it is an exit. To the ledger that is a plain
// payment to oneself.
func (t *Transfer) Exit() (key [validatorKeyBytes]byte, isExit bool) {
	rest, isExit := bytes.CutPrefix(t.Memo, []byte(ExitPrefix))
	if !isExit || len(rest) != len(key) || t.Payee != t.Payer || t.Bundle != nil {
		return key, false
	}
	return [validatorKeyBytes]byte(rest), true
}
