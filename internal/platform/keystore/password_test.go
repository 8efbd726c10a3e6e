package keystore

import (
	"errors"
	"strings"
	"testing"
)

func TestAKeyThatWasSealedWithTheBytesOfAPasswordFileStillOpensWithThatFile(t *testing.T) {
	seed := [32]byte{1}
	for _, saved := range []string{"\xEF\xBB\xBFpw\r\n", "\xFF\xFEp\x00w\x00\r\x00\n\x00", "\xFE\xFF\x00p\x00w\x00\n", "s\xE9same"} {
		kdf := newKDF(Cheap)
		stretched, stretchErr := stretch(kdf, strings.TrimRight(saved, "\r\n")) // As the first release did.
		sealed, sealErr := newBox(seed[:], kdf, stretched)
		opened, err := Account{Address: addressOf(seed[:]), Crypto: sealed}.Open(saved)
		if err = errors.Join(stretchErr, sealErr, err); err != nil || opened != seed {
			t.Errorf("%q: %v", saved, err)
		}
	}
}

func TestAKeyIsSealedWithThePasswordAsItWouldBeTyped(t *testing.T) {
	account, sealErr := SealAccount([32]byte{1}, "\xEF\xBB\xBFsésame\r\n", Cheap)
	if _, err := account.Open("sésame"); errors.Join(sealErr, err) != nil {
		t.Error(sealErr, err)
	}
	for wrong, why := range map[string]string{"s\xE9same": "UTF-8", "sésame \r\n": "a space", "": "empty"} {
		if _, err := account.Open(wrong); !errors.Is(err, ErrWrongPassword) || !strings.Contains(err.Error(), why) {
			t.Errorf("%q: %v", wrong, err)
		}
	}
}
