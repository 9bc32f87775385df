//! Which block one stalled signer names, and which named block it prepares.

use nilvara_types::*;

use super::{
    liveness::{build_stalled_node, build_tie_break, certify_block, poll_named_blocks},
    node::*,
};
use crate::finality::{BlockId, ChainView, chain_view::list_ancestors, draw_tie_break_signer};

/// A signer that stalls at its first poll, with its tip at height 11, and has no turn from there to height 13.
pub struct Fixture {
    pub node: TestNode,
    /// The initial chain, by height.
    pub blocks: Vec<BlockId>,
    pub time_ms: u64,
    pub heartbeat_delay_ms: u64,
}

impl Fixture {
    pub fn new() -> Self {
        let checkpoint = Checkpoint::from_genesis(&build_genesis(4, 10_000));
        let signers = [11, 12, 13].map(|height| draw_tie_break_signer(&checkpoint, height));
        let turn_height = (14..).find(|height| !signers.contains(&draw_tie_break_signer(&checkpoint, *height)));
        Self::with_turn(turn_height.unwrap())
    }

    fn with_turn(turn_height: u64) -> Self {
        let (node, _) = build_stalled_node(turn_height);
        let mut blocks = Vec::from_iter(list_ancestors(&node.chain, node.chain.tip).map(BlockId::from));
        blocks.reverse();
        Self { node, blocks, time_ms: 12_000, heartbeat_delay_ms: 0 }
    }

    /// Adds a child of `parent`, and keeps the tip. The initial chain has `variant` 0.
    pub fn add_child(&mut self, parent: BlockId, variant: u64) -> BlockId {
        let chain = &mut self.node.chain;
        let (block, tip) = (build_block(chain.find_validated_block(&parent.hash).unwrap(), variant, vec![]), chain.tip);
        chain.insert_block(&block);
        chain.tip = tip;
        (&block).into()
    }

    fn send_message(&mut self, message: ConsensusMessage) {
        self.node.handle_message(build_now(self.time_ms), PeerId(1), message);
    }

    pub fn send_name(&mut self, block: BlockId) {
        self.send_message(build_tie_break(self.node.finality.get_checkpoint(), block));
    }

    pub fn send_attestations(&mut self, phase: Phase, blocks: &[BlockId]) {
        let own_index = self.node.finality.own_index.map(usize::from);
        for (&block, index) in blocks.iter().zip((0..4).filter(|index| Some(*index) != own_index)) {
            let statement = self.node.finality.build_statement(block, phase);
            self.send_message(ConsensusMessage::Attestation(build_attestation(statement, index)));
        }
    }

    /// Makes `block` the root and the tip.
    pub fn move_root(&mut self, block: BlockId) {
        let block = self.node.chain.find_validated_block(&block.hash).unwrap().clone();
        certify_block(&mut self.node, build_now(self.time_ms), &block);
        self.node.chain.tip = block.hash();
        self.poll_prepare(0);
    }

    fn poll_names(&mut self, elapsed_ms: u64) -> Vec<Hash> {
        self.time_ms += elapsed_ms;
        self.node.record_heartbeats(build_now(self.time_ms), self.heartbeat_delay_ms, 0, true);
        poll_named_blocks(&mut self.node, build_now(self.time_ms))
    }

    /// Returns the signer's highest prepare after `elapsed_ms`.
    pub fn poll_prepare(&mut self, elapsed_ms: u64) -> BlockId {
        self.poll_names(elapsed_ms);
        self.node.finality.get_own_state().prepared
    }

    pub fn follow_name(&mut self, block: BlockId) {
        self.send_name(block);
        assert_eq!(self.poll_prepare(0), block);
    }

    pub fn poll_provisional_root(&mut self) -> Option<BlockId> {
        self.poll_prepare(250);
        self.node.finality.find_provisional_root(&self.node.chain)
    }
}

#[test]
fn root_from_a_hidden_certificate_binds_names_only_after_two_delay_bounds() {
    for (elapsed_ms, is_expected) in [(3_950, true), (4_000, false)] {
        let mut fixture = Fixture::new();
        let rival = fixture.add_child(fixture.blocks[9], 1);
        fixture.move_root(rival);
        fixture.send_name(fixture.blocks[11]);
        assert_eq!(fixture.poll_prepare(elapsed_ms) == fixture.blocks[11], is_expected);
    }
}

#[test]
fn rival_of_a_followed_name_is_prepared_only_if_the_certificate_is_overdue() {
    for (is_certified, elapsed_ms, is_expected) in
        [(false, 4_500, false), (false, 4_550, true), (true, 0, false), (true, 4_550, false)]
    {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        fixture.poll_prepare(elapsed_ms / 2);
        if is_certified {
            fixture.move_root(fixture.blocks[11]);
        }
        let sibling = fixture.add_child(fixture.blocks[10], 1);
        let rival = fixture.add_child(sibling, 1);
        fixture.send_name(rival);
        assert_eq!(fixture.poll_prepare(elapsed_ms / 2) == rival, is_expected);
    }
}

#[test]
fn second_turn_excludes_rivals_for_two_round_trips_after_its_name_unless_it_is_split() {
    for (is_split, elapsed_ms, is_expected) in [(false, 8_000, false), (false, 8_050, true), (true, 0, true)] {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        let [block, sibling] = [0, 1].map(|variant| fixture.add_child(fixture.blocks[11], variant));
        fixture.send_name(block);
        assert_eq!(fixture.poll_prepare(1_000), block);
        fixture.node.chain.tip = block.hash;
        let rival = fixture.add_child(sibling, 0);
        fixture.send_name(rival);
        fixture.send_attestations(Phase::Prepare, &[sibling; 2][..1 + usize::from(is_split)]);
        assert_eq!(fixture.poll_prepare(elapsed_ms) == rival, is_expected);
    }
}

#[test]
fn name_waits_for_a_missing_lower_block_and_longer_if_a_third_has_prepared_that() {
    for (signer_count, timeout_ms) in [(1, 9_000), (2, 12_000)] {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        let (missing, parent) = (BlockId { height: 12, hash: Hash::ZERO }, fixture.add_child(fixture.blocks[11], 0));
        let tip = fixture.add_child(parent, 0);
        fixture.node.chain.tip = tip.hash;
        [missing, tip].into_iter().for_each(|block| fixture.send_name(block));
        fixture.send_attestations(Phase::Prepare, &[missing; 2][..signer_count]);
        assert_eq!([0, timeout_ms - 50, 50].map(|elapsed_ms| fixture.poll_prepare(elapsed_ms).height), [11, 11, 13]);
    }
}

#[test]
fn name_waits_one_round_trip_for_a_lower_turn_and_yields_to_its_rival() {
    for has_lower_name in [false, true] {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        let [parent, rival] = [0, 1].map(|variant| fixture.add_child(fixture.blocks[11], variant));
        let tip = fixture.add_child(parent, 0);
        fixture.node.chain.tip = tip.hash;
        fixture.send_name(tip);
        assert_eq!([0, 4_450].map(|elapsed_ms| fixture.poll_prepare(elapsed_ms).height), [11, 11]);
        if has_lower_name {
            fixture.send_name(rival);
        }
        assert_eq!(fixture.poll_prepare(50), if has_lower_name { rival } else { tip });
    }
}

#[test]
fn name_is_followed_at_most_one_height_above_the_tip() {
    for (lead, is_expected) in [(1, true), (2, false), (3, false)] {
        let mut fixture = Fixture::new();
        let block = (0..lead).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 0));
        fixture.send_name(block);
        assert_eq!(fixture.poll_prepare(0) == block, is_expected);
    }
}

#[test]
fn signer_names_no_second_block_at_a_height_that_it_has_prepared() {
    let mut fixture = Fixture::with_turn(11);
    assert_eq!(fixture.poll_prepare(0), fixture.blocks[11]);
    let root = fixture.add_child(fixture.blocks[9], 1);
    fixture.move_root(root);
    fixture.node.chain.tip = fixture.add_child(root, 1).hash;
    assert_eq!([12_050, 17_000].map(|time_ms| poll_named_blocks(&mut fixture.node, build_now(time_ms))), [[], []]);
}

#[test]
fn signer_names_the_end_of_the_longest_branch_or_one_of_four_blocks_that_arrive_together() {
    let draw_signer = |height| draw_tie_break_signer(&Checkpoint::from_genesis(&build_genesis(4, 10_000)), height);
    // The signer has no other turn among the descendants, which would take precedence.
    let turn_height =
        (12..).find(|&height| (1..=4).all(|lead| draw_signer(height + lead) != draw_signer(height))).unwrap();
    for (descendant_count, elapsed_ms, is_expected) in
        [(0, 250, true), (3, 250, true), (4, 250, false), (0, 2_250, true), (1, 2_250, false)]
    {
        let mut fixture = Fixture::with_turn(turn_height);
        fixture.poll_names(0);
        let block = (11..turn_height).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 1));
        (0..descendant_count).fold(block, |parent, _| fixture.add_child(parent, 1));
        assert_eq!(fixture.poll_names(elapsed_ms).contains(&block.hash), is_expected, "{descendant_count} descendants");
    }
}

#[test]
fn overdue_block_is_followed_at_once_but_named_only_five_stall_timeouts_after_signing_starts() {
    // Signing starts at 4 s.
    for (mut fixture, has_turn) in [(Fixture::with_turn(11), true), (Fixture::new(), false)] {
        fixture.node.chain.is_every_block_overdue = true;
        assert_eq!(fixture.poll_names(0), []);
        if !has_turn {
            fixture.send_name(fixture.blocks[11]);
        }
        let expected = if has_turn { [0, 0, 11] } else { [11; 3] };
        assert_eq!([0, 51_750, 250].map(|elapsed_ms| fixture.poll_prepare(elapsed_ms).height), expected);
    }
}

#[test]
fn first_name_after_signing_resumes_waits_for_no_lower_turn() {
    for (heartbeat_delay_ms, expected_height) in [(0, 11), (2_001, 13)] {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        for delay_ms in [heartbeat_delay_ms, 0] {
            fixture.heartbeat_delay_ms = delay_ms;
            fixture.poll_prepare(4_000);
        }
        let tip = (0..2).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 0));
        fixture.node.chain.tip = tip.hash;
        fixture.send_name(tip);
        assert_eq!(fixture.poll_prepare(0).height, expected_height);
    }
}

#[test]
fn turn_from_before_the_stall_stays_unused() {
    let mut fixture = Fixture::with_turn(10);
    assert!(![0, 250].map(|elapsed_ms| fixture.poll_names(elapsed_ms)).concat().contains(&fixture.blocks[10].hash));
}
