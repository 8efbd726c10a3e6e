package mempool

import "testing"

func TestTransfersThatAreCopiedToTheFirstReleasesJournalNeedNoLog(t *testing.T) {
	b, fs, transfers := firstRelease(t)
	config := b.config
	config.FS = fs
	upgraded, err := Open(config, b)
	if err == nil {
		err = upgraded.Close()
	}
	if err == nil {
		err = CopyToOldDir(config)
	}
	if err != nil || fs.RemoveAll(config.Dir) != nil {
		t.Fatal(err)
	}
	b.open(config, fs)
	b.wantFound(transfers)
}
