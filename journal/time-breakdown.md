# Where the time goes

## The question

Which phases make up the time from submission to final on 800 nodes, at 10,000 payments/s with bursts of 30,000/s, and which of them grow when a region loses power in a burst?
One 32-core VM cannot answer it. 32 nodes already saturate that, so its queues hide the protocol's, and it has no paths of several gossip hops.
A rehearsal on 32 VMs of 2 cores comes first, which also separates the cost of the node count from that of the load.
