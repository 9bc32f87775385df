//! Which named block one stalled signer prepares, and its provisional root.

use nilvara_types::*;

use super::{
    liveness::{build_stalled_node, build_tie_break, certify_block, poll_named_blocks},
    node::*,
};
use crate::finality::{BlockId, ChainView, chain_view::list_ancestors, draw_tie_break_signer};

/// A signer that stalls at time 0, with its tip at height 11, and has no turn from there to height 13.
struct Fixture {
    node: TestNode,
    /// The initial chain, by height.
    blocks: Vec<BlockId>,
    time_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        let checkpoint = Checkpoint::from_genesis(&build_genesis(4, 10_000));
        let signers = [11, 12, 13].map(|height| draw_tie_break_signer(&checkpoint, height));
        let turn_height = (14..).find(|height| !signers.contains(&draw_tie_break_signer(&checkpoint, *height)));
        Self::with_turn(turn_height.unwrap())
    }

    fn with_turn(turn_height: u64) -> Self {
        let (node, _) = build_stalled_node(turn_height);
        let mut blocks = Vec::from_iter(list_ancestors(&node.chain, node.chain.tip).map(BlockId::from));
        blocks.reverse();
        Self { node, blocks, time_ms: 12_000 }
    }

    /// Adds a child of `parent`, and keeps the tip. The initial chain has `variant` 0.
    fn add_child(&mut self, parent: BlockId, variant: u64) -> BlockId {
        let chain = &mut self.node.chain;
        let (block, tip) = (build_block(chain.find_validated_block(&parent.hash).unwrap(), variant, vec![]), chain.tip);
        chain.insert_block(&block);
        chain.tip = tip;
        (&block).into()
    }

    fn send_message(&mut self, message: ConsensusMessage) {
        self.node.handle_message(build_now(self.time_ms), PeerId(1), message);
    }

    fn send_name(&mut self, block: BlockId) {
        self.send_message(build_tie_break(self.node.finality.get_checkpoint(), block));
    }

    fn send_prepares(&mut self, blocks: &[BlockId]) {
        let own_index = self.node.finality.own_index.map(usize::from);
        for (&block, index) in blocks.iter().zip((0..4).filter(|index| Some(*index) != own_index)) {
            let statement = self.node.finality.build_statement(block, Phase::Prepare);
            self.send_message(ConsensusMessage::Attestation(build_attestation(statement, index)));
        }
    }

    /// Makes `block` the root and the tip.
    fn move_root(&mut self, block: BlockId) {
        let block = self.node.chain.find_validated_block(&block.hash).unwrap().clone();
        certify_block(&mut self.node, build_now(self.time_ms), &block);
        self.node.chain.tip = block.hash();
        self.poll_prepare(0);
    }

    /// Returns the signer's highest prepare after `elapsed_ms`.
    fn poll_prepare(&mut self, elapsed_ms: u64) -> BlockId {
        self.time_ms += elapsed_ms;
        self.node.poll_effects(build_now(self.time_ms));
        self.node.finality.get_own_state().prepared
    }

    fn follow_name(&mut self, block: BlockId) {
        self.send_name(block);
        assert_eq!(self.poll_prepare(0), block);
    }

    fn poll_provisional_root(&mut self) -> Option<BlockId> {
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
fn single_prepare_off_the_root_moves_the_fork_choice_and_the_names_only_three_heights_above_the_tip() {
    for (tip_height, is_expected) in [(8, true), (9, false)] {
        let mut fixture = Fixture::new();
        let (root, block) = (fixture.add_child(fixture.blocks[tip_height - 1], 1), fixture.blocks[11]);
        fixture.move_root(root);
        fixture.poll_prepare(4_000);
        fixture.send_prepares(&[block]);
        assert_eq!(fixture.poll_provisional_root(), is_expected.then_some(block));
        fixture.node.chain.tip = block.hash;
        fixture.send_name(block);
        assert_eq!(fixture.poll_prepare(0) == block, is_expected);
        fixture.move_root(block);
        assert_eq!(fixture.poll_provisional_root(), None);
    }
}

#[test]
fn after_a_successful_turn_a_provisional_root_needs_a_third_of_the_weight() {
    for signer_count in [1, 2] {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        fixture.move_root(fixture.blocks[11]);
        let parent = (0..2).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 0));
        let siblings = [0, 1].map(|variant| fixture.add_child(parent, variant));
        fixture.send_prepares(&siblings[..signer_count]);
        assert_eq!(fixture.poll_provisional_root(), siblings.into_iter().max().filter(|_| signer_count == 2));
    }
}

#[test]
fn signer_that_has_committed_the_root_selects_no_provisional_root_off_it() {
    let mut fixture = Fixture::new();
    let root = fixture.add_child(fixture.blocks[4], 1);
    fixture.node.chain.confirmed_tip = root.hash;
    fixture.move_root(root);
    assert_eq!(fixture.node.finality.get_own_state().commit_height, 5);
    fixture.node.chain.confirmed_tip = fixture.blocks[0].hash;
    fixture.send_prepares(&[fixture.blocks[11]]);
    assert_eq!(fixture.poll_provisional_root(), None);
}
