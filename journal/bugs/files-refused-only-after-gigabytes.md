# Three bad files were refused only after much time or memory

**Who found it.** A model that tested the guards on input.

**How it showed.** A receipt of 20 MB took 20 s, a network file of 9 MB took 1,050 MB, and a locked key with an edited cost 2,600 MB.

**Cause.** Receipts and keys had no limit on size, lists were counted only once built, and the cap on scrypt left out the memory that grows with r and p alone.

**Fix.** A file with a key, password or receipt may have 2 MiB, and r·p may be 4,096. A network file with more entries than its size can fill is refused unparsed.

**Test.** `TestFilesThatWouldTakeMuchMemoryAreRefusedFirst`.

**Cost.** None to real files: the standard r·p is 8. A key may still ask for 1 GiB, and a network file takes memory in proportion to its size.
