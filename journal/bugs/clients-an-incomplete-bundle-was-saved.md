# Go's `Pay` saved a bundle that it then refused

**Found by** a model that listed the promises.

**How it showed.** A bundle that lacked a cosigner was saved, and so stood for its payment for good.

**Cause.** Signatures were checked only in what the save returned.

**Fix.** They are checked before the save too, as in the SDK.

**Test.** `TestABundleThatLacksACosignerIsNotSaved`.

**Cost.** None.
