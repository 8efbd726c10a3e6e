module github.com/larchmont-pay/larchmont/experiments/long-runs

go 1.26
