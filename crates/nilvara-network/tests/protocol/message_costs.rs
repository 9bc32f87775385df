//! The memory and the CPU time of the costliest frame of each kind. `journal/peer-limits.md` lists the results.

use borsh::BorshSerialize;
use nilvara_fuzz::measure_usage;
use nilvara_network::ControlFrame;
use nilvara_types::{
    BlockHeader, EchoedNonce, Heartbeat, Operation, Progress, PublicKey, RecoveryCertificate, RecoveryProposal,
    TransactionBody,
};

use crate::*;

const KIND_COUNT: usize = 26;
const MIB: u64 = 1 << 20;
/// The network thread handles no other frame meanwhile.
const MAX_CPU_TIME: Duration = Duration::from_millis(500);

/// A new kind of frame does not compile until it has an index here, and then needs a case below.
fn get_kind_index(frame: &Frame) -> usize {
    match frame {
        Frame::Control(frame) => match frame {
            ControlFrame::Refusal(_) | ControlFrame::Addresses(_) => 0,
            ControlFrame::Ping(_) | ControlFrame::Pong(_) | ControlFrame::Acknowledgement(_) => 1,
            ControlFrame::Gossip(_) => 2,
            ControlFrame::Hello(_) => 3,
            ControlFrame::Votes(_) => 4,
            ControlFrame::Signatures(_) => 5,
            ControlFrame::PushFilter(_) => 6,
        },
        Frame::Block(frame) => match frame {
            BlockFrame::Message(message) => match **message {
                ConsensusMessage::Vote(_) | ConsensusMessage::Attestation(_) | ConsensusMessage::ReportRequest(_) => 7,
                ConsensusMessage::Block(_) => 8,
                ConsensusMessage::Certificate(_) => 9,
                ConsensusMessage::Heartbeat(_) => 10,
                ConsensusMessage::Progress(_) => 11,
                ConsensusMessage::Recovery(_) => 12,
                ConsensusMessage::Echo(..) => 13,
            },
            BlockFrame::CompactBlock(_) => 14,
            BlockFrame::CompactCertificate(_) => 15,
            BlockFrame::GetCertificate(..) => 16,
            BlockFrame::GetBlock(_)
            | BlockFrame::HaveCertificate(_)
            | BlockFrame::HaveBlock(_)
            | BlockFrame::GetCompactBlock(_) => 17,
        },
        Frame::Payload(_, frame) => match frame {
            PayloadFrame::Query { .. } => 18,
            PayloadFrame::Manifest { .. } => 19,
            PayloadFrame::GetKeys(_) | PayloadFrame::Availability(_) => 20,
            PayloadFrame::Keys { .. } => 21,
            PayloadFrame::GetChunk(_) => 22,
            PayloadFrame::Chunk { .. } => 23,
        },
        Frame::Transactions(_) => 24,
        Frame::Sync(_) => 25,
    }
}

type BuildFrame = Box<dyn Fn(usize) -> Vec<u8>>;

/// The frame is `prefix`, a list of copies of `element`, and `suffix`.
fn repeat_element(
    prefix: impl BorshSerialize,
    element: impl BorshSerialize,
    suffix: impl BorshSerialize,
) -> BuildFrame {
    let (prefix, element, suffix) = (encode(&prefix), encode(&element), encode(&suffix));
    Box::new(move |count| [&prefix[..], &encode(&(count as u32)), &element.repeat(count), &suffix].concat())
}

fn build_fixed_frame(frame: impl BorshSerialize) -> BuildFrame {
    let bytes = encode(&frame);
    Box::new(move |_| bytes.clone())
}

fn build_message(create_message: impl Fn(usize) -> ConsensusMessage + 'static) -> BuildFrame {
    Box::new(move |count| encode(&Frame::Block(BlockFrame::Message(create_message(count).into()))))
}

/// Returns the frame with the most elements that fits into its stream and decodes.
fn find_largest_frame(build_frame: &BuildFrame) -> Vec<u8> {
    let max_length = borsh::from_slice::<Frame>(&build_frame(1)).unwrap().get_stream().max_frame_bytes;
    let [base_length, element_length] = [build_frame(0).len(), build_frame(255).len() - build_frame(0).len()];
    let max_count = (255 * (max_length - base_length)).checked_div(element_length).unwrap_or(1);
    let is_accepted = |count| borsh::from_slice::<Frame>(&build_frame(count)).is_ok();
    let mut counts = if is_accepted(max_count) { max_count..max_count + 1 } else { 1..max_count };
    while counts.len() > 1 {
        let middle = counts.start.midpoint(counts.end);
        counts = if is_accepted(middle) { middle..counts.end } else { counts.start..middle };
    }
    build_frame(counts.start)
}

/// Each case has a name, the limit on its memory in MiB, and its encoding.
fn list_cases() -> Vec<(&'static str, u64, BuildFrame)> {
    let (statement, signature, key) = (create_attestation(1, 0).statement, Signature([0; 64]), PublicKey([0; 32]));
    let (hash, header, empty, end) = (Hash::ZERO, BlockHeader::default(), 0_u32, 255_u8);
    let operations = vec![Operation::Noop; 256];
    let body = TransactionBody { sender: key, lane: 0, sequence: 0, expiry_height: 9, fee: 1, operations, nonce: None };
    let no_ops = Transaction::new(body, signature).unwrap();
    let proposal = RecoveryProposal {
        reporters: [(key, borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap())].into(),
        ..RecoveryProposal::default()
    };
    let recovery = RecoveryCertificate { proposal, approvals: [(key, signature)].into() };
    let heartbeat: Heartbeat = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
    let progress: Progress = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
    let (batch_end, echo) = ((0_u8, empty, empty, 0_u8), (0_u16, 0_u64, 0_u64, 0_u8));
    let transaction_group = encode(&(1_u8, 0_u32, &no_ops));
    let build_block = |create_body: fn(usize) -> BlockBody| {
        build_message(move |count| ConsensusMessage::Block(create_block(1, create_body(count), &[])))
    };
    vec![
        ("addresses", 2, repeat_element([0_u8, 1], "a".repeat(2_000), ())),
        ("ping", 1, build_fixed_frame(Frame::Control(ControlFrame::Ping(0)))),
        ("gossip requests", 2, repeat_element(([0_u8, 4], empty, 0_u8), 0_u64, (empty, 0_u8))),
        ("gossip subscriptions", 4, repeat_element(([0_u8, 4], empty, 0_u8, empty), (1_u32, true), 0_u8)),
        ("gossip votes", 4, repeat_element([0_u8, 4], (127_u8, 0_u8, hash, key, 0_u64, 0_u64), batch_end)),
        ("hello", 2, repeat_element([0_u8, 5, 1], b'a', ())),
        ("votes", 16, repeat_element(([0_u8, 6], 1_u32, 0x8000_u16, hash, 0_u64), (0_u16, 0_i16, 0_u64), ())),
        ("echoes", 16, repeat_element(([0_u8, 7], 0x8000_u16, statement, [end; 3]), (echo, empty), ())),
        ("push filter", 1, repeat_element(([0_u8, 8], 0_u64, empty), end, ())),
        ("vote", 1, build_message(|_| ConsensusMessage::Vote(create_vote(0)))),
        (
            "block of votes",
            32,
            build_block(|count| BlockBody { votes: vec![create_vote(0); count], ..BlockBody::default() }),
        ),
        (
            "block of certificates",
            32,
            build_block(|count| {
                let certificate =
                    Certificate { statement: create_attestation(1, 0).statement, signatures: Arc::default() };
                BlockBody { certificates: vec![certificate; count], ..BlockBody::default() }
            }),
        ),
        ("certificate", 24, repeat_element(([1_u8, 0, 3], statement), (0_u16, signature), ())),
        (
            "heartbeat",
            24,
            build_message(move |count| {
                let nonces = vec![EchoedNonce { nonce: 0, hold_ms: 0 }; count];
                ConsensusMessage::Heartbeat(Heartbeat { nonces, ..heartbeat.clone() }.into())
            }),
        ),
        (
            "progress",
            24,
            build_message(move |count| {
                ConsensusMessage::Progress(Progress { candidate_signers: vec![0; count], ..progress.clone() }.into())
            }),
        ),
        ("recovery", 64, repeat_element(([1_u8, 0, 7], empty), recovery, ())),
        ("echo", 24, repeat_element(([1_u8, 0, 8], statement, echo, 1_u32, 0_u8), end, [0_u8; 16])),
        (
            "compact block",
            64,
            repeat_element(([1_u8, 1], &header, signature), (0_u8, 0_u64), ([empty; 3], 0_u8, empty)),
        ),
        ("compact certificate", 24, repeat_element(([1_u8, 2], statement, empty), (0_u16, signature), hash)),
        ("certificate request", 1, repeat_element(([1_u8, 4], statement), end, ())),
        ("block request", 1, build_fixed_frame(Frame::Block(BlockFrame::GetBlock(hash)))),
        ("payload query", 1, build_fixed_frame(Frame::Payload(hash, PayloadFrame::Query { needs_manifest: true }))),
        ("manifest", 8, repeat_element((2_u8, hash, 1_u8, 0_u8), hash, 0_u8)),
        ("key request", 1, repeat_element((2_u8, hash, 2_u8), end, ())),
        ("keys", 1, repeat_element((2_u8, hash, 3_u8, 0_u32, 1_u8), [end; 9], ())),
        ("chunk request", 1, repeat_element((2_u8, hash, 5_u8, 0_u32), end, ())),
        ("chunk of no-ops", 8, repeat_element((2_u8, hash, 6_u8, 0_u32), no_ops, ())),
        ("chunk of transfers", 32, repeat_element((2_u8, hash, 6_u8, 0_u32), create_transaction(0, 0, 256), ())),
        (
            "transactions",
            32,
            Box::new(move |count| [&[3][..], &transaction_group.repeat(count), &[0], &encode(&batch_end)].concat()),
        ),
        ("response", 24, repeat_element(([4_u8, 1], 0_u64), end, ())),
    ]
}

#[test]
fn the_costliest_frame_of_each_kind_stays_within_its_memory_and_cpu_time() {
    let (mut kind_indexes, mut violations) = (BTreeSet::new(), Vec::new());
    for (name, max_mebibytes, build_frame) in list_cases() {
        let (bytes, mut simulation) = (find_largest_frame(&build_frame), connect_nodes(NetworkConfig::default(), 2));
        let protocol = &mut simulation.nodes[0].protocol;
        let peer = protocol.list_peers()[0].id;
        let (peak_bytes, cpu_time) = measure_usage(|| {
            let frame = borsh::from_slice(&bytes).unwrap();
            kind_indexes.insert(get_kind_index(&frame));
            protocol.handle_frame(peer, frame);
            protocol.poll();
        });
        let result =
            format!("{name}: {} bytes take {:.1} MiB and {cpu_time:.1?}", bytes.len(), peak_bytes as f64 / MIB as f64);
        println!("{result}");
        violations.extend((peak_bytes > max_mebibytes * MIB || cpu_time > MAX_CPU_TIME).then_some(result));
    }
    assert!(violations.is_empty(), "{violations:#?}");
    assert!(kind_indexes.into_iter().eq(0..KIND_COUNT));
}
