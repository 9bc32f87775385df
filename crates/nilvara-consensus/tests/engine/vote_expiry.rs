//! Rule C7, at one node that receives the best leader's block after a stall.

use std::sync::Arc;

use nilvara_consensus::chain::BlockDraft;
use nilvara_types::{Block, BlockHeader, ConsensusMessage, PayloadCommitment, Vote};

use crate::cluster::Cluster;

#[derive(Clone, Copy, Debug)]
enum VoteParent {
    QuorumBlock,
    Ancestor,
    ForgedUncle,
}

/// Isolates every node before the start of a height, until the tip is `seconds` old. Returns a node that does not lead that height.
fn stall_cluster(seconds: f64) -> (Cluster, usize) {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(15.0);
    // Without new votes, the chain stops at a tip whose child lacks its quorum.
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
    cluster.run_seconds(1.0);
    assert!(cluster.nodes.iter().all(|node| node.engine.round().is_none()));
    cluster.nodes.iter_mut().enumerate().for_each(|(index, node)| (node.side, node.votes_per_step) = (index, 16));
    let tip_age = cluster.read_clocks(0).monotonic - cluster.nodes[0].engine.tree().tip().get_prepare_time().unwrap();
    cluster.run_seconds(seconds - tip_age.as_secs_f64());
    let index = (find_leader_index(&cluster, 0) + 1) % cluster.nodes.len();
    (cluster, index)
}

fn find_leader_index(cluster: &Cluster, index: usize) -> usize {
    let engine = &cluster.nodes[index].engine;
    let leader = engine.list_likely_leaders(engine.tree().tip().hash())[0];
    cluster.nodes.iter().position(|node| node.key.public_key() == leader).unwrap()
}

/// Gives node `index` a block of the best leader with `vote_count` late votes that no node has seen.
fn inject_block(cluster: &mut Cluster, index: usize, vote_parent: VoteParent, vote_count: u64) -> Arc<Block> {
    let (engine, key) = (&cluster.nodes[index].engine, &cluster.nodes[find_leader_index(cluster, index)].key);
    let tip = engine.tree().tip();
    let mut body = engine.assemble_draft(tip).unwrap().body().clone();
    let quorum_block = &engine.tree().find_block(&tip.block.parent()).unwrap().block;
    let parent = match vote_parent {
        VoteParent::QuorumBlock => quorum_block.hash(),
        VoteParent::Ancestor => quorum_block.parent(),
        VoteParent::ForgedUncle => {
            body.uncle_headers = vec![BlockHeader { timestamp_ms: 1, ..quorum_block.header().clone() }];
            body.uncle_headers[0].compute_hash()
        }
    };
    body.late_votes = (0..vote_count).map(|nonce| Vote::new(parent, key.public_key(), 0, nonce)).collect();
    body.late_votes.sort_by_key(Vote::hash);
    let draft = BlockDraft::from_body(engine.genesis(), &tip.state, body).unwrap();
    let block = Arc::new(draft.sign_block(key, PayloadCommitment::default()));
    cluster.inject_message(index, ConsensusMessage::Block(block.clone()));
    block
}

fn is_accepted(cluster: &mut Cluster, index: usize, vote_parent: VoteParent, vote_count: u64) -> bool {
    let block = inject_block(cluster, index, vote_parent, vote_count);
    cluster.run_seconds(1.0);
    assert_eq!(cluster.penalty_count, 0);
    cluster.nodes[index].engine.candidate() == Some(block.hash())
}

#[test]
fn only_a_block_with_many_unknown_votes_from_a_long_stall_is_delayed() {
    for vote_parent in [VoteParent::QuorumBlock, VoteParent::Ancestor, VoteParent::ForgedUncle] {
        for (seconds, vote_count, expected) in [(15.0, 3_000, true), (30.0, 2_000, true), (30.0, 3_000, false)] {
            let (mut cluster, index) = stall_cluster(seconds);
            let actual = is_accepted(&mut cluster, index, vote_parent, vote_count);
            assert_eq!(actual, expected, "{vote_count} votes on {vote_parent:?} after {seconds} s");
        }
    }
}

#[test]
fn a_block_that_arrives_before_a_restarted_node_has_resumed_is_delayed_too() {
    for (seconds, published_count, expected) in [(15.0, 0, true), (30.0, 0, false), (30.0, 3_000, false)] {
        let (mut cluster, index) = stall_cluster(seconds);
        let block = inject_block(&mut cluster, index, VoteParent::Ancestor, 3_000);
        cluster.restart_node(index, None);
        cluster.run_steps(4);
        for vote in &block.body().late_votes[..published_count] {
            cluster.inject_message(index, ConsensusMessage::Vote(*vote));
        }
        cluster.inject_message(index, ConsensusMessage::Block(block.clone()));
        cluster.run_seconds(1.0);
        let actual = cluster.nodes[index].engine.candidate() == Some(block.hash());
        assert_eq!(actual, expected, "after {seconds} s, with published_count {published_count}");
    }
}

#[test]
fn a_delayed_block_is_prepared_after_its_delay_or_once_a_third_has_prepared_it() {
    for (signer_count, is_delayed) in [(1, true), (2, false)] {
        let (mut cluster, index) = stall_cluster(15.0);
        let block = inject_block(&mut cluster, index, VoteParent::QuorumBlock, 3_000);
        cluster.inject_message((index + signer_count - 1) % 4, ConsensusMessage::Block(block.clone()));
        let leader_index = find_leader_index(&cluster, index);
        cluster.nodes[leader_index].is_paused = true;
        cluster.run_seconds(15.0);
        // The quorum needs node `index`, which prepares no block that is worse than `block`.
        cluster.nodes.iter_mut().for_each(|node| node.side = 0);
        cluster.run_seconds(12.0);
        assert_eq!(cluster.get_status(index).tip_height < block.height(), is_delayed, "{signer_count} signers");
        cluster.run_seconds(20.0);
        assert!(cluster.nodes[index].disk.stored_blocks.iter().any(|(stored, _)| *stored == block));
    }
}

#[test]
fn a_leader_omits_late_votes_before_a_signer_would_delay_them() {
    for (seconds, has_late_votes) in [(19.0, true), (21.0, false)] {
        let (mut cluster, index) = stall_cluster(seconds);
        let engine = &cluster.nodes[index].engine;
        let vote = Vote::new(engine.tree().tip().block.parent(), cluster.nodes[index].key.public_key(), 0, 0);
        cluster.inject_message(index, ConsensusMessage::Vote(vote));
        cluster.run_steps(1);
        let engine = &cluster.nodes[index].engine;
        let draft = engine.assemble_draft(engine.tree().tip()).unwrap();
        assert_eq!(!draft.body().late_votes.is_empty(), has_late_votes, "after {seconds} s");
    }
}
