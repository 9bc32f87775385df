# The burst in which a region fails

## The questions for real machines

1. On 128 nodes, four per 8-core VM: which threads, functions and waits fill a burst, when packets cross real links with an MTU of 1,500 and loss? One 32-core machine has no paths of several hops, no such kernel path, and no spare cores while several changes are developed.
2. On the same size: what does each group of changes gain, with builds in turn on the same VMs?
3. On 800 nodes: what are the p99s of the main job before and after, and where does the time go now? The costs of 800 signers, and a quorum that waits for the slowest of 150 VMs, exist only at that size.
