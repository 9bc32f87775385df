//! `nilvara transfer`.

use std::{
    cell::Cell,
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail, ensure};
use nilvara_client::{
    Client, Deduplication, Error, IdempotencyKey, JournalEntry, MIN_PREPARATION_TIMEOUT, PaymentJournal, PaymentKey,
    TransactionFile, WaitOptions, Wallet, get_sole_transfer, is_same_payment,
};
use nilvara_config::{normalize_written_amount, parse_written_amount, read_key_file};
use nilvara_types::{ParseError, PublicKey, Transaction, Transfer, verify_transactions};

use crate::{
    client_arguments::{NodeArguments, WaitArguments, parse_validity},
    files::{create_versioned_file, read_versioned_file},
    lane_lock::LaneLock,
    outcome::{AmbiguousPayment, UnresolvedOutcome, check_outcome, mark_unresolved, print_status, report_outcome},
    output::Output,
    shutdown::listen_for_shutdown,
};

#[derive(clap::Args)]
#[command(after_help = "Exit codes: 0 final, 1 not paid, 3 outcome unknown, 4 an identical unresolved run has paid \
    and this one has not. After exit code 3 or a crash, repeat the command with --retry on this machine. Only \
    --idempotency-key also holds across machines.")]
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
    /// A currency code of the genesis, such as USD, or an issued currency, such as USD:nv1...
    #[arg(long, value_name = "CODE")]
    asset: String,
    /// A payment reference of up to 140 bytes.
    #[arg(long, default_value = "")]
    reference: String,
    /// Names the payment. Runs with one key pay at most once in total, on any machines and nodes.
    #[arg(long, value_name = "KEY", conflicts_with_all = ["transaction_file", "lane"])]
    idempotency_key: Option<IdempotencyKey>,
    /// Ignores the history below this height, as a pruned node requires, and that of any replaced network. An
    /// idempotency key from there pays again. At most the final height plus 1. Has no effect without a key.
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// Saves the signed transaction here before sending it. If the file exists, resends that transaction instead, so
    /// repeating the command never pays twice.
    #[arg(long, value_name = "FILE")]
    transaction_file: Option<PathBuf>,
    /// States that this run repeats one that ended without an outcome, and reports that payment even if it is final.
    #[arg(long)]
    retry: bool,
    /// From 0 to 31743. Machines that send with one key at the same time need distinct lanes, or idempotency keys.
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

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let mut is_first_attempt = None;
    send_transfer(&arguments, &mut is_first_attempt).await.map_err(|error| {
        let has_removed_entry = is_first_attempt.is_none() && !arguments.retry && !error.is::<UnresolvedOutcome>();
        let is_first_attempt = is_first_attempt.unwrap_or_else(|| !may_have_earlier_attempt(&arguments, &error));
        let error = if is_first_attempt { error } else { mark_unresolved(error) };
        if error.is::<UnresolvedOutcome>() {
            // Every run that asks for a retry leaves an entry for it.
            if has_removed_entry
                && let Ok(key) = read_key_file(&arguments.key_file)
                && let Ok(Some(entry)) = register_call(&arguments, &key.address())
            {
                entry.abandon_call();
            }
            eprintln!("To resume, repeat this command with --retry.");
        }
        error
    })
}

/// Returns `None` if the run does not use the journal.
fn register_call(arguments: &Arguments, sender: &PublicKey) -> Result<Option<JournalEntry>, Error> {
    if arguments.idempotency_key.is_some() || arguments.transaction_file.is_some() {
        return Ok(None);
    }
    let key = PaymentKey::new(arguments.recipient, &arguments.reference);
    let amount = normalize_written_amount(&arguments.asset, &arguments.amount).unwrap_or(arguments.amount.clone());
    PaymentJournal::default().register_decimal_call(sender, &key, &arguments.asset, &amount, arguments.retry).map(Some)
}

/// Checked after the failure, because a concurrent run can sign and send the payment at any time.
fn may_have_earlier_attempt(arguments: &Arguments, error: &anyhow::Error) -> bool {
    if matches!(error.downcast_ref(), Some(Error::UnresolvedPayment(_))) {
        return true;
    }
    if let Some(path) = &arguments.transaction_file {
        return path.try_exists().unwrap_or(true);
    }
    let payment_key = PaymentKey::new(arguments.recipient, &arguments.reference);
    let has_journal_entry = read_key_file(&arguments.key_file)
        .is_ok_and(|key| PaymentJournal::default().has_abandoned_entry(&key.address(), &payment_key));
    // No run with these arguments can have paid. Any other failure, even of reading the key file, may be new.
    let is_input_valid = !error.is::<ParseError>()
        && !matches!(
            error.downcast_ref(),
            Some(Error::Format(_) | Error::InvalidAddress(_) | Error::KeyReuse(_) | Error::ReservedLane(_))
        );
    is_input_valid && (arguments.idempotency_key.is_some() || arguments.retry || has_journal_entry)
}

/// Sets `is_first_attempt` once it is known whether an earlier run has signed this payment.
async fn send_transfer(arguments: &Arguments, is_first_attempt: &mut Option<bool>) -> Result<()> {
    let key = read_key_file(&arguments.key_file)?;
    let (sender, options, start_time) = (key.address(), arguments.wait.to_options(), Instant::now());
    let has_key = arguments.idempotency_key.is_some();
    let entry = register_call(arguments, &sender)?;
    let uses_journal = entry.is_some();
    let is_journal_retry = arguments.retry && uses_journal;
    let open_wallet = async {
        let client = arguments.nodes.connect_client().await?;
        let lane_lock = if has_key {
            None
        } else {
            Some(LaneLock::acquire(&client, &arguments.key_file, sender, arguments.lane).await?)
        };
        anyhow::Ok((Wallet::open(client.clone(), key, arguments.lane).await?, client, lane_lock))
    };
    let opened = tokio::time::timeout(options.timeout.max(MIN_PREPARATION_TIMEOUT), open_wallet).await;
    let (wallet, client, mut lane_lock) = opened.map_err(|_| Error::PreparationTimeout)??;
    let mut wallet = wallet.with_validity(arguments.expires_in);
    if let Some(from_height) = arguments.from_height {
        wallet = wallet.with_from_height(from_height);
    }
    let (asset, amount) = parse_written_amount(client.genesis(), &arguments.asset, &arguments.amount)?;
    let transfer = Transfer { recipient: arguments.recipient, asset, amount, reference: arguments.reference.clone() };
    let payment = match (entry, arguments.idempotency_key, &arguments.transaction_file) {
        (Some(entry), ..) => wallet.begin_registered_payment(transfer.clone(), entry),
        (_, Some(key), _) => wallet.begin_payment(transfer.clone(), Deduplication::Key(key)),
        (.., path) => {
            let stored = path.as_ref().map(|path| read_transaction(path, &client, sender, &transfer)).transpose()?;
            wallet.begin_payment(transfer.clone(), Deduplication::Stored(stored.flatten()))
        }
    };
    if let Err(error @ Error::AmbiguousRetry(id)) = &payment {
        drop(lane_lock);
        if let Ok(status) = client.get_transaction(id).await {
            print_status(arguments.output, &status);
        }
        bail!(AmbiguousPayment(error.to_string()));
    }
    if let Err(error @ Error::ReplacedNetwork) = &payment
        && uses_journal
        && let Some(path) = wallet.find_predecessor_file(&transfer, arguments.retry)?
    {
        // A retry finds that file, and needs no entry of this run.
        *is_first_attempt = Some(false);
        bail!("{error}: {}", path.display());
    }
    let mut payment = payment?;
    if is_journal_retry
        && !payment.is_resumed()
        && let Some(path) = find_legacy_file(&arguments.key_file, &client, sender, &transfer)
    {
        bail!(AmbiguousPayment(format!(
            "no new payment was made: an earlier release has saved an identical one. Resume that with \
             --transaction-file {}, or move the file if its outcome is known",
            path.display()
        )));
    }
    payment.defer_acknowledgement();
    if arguments.no_wait {
        payment.skip_outcome();
    }

    let mut new_file = arguments.transaction_file.as_ref().filter(|_| !payment.is_resumed());
    let sent_transaction = Cell::new(None);
    let mut release_lane = || {
        if let Some((lock, transaction)) = lane_lock.take().zip(sent_transaction.take()) {
            lock.release(&transaction);
        }
    };
    let announce_transaction = |transaction: &Transaction| {
        if let Some(path) = new_file.take() {
            create_versioned_file(path, &TransactionFile::new(transaction)).map_err(io::Error::other)?;
        }
        // The nodes may lack an earlier payment of the idempotency key.
        *is_first_attempt = Some(!has_key);
        eprintln!("Sending transaction {}", transaction.id());
        sent_transaction.set(Some(transaction.clone()));
        Ok(())
    };
    let shutdown = listen_for_shutdown()?;
    let options = WaitOptions { timeout: options.timeout.saturating_sub(start_time.elapsed()), ..options };
    let result = tokio::select! {
        result = payment.settle(options, announce_transaction, |_| release_lane()) => Some(result),
        () = shutdown => None,
    };
    // `--no-wait` reports no progress.
    if matches!(result, Some(Ok(_))) {
        release_lane();
    }
    drop(lane_lock);
    if let Some(Err(error @ Error::AlreadyPaid(status))) = &result {
        report_outcome(arguments.output, Ok(vec![*status.clone()]))?;
        bail!(AmbiguousPayment(format!(
            "{error}\nRepeat the command with --retry to acknowledge that payment. After that, the command makes a new \
             payment."
        )));
    }
    if let Some(Err(
        error @ (Error::ReferenceReuse(_) | Error::ConcurrentCancellation(_) | Error::PermanentRefusal { .. }),
    )) = result
    {
        // No earlier transaction of this payment can settle after that row, cancellation or refusal.
        *is_first_attempt = Some(true);
        payment.acknowledge_outcome().map_err(|error| UnresolvedOutcome(error.into()))?;
        return Err(error.into());
    }
    if payment.is_resumed() {
        *is_first_attempt = Some(false);
        eprintln!("An earlier run has signed this payment. This run resumed it, and made no new payment.");
    }
    let report = match result {
        // A retry must find the payment if this run's caller has crashed, and so cannot read the outcome.
        Some(Ok(status)) if !print_status(arguments.output, &status) && uses_journal => {
            bail!(UnresolvedOutcome(anyhow!("cannot write the status of transaction {} to standard output", status.id)))
        }
        Some(Ok(status)) => check_outcome(Ok(vec![status])),
        Some(Err(Error::Settlement(error))) => report_outcome(arguments.output, Err(error)),
        Some(Err(error @ Error::UnresolvedPayment(_))) => Err(UnresolvedOutcome(error.into()).into()),
        Some(Err(error)) => Err(error.into()),
        None => Err(UnresolvedOutcome(anyhow!("a signal has interrupted the command")).into()),
    };
    // Any write above can block or end the process, and a retry must then still find the payment.
    payment.acknowledge_outcome().map_err(|error| UnresolvedOutcome(error.into()))?;
    report
}

/// Returns the file beside `key_file` in which the first release has saved an unresolved `transfer`.
fn find_legacy_file(key_file: &Path, client: &Client, sender: PublicKey, transfer: &Transfer) -> Option<PathBuf> {
    let directory = std::path::absolute(key_file).ok()?.with_file_name("");
    let entries = fs::read_dir(directory).ok()?.flatten();
    let candidates = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("transaction-"));
    candidates.map(|entry| entry.path()).find(|path| {
        let saved = read_transaction(path, client, sender, transfer).ok().flatten();
        saved.is_some_and(|saved| path.ends_with(format!("transaction-{:.16}.json", saved.id().digest.to_string())))
    })
}

/// Returns the transaction in `path`, or `None` if there is no such file.
fn read_transaction(
    path: &Path,
    client: &Client,
    sender: PublicKey,
    transfer: &Transfer,
) -> Result<Option<Transaction>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let transaction = read_versioned_file::<TransactionFile>(path)?.transaction.0;
    ensure!(
        transaction.body().sender == sender
            && get_sole_transfer(&transaction).is_some_and(|saved| is_same_payment(saved, transfer))
            // The wallet refuses a transaction of a predecessor with a more exact error.
            && (client.genesis().find_predecessor_hash().is_some()
                || verify_transactions(client.network_id(), std::slice::from_ref(&transaction))),
        "this run sent nothing: {} holds a different payment, transaction {}; to resume that one, repeat its \
         arguments, and give any other payment its own file",
        path.display(),
        transaction.id()
    );
    Ok(Some(transaction))
}
