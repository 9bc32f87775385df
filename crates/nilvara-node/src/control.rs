//! The channel from an operator's commands to the running node.
//!
//! The node listens on a loopback port, and writes that port and a random token to a file in its data directory that only
//! its user can read. Unlike a Unix socket, that file has no limit on its path length, and every backup tool can copy it.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::{NodeConfig, read_key_file};
use nilvara_types::{Domain, Hash, PublicKey, encode};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::{context::Context, recovery};

const CONTROL_VERSION: u8 = 1;
const MAX_REQUEST_BYTES: u64 = 64 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONNECTIONS: usize = 16;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum ControlRequest {
    /// Returns an [`ApprovalReport`](crate::ApprovalReport).
    ApproveParameterChange(nilvara_types::ParameterChange),
    Recovery(nilvara_consensus::RecoveryCommand),
    /// Returns a [`RecoverySummary`](crate::RecoverySummary).
    RecoveryStatus,
}

/// Returns the response as JSON. It may block, and must not return before the request's effect is durable.
fn answer_request(context: &Context, request: ControlRequest) -> Result<String> {
    Ok(match request {
        ControlRequest::ApproveParameterChange(change) => {
            serde_json::to_string(&crate::parameter_approval::approve_parameter_change(context, change)?)?
        }
        ControlRequest::Recovery(command) => serde_json::to_string(&recovery::execute_command(context, command)?)?,
        ControlRequest::RecoveryStatus => serde_json::to_string(&recovery::build_summary(context)?)?,
    })
}

fn get_control_path(data_directory: &Path) -> PathBuf {
    nilvara_storage::get_address_path(data_directory).with_file_name("control")
}

/// Covers the key and the path, so that a copy of the file does not reach the node of the original directory.
fn compute_credential(token: Hash, key: PublicKey, data_directory: &Path) -> Result<Hash> {
    let directory = data_directory.canonicalize()?;
    Ok(Hash::compute(Domain::Nonce, &(token, key, directory.as_os_str().as_encoded_bytes())))
}

/// Publishes the port, and returns the task that answers requests.
pub(crate) async fn start_control_server(context: Arc<Context>) -> Result<impl Future<Output = ()>> {
    let listener =
        TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.context("cannot listen on the loopback address")?;
    let (token, path) = (Hash(rand::random()), get_control_path(&context.config.data_directory));
    let key = read_key_file(&context.config.key_file)?.public_key();
    let credential = compute_credential(token, key, &context.config.data_directory)?;
    // A temporary file has mode 600.
    let mut file = tempfile::NamedTempFile::new_in(path.parent().expect("the path has a directory"))?;
    file.write_all(&encode(&(CONTROL_VERSION, listener.local_addr()?.port(), token)))?;
    file.persist(&path).with_context(|| format!("cannot write {}", path.display()))?;
    let connections = futures::stream::poll_fn(move |waker| listener.poll_accept(waker).map(Some));
    Ok(futures::StreamExt::for_each_concurrent(connections, MAX_CONNECTIONS, move |connection| {
        let context = context.clone();
        async move {
            let Ok((stream, _)) = connection else { return tokio::time::sleep(REQUEST_TIMEOUT).await };
            if let Err(error) = serve_connection(context, credential, stream).await {
                tracing::debug!(%error, "refused a control request");
            }
        }
    }))
}

async fn serve_connection(context: Arc<Context>, credential: Hash, mut stream: tokio::net::TcpStream) -> Result<()> {
    let mut bytes = Vec::new();
    tokio::time::timeout(REQUEST_TIMEOUT, (&mut stream).take(MAX_REQUEST_BYTES).read_to_end(&mut bytes)).await??;
    let (presented, request): (Hash, ControlRequest) = borsh::from_slice(&bytes)?;
    // The time of a comparison of hashes reveals nothing about their inputs.
    let [presented, expected] = [presented, credential].map(|value| Hash::compute(Domain::Nonce, &value));
    ensure!(presented == expected, "the credential is wrong");
    let response = tokio::task::spawn_blocking(move || answer_request(&context, request)).await?;
    Ok(stream.write_all(&encode(&response.map_err(|error| format!("{error:#}")))).await?)
}

/// Sends `request` to the running node of `config`, and decodes its JSON response.
pub fn send_control_request<T: DeserializeOwned>(config: &NodeConfig, request: &ControlRequest) -> Result<T> {
    let key = read_key_file(&config.key_file)?.public_key();
    let exchange_messages = || -> Result<Result<String, String>> {
        let (version, port, token): (u8, u16, Hash) =
            borsh::from_slice(&std::fs::read(get_control_path(&config.data_directory))?)?;
        ensure!(version == CONTROL_VERSION, "the node has control version {version}, expected {CONTROL_VERSION}");
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        stream.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        stream.write_all(&encode(&(compute_credential(token, key, &config.data_directory)?, request)))?;
        stream.shutdown(std::net::Shutdown::Write)?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response)?;
        borsh::from_slice(&response).context("the connection was closed without a response")
    };
    let response = exchange_messages().with_context(|| {
        format!(
            "no node with this key_file answers for data_directory {}; start it, and run this command on its machine as \
             its user",
            config.data_directory.display()
        )
    })?;
    Ok(serde_json::from_str(&response.map_err(anyhow::Error::msg)?)?)
}
