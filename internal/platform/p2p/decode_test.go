package p2p

import (
	"bytes"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, []byte("message")))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		message, err := readFrame(bytes.NewReader(input), 1<<20)
		if err == nil && !bytes.HasPrefix(input, appendFrame(nil, message)) {
			t.Fatalf("read %x from %x", message, input)
		}
	})
}

func FuzzDecodeHello(f *testing.F) {
	var identity Identity
	address, _ := identity.Address("10.0.0.1:7100")
	f.Add([]byte(`{"self":{"address":"` + address + `"},"referrals":[{"address":"` + address + `","fork_id":1}]}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		h, err := decodeHello(identity.PeerID(), input)
		if err == nil && (h.Self.contact.id != identity.PeerID() || len(h.Referrals) > referralsMax) {
			t.Fatalf("accepted %+v", h)
		}
	})
}
