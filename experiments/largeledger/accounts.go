//go:build ignore

// Accounts prints COUNT lines of ADDRESS,BALANCE, always the same, as the export of some other ledger might.
package main

import (
	"bufio"
	"log"
	"math/rand/v2"
	"os"
	"strconv"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func main() {
	count, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	random, out := rand.NewChaCha8([32]byte{}), bufio.NewWriterSize(os.Stdout, 64<<10)
	for range count {
		var address ledger.Address
		random.Read(address[:])
		line := append(append(out.AvailableBuffer(), address.String()...), ',')
		out.Write(append(strconv.AppendUint(line, 1+random.Uint64()%99991, 10), '\n'))
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}
