// Command verify checks a receipt as a merchant's program would: verify NETWORK CHECKPOINT RECEIPT URL.
package main

import (
	"context"
	"os"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	file := must(network.Parse(must(os.ReadFile(os.Args[1]))))
	verifier := must(receipt.NewVerifier(receipt.Config{Network: file, Store: client.CheckpointFile(os.Args[2])}))
	must(verifier.Verify(context.Background(), client.Node{URL: os.Args[4]}, must(receipt.Parse(must(os.ReadFile(os.Args[3]))))))
}
