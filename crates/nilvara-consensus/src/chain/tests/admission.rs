//! Relaying, orphans, floods, branch requests and eviction.

use super::*;
use crate::chain::peers::BRANCH_BATCH_SIZE;

fn list_sent_messages(effects: Vec<Effect>) -> Vec<ConsensusMessage> {
    let get_message = |effect| if let Effect::Send { message, .. } = effect { Some(message) } else { None };
    effects.into_iter().filter_map(get_message).collect()
}

fn deliver_messages(sender: &mut Fixture, receiver: &mut Fixture) {
    for message in list_sent_messages(sender.poll_effects()) {
        match message {
            ConsensusMessage::Vote(vote) => drop(receiver.receive_votes(&[vote])),
            ConsensusMessage::Block(block) => drop(receiver.receive_block(&block)),
            ConsensusMessage::BranchRequest(request) => {
                receiver.chain.handle_branch_request(sender.now, PEER, &request)
            }
            other => panic!("unexpected message {other:?}"),
        }
    }
}

#[test]
fn a_valid_vote_is_relayed_once_and_invalid_messages_are_penalized() {
    let mut fixture = Fixture::new();
    let block = fixture.extend_tip(1).remove(0);
    let votes = fixture.mine_votes(&block, OTHER, 1).repeat(2);
    assert!(matches!(fixture.receive_votes(&votes)[..], [Effect::Broadcast { source: Some(PEER), .. }]));
    assert!(fixture.receive_block(&block).is_empty());

    let easy_vote = fixture.find_vote(block.hash(), OTHER, |vote| !vote.meets_work(WORK));
    assert!(matches!(fixture.receive_votes(&[easy_vote])[..], [Effect::Penalize { peer: PEER, .. }]));
    let invalid = modify_block(&block, |header, _| header.height = u64::MAX);
    assert!(matches!(fixture.receive_block(&invalid)[..], [Effect::Penalize { peer: PEER, .. }]));
}

#[test]
fn an_invalid_payload_excludes_the_branch_without_a_penalty() {
    let (blocks, mut fixture) = (Fixture::new().extend_tip(2), Fixture::new());
    let mut effects = fixture.receive_block_with_verdict(&blocks[0], PayloadVerdict::Invalid);
    effects.extend(fixture.receive_block(&blocks[1]));
    assert_eq!(fixture.get_tip().height(), 0);
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Penalize { .. })));
}

#[test]
fn orphans_are_adopted_when_their_parent_arrives() {
    let (mut source, mut fixture) = (Fixture::new(), Fixture::new());
    let blocks = source.extend_tip(3);
    fixture.receive_votes(&source.mine_votes(&blocks[2], OTHER, 5));
    blocks.iter().rev().for_each(|block| drop(fixture.receive_block(block)));
    assert_eq!(fixture.get_tip(), blocks[2]);
    assert_eq!(fixture.chain.tree.tip().votes().len(), 5);
}

#[test]
fn a_missing_parent_is_requested_from_each_source_until_its_orphans_expire() {
    let (blocks, mut fixture) = (Fixture::new().extend_tip(2), Fixture::new());
    fixture.receive_block(&blocks[1]);
    fixture.chain.handle_vote(fixture.now, blocks[1].body().votes[0], Some(PeerId(2)));
    let get_peer = |effect| match effect {
        Effect::RequestBlock { hash, peer: Some(peer) } if hash == blocks[0].hash() => peer.0,
        other => panic!("unexpected effect {other:?}"),
    };
    let peers: Vec<u64> = (0..20).flat_map(|_| fixture.advance_clock(1_000)).map(get_peer).collect();
    assert_eq!(peers, [1, 2].repeat(4));
    assert!(!fixture.chain.contains_block(&blocks[1].hash()));
}

#[test]
fn an_orphan_flood_is_bounded_and_leaves_room_for_other_peers() {
    let (blocks, mut fixture) = (Fixture::new().extend_tip(2), Fixture::new());
    for index in 0..2_000 {
        let vote = fixture.find_vote(Hash::compute(Domain::Gossip, &index), OTHER, |vote| vote.meets_work(WORK));
        fixture.chain.handle_vote(fixture.now, vote, Some(PeerId(2)));
    }
    assert!((1..=512).contains(&fixture.advance_clock(1_000).len()));
    fixture.receive_block(&blocks[1]);
    assert!(fixture.chain.contains_block(&blocks[1].hash()));
    fixture.chain.handle_peer_disconnected(PeerId(2));
    assert_eq!(fixture.advance_clock(1_000).len(), 1);
}

#[test]
fn further_variants_of_a_block_need_votes_or_signatures() {
    let mut fixture = Fixture::new();
    let block = fixture.extend_tip(1).remove(0);
    let variants: Vec<_> = (0..50).map(|index| create_variant(&block, index)).collect();
    variants.iter().for_each(|variant| drop(fixture.receive_block(variant)));
    assert_eq!(fixture.chain.tree.list_children(fixture.chain.tree.base()).count(), 2);

    let votes = fixture.mine_votes(&variants[10], OTHER, 1);
    fixture.receive_votes(&votes);
    fixture.layer.required_blocks.push(variants[20].hash());
    variants.iter().for_each(|variant| drop(fixture.receive_block(variant)));
    let admitted: Vec<usize> = (0..50).filter(|index| fixture.find_block(&variants[*index]).is_some()).collect();
    assert_eq!(admitted, [0, 10, 20]);
}

#[test]
fn votes_on_refused_variants_are_relayed_counted_and_included() {
    let (mut fixture, mut distant) = (Fixture::new(), Fixture::new());
    let blocks = fixture.extend_tip(2);
    let variants: Vec<_> = (0..40).map(|index| create_variant(&blocks[1], index)).collect();
    for node in [&mut fixture, &mut distant] {
        node.layer.required_blocks.extend(variants[..8].iter().map(|variant| variant.hash()));
        blocks.iter().chain(&variants[..8]).for_each(|block| drop(node.receive_block(block)));
    }
    for (index, variant) in variants[8..].iter().enumerate() {
        assert!(fixture.receive_block(variant).is_empty());
        let votes = fixture.mine_votes(variant, OTHER, 2);
        let mut effects = fixture.receive_votes(&votes);
        // The distant node gets only the relays, with the header at any position.
        effects.rotate_left(index % 3);
        for effect in effects {
            match effect {
                Effect::Broadcast { message: ConsensusMessage::Vote(vote), .. } => drop(distant.receive_votes(&[vote])),
                Effect::Broadcast { message: ConsensusMessage::Header(header), .. } => {
                    distant.chain.handle_header(distant.now, &header, PEER);
                }
                other => panic!("unexpected effect {other:?}"),
            }
        }
    }
    distant.poll_effects();
    assert!(distant.advance_clock(1_000).is_empty(), "a block below the admission threshold was requested");
    let tree = &distant.chain.tree;
    assert_eq!(tree.list_blocks().count(), 11);
    assert_eq!(
        tree.get_support(distant.find_block(&blocks[0]).unwrap()),
        (QUORUM_SIZE as u128 + 64) * u128::from(WORK)
    );
    assert_eq!(tree.get_rival_support(tree.tip()), 2 * u128::from(WORK));

    let late_votes = distant.chain.list_includable_votes(&blocks[1].hash());
    let child = distant.build_block(&blocks[1], &late_votes, Vec::new());
    assert_eq!((child.body().late_votes.len(), child.body().uncle_headers.len()), (64, 32));
    fixture.receive_block(&child);
    assert_eq!(fixture.get_tip(), child);

    let votes = fixture.mine_votes(&variants[9], OTHER, QUORUM_SIZE / 4 - 2);
    fixture.receive_votes(&votes);
    assert!(
        matches!(fixture.advance_clock(1_000)[..], [Effect::RequestBlock { hash, .. }] if hash == variants[9].hash())
    );
    fixture.receive_block(&variants[9]);
    assert_eq!(fixture.find_block(&variants[9]).unwrap().votes().len(), QUORUM_SIZE / 4);
}

#[test]
fn a_header_needs_a_vote_and_the_height_and_work_of_a_child() {
    let mut fixture = Fixture::new();
    let block = fixture.extend_tip(1).remove(0);
    fixture.chain.handle_header(fixture.now, create_variant(&block, 0).header(), PEER);
    assert!(fixture.poll_effects().is_empty());
    for (height, vote_work) in [(1, WORK / 2), (2, WORK)] {
        let forged = Block::from_header(BlockHeader { height, vote_work, ..block.header().clone() });
        fixture.chain.handle_header(fixture.now, forged.header(), PEER);
        let votes = fixture.mine_votes(&forged, OTHER, 4);
        assert!(fixture.receive_votes(&votes).is_empty());
    }
}

#[test]
fn a_new_peer_obtains_a_long_rival_branch_and_its_votes() {
    let (mut source, mut fixture) = (Fixture::without_height_limit(), Fixture::without_height_limit());
    // The fork lies more than one batch above the nearest locator entry.
    source.extend_tip(120).iter().for_each(|block| drop(fixture.receive_block(block)));
    fixture.next_nonce = 1 << 40;
    fixture.extend_tip(2 * BRANCH_BATCH_SIZE + 2);
    source.extend_tip(3 * BRANCH_BATCH_SIZE);
    let votes = source.mine_votes(&source.get_tip(), OTHER, 7);
    source.receive_votes(&votes);

    source.chain.handle_peer_connected(PEER);
    for _ in 0..6 {
        deliver_messages(&mut source, &mut fixture);
        fixture.now += Duration::from_secs(1);
        source.now += Duration::from_secs(1);
        deliver_messages(&mut fixture, &mut source);
    }
    fixture.advance_clock(2_000);
    assert_eq!(fixture.get_tip().hash(), source.get_tip().hash());
    assert_eq!(fixture.chain.tree.tip().votes(), votes);
}

#[test]
fn branch_requests_are_limited_in_rate_and_size() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(3);
    let mut request = BranchRequest { target: blocks[2].hash(), known: vec![blocks[0].hash()] };
    (0..5).for_each(|_| fixture.chain.handle_branch_request(fixture.now, PEER, &request));
    assert_eq!(list_sent_messages(fixture.poll_effects()).len(), 2);
    request.known.resize(1_000, Hash::ZERO);
    fixture.chain.handle_branch_request(fixture.now, PEER, &request);
    assert!(matches!(fixture.poll_effects()[..], [Effect::Penalize { .. }]));
}

#[test]
fn a_branch_response_continues_above_its_target_for_four_timed_batches() {
    let mut fixture = Fixture::without_height_limit();
    let blocks = fixture.extend_tip(4 * BRANCH_BATCH_SIZE + 2);
    let request = BranchRequest { target: blocks[2].hash(), known: vec![blocks[0].hash()] };
    fixture.chain.handle_branch_request(fixture.now, PEER, &request);
    let mut requester = Fixture::without_height_limit();
    requester.receive_block(&blocks[0]);
    for (step_ms, batch_count) in [(0, 1), (499, 1), (1, 2), (500, 3), (500, 4), (500, 4)] {
        fixture.now += Duration::from_millis(step_ms);
        if batch_count < 4 {
            fixture.chain.handle_branch_request(fixture.now, PEER, &request);
        }
        deliver_messages(&mut fixture, &mut requester);
        assert_eq!(requester.get_tip().hash(), blocks[batch_count * BRANCH_BATCH_SIZE].hash());
    }
}

#[test]
fn a_stall_frees_old_votes_and_blocks_without_votes_but_keeps_all_support() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(20);
    let [losing, required] = [(0, 2), (1, 1)].map(|(index, length)| fixture.add_branch(&blocks[index], length));
    fixture.layer.required_blocks.push(required[0].hash());
    let get_support = |fixture: &Fixture| fixture.chain.tree.get_support(fixture.find_block(&blocks[0]).unwrap());
    let support = get_support(&fixture);
    let effects = fixture.advance_clock(20_000);
    assert!(matches!(&effects[..], [Effect::DiscardBlocks(hashes)] if *hashes == [losing[1].hash()]));
    assert!(fixture.find_block(&required[0]).is_some());
    assert_eq!(get_support(&fixture), support);
    let winner = fixture.find_block(&blocks[1]).unwrap();
    assert_eq!(fixture.chain.tree.get_rival_support(winner), QUORUM_SIZE as u128 * u128::from(WORK));
    assert!(winner.votes().is_empty());
    assert!(fixture.receive_votes(&blocks[2].body().votes).is_empty());
}

#[test]
fn descendants_of_an_orphan_outlast_a_slow_branch_fetch() {
    let (blocks, mut fixture) = (Fixture::new().extend_tip(4), Fixture::new());
    blocks[1..].iter().for_each(|block| drop(fixture.receive_block(block)));
    (0..12).for_each(|_| drop(fixture.advance_clock(1_000)));
    blocks[..2].iter().for_each(|block| drop(fixture.receive_block(block)));
    assert_eq!(fixture.get_tip(), blocks[3]);
}

#[test]
fn a_branch_that_its_source_withholds_is_requested_from_the_senders_of_other_orphans() {
    let (mut source, mut fixture) = (Fixture::new(), Fixture::new());
    let blocks = source.extend_tip(3);
    blocks[1..].iter().for_each(|block| drop(fixture.receive_block(block)));
    fixture.chain.handle_vote(fixture.now, source.mine_votes(&blocks[2], OTHER, 1)[0], Some(PeerId(2)));
    for expected_peer in [PEER, PeerId(2)] {
        assert!(matches!(fixture.advance_clock(1_000)[..], [Effect::Send { peer, .. }] if peer == expected_peer));
    }
}
