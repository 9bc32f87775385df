//! The frames and their encodings. Nothing here knows the state of the protocol.
//!
//! This is version 5 of the wire format. Integers are little-endian, and structures use Borsh.
//!
//! # Handshake
//!
//! A link is one QUIC connection on the UDP port of `listen_address`. A node dials from that socket. It opens another only for an IP version
//! that the socket lacks, or to leave the host from a loopback address.
//!
//! Both ends authenticate with an Ed25519 raw public key (RFC 7250), which is new at each start. The ALPN name is `nilvara/5/` followed by the
//! network id in hexadecimal, so the handshake fails between versions or networks. The dialer's first frame is `Hello`, with its advertised
//! address. The acceptor answers with `Refusal`, which ends the link, or with any other frame. A later `Refusal` announces that it closes the link for lack of a slot.
//!
//! Nodes prefer that name followed by `/parity`, which lets either end send the parity datagrams of `transport/parity.rs`.
//!
//! # Frames
//!
//! All QUIC streams are unidirectional. A stream is a sequence of frames, each preceded by a `u32` length. A frame's first byte is its
//! class, and a lower class has priority.
//!
//! | Class | Frames | QUIC stream | Frame limit | Send queue |
//! |---|---|---|---|---|
//! | 0 | `Hello`, `Refusal`, `Addresses`, `Ping`, `Pong`, `Votes`, `Signatures`, `PushFilter`, `Gossip`, `Acknowledgement` | One for both classes | 512 KiB | 16 MiB for both |
//! | 1 | `Message`, `CompactBlock`, `HaveBlock`, `GetCompactBlock`, `GetBlock`, `HaveCertificate`, `GetCertificate`, `CompactCertificate` | | 8 MiB | |
//! | 2 | `Query`, `Manifest`, `GetKeys`, `Keys`, `Availability`, `GetChunk` | One | 16 MiB | 16 MiB |
//! | 2 | `Chunk` | One per frame | 16 MiB | 16 MiB |
//! | 3 | Transaction gossip | One per frame | 512 KiB | 8 MiB |
//! | 4 | Sync `Request`, `Response` | One | 64 KiB, 8 MiB | 32 MiB |
//!
//! If the top bit of the length is set, the class byte is followed by the `u32` length of the rest, and the rest as one LZ4 block. Such a
//! frame is the last of its stream. Nodes compress chunks and transaction gossip.
//!
//! # Encodings
//!
//! | Frame | Content |
//! |---|---|
//! | `Votes` | Groups with one parent and one base timestamp. A vote takes 12 bytes: a reference to its miner, an `i16` time offset and the nonce |
//! | `Signatures` | A reference to a statement, and three lists of signers: with signatures, announced, and requested. Then the echoes of votes on its block |
//! | Gossip | Four lists: items, announcements, requests and subscriptions. The first two state a tree id once per group of up to 255. Transaction gossip ends with a mark: the bulk bytes sent so far, and the sender's monotonic time |
//! | `Acknowledgement` | The newest mark's byte count, its arrival time minus its time, and whether the sender lags or is starved |
//!
//! A **reference** is a `u16` index into a table of that link and direction. If its top bit is set, the value follows and replaces the entry.
//! The tables hold 4,096 miners, 64 parents and 64 statements.
//!
//! A transaction's **short id** in `Keys` is the top 40 bits of `salt × fingerprint` modulo 2^128. `fingerprint` is the last 16 bytes of its witness hash, and `salt` those of the block hash with the lowest bit set.
//!
//! Chunks carry a block's resolutions as outlines, and sync carries their full form.
//!
//! A **list of signers** has one byte per gap between ascending indexes. 254 skips that many indexes, and 255 ends the list.

pub mod batch;
pub mod bitmap;
pub mod compact;
pub mod decoding;
pub mod dictionary;
pub mod frame;
pub mod manifest;
pub mod signature_batch;
pub mod small_message;
pub mod vote_codec;
