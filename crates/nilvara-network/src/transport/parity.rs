//! Forward error correction below QUIC: one parity datagram restores any one lost datagram of its group.
//!
//! A retransmission takes over a round trip, for which a stream or a batch of transactions stalls. QUIC authenticates a
//! restored datagram like any other, so a false parity datagram has no effect. See `journal/packet-loss.md`.
//!
//! A group is all 1-RTT datagrams of one direction between two parity datagrams. Their XOR starts at [`HEADER_BYTES`], and
//! is padded with zeros. The header replaces the start of the connection id, which the receiver knows:
//!
//! | Byte | Content |
//! |---|---|
//! | 0 | The number of datagrams. It is below 64, so QUIC's fixed bit is clear |
//! | 1 | The XOR of their first bytes |
//! | 2, 3 | The XOR of their lengths |

use std::time::{Duration, Instant};

use bytes::BytesMut;

const HEADER_BYTES: usize = 4;
const HEADER_FORM_BITS: u8 = 0b1100_0000;
/// QUIC's long header, which only a handshake uses.
const LONG_HEADER_BIT: u8 = 0b1000_0000;
const MAX_GROUP_COUNT: usize = 63;
/// Above QUIC's largest datagram. It limits the memory of a [`ParityDecoder`].
const MAX_DATAGRAM_BYTES: usize = 1500;
/// A group of this many datagrams ends at once.
const FULL_GROUP_COUNT: usize = 24;
/// A group of this many ends at an age of the round trip divided by the second value, or at the third.
const MIN_GROUP_COUNT: usize = 8;
const GROUPS_PER_ROUND_TRIP: u32 = 5;
const MAX_GROUP_AGE: Duration = Duration::from_millis(80);
/// On a shorter path, a retransmission takes about as long as the wait for the next write.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(50);
/// A link sends parity for this long after a loss. That outlasts the gaps between the losses that parity does not hide.
const PROTECTION_TIME: Duration = Duration::from_secs(60);

pub fn is_parity_datagram(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|byte| byte & HEADER_FORM_BITS == 0)
}

/// The XOR of a group, in the format of a parity datagram.
#[derive(Default)]
struct Group {
    bytes: Vec<u8>,
    datagram_count: usize,
}

impl Group {
    /// Returns whether `datagram` is of a kind that groups contain.
    fn add_datagram(&mut self, datagram: &[u8]) -> bool {
        if !(HEADER_BYTES..=MAX_DATAGRAM_BYTES).contains(&datagram.len()) || datagram[0] & LONG_HEADER_BIT != 0 {
            return false;
        }
        let [low_byte, high_byte] = (datagram.len() as u16).to_le_bytes();
        self.add_bytes(HEADER_BYTES, &datagram[HEADER_BYTES..]);
        self.add_bytes(1, &[datagram[0], low_byte, high_byte]);
        self.datagram_count += 1;
        true
    }

    fn add_bytes(&mut self, offset: usize, bytes: &[u8]) {
        self.bytes.resize(self.bytes.len().max(offset + bytes.len()), 0);
        self.bytes[offset..].iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.datagram_count = 0;
    }
}

/// The state of a link that decides whether it sends parity.
#[derive(Clone, Copy)]
pub struct LinkState {
    pub round_trip: Duration,
    pub mtu_bytes: usize,
    /// Since the start of the connection.
    pub lost_packet_count: u64,
    /// Whether only full groups are worth their parity.
    pub is_bandwidth_limited: bool,
}

#[derive(Default)]
pub struct ParityEncoder {
    group: Group,
    /// When the group got its first datagram.
    group_time: Option<Instant>,
    lost_packet_count: u64,
    protection_end_time: Option<Instant>,
}

impl ParityEncoder {
    /// Adds the datagrams of one write to the group. If the group ends, inserts its parity before the last datagram, where it
    /// needs no write of its own. All datagrams in `buffer` but the last have `segment_bytes`, which may change.
    pub fn encode_write(&mut self, now: Instant, link: LinkState, buffer: &mut Vec<u8>, segment_bytes: &mut usize) {
        if std::mem::replace(&mut self.lost_packet_count, link.lost_packet_count) != link.lost_packet_count {
            self.protection_end_time = Some(now + PROTECTION_TIME);
        }
        // The parity of a probe for a larger MTU may not fit the path, nor that of datagrams from before a smaller one.
        let exceeds_mtu = self.group.bytes.len().max(*segment_bytes) > link.mtu_bytes;
        if exceeds_mtu || link.round_trip < MIN_ROUND_TRIP || self.protection_end_time.is_none_or(|time| now >= time) {
            self.group_time = None;
            return self.group.clear();
        }
        let last_offset = (buffer.len() - 1) / *segment_bytes * *segment_bytes;
        buffer[..last_offset].chunks(*segment_bytes).for_each(|datagram| _ = self.group.add_datagram(datagram));
        let (group_time, datagram_count) = (*self.group_time.get_or_insert(now), self.group.datagram_count);
        let is_old = now >= group_time + MAX_GROUP_AGE.min(link.round_trip / GROUPS_PER_ROUND_TRIP)
            && !link.is_bandwidth_limited;
        let is_due = datagram_count >= if is_old { MIN_GROUP_COUNT } else { FULL_GROUP_COUNT };
        let parity_bytes = self.group.bytes.len().max(*segment_bytes);
        let mut parity = Vec::new();
        if is_due && (last_offset == 0 || parity_bytes == *segment_bytes) {
            (parity, self.group.datagram_count) = (std::mem::take(&mut self.group.bytes), 0);
            parity.resize(parity_bytes, 0);
            // The receiver of a longer group restores nothing, and starts the next one.
            parity[0] = if datagram_count <= MAX_GROUP_COUNT { datagram_count as u8 } else { 0 };
            (self.group_time, *segment_bytes) = (Some(now), parity_bytes);
        }
        self.group.add_datagram(&buffer[last_offset..]);
        buffer.splice(last_offset..last_offset, parity);
    }
}

#[derive(Default)]
pub struct ParityDecoder {
    group: Group,
    /// The part of the latest connection id that a parity datagram lacks.
    id_prefix: [u8; HEADER_BYTES - 1],
}

impl ParityDecoder {
    pub fn record_datagram(&mut self, datagram: &[u8]) {
        if self.group.add_datagram(datagram) {
            self.id_prefix.copy_from_slice(&datagram[1..HEADER_BYTES]);
        }
    }

    /// Ends the group, and returns its missing datagram if it lacks exactly one. After a reordering, the result may be false.
    pub fn restore_datagram(&mut self, parity: &[u8]) -> Option<BytesMut> {
        let is_usable = (HEADER_BYTES..=MAX_DATAGRAM_BYTES).contains(&parity.len())
            && usize::from(parity[0]) == self.group.datagram_count + 1;
        let datagram = is_usable.then(|| {
            self.group.add_bytes(1, &parity[1..]);
            let sum = &self.group.bytes;
            let length = usize::from(u16::from_le_bytes([sum[2], sum[3]]));
            let body = sum.get(HEADER_BYTES..length)?;
            Some(BytesMut::from(&[&sum[1..2], &self.id_prefix, body].concat()[..]))
        });
        self.group.clear();
        datagram.flatten()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const MTU_BYTES: usize = 1400;
    const LINK: LinkState = LinkState {
        round_trip: Duration::from_millis(200),
        mtu_bytes: MTU_BYTES,
        lost_packet_count: 1,
        is_bandwidth_limited: false,
    };

    /// Returns the datagrams of one write of `byte_count` bytes, as the kernel would split it.
    fn encode_random_write(
        (encoder, rng): (&mut ParityEncoder, &mut StdRng),
        now: Instant,
        byte_count: usize,
        max_segment_bytes: usize,
    ) -> Vec<Vec<u8>> {
        let mut buffer = Vec::from_iter((0..byte_count).map(|_| rng.random::<u8>()));
        let mut segment_bytes = byte_count.min(max_segment_bytes);
        for datagram in buffer.chunks_mut(segment_bytes) {
            datagram[..HEADER_BYTES].copy_from_slice(&[rng.random_range(0x40..0x80), 1, 2, 3]);
        }
        let expected = Vec::from_iter(buffer.chunks(segment_bytes).map(<[u8]>::to_vec));
        encoder.encode_write(now, LINK, &mut buffer, &mut segment_bytes);
        let datagrams = Vec::from_iter(buffer.chunks(segment_bytes).map(<[u8]>::to_vec));
        assert!(datagrams.iter().filter(|datagram| !is_parity_datagram(datagram)).eq(&expected));
        datagrams
    }

    #[test]
    fn any_one_datagram_of_a_group_is_restored_and_two_are_not() {
        let (mut encoder, mut rng, start_time) = (ParityEncoder::default(), StdRng::seed_from_u64(1), Instant::now());
        let datagrams = Vec::from_iter((0..400).flat_map(|index| {
            let full_count = if rng.random() { 0 } else { rng.random_range(0..32) };
            let byte_count = full_count * MTU_BYTES + rng.random_range(30..=MTU_BYTES);
            let now = start_time + Duration::from_millis(20 * index);
            encode_random_write((&mut encoder, &mut rng), now, byte_count, MTU_BYTES)
        }));
        let (mut decoder, mut group_count) = (ParityDecoder::default(), 0);
        for group in datagrams.split_inclusive(|datagram| is_parity_datagram(datagram)) {
            let (parity, group) = group.split_last().unwrap();
            for lost_count in (0..3).filter(|_| is_parity_datagram(parity)) {
                let first_index = rng.random_range(0..=group.len() - lost_count);
                let received = group[..first_index].iter().chain(&group[first_index + lost_count..]);
                received.for_each(|datagram| decoder.record_datagram(datagram));
                let expected = (lost_count == 1).then(|| &group[first_index][..]);
                assert_eq!(decoder.restore_datagram(parity).as_deref(), expected);
            }
            group_count += 1;
        }
        assert!(group_count > 100, "{group_count} groups");
    }

    #[test]
    fn a_probe_for_a_larger_mtu_makes_no_larger_parity() {
        let (mut encoder, mut rng, now) = (ParityEncoder::default(), StdRng::seed_from_u64(1), Instant::now());
        for full_count in 1..32 {
            encode_random_write((&mut encoder, &mut rng), now, full_count * MTU_BYTES, MTU_BYTES);
            assert_eq!(encode_random_write((&mut encoder, &mut rng), now, 1452, 1452).len(), 1);
            for _ in 0..2 * FULL_GROUP_COUNT {
                let datagrams = encode_random_write((&mut encoder, &mut rng), now, 100, MTU_BYTES);
                assert!(datagrams.iter().all(|datagram| datagram.len() <= MTU_BYTES));
            }
        }
    }

    #[test]
    fn arbitrary_datagrams_cause_no_panic_and_take_bounded_memory() {
        let (mut decoder, mut rng) = (ParityDecoder::default(), StdRng::seed_from_u64(1));
        for _ in 0..20_000 {
            let max_length = [8, 3000][rng.random_range(0..2)];
            let mut datagram = Vec::from_iter((0..rng.random_range(0..max_length)).map(|_| rng.random_range(0..4)));
            if rng.random() {
                assert!(decoder.restore_datagram(&datagram).is_none_or(|bytes| bytes.len() <= MAX_DATAGRAM_BYTES));
            } else {
                datagram.iter_mut().take(1).for_each(|byte| *byte = rng.random());
                decoder.record_datagram(&datagram);
            }
            assert!(decoder.group.bytes.len() <= MAX_DATAGRAM_BYTES);
        }
    }
}
