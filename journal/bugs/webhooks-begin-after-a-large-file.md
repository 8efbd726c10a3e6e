# `webhooks begin` took its moment only after reading the network file

**Who found it.** A model that tested the connectors, of `--from now`. Another brought its script up to date.

**How it showed.** With four million opening balances, a payment that was made five seconds after `begin` was started was never announced. Whoever waited for `begin` to end lost nothing.

**Cause.** The file took longer to read than `now` goes back.

**Fix.** The command takes the moment first.

**Test.** `TestAFeedBeginsBeforeItsNetworkFileIsRead`.

**Cost.** None.
