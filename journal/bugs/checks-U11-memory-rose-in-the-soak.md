# Memory rose by 7 MB in the soak, which might have been a leak

**How it showed.** A node's mean memory went from 314 to 321 MB in 70 minutes at 1,000 transfers a second.

**Cause.** No leak was found. At 6 MB an hour it would be under 2 bytes a transfer, which is less than any object, or about a kilobyte a block. So four whole nodes ran for six virtual hours at one transfer a second, with 70 minutes of history, and the heap was profiled each half hour. From the third hour to the middle of the fifth, the four grew by 1.5 MB together, in two caches that have bounds. In the last 90 minutes they shrank by 2 MB. The count of goroutines stayed between 1,103 and 1,130.

**Fix.** None.

**Test.** None is kept: the run takes 40 minutes.

**Cost.** None.

**Tried against it.** The profile sees only Go's heap. It leaves out Pebble's cache, and whatever grows with the size of a store, such as the list of its files. The soak was not run again.
