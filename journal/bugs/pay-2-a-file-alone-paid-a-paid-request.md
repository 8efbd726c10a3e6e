# A file that was sent alone paid a request that a friend had paid

**Found by.** A model that tested paying once.

**How it showed.** A payment was refused, and its error advised `pay --save FILE`. A friend paid the request, and the file then paid it again.

**Cause.** With no `--request`, only the payer's own payments were asked about.

**Fix.** The payments folder notes the request beside each transfer that it signs for one. A file from another folder stays a known issue. To guess the request from the transfer would refuse tenants who each owe one landlord under one reference, and a field in the file would stop older readers.

**Test.** `TestAFileAloneDoesNotPayARequestThatAnotherHasPaid`, and `TestKnownIssueAFileFromAnotherMachinePaysARequestThatAnotherHasPaid`.
