# Half a refund read as none

**Found by.** A model that tested the clients.

**How it showed.** A till whose limit covered one of a sale's two steps returned that one, and exited with 20.

**Cause.** Each step has its own bundle, and a later one's error was returned alone. A step whose reference had been used for a part was also passed over, and the refund called whole.

**Fix.** The limit is checked against all the steps that are left. After any has gone back, a failure is unknown and says how much.

**Test.** `TestATillReturnsNoStepOfASaleWhoseWholeIsOverItsLimit`, `TestAWholeRefundThatStopsHalfWaySaysWhatWentBack`, and their twins in the SDK.
