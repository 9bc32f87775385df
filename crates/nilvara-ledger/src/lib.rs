//! Transaction execution and the mempool.
