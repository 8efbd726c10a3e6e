module github.com/larchmont-pay/larchmont/experiments/grinding

go 1.26
