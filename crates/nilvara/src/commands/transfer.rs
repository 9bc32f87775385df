//! `nilvara transfer`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use nilvara_api::Encoded;
use nilvara_client::{Client, VersionedFile, Wallet};
use nilvara_config::{parse_written_amount, read_key_file};
use nilvara_types::{Operation, PublicKey, Transaction, Transfer, verify_transactions};
use serde::{Deserialize, Serialize};

use crate::{
    client_arguments::{NodeArguments, WaitArguments, parse_validity},
    files::{create_versioned_file, lock_key_file, read_versioned_file},
    outcome::{UnresolvedOutcome, mark_unresolved, report_outcome},
    output::Output,
    shutdown::listen_for_shutdown,
};

#[derive(clap::Args)]
#[command(after_help = "Exit codes: 0 final, 1 not paid, 3 outcome unknown (do not pay again).")]
pub struct Arguments {
    /// The sender's key file.
    #[arg(long = "key", value_name = "FILE")]
    key_file: PathBuf,
    /// The recipient's address.
    #[arg(long = "to", value_name = "ADDRESS")]
    recipient: PublicKey,
    /// In major units, such as 1250.00.
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// The currency code, such as USD.
    #[arg(long, value_name = "CODE")]
    asset: String,
    /// A payment reference of up to 140 bytes.
    #[arg(long, default_value = "")]
    reference: String,
    /// Saves the signed transaction here before sending it. If the file exists, resends that transaction instead, so
    /// repeating the command never pays twice.
    #[arg(long, value_name = "FILE")]
    transaction_file: Option<PathBuf>,
    /// Systems that share a key each need their own lane, from 0 to 31743.
    #[arg(long, default_value_t = 0)]
    lane: u16,
    /// How long the transaction can settle. After that a block can only reject it.
    #[arg(long, value_parser = parse_validity, default_value = "1h")]
    expires_in: Duration,
    /// Exits with 0 once a node has accepted the transaction, before it is final.
    #[arg(long, conflicts_with = "max_risk")]
    no_wait: bool,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize, Deserialize)]
struct TransactionFile {
    version: u32,
    transaction: Encoded<Transaction>,
}

impl VersionedFile for TransactionFile {
    const NAME: &str = "transaction file";
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = 64 << 10;
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let mut is_new_transaction = false;
    let result = send_transfer(&arguments, &mut is_new_transaction).await;
    // Checked after the failure, because a concurrent run can create the file and send its transaction at any time.
    let may_file_exist = arguments.transaction_file.is_some_and(|path| path.try_exists().unwrap_or(true));
    result.map_err(|error| if may_file_exist && !is_new_transaction { mark_unresolved(error) } else { error })
}

/// Sets `is_new_transaction` once this run has signed the transaction that it sends.
async fn send_transfer(arguments: &Arguments, is_new_transaction: &mut bool) -> Result<()> {
    let key = read_key_file(&arguments.key_file)?;
    let client = arguments.nodes.connect_client().await?;
    // Concurrent commands with one key would otherwise sign the same sequence number.
    let key_lock = lock_key_file(&arguments.key_file)?;
    let wallet = Wallet::open(client.clone(), key, arguments.lane).await?.with_validity(arguments.expires_in);
    let (transaction, is_new) = prepare_transaction(arguments, &client, &wallet).await?;
    *is_new_transaction = is_new;
    let transactions = [transaction];
    let shutdown = listen_for_shutdown()?;
    eprintln!("Sending transaction {}", transactions[0].id());

    let (options, mut key_lock) = (arguments.wait.to_options(), Some(key_lock));
    let settlement = async {
        if arguments.no_wait {
            client.submit_transactions(&transactions, options.timeout).await
        } else {
            wallet.settle_transactions(&transactions, options, |_| drop(key_lock.take())).await
        }
    };
    let result = tokio::select! {
        result = settlement => report_outcome(arguments.output, result),
        () = shutdown => Err(UnresolvedOutcome(anyhow!("a signal has interrupted the command")).into()),
    };
    result.inspect_err(|error| {
        if error.is::<UnresolvedOutcome>() {
            print_resume_advice(arguments, &transactions[0]);
        }
    })
}

/// Saves `transaction` beside the key file unless it is saved already, since only these bytes can be resent safely.
fn print_resume_advice(arguments: &Arguments, transaction: &Transaction) {
    if arguments.transaction_file.is_some() {
        return eprintln!("To resume, repeat this command.");
    }
    let path =
        arguments.key_file.with_file_name(format!("transaction-{:.16}.json", transaction.id().digest.to_string()));
    match save_transaction(&path, transaction) {
        Ok(()) => eprintln!("To resume, repeat this command with --transaction-file {}", path.display()),
        Err(error) => eprintln!("warning: {error:#}\nTo check again, run: nilvara status --wait {}", transaction.id()),
    }
}

fn save_transaction(path: &Path, transaction: &Transaction) -> Result<()> {
    let content = TransactionFile { version: TransactionFile::VERSION, transaction: Encoded(transaction.clone()) };
    create_versioned_file(path, &content)
}

/// Returns the saved transaction if there is one, and otherwise signs and saves a new one. Also returns whether the
/// transaction is new.
async fn prepare_transaction(arguments: &Arguments, client: &Client, wallet: &Wallet) -> Result<(Transaction, bool)> {
    let (asset, amount) = parse_written_amount(client.genesis(), &arguments.asset, &arguments.amount)?;
    let transfer = Transfer { recipient: arguments.recipient, asset, amount, reference: arguments.reference.clone() };
    if let Some(path) = &arguments.transaction_file
        && path.try_exists()?
    {
        let TransactionFile { transaction: Encoded(transaction), .. } = read_versioned_file(path)?;
        let body = transaction.body();
        let is_same_payment = (body.sender, body.lane) == (wallet.address(), arguments.lane)
            && body.operations == [Operation::Transfer(transfer)]
            && verify_transactions(client.network_id(), std::slice::from_ref(&transaction));
        ensure!(
            is_same_payment,
            "this run sent nothing: {} holds a different payment, transaction {}; to resume that one, repeat its \
             arguments, and give any other payment its own file",
            path.display(),
            transaction.id()
        );
        return Ok((transaction, false));
    }
    let transaction = wallet.sign_transfers(&[transfer], 1).await?.remove(0);
    if let Some(path) = &arguments.transaction_file {
        save_transaction(path, &transaction)?;
    }
    Ok((transaction, true))
}
