package ledger

import "bytes"

// These begin the memos by which a validator's owner speaks to the beacon chain. The validator's key follows.
const (
	// ExitPrefix asks that the validator leave.
	ExitPrefix = "exit"
	// StayPrefix asks that it keep its seat though it is silent; see [Version.RetiresSilentValidators].
	StayPrefix = "stay"
)

const validatorKeyBytes = 48

// Exit returns the key of the validator that a transfer asks to retire, if it is an exit. To the ledger that is a plain
// payment to oneself.
func (t *Transfer) Exit() (key [validatorKeyBytes]byte, isExit bool) {
	return t.validatorAfter(ExitPrefix)
}

// Stay is [Transfer.Exit] for a transfer that asks for a validator to stay.
func (t *Transfer) Stay() (key [validatorKeyBytes]byte, isStay bool) {
	return t.validatorAfter(StayPrefix)
}

// IsExitOrStay reports whether the beacon chain reads the transfer's memo, which must therefore be sent as it is.
func (t *Transfer) IsExitOrStay() bool {
	_, isExit := t.Exit()
	_, isStay := t.Stay()
	return isExit || isStay
}

func (t *Transfer) validatorAfter(prefix string) (key [validatorKeyBytes]byte, found bool) {
	rest, found := bytes.CutPrefix(t.Memo, []byte(prefix))
	if !found || len(rest) != len(key) || t.Payee != t.Payer || t.Bundle != nil {
		return key, false
	}
	return [validatorKeyBytes]byte(rest), true
}
