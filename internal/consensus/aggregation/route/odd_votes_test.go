//go:build slow

package route

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// linearScheme stands in for BLS. A key is a number, and its signature is that times a hash of the root. So signatures
// can be added and subtracted, keys can cancel, and the sum of keys that cancel verifies nothing.
type linearScheme struct{}

func linearNumber(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func linearSignature(number uint64) (signature bls.Signature) {
	binary.LittleEndian.PutUint64(signature[:], number)
	return signature
}

func linearKeySum(c *beacon.Committee, signers beacon.Bitmap) (sum uint64) {
	for i := range signers.All() {
		if i < c.Size() {
			sum += linearNumber(c.Members[i].Key[:])
		}
	}
	return sum
}

func (linearScheme) SignedBy(bls.PublicKey, wire.Hash, bls.Signature) bool { return false }

func (linearScheme) SignedByAll(c *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	sum := linearKeySum(c, signers)
	return sum != 0 && signature == linearSignature(sum*(linearNumber(root[:])|1))
}

func linearAdd(signatures []bls.Signature) (bls.Signature, error) {
	var sum uint64
	for _, signature := range signatures {
		if signature[95] != 0 {
			return bls.Signature{}, errors.New("not a point")
		}
		sum += linearNumber(signature[:])
	}
	return linearSignature(sum), nil
}

// Hostile hosts, who overhear every honest share and may be any of the aggregators, send odd votes and sums.
// No honest host may be banned or convicted, and each round must get its certificates.
func TestOddVotesKeepNoCertificateFromForming(t *testing.T) {
	var longestMs [3]uint64
	for seed := 1; seed <= 12; seed++ {
		longestMs[seed%3] = max(longestMs[seed%3], playOddVotes(t, uint64(seed)))
	}
	t.Logf("the longest round took %v ms, with shares sent to everyone, to one level, and to two", longestMs)
}

func playOddVotes(t *testing.T, seed uint64) (longestMs uint64) {
	const honest, hostile, stepMs = 48, 8, 50
	random := rand.New(rand.NewPCG(seed, 2))
	var set beacon.Set
	var hosts []Host
	for i := range honest + hostile {
		host := Host{Peer: peer(i)}
		for range 1 + i%2 {
			var key bls.PublicKey
			number := random.Uint64()
			if i > honest && random.IntN(2) == 0 {
				number = -linearNumber(set.Members[len(set.Members)-1].Key[:]) // It cancels the last hostile key.
			}
			binary.LittleEndian.PutUint64(key[:], number)
			key[8], key[9], key[47] = byte(i), byte(len(host.Keys)), byte(random.IntN(5))
			set.Members, host.Keys = append(set.Members, beacon.Member{Key: key, Stake: 6}), append(host.Keys, key)
			if i >= honest {
				set.Members[len(set.Members)-1].Stake = 1 << random.IntN(5)
			}
		}
		hosts = append(hosts, host)
	}
	committee, err := beacon.NewCommittee(set)
	if err != nil {
		t.Fatal(err)
	}
	policy := DefaultPolicy()
	policy.EveryoneHostsMax, policy.OneLevelHostsMax = []int{99, 0, 0}[seed%3], []int{99, 99, 0}[seed%3]
	roster := NewRoster(committee, make([]wire.Hash, committee.Size()), hosts[:len(hosts)-random.IntN(2)])
	nowMs := uint64(500 * testSlotMs)
	routers, all := map[Peer]*Router{}, (&Router{roster: roster}).allHosts()
	var own beacon.Bitmap
	for _, host := range hosts[honest:] {
		own = own.Union(committee.Pick(host.Keys))
	}
	for i := range honest {
		config := Config{
			Self: peer(i), Clock: beacon.Clock{SlotMs: testSlotMs}, Policy: policy, Checker: beacon.Checker{Scheme: linearScheme{}},
			Add: linearAdd, Seed: seed + uint64(i),
		}
		routers[peer(i)] = New(config, roster, nowMs)
		routers[peer(i)].SetPeers([]Peer{peer((i + 1) % honest), peer((i + honest - 1) % honest), peer((i + 7) % honest), peer(honest + i%hostile)}, all)
	}
	sign := func(s beacon.Statement, signers beacon.Bitmap) beacon.Vote {
		root := s.Root(beacon.ID{})
		return beacon.Vote{Statement: s, Signers: signers, Signature: linearSignature(linearKeySum(committee, signers) * (linearNumber(root[:]) | 1))}
	}
	forges := seed%2 == 0 // Otherwise all that it sends is true, and it is never barred.
	var cast []beacon.Statement
	odd := func() beacon.Vote {
		s := cast[max(len(cast)-1-random.IntN(3)*random.IntN(2), 0)]
		signers := beacon.NewBitmap(committee.Size())
		if group, share := random.IntN(6), random.Float64(); random.IntN(4) > 0 {
			for _, h := range roster.hosts[:honest] {
				if (group == 5 || h.group == group) && random.Float64() < share*0.6 {
					merge(signers, h.members)
				}
			}
		} else {
			switch random.IntN(5) {
			case 0:
				s.Kind = beacon.Kind(1 + random.IntN(2))
			case 1:
				s.Position.Round += []beacon.Round{1, 2, 3, math.MaxUint64, 1 << 63}[random.IntN(5)]
			case 2:
				s.Slot += []beacon.Slot{1, math.MaxUint64, math.MaxUint64 - s.Slot}[random.IntN(3)]
			case 3:
				s.Block[1] = byte(1 + random.IntN(255))
			default:
				s.Kind, s.Block = beacon.Here, wire.Hash{}
			}
		}
		for i := range own.All() {
			if random.IntN(3) == 0 {
				signers.Add(i)
			}
		}
		vote := sign(s, signers)
		if forges && random.IntN(50) == 0 {
			switch random.IntN(5) {
			case 0:
				vote.Signers.Add(random.IntN(committee.Size()))
			case 1:
				vote.Signature[95] = 1
			case 2:
				vote.Signers = slices.Repeat([]byte{0xFF}, []int{0, 1, len(signers), len(signers) + 1, 1024}[random.IntN(5)])
			case 3:
				vote.Statement.Position.Era, vote.Statement.Kind = beacon.Era(random.IntN(2)), beacon.Kind(random.IntN(5))
			default:
				vote.Signature = linearSignature(linearNumber(vote.Signature[:]) + uint64(random.IntN(2)*2-1))
			}
		}
		return vote
	}
	type packet struct {
		from, to Peer
		message  Message
	}
	var flying []packet
	for round := range 12 {
		s := beacon.Statement{Kind: beacon.Notarize + beacon.Kind(round%2), Position: beacon.Position{Round: beacon.Round(round / 2)}, Block: wire.Hash{1}}
		if s.Slot = beacon.Slot(nowMs / testSlotMs); round%2 == 1 {
			s.Slot = cast[round-1].Slot
		}
		cast = append(cast, s)
		beganMs, lacking := nowMs, honest
		for ; lacking > 0; nowMs += stepMs {
			if nowMs-beganMs > 60_000 {
				t.Fatalf("seed %d: %d hosts have no certificate for %s after a minute", seed, lacking, s)
			}
			var attack []packet
			for range 60 {
				message := single([]Purpose{ForFinal, ForFinal, ForFinal, ForGroup, ForGroup, Shares, Offer, Ask}[random.IntN(8)], odd())
				if forges && random.IntN(20) == 0 {
					message = Message{Purpose: Purpose(random.IntN(11)), Votes: []beacon.Vote{odd(), odd(), odd()}[:random.IntN(4)]}
				}
				from := peer(honest + random.IntN(hostile+4))
				if vote := message.Votes; !forges && (vote[0].Signers.Count() == 0 || linearKeySum(committee, vote[0].Signers) == 0) {
					continue
				}
				some := routers[peer(random.IntN(honest))]
				targets := append(some.aggregators(ForFinal), some.aggregators(ForGroup)...)
				for _, to := range append(targets, some.Self) {
					attack = append(attack, packet{from, to, message})
				}
			}
			for _, r := range routers {
				r.SetTime(nowMs)
			}
			for _, p := range append(attack, flying...) {
				if r := routers[p.to]; r != nil {
					r.Receive(p.from, p.message)
				}
			}
			flying, lacking = nil, 0
			for i := range honest {
				r := routers[peer(i)]
				if nowMs == beganMs {
					r.Cast(sign(s, roster.byPeer[r.Self].members))
				}
				if r.Tick(); !r.certified(s) {
					lacking++
				}
				out := r.Take()
				for _, send := range out.Sends {
					if size := len(wire.MustMarshal(&send.Message)); size > MessageBytesMax {
						t.Fatalf("seed %d: a message of %d bytes", seed, size)
					}
					for _, to := range send.To {
						flying = append(flying, packet{r.Self, to, send.Message})
					}
				}
				for _, ban := range out.Bans {
					if routers[ban.Peer] != nil {
						t.Fatalf("seed %d: host %s banned honest host %s: %v", seed, r.Self, ban.Peer, ban.Reason)
					}
				}
				for _, evidence := range out.Evidence {
					if !own.Covers(committee.Pick(evidence.Offenders(committee))) {
						t.Fatalf("seed %d: an honest validator was convicted", seed)
					}
				}
			}
		}
		longestMs = max(longestMs, nowMs-beganMs)
	}
	return longestMs
}
