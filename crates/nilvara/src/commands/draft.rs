//! `nilvara draft`.

use std::{
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nilvara_api::PaymentState;
use nilvara_backoffice::{FileDraft, RunOptions};
use nilvara_client::{Cancellation, CancellationError, Client, Draft, DraftError, VersionedFile, WaitOptions, Wallet};
use nilvara_config::parse_written_amount;
use nilvara_types::{
    Action, Decision, Instruction, Operation, PaymentId, PublicKey, SigningPolicy, Terms, TransactionId, Transfer,
};

use crate::{
    client_arguments::{
        HistoryArguments, NodeArguments, PaymentArguments, QueueArguments, WaitArguments, parse_validity,
    },
    commands::{cancel::report_cancellation, exchange::TermsArguments},
    draft_output::print_draft,
    file_draft_output::{is_file_draft, print_file_draft},
    files::{create_versioned_file, read_versioned_file, replace_file},
    key_source::KeySource,
    outcome::{UnresolvedOutcome, mark_unresolved, report_outcome},
    output::Output,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Prepare(Box<PrepareCommand>),
    /// Prints what a draft does and who has signed it. Needs no network.
    Show {
        /// The draft file.
        file: PathBuf,
        /// Also lists each payment of a payment file.
        #[arg(long)]
        rows: bool,
    },
    /// Fails if a draft's idempotency key was already settled or cancelled when it was prepared, or if its policy is not the
    /// account's. Run it with a node of your own.
    Check {
        /// The draft file.
        file: PathBuf,
        #[command(flatten)]
        search: SearchArguments,
        #[command(flatten)]
        history: HistoryArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Adds a signature to a draft file. A policy change or a draft with payment ids first gets `draft check`.
    Sign {
        /// The draft file.
        file: PathBuf,
        /// The file or PKCS#11 URI of a key in the account's signing policy.
        #[arg(long = "key", value_name = "KEY")]
        key_source: KeySource,
        /// Skips that check. Off because the draft's author could make settled ids pay again. Use it after `draft check` has
        /// shown the same digest or transaction on another machine. See journal/file-approval.md.
        #[arg(long)]
        offline: bool,
        #[command(flatten)]
        search: SearchArguments,
        #[command(flatten)]
        history: HistoryArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Sends a signed draft, and waits for its outcome. Repeating the command never settles it twice.
    #[command(
        after_help = "Exit codes: 0 final, 1 rejected or an invalid file, 3 outcome unknown (repeat the command). \
                      For a void, and the cancellation of a payment id, as for `cancel`."
    )]
    Submit {
        /// The draft file, or copies of it with different signatures.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        wait: WaitArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Writes the offer file of a signed `draft offer`. Needs no network.
    ExportOffer {
        /// The draft file, or copies of it with different signatures.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The offer file to create.
        #[arg(long = "output", value_name = "FILE")]
        output_file: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum PrepareCommand {
    /// Prepares a transfer.
    #[command(mut_arg("queue", |queue| queue.conflicts_with("expires_in")))]
    Transfer {
        /// The sender's address.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        /// The recipient's address.
        #[arg(long = "to", value_name = "ADDRESS")]
        recipient: PublicKey,
        /// In major units, such as 1250.00.
        #[arg(long, allow_negative_numbers = true)]
        amount: String,
        /// The currency, such as USD or USD:nv1...
        #[arg(long, value_name = "CODE")]
        asset: String,
        /// A payment reference of up to 140 bytes.
        #[arg(long, default_value = "")]
        reference: String,
        #[command(flatten)]
        expiry: ExpiryArguments,
        #[command(flatten)]
        queue: QueueArguments,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares the replacement of the keys that control an account.
    SetPolicy {
        /// The account's address, which does not change.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        /// The new public keys, up to 10. Comma-separated or repeated.
        #[arg(long = "signer", value_name = "KEY", required = true, value_delimiter = ',')]
        signers: Vec<PublicKey>,
        /// How many of them must sign.
        #[arg(long)]
        threshold: u8,
        #[command(flatten)]
        expiry: ExpiryArguments,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares the cancellation of a payment or a pending transaction.
    #[command(group(clap::ArgGroup::new("target").required(true).args(["id", "idempotency_key", "payment_id"])))]
    Cancel {
        /// The id of the transaction to cancel.
        id: Option<TransactionId>,
        #[command(flatten)]
        payment: PaymentArguments,
        /// The sender's address.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        #[command(flatten)]
        expiry: ExpiryArguments,
        /// The key file or PKCS#11 URI of any funded account, which pays for keeping the cancellation of a payment id valid
        /// beyond 256 heights.
        #[arg(long = "retention-payer", value_name = "KEY")]
        retention_payer: Option<KeySource>,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares the post or the void of a hold, or the consent to voiding a trade.
    Decide {
        /// The deciding account's address.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        /// The instruction's sender, which is the maker of a trade.
        #[arg(long, value_name = "ADDRESS")]
        sender: PublicKey,
        /// The instruction's id, as `instruction list` prints it.
        #[arg(long, value_name = "ID")]
        payment_id: PaymentId,
        /// The part of a hold that its recipient gets. 0 voids.
        #[arg(long, value_name = "AMOUNT")]
        posted_minor_units: u64,
        /// The hold's currency. Always state it in a post, because the sender can queue an ended hold's id in another currency.
        #[arg(long, value_name = "CODE")]
        asset: Option<String>,
        #[command(flatten)]
        expiry: ExpiryArguments,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares an offer of an exchange.
    Offer {
        /// The maker's address.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        #[command(flatten)]
        terms: TermsArguments,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares the taker's acceptance of an offer.
    Accept {
        /// The offer file.
        offer_file: PathBuf,
        #[command(flatten)]
        common: PrepareArguments,
    },
    /// Prepares the maker's withdrawal of an offer.
    Withdraw {
        /// The offer file.
        offer_file: PathBuf,
        /// Has no effect: the draft is valid as long as the offer.
        #[arg(long, hide = true)]
        expires_in: Option<String>,
        #[command(flatten)]
        common: PrepareArguments,
    },
}

#[derive(clap::Args)]
struct ExpiryArguments {
    /// How long the transaction can settle. After that a block can only reject it.
    #[arg(long, value_parser = parse_validity, default_value = "24h")]
    expires_in: Duration,
}

#[derive(clap::Args)]
struct KeyArguments {
    /// Names the payment. Drafts and calls with one key settle at most once in total.
    #[arg(long, value_name = "KEY", value_parser = PaymentId::from_idempotency_key)]
    idempotency_key: Option<PaymentId>,
    /// The key file or PKCS#11 URI of any funded account, which pays for keeping an offer or a draft with a key valid beyond 256 heights.
    #[arg(long = "retention-payer", value_name = "KEY")]
    retention_payer: Option<KeySource>,
}

impl KeyArguments {
    async fn prepare_payment(
        &self,
        client: &Client,
        account: PublicKey,
        action: Action,
        validity: Duration,
    ) -> Result<Draft> {
        let draft = client.prepare_payment(account, self.idempotency_key, action, Some(validity)).await?;
        self.retain_draft(client, draft, validity).await
    }

    async fn retain_draft(&self, client: &Client, draft: Draft, validity: Duration) -> Result<Draft> {
        match self.retention_payer.as_ref().map(KeySource::load_key).transpose()? {
            Some(key) => {
                Wallet::new(client.clone(), key).retain_draft(&draft, validity, WaitOptions::default()).await?
            }
            None if client.needs_retention(validity) => warn_of_missing_retention(client),
            None => {}
        }
        Ok(draft)
    }
}

pub fn warn_of_missing_retention(client: &Client) {
    eprintln!(
        "warning: without --retention-payer, this draft can settle only for 256 heights, about {}",
        humantime::format_duration(Duration::from_secs(client.genesis().parameters.block_interval_ms * 256 / 1_000))
    );
}

#[derive(clap::Args)]
struct PrepareArguments {
    /// The draft file to create.
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

impl PrepareCommand {
    fn get_common_arguments(&self) -> &PrepareArguments {
        let (Self::Transfer { common, .. }
        | Self::SetPolicy { common, .. }
        | Self::Cancel { common, .. }
        | Self::Decide { common, .. }
        | Self::Offer { common, .. }
        | Self::Accept { common, .. }
        | Self::Withdraw { common, .. }) = self;
        common
    }

    async fn prepare_draft(&self, client: &Client) -> Result<Draft> {
        let draft = match self {
            Self::Transfer { account, recipient, amount, asset, reference, expiry, queue, key, .. } => {
                let (asset, amount) = parse_written_amount(client.genesis(), asset, amount)?;
                let transfer = Transfer { recipient: *recipient, asset, amount, reference: reference.clone() };
                if let Some((not_before_ms, validity)) = queue.get_not_before_ms().zip(queue.queue) {
                    let action = Action::Queue(Instruction { not_before_ms, terms: Terms::Transfer(transfer) }.into());
                    return key.prepare_payment(client, *account, action, validity).await;
                }
                if key.idempotency_key.is_some() {
                    return key.prepare_payment(client, *account, Action::Transfer(transfer), expiry.expires_in).await;
                }
                client.prepare_draft(*account, vec![Operation::Transfer(transfer)], expiry.expires_in).await
            }
            Self::SetPolicy { account, signers, threshold, expiry, key, .. } => {
                let policy = SigningPolicy::new(*threshold, signers.clone())?;
                if key.idempotency_key.is_some() {
                    return key.prepare_payment(client, *account, Action::SetPolicy(policy), expiry.expires_in).await;
                }
                client.prepare_draft(*account, vec![Operation::SetPolicy(policy)], expiry.expires_in).await
            }
            Self::Cancel { id, payment, account, expiry, retention_payer, .. } => {
                let idempotency_key = match id {
                    Some(id) if !id.is_batch() => return Ok(client.prepare_cancellation(*account, id).await?),
                    Some(id) => Some(client.find_sole_payment(account, id).await?.0),
                    None => payment.get_id(),
                };
                let key = KeyArguments { idempotency_key, retention_payer: retention_payer.clone() };
                return key.prepare_payment(client, *account, Action::Cancel, expiry.expires_in).await;
            }
            &Self::Decide {
                account, sender, payment_id, posted_minor_units, ref asset, ref expiry, ref key, ..
            } => {
                let (decision, validity) =
                    (Decision { sender, payment_id, posted_amount: posted_minor_units }, expiry.expires_in);
                let asset = asset.as_ref().map(|code| client.genesis().parse_asset(code)).transpose()?;
                let draft = client.prepare_decision(account, key.idempotency_key, decision, asset, validity).await?;
                return key.retain_draft(client, draft, validity).await;
            }
            Self::Offer { account, terms, key, .. } => {
                let (request, schedule) = (terms.to_request(client.genesis())?, terms.to_schedule());
                let draft = client.prepare_terms(*account, key.idempotency_key, &request, schedule).await?;
                return key.retain_draft(client, draft, request.get_acceptance_period(schedule)).await;
            }
            Self::Accept { offer_file, .. } => client.prepare_acceptance(&read_versioned_file(offer_file)?).await,
            Self::Withdraw { offer_file, .. } => client.prepare_withdrawal(&read_versioned_file(offer_file)?).await,
        };
        Ok(draft?)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    match command {
        Command::Prepare(command) => {
            let PrepareArguments { output_file, history, nodes } = command.get_common_arguments();
            let draft = command.prepare_draft(&history.configure_client(nodes.connect_client().await?)).await?;
            create_versioned_file(output_file, &draft)?;
            print_draft(output, &draft)
        }
        Command::Show { file, rows } if is_file_draft(&file) => {
            print_file_draft(output, &read_versioned_file(&file)?, rows)
        }
        Command::Check { file, search, history, nodes } if is_file_draft(&file) => {
            let draft: FileDraft = read_versioned_file(&file)?;
            check_file_draft(&draft, &nodes.connect_client().await?, &search, &history).await?;
            print_file_draft(output, &draft, false)
        }
        Command::Sign { file, key_source, offline, search, history, nodes } if is_file_draft(&file) => {
            let mut draft: FileDraft = read_versioned_file(&file)?;
            if !offline {
                let client = nodes.connect_client().await.context("cannot check the draft; see --offline")?;
                check_file_draft(&draft, &client, &search, &history).await?;
            }
            draft.collect_signatures(&key_source.load_key()?).await?;
            replace_draft(&file, &draft)?;
            print_file_draft(output, &draft, false)
        }
        Command::Submit { files, .. } if is_file_draft(&files[0]) => {
            bail!("this is the draft of a payment file; send it with `nilvara pay FILE --draft {}`", files[0].display())
        }
        Command::Show { file, .. } => print_draft(output, &read_versioned_file(&file)?),
        Command::Check { file, history, nodes, .. } => {
            let draft: Draft = read_versioned_file(&file)?;
            history.configure_client(connect_to_network(&draft, &nodes).await?).check_draft(&draft).await?;
            print_draft(output, &draft)
        }
        Command::Sign { file, key_source, offline, history, nodes, .. } => {
            let mut draft: Draft = read_versioned_file(&file)?;
            draft.verify_signers()?;
            if draft.needs_check() && !offline {
                let client =
                    connect_to_network(&draft, &nodes).await.context("cannot check the draft; see --offline")?;
                history.configure_client(client).check_draft(&draft).await?;
            }
            draft.collect_signature(&key_source.load_key()?).await?;
            replace_draft(&file, &draft)?;
            print_draft(output, &draft)
        }
        Command::Submit { files, wait, nodes } => submit_draft(output, &merge_files(&files)?, &wait, &nodes).await,
        Command::ExportOffer { files, output_file } => {
            let draft = merge_files(&files)?;
            create_versioned_file(&output_file, &draft.to_offer()?)?;
            print_draft(output, &draft)
        }
    }
}

#[derive(clap::Args)]
struct SearchArguments {
    /// For a payment file's draft, accepts a row with a key although its recipient, asset and reference were paid under another
    /// id. Off because the draft's author could have a paid file approved again. See journal/row-identity.md.
    #[arg(long)]
    allow_repeated_references: bool,
}

async fn check_file_draft(
    draft: &FileDraft,
    client: &Client,
    search: &SearchArguments,
    history: &HistoryArguments,
) -> Result<()> {
    let (from_height, allows_repeated_references) = (history.from_height, search.allow_repeated_references);
    draft.check_ids(client, from_height).await?;
    draft
        .check_references(client, &RunOptions { from_height, allows_repeated_references, ..RunOptions::default() })
        .await?;
    let account = client.get_account(&draft.get_first_batch()?.sender).await?;
    ensure!(account.signing_policy == *draft.policy(), DraftError::OutdatedPolicy);
    Ok(())
}

fn replace_draft(path: &Path, draft: &impl VersionedFile) -> Result<()> {
    replace_file(path, |mut replacement| Ok(replacement.write_all(draft.to_json().as_bytes())?))
        .with_context(|| format!("cannot replace {}", path.display()))
}

fn merge_files(paths: &[PathBuf]) -> Result<Draft> {
    let mut draft: Draft = read_versioned_file(&paths[0])?;
    for path in &paths[1..] {
        draft.merge_signatures(read_versioned_file(path)?).with_context(|| path.display().to_string())?;
    }
    Ok(draft)
}

async fn connect_to_network(draft: &Draft, nodes: &NodeArguments) -> Result<Client> {
    let client = nodes.connect_client().await?;
    let (actual, expected) = (*client.network_id(), draft.genesis().compute_network_id());
    ensure!(actual == expected, "the node serves network {actual}, but the draft is for {expected}");
    Ok(client)
}

async fn submit_draft(output: Output, draft: &Draft, wait: &WaitArguments, nodes: &NodeArguments) -> Result<()> {
    let transaction = draft.to_transaction()?;
    let client = connect_to_network(draft, nodes).await.map_err(mark_unresolved)?;
    eprintln!("Sending transaction {}", transaction.id());
    let result = client.settle_transaction(&transaction, wait.to_options()).await;
    let action = transaction.as_batch().map(|batch| &batch.payments[0].action);
    if let (Some(Action::Decide(decision @ Decision { posted_amount: 0, .. })), Ok(outcome)) = (action, &result)
        && let Some(position) = outcome.position.filter(|_| outcome.status == PaymentState::Final)
    {
        match client.get_voided_state(decision, position.height).await.map_err(|error| mark_unresolved(error.into()))? {
            PaymentState::Final => bail!("the consent is final, but the trade has settled without the other party's"),
            PaymentState::Queued => {
                bail!(UnresolvedOutcome(anyhow!("the consent is final, but a trade also needs the other party's")))
            }
            _ => {}
        }
    }
    if action != Some(&Action::Cancel) {
        return report_outcome(output, result);
    }
    // Any other state is that of the cancellation itself, although it has its target's id.
    let cancellation = result.and_then(|outcome| match outcome.status {
        PaymentState::Final | PaymentState::Cancelled => Ok(Cancellation::from_outcome(outcome)),
        _ => Err(CancellationError::Rejected(outcome.describe_state()).into()),
    });
    report_cancellation(
        output,
        cancellation.context("the payment is not known to be cancelled; replace an expired or rejected draft"),
    )
}
