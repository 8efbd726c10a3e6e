//go:build slow

package plumtree

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Five routers. For a while messages come in any order or not at all, verdicts of the pool come seconds late, and
// peers leave, return, fall behind and gather. Then the faults end, and every later transfer must reach every node.
func TestTransfersSpreadAgainAfterAnyOrderOfFaults(t *testing.T) {
	const nodes = 5
	type flight struct {
		from, to int
		message  []byte
	}
	name := func(i int) Peer { return Peer(fmt.Sprint(i)) }
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		var routers [nodes]*Router
		var judging [nodes][]*Transfer
		var flights []flight
		// Nodes 0 and 4 are no neighbours, so others must relay for them.
		join := func(a, b int) {
			if a != b && a+b != 4 || a%2 == 1 && a != b {
				routers[a].Join(name(b), fmt.Sprint(b), uint64(a*7+b*13)%11, a < b, false)
			}
		}
		for i := range routers {
			routers[i] = New(DefaultPolicy(), Origin(i))
		}
		all := func() {
			for a := range nodes {
				for b := range nodes {
					join(a, b)
				}
				routers[a].SetBehind(false)
			}
		}
		all()
		reached, sent := map[string]int{}, 0
		const faultsEndMs, checkFromMs, checkToMs = 20_000, 22_000, 30_000
		for nowMs := uint64(0); nowMs < checkToMs+5000; nowMs += BeatMs {
			faulty, a, b := nowMs < faultsEndMs, random.IntN(nodes), random.IntN(nodes)
			if nowMs == faultsEndMs {
				flights = nil
				all()
			}
			switch n := random.IntN(30); {
			case !faulty:
			case n < 2:
				routers[a].Leave(name(b))
			case n < 5:
				join(a, b)
			case n == 5:
				routers[a].SetBehind(b%2 == 0)
			case n == 6 && a != b:
				routers[a].Asked(nowMs, name(b), fmt.Sprint(b), nowMs+uint64(random.IntN(3000)))
			}
			for range random.IntN(4) {
				if sent++; nowMs < checkToMs {
					encoded := fmt.Appendf(nil, "%d", sent)
					if routers[a].Publish(nowMs, encoded); nowMs >= checkFromMs {
						reached[string(encoded)] = 1 << a
					}
				}
			}
			random.Shuffle(len(flights), func(i, j int) { flights[i], flights[j] = flights[j], flights[i] })
			flights = slices.DeleteFunc(flights, func(f flight) bool {
				if faulty && random.IntN(20) > 0 {
					return random.IntN(200) == 0
				}
				message, err := Decode(f.message)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				routers[f.to].Receive(nowMs, name(f.from), message)
				return true
			})
			for i, r := range routers {
				judging[i] = slices.DeleteFunc(append(judging[i], r.TakeArrivals()...), func(arrival *Transfer) bool {
					switch {
					case faulty && random.IntN(40) > 0:
						return false
					case faulty && random.IntN(5) == 0:
						r.Refuse(arrival)
					default:
						if r.Accept(nowMs, arrival); reached[string(arrival.Encoded)] != 0 {
							reached[string(arrival.Encoded)] |= 1 << i
						}
					}
					return true
				})
				out, _ := r.Beat(nowMs)
				for _, e := range out {
					flights = append(flights, flight{i, int(e.To[0] - '0'), e.Message.Encode()})
				}
			}
		}
		for transfer, mask := range reached {
			if mask != 1<<nodes-1 {
				t.Fatalf("seed %d: transfer %s reached only nodes %05b", seed, transfer, mask)
			}
		}
	}
}
