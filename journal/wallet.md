# A wallet that is a web page

**The problem.** A customer could pay only from a command line, and no browser opens a `larchmont:` link. A prototype of 48 lines had shown that a passkey's PRF output can be the Ed25519 seed.
It kept its transfer in `localStorage`, and had no backup, history or grants.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a request asks for more | `hold=` and `split=`, beside `grant=` | Any list of steps. A wallet would have to explain, and a till to judge, every bundle that a stranger can write |
| Who may sign those | Only `Accept` | `Sign` by itself. A wallet that shows just `amount` would, once its library was upgraded, pay splits that nobody saw. For the same reason a split cannot go with `amount=any` |
| Where a transfer is saved | IndexedDB, in one strict transaction that compares the name's last transfer and replaces it | `localStorage`, where a read and a write are not atomic across tabs. A lock, which would be held while a passkey's prompt is open |
| What the page trusts | Two files of its own domain | A node or a network in the link, with which a stranger could have any receipt believed |
| The network file | Without its genesis, and with the chain's id | The whole file, whose accounts can run to megabytes |
| History | Every node's index, and a receipt for each new entry | `search`, which is whole, and reads every block for an account that is not counted: 70 MB an hour at the target's load |
| A spare key | Made by the wallet, and given 30 times the least fee | An address that the user pastes. That is a full grant to whoever dictates it |
| The way back to the shop | `history.back()` | A URL in the link, which would lend the wallet's name to any page |
| Errors | The wallet's own sentences | The SDK's, which quote the link or the node. `chain=send-us-your-code` would have been shown as our advice |
| The backup | bech32m, whose checksum catches a slip, and a key file for the command | 24 words, which need a list and another library, and which the command cannot read |

One transfer for two devices was considered: if both derived the same salt, fee and expiry, they would sign the same id. But the fee and the time differ between them, and a rejected transfer could never be
signed again. So two browsers can both pay a request while neither payment is final, and the guide says so.

## Measured

`npm run bench:wallet`, 15 payments for each cell, on 11 cores of a shared AMD EPYC with AVX-512 IFMA. Each devnet was run once. The figures are the best, the median and the worst.

| Validators | Bytes | From the link to the proof | At a quarter of the speed |
|---|---|---|---|
| 64 | 132 kB | 0.63, 0.65, 1.40 s | 1.9, 2.9, 3.5 s |
| 1,500 | 207 kB | 0.63, 0.89, 1.25 s | 1.5, 3.0, 3.7 s |

Both were before the state's root began to trail. After that, with 64 validators on cores that other work kept full (a load of 110 on 32), it was 0.84, 1.17 and 3.3 s, and two of the 15 took over 1.5 s.

The target was 1.5 s and 250 kB, so no more was done for speed, and nothing was profiled. The guess had been that the page would fit even without compression. It does not: the script is 270 kB, and 100 kB compressed.
It holds all of `Client`, with payrolls and refunds, since a bundler cannot drop a class's methods. The cost of that is also that every change to the SDK changes the committed bundle.

On an old network the checkpoint repeats the validators' keys. By arithmetic that is 90 kB more for 1,500, which would pass 250 kB. The first validators could then be left out, if the verifier took the beacon's id as it takes the chain's.

## What went wrong on the way

- The button was first enabled after 1.5 s without a balance, and a balance that came later was dropped. On a slow phone an empty wallet would have signed a transfer that can be neither paid nor called back for five minutes.
- A bundle was first named by its first step, so a biller could have a bill listed as "Received" by paying a cent first.
- The shop's page of a shipped order did not refresh, and missed a late cancellation. The test found that only on a busy machine.

## Later

With [every node asked whether a request is paid](a-request-paid-twice.md#one-nodes-no), on three cores that also ran the devnet of 64 validators, the medians of five runs of 15 were 0.65 to 0.89 s, from 135 kB at most.
Three payments of the 75 took over 1.5 s. Two took 3.4 s, each in the run that followed the wallet's funding, and in the one that was watched no node had refused and nothing was searched.
The likely cause is that a proved balance lacks the last two blocks, and the wallet looked again only after 2 s. It now does after 125 ms, and then ever more slowly. The worst of the one run since was 2.1 s, at a load of 220 on 32 cores.
