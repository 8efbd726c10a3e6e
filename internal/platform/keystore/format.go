package keystore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/google/uuid"
	"golang.org/x/crypto/scrypt"
	"golang.org/x/text/unicode/norm"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const (
	formatVersion = 4
	cipherName    = "aes-128-ctr"
	checksumName  = "sha256"
	stretchedSize = 32
	// These are scrypt's parameters for [Standard].
	standardN, standardR = 1 << 18, 8

	// A file chooses its own cost, so these cap what a damaged one can demand.
	scryptBlocksMax = 1 << 23 // n·r·p; a block is 128 bytes, so 1 GiB
	scryptWidthMax  = 1 << 12 // r·p; scrypt takes up to three times that many blocks more, and fills them slowly
	pbkdf2RoundsMax = 1 << 24
)

// ErrWrongPassword reports a file whose checksum does not match under the password.
var ErrWrongPassword = errors.New("wrong password, or a damaged file")

// file is the JSON document of EIP-2335.
type file struct {
	Crypto    box           `json:"crypto"`
	PublicKey bls.PublicKey `json:"pubkey"`
	Path      string        `json:"path"`
	UUID      string        `json:"uuid"`
	Version   int           `json:"version"`
}

// box is a secret under a password.
type box struct {
	KDF      module[kdfParams]    `json:"kdf"`
	Checksum module[struct{}]     `json:"checksum"`
	Cipher   module[cipherParams] `json:"cipher"`
}

type module[Params any] struct {
	Function string `json:"function"`
	Params   Params `json:"params"`
	Message  string `json:"message"`
}

type kdfParams struct {
	Size   int    `json:"dklen"`
	N      int    `json:"n,omitempty"`
	R      int    `json:"r,omitempty"`
	P      int    `json:"p,omitempty"`
	Rounds int    `json:"c,omitempty"`
	PRF    string `json:"prf,omitempty"`
	Salt   string `json:"salt"`
}

type cipherParams struct {
	IV string `json:"iv"`
}

func newKDF(cost Cost) module[kdfParams] {
	params := kdfParams{Size: stretchedSize, N: standardN, R: standardR, P: 1, Salt: hex.EncodeToString(randomBytes(32))}
	if cost == Cheap {
		params.N = 16
	}
	return module[kdfParams]{Function: "scrypt", Params: params}
}

// stretch turns a password into the key that encrypts and authenticates a secret.
func stretch(kdf module[kdfParams], password string) ([]byte, error) {
	params := kdf.Params
	salt, err := hex.DecodeString(params.Salt)
	if err != nil || params.Size < stretchedSize { // EIP-2335 uses only these bytes, which are the same at any length.
		return nil, errors.New("its salt or key length is malformed")
	}
	password = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, norm.NFKD.String(password))

	switch {
	case kdf.Function == "scrypt" && min(params.N, params.R, params.P) > 0 &&
		params.R <= scryptWidthMax/params.P && params.N <= scryptBlocksMax/params.R/params.P:
		return scrypt.Key([]byte(password), salt, params.N, params.R, params.P, stretchedSize)
	case kdf.Function == "pbkdf2" && params.PRF == "hmac-sha256" && params.Rounds > 0 && params.Rounds <= pbkdf2RoundsMax:
		return pbkdf2.Key(sha256.New, password, salt, params.Rounds, stretchedSize)
	}
	return nil, fmt.Errorf("its key derivation %q is unknown, or its cost is out of range", kdf.Function)
}

func seal(key *bls.SecretKey, kdf module[kdfParams], stretched []byte) (*file, error) {
	secret := key.Bytes()
	sealed, err := newBox(secret[:], kdf, stretched)
	return &file{Crypto: sealed, PublicKey: key.PublicKey(), UUID: uuid.NewString(), Version: formatVersion}, err
}

func newBox(secret []byte, kdf module[kdfParams], stretched []byte) (box, error) {
	iv := randomBytes(aes.BlockSize)
	sealed, err := applyCipher(stretched, iv, secret)
	return box{
		KDF:      kdf,
		Checksum: module[struct{}]{Function: checksumName, Message: hex.EncodeToString(checksum(stretched, sealed))},
		Cipher: module[cipherParams]{
			Function: cipherName, Params: cipherParams{IV: hex.EncodeToString(iv)}, Message: hex.EncodeToString(sealed),
		},
	}, err
}

func (b *box) open(stretched []byte) ([]byte, error) {
	if b.Cipher.Function != cipherName || b.Checksum.Function != checksumName {
		return nil, fmt.Errorf("it is not a keystore with %s and %s", cipherName, checksumName)
	}
	sealed, sealedErr := hex.DecodeString(b.Cipher.Message)
	iv, ivErr := hex.DecodeString(b.Cipher.Params.IV)
	sum, sumErr := hex.DecodeString(b.Checksum.Message)
	if errors.Join(sealedErr, ivErr, sumErr) != nil || len(iv) != aes.BlockSize {
		return nil, errors.New("its cipher text, nonce or checksum is malformed")
	}
	if subtle.ConstantTimeCompare(sum, checksum(stretched, sealed)) != 1 {
		return nil, ErrWrongPassword
	}
	return applyCipher(stretched, iv, sealed)
}

func (f *file) open(stretched []byte) (*bls.SecretKey, error) {
	if f.Version != formatVersion {
		return nil, fmt.Errorf("it is not a version %d keystore", formatVersion)
	}
	secret, err := f.Crypto.open(stretched)
	if err != nil {
		return nil, err
	}
	key, err := bls.ParseSecretKey(secret)
	// The checksum leaves out the nonce, so only this comparison notices damage to it.
	if err != nil || key.PublicKey() != f.PublicKey {
		return nil, errors.New("its secret does not match its public key; restore it from a backup")
	}
	return key, nil
}

func applyCipher(stretched, iv, input []byte) ([]byte, error) {
	block, err := aes.NewCipher(stretched[:16])
	if err != nil {
		return nil, err
	}
	output := make([]byte, len(input))
	cipher.NewCTR(block, iv).XORKeyStream(output, input)
	return output, nil
}

func checksum(stretched, sealed []byte) []byte {
	sum := sha256.Sum256(slices.Concat(stretched[16:], sealed))
	return sum[:]
}

func randomBytes(count int) []byte {
	random := make([]byte, count)
	_, _ = rand.Read(random) // documented never to fail
	return random
}
