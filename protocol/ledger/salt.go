package ledger

import (
	"bytes"
	"crypto/rand"
	"slices"
)

// A salt is a mark and 60 random bits at the end of a memo, as in "order 7 ~KX3MZ5QWD2AB". The ledger pays an id once, so
// the libraries add one to keep equal orders apart. To the ledger it is part of the memo.
const (
	saltMark, saltAlphabet = " ~", "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	saltLetters            = 12
	// SaltedMemoBytesMax is the longest memo that has room for a salt.
	SaltedMemoBytesMax = MemoBytesMax - len(saltMark) - saltLetters
)

// Salted returns a copy of a memo with a new salt.
func Salted(memo []byte) []byte {
	return slices.Concat(memo, []byte(saltMark+rand.Text()[:saltLetters]))
}

// Unsalted returns a memo as it was ordered, for showing or matching. Ids and proofs need the memo as it was signed.
func Unsalted(memo []byte) []byte {
	if ordered, marked := bytes.CutSuffix(memo[:max(0, len(memo)-saltLetters)], []byte(saltMark)); marked &&
		len(bytes.Trim(memo[len(memo)-saltLetters:], saltAlphabet)) == 0 {
		return slices.Clip(ordered)
	}
	return memo
}
