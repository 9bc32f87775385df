//! Runs the binary under test.

use std::path::Path;

use nilvara_testbed::{Devnet, DevnetOptions};
use tokio::process::Command;

pub const BINARY: &str = env!("CARGO_BIN_EXE_nilvara");

/// Runs in `directory`, and is killed when its handle is dropped. `arguments` is split at spaces.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).current_dir(directory).kill_on_drop(true);
    command.env("NILVARA_STATE_DIRECTORY", directory);
    command
}

pub async fn start_devnet(options: &DevnetOptions) -> Devnet {
    Devnet::start(BINARY.as_ref(), options).await.unwrap()
}
