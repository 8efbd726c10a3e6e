module github.com/larchmont-pay/larchmont/experiments/waitstages

go 1.26.8

require github.com/larchmont-pay/larchmont v0.0.0

require (
	github.com/btcsuite/btcd/btcutil v1.2.0 // indirect
	github.com/klauspost/compress v1.20.3 // indirect
)

replace github.com/larchmont-pay/larchmont => ../..
