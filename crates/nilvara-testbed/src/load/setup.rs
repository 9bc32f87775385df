//! Reads a devnet's files, and finds the state of its nodes.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use nilvara_api::NodeStatus;
use nilvara_client::NodeClient;
use nilvara_config::read_genesis;
use nilvara_types::RETIRED_LANES;

use super::{
    LoadOptions,
    node_tasks::STATUS_TIMEOUT,
    plan::{Environment, MAX_BROKER_NODE_COUNT},
};
use crate::{AccountSet, manifest::GENESIS_FILE};

const LANE_COUNTER_FILE: &str = "load-lanes";
/// Lower lanes are left to the SDKs and the CLI.
const FIRST_LOAD_LANE: u16 = 1_024;
const LANE_GROUP_COUNT: u16 = (RETIRED_LANES.start - FIRST_LOAD_LANE) / MAX_BROKER_NODE_COUNT as u16;
const FINALITY_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) fn read_environment(options: &LoadOptions, node_count: usize) -> Result<Environment> {
    let directory = &options.directory;
    let (genesis, accounts) = (read_genesis(&directory.join(GENESIS_FILE))?, AccountSet::read(directory)?);
    let (worker_count, account_count) = (options.account_worker_count, accounts.accounts.len());
    ensure!(
        worker_count <= account_count,
        "--account-workers is {worker_count}, but the devnet has {account_count} accounts"
    );
    ensure!(
        options.history_file.is_none() || accounts.derived_count == 0,
        "--history lists every account, so it needs a devnet with an --account-count of at most 4000000"
    );
    Ok(Environment::new(options.clone(), genesis, accounts, node_count, reserve_first_lane(directory)?))
}

pub(super) fn reserve_first_lane(directory: &Path) -> Result<u16> {
    let counter_path = directory.join(LANE_COUNTER_FILE);
    reserve_lanes(&counter_path).with_context(|| format!("cannot update {}", counter_path.display()))
}

/// Gives each run lanes of its own, so that it conflicts with neither a concurrent run nor the pending transactions of
/// an earlier one. The counter starts at random, because load machines do not share it.
fn reserve_lanes(counter_path: &Path) -> io::Result<u16> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(counter_path)?;
    file.lock()?;
    let group_index = io::read_to_string(&file)?.parse().unwrap_or_else(|_| rand::random::<u16>()) % LANE_GROUP_COUNT;
    file.write_all_at(format!("{:05}", group_index + 1).as_bytes(), 0)?;
    Ok(FIRST_LOAD_LANE + group_index * MAX_BROKER_NODE_COUNT as u16)
}

/// Returns the status of each node that answers. At least one does.
pub(super) async fn read_statuses(
    environment: &Environment,
    clients: &[NodeClient],
) -> Result<Vec<Option<NodeStatus>>> {
    let (options, network_id) = (&environment.options, environment.genesis.compute_network_id());
    let clients: Vec<_> = clients.iter().map(|client| client.clone().with_request_timeout(STATUS_TIMEOUT)).collect();
    let start_time = Instant::now();
    loop {
        let responses = join_all(clients.iter().map(NodeClient::get_status)).await;
        if let (Err(error), false) = (&responses[0], responses.iter().any(Result::is_ok)) {
            bail!("no node of the devnet in {} answers: {error}", options.directory.display());
        }
        let statuses: Vec<_> = responses.into_iter().map(Result::ok).collect();
        for (client, status) in clients.iter().zip(&statuses) {
            let is_same_network = status.as_ref().is_none_or(|status| status.network_id == network_id);
            ensure!(is_same_network, "{} runs another genesis than {}", client.url(), options.directory.display());
        }
        if !options.wait_for_finality || statuses.iter().flatten().any(|status| status.final_height > 0) {
            return Ok(statuses);
        }
        ensure!(start_time.elapsed() < options.timeout, "no block is final after {:?}", options.timeout);
        tokio::time::sleep(FINALITY_POLL_INTERVAL).await;
    }
}
