//go:build !amd64 || purego

package shapair

func sum(sums *[2][32]byte, messages *[2]Message) { sumPortably(sums, messages) }
