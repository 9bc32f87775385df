//! Old votes that arrive while a new block awaits its confirmation.

use std::time::Duration;

use nilvara_consensus::UncontestedRoots;

use super::{Observer, create_observer};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    SharedRoot,
    VotesSupportRoot,
    RootAfterAnchor,
    RootHasCertifiedRival,
    RootFromPreviousEpoch,
}

/// Returns whether a block is confirmed within 12 s, while old votes arrive at ten times the target rate.
fn is_confirmed_during_release(case: Case) -> bool {
    let (mut observer, old_block) = create_observer();
    let root = observer.mine_blocks(1);
    let root_height = observer.tree.tip().height();
    let target = if case == Case::VotesSupportRoot { root } else { old_block };
    observer.mine_blocks(2);
    observer.confirmation.record_reconnection(observer.now);
    let mine_blocks = |observer: &mut Observer, count| {
        let height = observer.tree.tip().height() + count;
        while observer.tree.tip().height() < height {
            observer.is_mining = false;
            observer.add_votes(target, 10);
            observer.is_mining = true;
            // Makes the next vote the node's own.
            observer.vote_count = (observer.vote_count + 1).next_multiple_of(800) - 1;
            observer.mine_vote();
            observer.update_confirmation();
        }
        observer.tree.tip().hash()
    };
    if case != Case::RootAfterAnchor {
        observer.root = root;
    }
    mine_blocks(&mut observer, 4);
    observer.root = root;
    let epoch_started_at = if case == Case::RootFromPreviousEpoch { observer.now } else { Duration::ZERO };
    let min_height = root_height + u64::from(case == Case::RootHasCertifiedRival);
    observer.confirmation.set_uncontested_roots(Some(UncontestedRoots { min_height, epoch_started_at }));
    observer.root = mine_blocks(&mut observer, 1);
    let block = mine_blocks(&mut observer, 1);
    mine_blocks(&mut observer, 7);
    observer.is_confirmed(block)
}

#[test]
fn old_votes_are_ignored_only_outside_a_root_that_all_miners_had_before_the_anchor() {
    use Case::*;
    for case in [SharedRoot, VotesSupportRoot, RootAfterAnchor, RootHasCertifiedRival, RootFromPreviousEpoch] {
        assert_eq!(is_confirmed_during_release(case), case == SharedRoot, "{case:?}");
    }
}

#[test]
fn an_old_anchor_does_not_lower_the_measured_vote_rate() {
    let [recent_margin, old_margin] = [true, false].map(|is_mining| {
        let (mut observer, _) = create_observer();
        observer.parameters.block_interval_ms /= 3;
        observer.round_trip /= 3;
        observer.mine_blocks(50);
        observer.is_mining = is_mining;
        let block = observer.mine_blocks(48);
        observer.mine_blocks(8);
        observer.get_margin(block).required_margin.unwrap()
    });
    assert!(recent_margin > 2_000.0 && old_margin > 0.99 * recent_margin, "{recent_margin} and {old_margin} votes");
}
