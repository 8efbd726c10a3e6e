package rehearse

import (
	"bytes"
	"errors"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestFlippedBitsSpareTheNodesThatShareTheFile(t *testing.T) {
	dir, zeros := t.TempDir(), make([]byte, 1<<16)
	own, shared := filepath.Join(dir, "table"), filepath.Join(t.TempDir(), "table")
	if err := errors.Join(os.WriteFile(own, zeros, 0o600), os.Link(own, shared)); err != nil {
		t.Fatal(err)
	}
	flipped, err := flipBits(rand.New(rand.NewPCG(1, 2)), corruptBits, []string{dir, filepath.Join(dir, "absent")})
	damaged, _ := os.ReadFile(own)
	set := 0
	for _, b := range damaged {
		set += bits.OnesCount8(b)
	}
	if err != nil || flipped != corruptBits || set != corruptBits {
		t.Errorf("it reports %d bits (%v), and has flipped %d", flipped, err, set)
	}
	if other, _ := os.ReadFile(shared); !bytes.Equal(other, zeros) {
		t.Error("the other node's file has changed")
	}
}
