# Reads of records that no cache holds

A read through `lsm-tree` and a pool of 16 threads took about 15 µs of CPU time although its block was in the page cache, and only 6% of that was in the kernel.
`point_reads.rs` now finds the block through an index in memory, and `posix_fadvise` lets the disk serve a batch concurrently without further threads.
