package ledger

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/larchmont-pay/larchmont/protocol/internal/ifma"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func sumPaths() map[string]func([]ifma.Term) bool {
	paths := map[string]func([]ifma.Term) bool{"library": sumIsSmall}
	if ifma.Available() {
		paths["ifma"] = ifma.SumIsSmall
	}
	return paths
}

// holdOnEveryPath is allHold, but fails the test unless every path that this processor has agrees, at any size.
func holdOnEveryPath(t *testing.T, claims []claim) bool {
	t.Helper()
	want := allHold(claims)
	terms, inRange := new(weigher).weigh(claims)
	for name, isSmall := range sumPaths() {
		if got := inRange && isSmall(terms); got != want {
			t.Fatalf("%s says %v of %v", name, got, claims)
		}
	}
	return want
}

// smallEncodings returns the 14 encodings of points of small order, of which six are not canonical.
func smallEncodings() (all [][32]byte) {
	var candidates [][32]byte
	for _, p := range curve.EIGHT_TORSION {
		candidates = append(candidates, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p))
	}
	for _, low := range []byte{0xed, 0xee} { // y is p, or p+1.
		candidates = append(candidates, [32]byte(append([]byte{low}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	for _, encoded := range candidates {
		for range 2 {
			if encoded[31] ^= 0x80; !slices.Contains(all, encoded) {
				all = append(all, encoded)
			}
		}
	}
	return all
}

// oddClaim returns a good signature whose key and R are each of prime, mixed or small order.
func oddClaim(random *rand.ChaCha8) claim {
	point := func() (secret *scalar.Scalar, encoded [32]byte) {
		if random.Uint64()%4 == 0 {
			return scalar.New(), smallEncodings()[random.Uint64()%14]
		}
		secret, _ = scalar.New().SetRandom(random)
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[random.Uint64()%8]))
	}
	a, key := point()
	r, commitment := point()
	c := claim{key: key, message: fmt.Append(nil, random.Uint64())}
	copy(c.signature[:], commitment[:])
	hash := c.hash()
	k, _ := scalar.NewFromBytesModOrderWide(hash[:])
	_ = r.Add(r, k.Mul(k, a)).ToBytes(c.signature[32:])
	return c
}

// addOrder leaves s the same modulo the group's order, but out of range.
func addOrder(c *claim) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := c.signature[32:]
	slices.Reverse(s)
	slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
}

func TestAll196SignaturesOfZIP215PassTogether(t *testing.T) {
	var claims []claim
	for _, key := range smallEncodings() {
		for _, commitment := range smallEncodings() {
			claims = append(claims, claim{key: key, message: []byte("Zcash")})
			copy(claims[len(claims)-1].signature[:], commitment[:])
		}
	}
	if len(claims) != 196 || !holdOnEveryPath(t, claims) {
		t.Fatalf("%d signatures failed together", len(claims))
	}
}

func TestOneBadSignatureFailsABatchOfAnySizeFromAnyPlace(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	bad := slices.Repeat(signedClaims(1, 1), 5)
	bad[0].message = nil
	bad[1].key = BurnAccount
	copy(bad[2].signature[:], BurnAccount[:])
	bad[3].signature[32] ^= 1
	addOrder(&bad[4])
	var good []claim
	for count := 1; count <= 210; count++ {
		if good = append(good, oddClaim(random)); !holdOnEveryPath(t, good) {
			t.Fatalf("%d good signatures failed together", count)
		}
		for at := range count {
			if count > 33 && at != count-1 {
				continue
			}
			claims := slices.Clone(good)
			if claims[at] = bad[(count+at)%len(bad)]; holdOnEveryPath(t, claims) {
				t.Fatalf("a bad signature passed at %d of %d", at, count)
			}
		}
	}
}

// Each byte of the recipe adds a signature: one that is odd but good, a repeat, or one that is spoiled.
func FuzzABatchAgreesWithSingleChecks(f *testing.F) {
	for count := range 12 {
		f.Add(append(bytes.Repeat([]byte{'g'}, count), byte(count%6), 'g'))
	}
	f.Fuzz(func(t *testing.T, recipe []byte) {
		random := rand.NewChaCha8(wire.Sum("recipe", recipe))
		var batch SignatureBatch
		var want []bool
		for i, kind := range recipe[:min(len(recipe), 64)] {
			c, n := oddClaim(random), random.Uint64()
			switch kind % 32 {
			case 0:
				c.key[n/8%32] ^= 1 << (n % 8)
			case 1:
				c.signature[n/8%64] ^= 1 << (n % 8)
			case 2:
				c.message = nil
			case 3:
				addOrder(&c)
			case 4:
				c = append(batch.claims, c)[n%uint64(i+1)]
			}
			batch.claims, want = append(batch.claims, c), append(want, verify(c.key[:], c.message, c.signature[:]))
		}
		together := holdOnEveryPath(t, batch.claims)
		if all, each := batch.Verify(); together == slices.Contains(want, false) || all != together || !all && !slices.Equal(each, want) {
			t.Fatalf("together %v, all %v, each %v, want %v", together, all, each, want)
		}
	})
}

func BenchmarkSignatureBatch(b *testing.B) {
	for _, size := range [][2]int{{1, 1}, {2, 1}, {2, 2}, {3, 3}, {4, 4}, {8, 8}, {16, 16}, {50, 50}, {200, 200}, {1000, 1000}, {4000, 4000}, {4000, 1}} {
		claims := signedClaims(size[0], size[1])
		for name, isSmall := range sumPaths() {
			b.Run(fmt.Sprintf("%d of %d payers/%s", size[0], size[1], name), func(b *testing.B) {
				for b.Loop() {
					if terms, _ := new(weigher).weigh(claims); !isSmall(terms) {
						b.Fatal("good signatures failed")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(claims)), "ns/signature")
			})
		}
	}
}
