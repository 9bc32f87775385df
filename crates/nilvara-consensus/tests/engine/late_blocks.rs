//! The best leader sends its block only after others have prepared a rival (rule L4).

use std::{ops::Range, time::Duration};

use nilvara_consensus::{Input, Variant};
use nilvara_types::{ConsensusMessage, Parameters, PeerId, Phase, Profile};

use crate::cluster::{Cluster, Disk};

/// Node 0 is the late leader. A third needs a weight of 6, and a certificate 11.
const WEIGHTS: [u64; 13] = [4, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1];
/// The slow nodes execute the rival this many steps late, which is longer than twice the message delay.
const EXECUTION_STEP_COUNT: usize = 7;
const SLOW_NODES: Range<usize> = 9..13;

#[derive(Default)]
struct Scenario {
    /// The ledgers of all other nodes report long tasks.
    idle_nodes: Range<usize>,
    /// These slow nodes execute the late block before the rival.
    reordering_nodes: Range<usize>,
    /// Whether they also receive no prepare until they have executed the rival.
    has_late_prepares: bool,
}

impl Scenario {
    fn run_step(&self, cluster: &mut Cluster) {
        for index in (0..WEIGHTS.len()).filter(|index| !self.idle_nodes.contains(index)) {
            cluster.nodes[index].inputs.push(Input::LedgerBusy(Duration::from_millis(500)));
        }
        cluster.run_steps(1);
    }

    /// Runs one height with a late leader, which never executes the rival. Returns how many nodes prepare the rival, and
    /// how many the late block.
    fn count_prepares(&self) -> [usize; 2] {
        let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
        let mut cluster = Cluster::with_weights(&WEIGHTS, parameters);
        cluster.options.variant = Some(Variant::DrawnLeaders);
        for index in 0..WEIGHTS.len() {
            cluster.nodes[index] = cluster.create_node(cluster.nodes[index].key.clone(), Disk::default(), true);
        }
        cluster.connect_nodes();
        cluster.run_seconds(8.0);
        let is_payload = |input: &mut Input| matches!(input, Input::PayloadBuilt { .. });
        while !cluster.nodes[0].inputs.iter_mut().any(is_payload) {
            self.run_step(&mut cluster);
        }
        let payloads = Vec::from_iter(cluster.nodes[0].inputs.extract_if(.., is_payload));
        let (height, late_leader) = (cluster.get_status(0).tip_height + 1, cluster.nodes[0].key.public_key());
        for index in SLOW_NODES.chain([0]) {
            cluster.nodes[index].delayed_checks = Some(Vec::new());
        }
        while cluster.nodes[4..SLOW_NODES.start].iter().any(|node| node.engine.candidate().is_none()) {
            self.run_step(&mut cluster);
        }
        let rival = cluster.nodes[8].engine.candidate().unwrap();
        // Like an attacker, the late leader ignores the prepares of the rival.
        (cluster.nodes[0].inputs, cluster.nodes[0].relay_peer) = (payloads, Some(PeerId(0)));
        let is_late_check = |input: &mut Input| matches!(input, Input::PayloadChecked { block, .. } if *block != rival);
        let is_late_prepare = |input: &mut Input| {
            self.has_late_prepares && matches!(input, Input::Message { message: ConsensusMessage::Attestation(_), .. })
        };
        for _ in 0..EXECUTION_STEP_COUNT {
            for node in &mut cluster.nodes[self.reordering_nodes.clone()] {
                let delayed_inputs = node.delayed_checks.as_mut().unwrap();
                node.inputs.extend(delayed_inputs.extract_if(.., is_late_check));
                delayed_inputs.extend(node.inputs.extract_if(.., is_late_prepare));
            }
            self.run_step(&mut cluster);
        }
        for node in &mut cluster.nodes[SLOW_NODES] {
            node.inputs.extend(node.delayed_checks.take().unwrap());
        }
        (0..4).for_each(|_| self.run_step(&mut cluster));

        let (tree, pool) = (cluster.nodes[8].engine.tree(), cluster.nodes[8].engine.pool());
        let late_block = tree.list_blocks(height..=height).find(|entry| entry.block.header().leader == late_leader);
        [rival, late_block.unwrap().hash()]
            .map(|hash| pool.list_attestations(pool.build_statement(0, height, hash, Phase::Prepare)).count())
    }
}

#[test]
fn signers_with_a_busy_ledger_wait_for_the_certificate_of_the_rival() {
    assert_eq!(Scenario::default().count_prepares(), [12, 1]);
}

#[test]
fn signers_that_have_prepared_both_blocks_override_no_switch_timeout() {
    assert_eq!(Scenario { idle_nodes: 1..4, ..Scenario::default() }.count_prepares(), [12, 4]);
}

#[test]
fn a_signer_waits_for_the_payload_of_a_rival_that_a_third_has_prepared() {
    assert_eq!(Scenario { reordering_nodes: SLOW_NODES, ..Scenario::default() }.count_prepares(), [12, 1]);
}

#[test]
fn a_signer_of_the_late_block_also_prepares_a_rival_that_a_third_has_prepared() {
    let scenario = Scenario { reordering_nodes: 12..13, has_late_prepares: true, ..Scenario::default() };
    assert_eq!(scenario.count_prepares(), [12, 2]);
}

#[test]
fn signers_switch_at_once_if_a_third_has_prepared_only_the_late_block() {
    let scenario = Scenario { reordering_nodes: SLOW_NODES, has_late_prepares: true, ..Scenario::default() };
    assert_eq!(scenario.count_prepares(), [8, 13]);
}

#[test]
fn a_late_block_gets_no_certificate_after_most_signers_have_prepared_the_rival() {
    let scenario = Scenario { reordering_nodes: 11..13, has_late_prepares: true, ..Scenario::default() };
    let [rival_count, late_count] = scenario.count_prepares();
    assert!(rival_count >= 8, "only {rival_count} nodes have prepared the rival");
    assert!(late_count < 8, "{late_count} nodes have prepared the late block, and {rival_count} the rival");
}
