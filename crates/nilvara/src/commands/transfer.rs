//! `nilvara transfer`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use nilvara_client::{
    AccountKey, Client, Error, PaymentOptions, PaymentOutcome, StoredTransfer, TransactionFile, Wallet, add_duration,
    get_clock_ms, get_default_state_directory, get_sole_transfer, has_abandoned_transfer, is_same_payment,
};
use nilvara_config::parse_written_amount;
use nilvara_types::{Action, Instruction, ParseError, Payment, PaymentId, PublicKey, Terms, Transaction, Transfer};
use tokio::time::{Instant, timeout};

use crate::{
    client_arguments::{
        HistoryArguments, MIN_CONNECTION_TIMEOUT, NodeArguments, QueueArguments, WaitArguments, parse_time_ms,
        parse_validity,
    },
    files::{create_versioned_file, read_versioned_file},
    key_source::KeySource,
    lane_lock::LaneLock,
    outcome::{
        AmbiguousPayment, Rejection, UnresolvedOutcome, check_payment, classify_repetition_error, print_error_status,
        print_outcome,
    },
    output::Output,
    shutdown::listen_for_shutdown,
};

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes: 0 final, 1 not paid, 3 outcome unknown, 4 this run has paid nothing, but an identical \
    one may have. After exit code 3 or a crash, repeat the command with --retry on this machine. Only --idempotency-key \
    also holds across machines."
)]
#[command(group(clap::ArgGroup::new("plain").multiple(true).conflicts_with_all(["idempotency_key", "deadline", "fee_payer", "queue", "hold"])))]
pub struct Arguments {
    /// The sender's key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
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
    #[arg(long, value_name = "KEY", value_parser = PaymentId::from_idempotency_key)]
    idempotency_key: Option<PaymentId>,
    /// Resumes a run without a key that has ended without an outcome. Never makes a new payment.
    #[arg(long)]
    retry: bool,
    /// The key file or PKCS#11 URI of another account, which pays the fee.
    #[arg(long = "fee-payer", value_name = "KEY")]
    fee_payer: Option<KeySource>,
    /// The time after which the payment cannot settle, such as 2027-03-01T16:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms, conflicts_with_all = ["expires_in", "queue"])]
    deadline: Option<u64>,
    /// Sets the deadline this long from now. Default: none, or 1h for a plain transaction.
    #[arg(long, value_parser = parse_validity, conflicts_with = "queue")]
    expires_in: Option<Duration>,
    #[command(flatten)]
    queue: QueueArguments,
    /// Only locks the amount for this long, and exits with 0 once it is locked. See `instruction post` and `instruction void`.
    #[arg(long, value_name = "DURATION", value_parser = parse_validity, conflicts_with_all = ["queue", "deadline", "expires_in"])]
    hold: Option<Duration>,
    /// Sends a plain transaction in this lane, from 0 to 31743. Those of one lane settle in order. Only one machine at a time
    /// may use a lane.
    #[arg(long, group = "plain")]
    lane: Option<u16>,
    /// Sends a plain transaction, and saves it here first. If the file exists, resends that transaction instead, so repeating
    /// the command never pays twice.
    #[arg(long, value_name = "FILE", group = "plain")]
    transaction_file: Option<PathBuf>,
    /// Exits with 0 once a node has accepted the payment, before it is final.
    #[arg(long, conflicts_with = "max_risk")]
    no_wait: bool,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let start_time = Instant::now();
    let key = arguments.key_source.load_key().map_err(|error| arguments.classify_early_error(error, None))?;
    let sender = key.address();
    let preparation =
        timeout(arguments.wait.to_options().timeout.max(MIN_CONNECTION_TIMEOUT), Run::prepare(&arguments, key));
    let result = match preparation.await.unwrap_or_else(|_| Err(Error::Timeout.into())) {
        Ok(run) => run.settle_transfer(&arguments, start_time).await,
        Err(error) => Err(arguments.classify_early_error(error, Some(sender))),
    };
    if result.as_ref().is_err_and(anyhow::Error::is::<UnresolvedOutcome>) {
        let is_stored = arguments.idempotency_key.is_none() && arguments.transaction_file.is_none();
        eprintln!("To resume, repeat this command{}.", if is_stored { " with --retry" } else { "" });
    }
    result
}

impl Arguments {
    /// Selects the exit code for a run that has sent nothing. An earlier run may have.
    fn classify_early_error(&self, error: anyhow::Error, sender: Option<PublicKey>) -> anyhow::Error {
        let may_be_repetition = match (error.downcast_ref(), &self.transaction_file) {
            (
                Some(Error::AbandonedPayment { .. } | Error::AbandonedOnOtherNetwork { .. } | Error::NothingToRetry),
                _,
            ) => {
                return AmbiguousPayment(error.to_string()).into();
            }
            (_, Some(path)) => path.try_exists().unwrap_or(true),
            (Some(Error::Format(_) | Error::InvalidAddress(_) | Error::ReservedLane(_)), _) => false,
            _ if error.is::<ParseError>() => false,
            _ => {
                let has_abandoned_run =
                    || sender.is_some_and(|sender| has_abandoned_transfer(&get_default_state_directory(), &sender));
                self.idempotency_key.is_some() || self.retry || has_abandoned_run()
            }
        };
        if may_be_repetition { classify_repetition_error(error) } else { error }
    }

    fn compute_deadline_ms(&self) -> Option<u64> {
        let start_ms = get_clock_ms().max(self.queue.get_not_before_ms().unwrap_or(0));
        self.deadline.or(self.get_validity().map(|validity| add_duration(start_ms, validity)))
    }

    fn get_validity(&self) -> Option<Duration> {
        self.expires_in.or(self.queue.queue).or(self.hold)
    }

    fn create_action(&self, transfer: Transfer) -> Action {
        let (not_before_ms, terms) = match (self.queue.get_not_before_ms(), self.hold) {
            (Some(not_before_ms), _) => (not_before_ms, Terms::Transfer(transfer)),
            (_, Some(_)) => (0, Terms::Hold(transfer)),
            _ => return Action::Transfer(transfer),
        };
        Action::Queue(Instruction { not_before_ms, terms }.into())
    }
}

/// How a repetition recognizes the transfer.
enum Identity {
    Key(PaymentId, Action),
    File { transaction: Transaction, is_resumed: bool },
    Stored(StoredTransfer),
}

struct Run {
    wallet: Wallet,
    identity: Identity,
    lane_lock: Option<LaneLock>,
}

impl Run {
    /// Sends nothing.
    async fn prepare(arguments: &Arguments, key: AccountKey) -> Result<Self> {
        let client = arguments.history.configure_client(arguments.nodes.connect_client().await?);
        let (asset, amount) = parse_written_amount(client.genesis(), &arguments.asset, &arguments.amount)?;
        let transfer =
            Transfer { recipient: arguments.recipient, asset, amount, reference: arguments.reference.clone() };
        let (mut wallet, lane_lock) = match arguments.lane.or(arguments.transaction_file.as_ref().map(|_| 0)) {
            Some(lane) => {
                let lock = LaneLock::acquire(&client, &arguments.key_source, key.address(), lane).await?;
                (Wallet::open(client.clone(), key, lane).await?, Some(lock))
            }
            None => (Wallet::new(client.clone(), key), None),
        };
        if let Some(validity) = arguments.expires_in {
            wallet = wallet.with_validity(validity);
        }
        if let Some(source) = &arguments.fee_payer {
            wallet = wallet.with_fee_payer(source.load_key()?);
        }
        let action = arguments.create_action(transfer.clone());
        let identity = match (arguments.idempotency_key, &arguments.transaction_file) {
            (Some(id), _) => Identity::Key(id, action),
            (_, Some(path)) if path.try_exists()? => Identity::File {
                transaction: read_transaction(path, &client, wallet.address(), &transfer)?,
                is_resumed: true,
            },
            (_, Some(path)) => {
                let transaction = wallet.sign_transfers(&[transfer], 1).await?.remove(0);
                create_versioned_file(path, &TransactionFile::new(&transaction))?;
                Identity::File { transaction, is_resumed: false }
            }
            _ if arguments.retry => Identity::Stored(wallet.resume_transfer(action)?),
            _ if lane_lock.is_some() => Identity::Stored(wallet.store_plain_transfer(transfer).await?),
            _ => Identity::Stored(wallet.store_transfer(action).await?),
        };
        Ok(Self { wallet, identity, lane_lock })
    }

    async fn settle_transfer(mut self, arguments: &Arguments, start_time: Instant) -> Result<()> {
        let wait = arguments.wait.to_options().subtract_elapsed(start_time);
        let waits_for_resolution = !arguments.no_wait && arguments.hold.is_none();
        let options = PaymentOptions {
            skips_outcome: arguments.no_wait,
            waits_for_resolution,
            validity: arguments.get_validity(),
            ..wait.into()
        };
        let shutdown = listen_for_shutdown().map_err(|error| UnresolvedOutcome(error.into()))?;
        let result = tokio::select! {
            result = self.send_transfer(arguments.compute_deadline_ms(), options) => result,
            () = shutdown => bail!(UnresolvedOutcome(anyhow!("a signal has interrupted the command"))),
        };
        drop(self.lane_lock);
        let report = match result {
            // A retry must find the payment if this run's caller has crashed, and so cannot read the outcome.
            Ok(outcome)
                if !print_outcome(arguments.output, &outcome) && matches!(self.identity, Identity::Stored(_)) =>
            {
                bail!(UnresolvedOutcome(anyhow!(
                    "cannot write the status of transaction {} to standard output",
                    outcome.id
                )))
            }
            Ok(outcome) => {
                if outcome.is_repeated {
                    eprintln!("An earlier run has sent this payment. This run made no new payment.");
                }
                check_payment(&outcome)
            }
            Err(error) => {
                print_error_status(arguments.output, &error);
                let is_unresolved = match &self.identity {
                    Identity::Key(..) => error.is_unresolved(true),
                    Identity::File { is_resumed, .. } => error.is_unresolved(*is_resumed),
                    Identity::Stored(stored) => stored.is_unresolved(&error),
                };
                if is_unresolved {
                    return Err(classify_repetition_error(error.into()));
                }
                Err(Rejection(error.to_string()).into())
            }
        };
        if let Identity::Stored(stored) = self.identity {
            stored.remove_file().map_err(|error| UnresolvedOutcome(error.into()))?;
        }
        report
    }

    async fn send_transfer(
        &mut self,
        deadline_ms: Option<u64>,
        options: PaymentOptions,
    ) -> Result<PaymentOutcome, Error> {
        let Self { wallet, identity, lane_lock } = self;
        let mut release_lane = |transaction: Option<&Transaction>| {
            if let Some((lock, transaction)) = lane_lock.take().zip(transaction) {
                lock.release(transaction.id());
            }
        };
        match identity {
            Identity::Key(id, action) => {
                eprintln!("Sending payment {id}");
                let payment = Payment::new(*id, deadline_ms, action.clone());
                Ok(wallet.send_payment(payment, PaymentOptions { refuses_paid_rows: true, ..options }).await?)
            }
            Identity::File { transaction, .. } => {
                eprintln!("Sending transaction {}", transaction.id());
                wallet.settle_stored_transaction(transaction, options, || release_lane(Some(transaction))).await
            }
            Identity::Stored(stored) => {
                eprintln!("Sending {}", stored.describe_identity());
                wallet.settle_transfer(stored, deadline_ms, options, || release_lane(stored.get_transaction())).await
            }
        }
    }
}

fn read_transaction(path: &Path, client: &Client, sender: PublicKey, transfer: &Transfer) -> Result<Transaction> {
    let transaction = read_versioned_file::<TransactionFile>(path)?.transaction.0;
    ensure!(
        *transaction.sender() == sender
            && get_sole_transfer(&transaction).is_some_and(|saved| is_same_payment(saved, transfer))
            && client.is_signed_for_network(&transaction),
        "this run sent nothing: {} holds a different payment or one of another network, transaction {}; to resume that one, \
         repeat its arguments, and give any other payment its own file",
        path.display(),
        transaction.id()
    );
    Ok(transaction)
}
