package execution

import "testing"

func TestTheMempoolsMetricCountsAMemoAsItsLimitDoes(t *testing.T) {
	config := testConfig(t, earlierNetwork())
	config.Settings.Engine.PoolTransfers = 2
	w := openWired(t, config)
	w.transfer.Memo = []byte("order 7")
	w.transfer.Sign(w.chain.ChainID(), payerKey)
	w.submit()
	families, err := w.metrics.Gather()
	w.must(err)
	var ratio float64
	for _, family := range families {
		if family.GetName() == "larchmont_pool_full_ratio" {
			ratio = family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	if ratio != 1 {
		t.Errorf("a full mempool has the ratio %v", ratio)
	}
}
