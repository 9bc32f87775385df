//! `nilvara key`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use nilvara_api::{Account, PaymentState, Reason};
use nilvara_client::{AccountKey, Client, Error, PaymentError, PaymentFailure, PaymentOptions, Wallet};
use nilvara_config::write_key_file;
use nilvara_storage::initialize_signing_state;
use nilvara_types::{Action, Payment, PaymentId, PublicKey, SecretKey, SigningPolicy};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    client_arguments::{NodeArguments, WaitArguments},
    key_source::KeySource,
    output::Output,
};

const ACCOUNT_POLL_INTERVAL: Duration = Duration::from_millis(200);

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
    /// Prints the address of a key.
    Show {
        /// The key file or PKCS#11 URI.
        key: KeySource,
    },
    /// Replaces an account's key with a new one. The address stays the same.
    #[command(after_help = "Keep both files until the command succeeds. It is safe to repeat.")]
    Rotate(RotateArguments),
}

#[derive(clap::Args)]
struct RotateArguments {
    /// The current key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    /// The key file to create, or the PKCS#11 URI of a key in a token, with account=ADDRESS.
    #[arg(long = "output", value_name = "KEY")]
    new_key_source: KeySource,
    /// Names the rotation. Runs with one key rotate at most once in total.
    #[arg(long, value_name = "KEY", value_parser = PaymentId::from_idempotency_key)]
    idempotency_key: Option<PaymentId>,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = match arguments.command {
        Command::Generate { file, data_directory } => generate_key(&file, data_directory.as_deref())?.into(),
        Command::Show { key } => key.load_key()?,
        Command::Rotate(arguments) => rotate_key(arguments)?,
    };
    let (address, public_key) = (key.address(), key.public_key());
    if public_key != address {
        eprintln!("The public key {public_key} signs for this address:");
    }
    arguments.output.print_result(&json!({ "address": address, "public_key": public_key }), &address.to_string())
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

/// Returns the account once the present tip is final. Another node may already have reported a block up to there as final.
async fn wait_for_tip_account(client: &Client, address: &PublicKey) -> Result<Account> {
    let tip_height = client.list_node_statuses().await?.iter().map(|status| status.tip_height).fold(0, u64::max);
    loop {
        let account = client.get_account(address).await?;
        if account.height >= tip_height {
            return Ok(account);
        }
        sleep(ACCOUNT_POLL_INTERVAL).await;
    }
}

/// The new key is durable before any transaction names it.
#[tokio::main(flavor = "current_thread")]
async fn rotate_key(
    RotateArguments { key_source, new_key_source, idempotency_key, wait, nodes }: RotateArguments,
) -> Result<AccountKey> {
    let (old_key, client) = (key_source.load_key()?, nodes.connect_client().await?);
    let address = old_key.address();
    let mut account = client.get_account(&address).await?;
    let (options, start_time) = (wait.to_options(), Instant::now());
    let can_sign = |account: &Account| account.signing_policy.is_satisfied_by(&[old_key.public_key()]);
    let recheck_account = async || {
        let remaining_time = options.subtract_elapsed(start_time).timeout;
        let result = timeout(remaining_time, wait_for_tip_account(&client, &address)).await.ok();
        result.with_context(|| {
            format!("{key_source} cannot sign for {address} alone unless a pending block changes its keys; retry later")
        })?
    };
    let refusal = format!("{key_source} cannot sign for {address} alone; use `nilvara draft set-policy`");
    if let Some(output_file) = new_key_source.get_path()
        && !output_file.try_exists()?
    {
        if !can_sign(&account) {
            account = recheck_account().await?;
        }
        ensure!(can_sign(&account), refusal);
        write_key_file(output_file, &SecretKey::generate().with_address(address))?;
    }
    let new_key = new_key_source.load_key()?;
    let has_address = new_key_source.get_path().is_some() || new_key.address() == address;
    ensure!(has_address, "the URI in --output must have the query attribute account={address}");
    let is_new_key = new_key.address() == address && ![address, old_key.public_key()].contains(&new_key.public_key());
    ensure!(is_new_key, "{new_key_source} exists, and is not a new key of {address}");
    let is_rotated = |Account { signing_policy, .. }: &Account| {
        signing_policy.keys.contains(&new_key.public_key()) && !signing_policy.keys.contains(&old_key.public_key())
    };
    loop {
        if !is_rotated(&account) && !can_sign(&account) {
            account = recheck_account().await?;
        }
        if is_rotated(&account) {
            return Ok(new_key);
        }
        ensure!(can_sign(&account), refusal);
        let policy = &account.signing_policy;
        let keys = policy.keys.iter().copied().filter(|key| *key != old_key.public_key()).chain([new_key.public_key()]);
        let (policy, options) = (SigningPolicy::new(1, keys.collect())?, options.subtract_elapsed(start_time));
        let result = match idempotency_key {
            Some(id) => {
                let payment = Payment::new(id, None, Action::SetPolicy(policy));
                Wallet::new(client.clone(), old_key.clone())
                    .send_payment(
                        payment,
                        PaymentOptions { max_checked_height: Some(account.height), ..options.into() },
                    )
                    .await
                    .map_err(Into::into)
            }
            None => client.replace_policy(&old_key, &account, policy, options).await,
        };
        match &result {
            Err(error) if error.is_signer_failure() => bail!("{error}; keep both keys and repeat the command"),
            Err(Error::Payment(PaymentError { cause: PaymentFailure::OutdatedCheck(_), .. }))
                if !options.timeout.is_zero() =>
            {
                account = client.get_account(&address).await?;
                continue;
            }
            Err(Error::Payment(error)) => ensure!(error.is_unresolved(), "{error}"),
            _ => {}
        }
        let status = result.context("the rotation may still settle; keep both key files and repeat the command")?;
        if !matches!(status.reason, Some(Reason::Conflict | Reason::KeysChanged)) {
            ensure!(
                status.status == PaymentState::Final,
                "the rotation is {}; keep both key files",
                status.describe_state()
            );
            return Ok(new_key);
        }
        account = client.get_account(&address).await?;
    }
}
