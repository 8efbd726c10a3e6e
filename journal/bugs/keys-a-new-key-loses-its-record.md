# A key that was made as its node started lost its signing record

**Who found it.** A model that tested the consensus core under faults.

**How it showed.** The key sat out a later stall that needed it, and nothing was final with all the stake online.

**Cause.** On first hearing a quorum, a node ended the record of every key that it had not loaded, as one that may be voting elsewhere. It takes up to a few seconds to load a new key.

**Fix.** A node or signer lists the marks just before it reads its keys, and ends only those. To spare every key whose file is in place would also have spared one that cannot be read.

**Test.** `TestAKeyThatTheNodeHasYetToNoticeKeepsItsRecordAndOneThatIsAwayDoesNot`.

**Cost.** One listing of `signing/` with each reading of the keys.
