module github.com/larchmont-pay/larchmont/experiments/carried

go 1.26.8

require github.com/larchmont-pay/larchmont v0.0.0

require github.com/klauspost/compress v1.20.3 // indirect

replace github.com/larchmont-pay/larchmont => ../..
