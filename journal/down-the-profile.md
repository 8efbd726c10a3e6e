# Down the profile

**The problem.** A node took 0.15 to 0.2 core at 1,000 transfers a second, and should take 0.11 at most. These four changes took off 14%, **which does not reach that.**

**The method.** Eight nodes on three cores, with 1,500 validators, 2 GB of state and 1,000 transfers a second. Figures are the kernel's count for both processes over 34 s, in thousandths of a core.
The machine's other cores were busy, and one program took from 142 to 167 in different runs. So each run gave different programs to the nodes of one network, where equals agree within about 4.

| Change, by itself | Without, in each run | With | Kept |
|---|---|---|---|
| [Vector signatures](vector-signatures.md) | 189 | 167 | Yes |
| Branches of the state hashed two at a time | 155, 182 | 149, 179 | Yes |
| An idle worker of the API stays for a second | 155, 182 | 149, 178 | Yes |
| The census decoded by segmentio/encoding | 155, 182 | 152, 181 | Yes |
| **All four** | **177** | **153** | |
| `MADV_HUGEPAGE` on Go's heap | 167 | 163 | No |
| A build guided by these nodes' own profiles | 167 | 182 | No |

Whole networks in turn took 146 and 182 without the four, and 170 and 159 with them, so the first pair shows a loss.
The consensus process, which the changes hardly touch, went from 31 to 42 in that pair, and we put it down to the machine.
`bench import --blocks 60 --cores 3`, in turn, took 51, 55 and 57 µs a transfer before; 39, 48 and 45 with vector signatures; and 43, 44 and 40 with the branches too.

**Branches.** Reading an account hashes the 15 branches above its bucket, and those and the tree's were 7 of the state's 31 µs a transfer. Each round of SHA-256 waits for the last,
so two hashes interleaved take 173 ns where the library takes 360. Sixteen lanes of AVX-512 would take about 100 (arithmetic), but only across several accounts, so checks would have to trail reads.
A cache of checked buckets would suit the lab's skewed payers more than real ones, and the memory budget has no room for it.

**Workers.** At a modest rate each call's work got a new goroutine, which grew its stack several times to check a signature or read Pebble.
The gain follows a node's own calls, here over 125 a second, so it is smaller in a larger network.

**The census** gains about what the profile predicted, 1, which is within these runs' noise. Sending only its changes would have altered the API between the two processes.

**What lost.** Huge pages need the address of Go's heap, and a fault may wait while the kernel compacts memory. That was too much risk for 2%.
We did not trace why the guided build is slower. Inlining makes frames larger, which would make new goroutines dearer still.

**A wrong measurement.** At first huge pages seemed to gain 5% for 22 MB, and two unrelated changes seemed to cost 17 MB each. Those programs had been written by the linker, and the control by `cp`.
Once all were copied alike the memory was equal and the gains smaller. The table has only such runs.

**The floor,** by arithmetic, and what a profile showed after the first change:

| Thousandths of a core | Floor | Seen, of 170 |
|---|---|---|
| Ed25519 | 5 | 8 in batches, and 10 for the eighth that clients send one by one |
| The state: about 110 blocks of SHA-256 at 43 ns, and two reads | 7 | 29 |
| BLS: three checks and two signatures a block | 7 | 16 |
| Three rows of index a transfer | 1 | About 5 |
| About 500 system calls on sockets | 3 | The rest: HTTP, gossip, the mempool, the scheduler, and 6 for garbage |

That floor is 0.023 core. What lies above it is flat, and much of it is probably cold caches: a lone signature takes 81 µs in a node and about 40 in a loop.
Commits, indexing, garbage and the system calls for each message were read and left as they are.
