//! Applies faults, starts nodes from their disks, and synchronizes lagging nodes.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Consensus, EngineOptions, EngineSetup, Input, InsecureKeyring};
use nilvara_network::Event;
use nilvara_types::PeerId;
use rand::RngExt;

use super::{Cluster, NodeEngine, Process};
use crate::{DiskState, Fault, disk::Disk, transport::Host};

impl Cluster {
    /// Panics if `fault` names a node that does not exist.
    pub fn apply_fault(&mut self, fault: &Fault) {
        let old_conditions = self.conditions.clone();
        match fault {
            Fault::Partition(sides) => {
                let find_side = |index| sides.iter().position(|side| side.contains(&index)).unwrap_or(sides.len());
                self.set_sides((0..self.honest_count).map(find_side).collect());
            }
            Fault::Delay(delay) => self.conditions.extra_delay = *delay,
            Fault::PayloadDelay(delay) => self.payload_delay = *delay,
            Fault::NodePayloadDelay(indexes, delay) => {
                indexes.iter().for_each(|index| self.nodes[*index].payload_delay = *delay);
            }
            Fault::LedgerTime(indexes, time) => {
                let selected = (0..self.honest_count).filter(|index| indexes.is_empty() || indexes.contains(index));
                selected.for_each(|index| self.nodes[index].transfer_time = *time / 1_000);
            }
            Fault::DropAttestations(phase) => self.conditions.first_dropped_phase = Some(*phase),
            Fault::Bandwidth(indexes, bandwidth) => {
                self.update_hosts(indexes, |host| host.bandwidth = *bandwidth);
                self.conditions.has_link_fault = true;
            }
            Fault::Loss(indexes, loss) => {
                self.update_hosts(indexes, |host| host.loss = *loss);
                self.conditions.has_link_fault = true;
            }
            Fault::Heal => {
                let bandwidth = self.options.bandwidth;
                self.update_hosts(&[], |host| (host.bandwidth, host.loss) = (bandwidth, 0.0));
                self.conditions.has_link_fault = false;
                self.conditions.first_dropped_phase = None;
                self.conditions.extra_delay = Duration::ZERO;
                self.set_sides(Vec::new());
            }
            Fault::Load(rate) => self.workload.transfer_rate = *rate,
            Fault::Miner(indexes, factor) => {
                let parameters = &self.options.parameters;
                let hash_rate = f64::from(*factor) * parameters.get_vote_rate() * parameters.initial_vote_work as f64;
                indexes.iter().for_each(|index| self.nodes[*index].extra_hash_rate = hash_rate);
            }
            Fault::Crash(indexes) => indexes.iter().for_each(|index| self.crash_node(*index)),
            Fault::Backup(indexes) => {
                indexes.iter().for_each(|index| self.nodes[*index].backup = self.nodes[*index].disk.clone());
            }
            Fault::Restart(indexes, disk_state) => {
                indexes.iter().for_each(|index| self.crash_node(*index));
                for &index in indexes {
                    let node = &mut self.nodes[index];
                    match disk_state {
                        DiskState::Current => {}
                        DiskState::Old => {
                            node.disk = node.backup.clone();
                            node.disk.is_trusted = false;
                        }
                        DiskState::Empty => node.disk = Disk::default(),
                    }
                    self.checker.record_start(self.now, index, node.disk.final_block.map_or(0, |block| block.0));
                    self.start_process(index);
                }
            }
            Fault::Clock(indexes, step_ms) => {
                indexes.iter().for_each(|index| self.nodes[*index].clock_offset_ms += step_ms);
            }
        }
        if self.conditions != old_conditions {
            self.transport.iter_mut().for_each(|transport| transport.extra_delay = self.conditions.extra_delay);
            self.checker.record_network_state(self.now, &self.conditions);
            let node = self.nodes.last_mut().expect("a cluster has a node");
            if let (now, Some(attacker)) = (node.read_clocks(self.now), node.get_attacker()) {
                attacker.observe_conditions(now, &self.conditions);
            }
        }
    }

    /// Empty `indexes` select every node.
    fn update_hosts(&mut self, indexes: &[usize], update_host: impl Fn(&mut Host)) {
        let hosts = self.transport.iter_mut().flat_map(|transport| transport.hosts.iter_mut().enumerate());
        hosts
            .filter(|(index, _)| indexes.is_empty() || indexes.contains(index))
            .for_each(|(_, host)| update_host(host));
    }

    /// A cut link loses messages silently, and is replaced by a new connection when the cut ends.
    fn set_sides(&mut self, sides: Vec<usize>) {
        let old_peers: Vec<_> = (0..self.honest_count).map(|index| self.list_peers(index)).collect();
        self.conditions.sides = sides;
        for (index, old_peers) in old_peers.into_iter().enumerate() {
            let peers = self.list_peers(index);
            let new_peers = peers.iter().filter(|peer| !old_peers.contains(peer)).map(|peer| PeerId(*peer as u64));
            for event in new_peers.clone().map(Event::PeerDisconnected).chain(new_peers.map(Event::PeerConnected)) {
                self.deliver_event(index, event);
            }
        }
    }

    fn crash_node(&mut self, index: usize) {
        self.checker.record_crash(self.now, index);
        self.transport.iter_mut().for_each(|transport| transport.set_key(index, None));
        self.queue.discard_deliveries(index);
        if self.nodes[index].process.take().is_some() {
            for peer in self.list_peers(index) {
                self.deliver_event(peer, Event::PeerDisconnected(PeerId(index as u64)));
            }
        }
    }

    /// Starts the node from its disk, and connects it.
    pub(super) fn start_process(&mut self, index: usize) {
        self.nodes[index].process = Some(Process::default());
        self.start_engine(index);
        self.start_sync(index);
        if self.transport.is_some() {
            self.start_protocol(index);
        }
        for peer in self.list_peers(index) {
            self.deliver_event(index, Event::PeerConnected(PeerId(peer as u64)));
            self.deliver_event(peer, Event::PeerConnected(PeerId(index as u64)));
        }
    }

    pub(super) fn start_engine(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let (now, disk) = (node.read_clocks(self.now), &node.disk);
        let setup = EngineSetup {
            skipped_boundaries: None,
            boundary_log: nilvara_consensus::chain::BoundaryLog::from_genesis(&self.genesis),
            trusted_rate: None,
            previous_keyring: None,
            genesis: self.genesis.clone(),
            keyring: Arc::new(InsecureKeyring(node.key)),
            snapshot: disk.snapshot.clone(),
            signing_state: disk.signing_state.clone(),
            seed: self.random.random(),
            final_block: disk.final_block,
            is_disk_trusted: disk.is_trusted,
            is_key_in_use: false,
            options: EngineOptions {
                variant: self.options.variant,
                finality_level: self.options.finality_level,
                ..Default::default()
            },
        }
        .with_epoch_proofs(|epoch| disk.epoch_proofs.get(&epoch).cloned());
        let process = node.process.as_mut().expect("the node is running");
        process.core.start_engine(
            now,
            Box::new(match &self.options.attacker {
                Some(attacker) if index == self.honest_count => {
                    let mut engine = (attacker.factory)(setup, now, self.options.seed);
                    for key_index in index + 1..index + self.options.attacker_key_count {
                        engine.add_keyring(Arc::new(InsecureKeyring::from_index(key_index)));
                    }
                    NodeEngine::Attacker(engine)
                }
                _ => NodeEngine::Honest(Box::new(
                    Consensus::new(setup, now).expect("the genesis and the disk are valid"),
                )),
            }),
        );
        let blocks = disk.list_blocks_above(disk.get_snapshot_height()).expect("the snapshot is stored").to_vec();
        if !blocks.is_empty() {
            process.handle_input(
                now,
                Input::CommittedBlocks {
                    blocks,
                    certificate: disk.proofs.values().next_back().map(|proof| proof.certificate.clone()),
                },
            );
        }
        disk.conflict.iter().for_each(|conflict| process.handle_input(now, Input::Conflict(conflict.clone())));
        disk.tentative_blocks.values().for_each(|block| process.handle_input(now, Input::StoredBlock(block.clone())));
    }
}
