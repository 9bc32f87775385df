//! `nilvara key`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use nilvara_config::{read_key_file, write_key_file};
use nilvara_storage::initialize_signing_state;
use nilvara_types::SecretKey;
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Creates a key file that only its owner can read, and prints the address. Never overwrites a file.
    Generate {
        /// The key file.
        file: PathBuf,
        /// For a mining key: the node's data directory, which receives the key's first signing state.
        #[arg(long, value_name = "DIR")]
        data_directory: Option<PathBuf>,
    },
    /// Prints the address of a key file.
    Show {
        /// The key file.
        file: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = match arguments.command {
        Command::Generate { file, data_directory } => generate_key(&file, data_directory.as_deref())?,
        Command::Show { file } => read_key_file(&file)?,
    };
    let address = key.public_key();
    arguments.output.print_result(&json!({ "address": address }), &address.to_string())
}

fn generate_key(file: &Path, data_directory: Option<&Path>) -> Result<SecretKey> {
    let key = SecretKey::generate();
    write_key_file(file, &key)?;
    if let Some(directory) = data_directory
        && let Err(error) = initialize_signing_state(directory, &key.public_key())
    {
        // Nobody has seen the address yet. Removing the key lets the same command succeed on a retry.
        std::fs::remove_file(file)?;
        return Err(error.into());
    }
    Ok(key)
}
