//! `nilvara devnet`.

use std::time::Duration;

use anyhow::Result;
use nilvara_testbed::{Devnet, DevnetOptions};

use crate::shutdown::listen_for_shutdown;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[tokio::main(flavor = "current_thread")]
pub async fn run(options: DevnetOptions) -> Result<()> {
    let mut shutdown = std::pin::pin!(listen_for_shutdown()?);
    let binary = std::env::current_exe()?;
    let mut devnet = tokio::select! {
        devnet = Devnet::start(&binary, &options) => devnet?,
        () = &mut shutdown => return Ok(()),
    };
    let (directory, local_nodes) = (devnet.directory().display(), &devnet.manifest().nodes[options.list_local_nodes()]);
    let Some(first_node) = local_nodes.first() else {
        eprintln!("Wrote the deployment to {directory}. Start each machine with the same options and --host-index.");
        return Ok(());
    };
    eprintln!("{} nodes are running; see {directory}/devnet.json. Ctrl-C stops them.", local_nodes.len());
    eprintln!("API and dashboard of node {}: {}", first_node.index, first_node.api_url);
    eprintln!("Keys of funded accounts: {directory}/account-keys");
    while tokio::time::timeout(EXIT_POLL_INTERVAL, &mut shutdown).await.is_err() {
        for (index, status) in devnet.take_exited_nodes() {
            eprintln!("Node {index} ended ({status}); see {}", devnet.manifest().nodes[index].log_file.display());
        }
    }
    devnet.stop();
    Ok(())
}
