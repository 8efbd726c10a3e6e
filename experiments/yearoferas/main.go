// Command yearoferas measures what a verifier costs after a year of eras with 1,500 validators. See run.sh.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const validators, eraSlots, eras = 1500, 4096, 365 * 24 * 1800 / 4096

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// main makes the year, in which two validators are replaced in every era, and serves it. Every
// finalization is signed by just two thirds, which is the worst case for the slower verifier.
func main() {
	dir, keys := os.Args[1], map[bls.PublicKey]*bls.SecretKey{}
	member := func() beacon.Member {
		key := bls.GenerateKey()
		keys[key.PublicKey()] = key
		return beacon.Member{Key: key.PublicKey(), Stake: 1_000_000}
	}
	genesis := &network.Beacon{Rules: network.DefaultRules(), TimeMs: uint64(time.Now().UnixMilli()) - eras*eraSlots*2000}
	for range validators {
		m := member()
		genesis.Validators = append(genesis.Validators, network.Validator{Key: m.Key, Stake: m.Stake})
	}
	file := &network.File{Genesis: network.Genesis{Difficulty: 1, BlockTimeMs: 1000}, Handoff: &network.Handoff{Beacon: genesis}}
	chainID, set := file.ChainID(), beacon.GenesisSet(genesis)
	finalize := func(header beacon.Header) beacon.FinalityProof {
		header.Position.Era = set.Era
		vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(validators)}
		var secrets []*bls.SecretKey
		for i, m := range set.Members[:2*validators/3] {
			vote.Signers.Add(i)
			secrets = append(secrets, keys[m.Key])
		}
		root := vote.Statement.Root(beacon.NewID(chainID, genesis))
		vote.Signature = bls.SumSecretKeys(secrets).Sign(root[:])
		return beacon.FinalityProof{Finalization: vote, Certified: header}
	}
	var changes []wire.Bytes
	for range eras {
		next := beacon.Set{Era: set.Era + 1, AnchorSlot: set.AnchorSlot + eraSlots, Members: slices.Clone(set.Members)}
		next.Members[rand.IntN(validators)], next.Members[rand.IntN(validators)] = member(), member()
		boundary := beacon.Boundary{Slot: next.AnchorSlot, NextSet: must(beacon.NewCommittee(next)).Hash()}
		proof := beacon.EraProof{Closing: finalize(beacon.Header{Slot: next.AnchorSlot, Boundary: boundary}), Next: next}
		changes, set = append(changes, wire.MustMarshal(proof.ChangeFrom(&set))), next
	}
	transfer := ledger.Transfer{Payee: ledger.Address{9}, Amount: 5}
	id := transfer.Sign(chainID, ed25519.NewKeyFromSeed(make([]byte, 32)))
	block := ledger.Header{TransferCount: 1, OutcomesRoot: ledger.OutcomeLeaf(id, ledger.Applied)}
	ancestry := receipt.Ancestry{Final: block, Finality: finalize(beacon.Header{Slot: set.AnchorSlot + 1, Payload: block.Hash()})}
	proof := &receipt.Proof{BlockProof: receipt.BlockProof{Block: block, Ancestry: ancestry}}

	write := func(name string, value any) { must(0, os.WriteFile(dir+"/"+name, must(json.Marshal(value)), 0o600)) }
	write("receipt.json", receipt.New(chainID, &transfer, rest.Applied, proof))
	write("network.json", file)
	file.CheckpointLifetimeMs = 1 << 42 // Lets the whole year be followed at one sitting.
	write("replay.json", file)
	http.HandleFunc("/v1/eras", func(w http.ResponseWriter, r *http.Request) {
		from := min(must(strconv.Atoi(r.FormValue("from"))), eras)
		json.NewEncoder(w).Encode(rest.Eras{Current: eras, Changes: changes[from:min(from+16, eras)]})
	})
	listener := must(new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0"))
	fmt.Printf("%d eras of %d bytes each\n", eras, len(changes[0]))
	must(0, os.WriteFile(dir+"/url", []byte("http://"+listener.Addr().String()), 0o600))
	http.Serve(listener, nil)
}
