//! Discovery and the choice of links.

use crate::*;

#[test]
fn discovery_from_one_address_builds_a_connected_graph_of_bounded_degree() {
    for node_count in [2, 3, 8, 150] {
        let mut simulation = connect_nodes(NetworkConfig::default(), node_count);
        let NetworkConfig { outbound_peer_count, max_inbound_peer_count, .. } = NetworkConfig::default();
        let degrees = outbound_peer_count.min(node_count - 1)..=outbound_peer_count + max_inbound_peer_count;
        for index in 0..node_count {
            let neighbors = list_neighbors(&simulation, index);
            assert!(degrees.contains(&neighbors.len()), "node {index} has the neighbors {neighbors:?}");
            assert_eq!(BTreeSet::from_iter(&neighbors).len(), neighbors.len());
        }
        assert_eq!(count_reached_nodes(&mut simulation), node_count);
        assert!(trace_run(&mut simulation, 10 * SECOND).events.iter().all(Vec::is_empty), "the links keep changing");
    }
}

#[test]
fn twelve_nodes_form_a_full_mesh_and_drop_the_further_links_when_the_network_grows() {
    for seed in 0..5 {
        let mut simulation = Simulation::new(NetworkConfig::default(), 12, seed);
        trace_run(&mut simulation, 20 * SECOND);
        let peer_counts = Vec::from_iter((0..12).map(|index| list_neighbors(&simulation, index).len()));
        assert_eq!(peer_counts, [11; 12], "seed {seed}");

        (12..24).for_each(|index| simulation.start_node(index));
        trace_run(&mut simulation, 20 * SECOND);
        for node in &simulation.nodes {
            let outbound_count = node.protocol.list_peers().iter().filter(|peer| peer.is_outbound).count();
            assert!(outbound_count <= NetworkConfig::default().outbound_peer_count, "seed {seed}: {outbound_count}");
        }
    }
}

#[test]
fn a_large_network_has_even_peer_counts_and_heals_after_a_partition() {
    let node_count = 150;
    let mut simulation = connect_nodes(NetworkConfig::default(), node_count);
    let max_peer_count = (0..node_count).map(|index| list_neighbors(&simulation, index).len()).max().unwrap();
    assert!(max_peer_count <= 17, "a node has {max_peer_count} peers, and the mean is 12");

    simulation.nodes[1..=10].iter_mut().for_each(|node| node.side = 1);
    trace_run(&mut simulation, 40 * SECOND);
    assert!(count_reached_nodes(&mut simulation) <= 10);
    simulation.nodes.iter_mut().for_each(|node| node.side = 0);
    trace_run(&mut simulation, 10 * SECOND);
    assert_eq!(count_reached_nodes(&mut simulation), node_count);
}

#[test]
fn a_long_partition_heals_within_ten_seconds() {
    for minority_count in [1, 10, NETWORK_SIZE / 2] {
        let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
        simulation.nodes[1..=minority_count].iter_mut().for_each(|node| node.side = 1);
        trace_run(&mut simulation, 120 * SECOND);
        assert_eq!(count_reached_nodes(&mut simulation), minority_count);
        assert!(list_neighbors(&simulation, 0).len() >= NetworkConfig::default().outbound_peer_count);
        simulation.nodes.iter_mut().for_each(|node| node.side = 0);
        trace_run(&mut simulation, 9 * SECOND);
        assert_eq!(count_reached_nodes(&mut simulation), NETWORK_SIZE);
    }
}

#[test]
fn returning_nodes_displace_the_links_of_the_others_only_after_a_minute() {
    let running_count = NETWORK_SIZE * 3 / 4;
    let count_mutual_links = |simulation: &Simulation| {
        let neighbors = (0..running_count).flat_map(|index| list_neighbors(simulation, index));
        neighbors.filter(|neighbor| *neighbor < running_count).count()
    };
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    (running_count..NETWORK_SIZE).for_each(|index| simulation.nodes[index].side = index);
    trace_run(&mut simulation, 40 * SECOND);
    let initial_count = count_mutual_links(&simulation);
    for index in running_count..NETWORK_SIZE {
        simulation.nodes[index].side = 0;
        simulation.start_node(index);
    }
    trace_run(&mut simulation, 50 * SECOND);
    let count = count_mutual_links(&simulation);
    assert!(count >= initial_count * 95 / 100, "{count} of {initial_count} links remain");
    assert_eq!(count_reached_nodes(&mut simulation), NETWORK_SIZE);

    trace_run(&mut simulation, 120 * SECOND);
    for node in &simulation.nodes {
        let outbound_count = node.protocol.list_peers().iter().filter(|peer| peer.is_outbound).count();
        assert!(outbound_count <= NetworkConfig::default().outbound_peer_count, "{outbound_count} outbound links");
    }
}

#[test]
fn restarted_nodes_reconnect_without_the_bootstrap_node() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    simulation.nodes[0].side = 1;
    (1..NETWORK_SIZE).for_each(|index| simulation.start_node(index));
    trace_run(&mut simulation, 3 * SECOND);
    assert_eq!(count_reached_nodes(&mut simulation), NETWORK_SIZE - 1);
}

#[test]
fn a_failed_address_is_shared_again_once_its_node_connects_inbound() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 4);
    simulation.start_node(0);
    trace_run(&mut simulation, 10 * SECOND);
    let outbound_peers = simulation.nodes[0].protocol.list_peers().into_iter().filter(|peer| peer.is_outbound);
    for peer in outbound_peers {
        simulation.nodes[0].protocol.handle_disconnect(peer.id);
        simulation.start_node(parse_node_index(&peer.address.unwrap()));
    }
    trace_run(&mut simulation, 10 * SECOND);
    simulation.start_node(4);
    trace_run(&mut simulation, SECOND);
    assert_eq!(list_neighbors(&simulation, 4).len(), 4);
}

#[test]
fn a_silent_outbound_peer_is_replaced() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    let count_dialers = |simulation: &Simulation| {
        simulation.nodes[0].protocol.list_peers().iter().filter(|peer| !peer.is_outbound).count()
    };
    let initial_count = count_dialers(&simulation);
    simulation.nodes[0].is_silent = true;
    for nonce in 0..70 {
        broadcast_message(
            &mut simulation,
            1 + nonce % (NETWORK_SIZE - 1),
            ConsensusMessage::Vote(create_vote(nonce as u64)),
        );
        trace_run(&mut simulation, SECOND);
    }
    assert!(count_dialers(&simulation) < initial_count / 4);
}

#[test]
fn frames_above_the_rate_limit_are_dropped_without_affecting_votes() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    let protocol = &mut simulation.nodes[0].protocol;
    let peer = protocol.list_peers()[0].id;
    (0..2000).for_each(|_| protocol.handle_frame(peer, Frame::Block(BlockFrame::GetBlock(Hash::ZERO))));
    assert!((1..1000).contains(&protocol.get_statistics().queue_drop_count));
    assert_eq!(count_reached_nodes(&mut simulation), 2);
}

#[test]
fn every_node_of_a_large_network_has_an_outbound_peer_in_its_region() {
    let node_count = 100;
    let simulation = connect_nodes(NetworkConfig::default(), node_count);
    for (index, node) in simulation.nodes.iter().enumerate() {
        let outbound_peers = node.protocol.list_peers().into_iter().filter(|peer| peer.is_outbound);
        let regions = Vec::from_iter(outbound_peers.map(|peer| parse_node_index(&peer.address.unwrap()) % 4));
        assert!(regions.contains(&(index % 4)), "node {index} has peers in the regions {regions:?}");
    }
}
