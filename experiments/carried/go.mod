module github.com/larchmont-pay/larchmont/experiments/carried

go 1.26.8

require github.com/larchmont-pay/larchmont v0.0.0

require (
	github.com/klauspost/compress v1.20.3 // indirect
	github.com/segmentio/asm v1.1.3 // indirect
	github.com/segmentio/encoding v0.5.4 // indirect
	golang.org/x/sys v0.50.0 // indirect
)

replace github.com/larchmont-pay/larchmont => ../..
