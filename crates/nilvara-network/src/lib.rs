//! Peer discovery, gossip, block relay and the encrypted transport.
