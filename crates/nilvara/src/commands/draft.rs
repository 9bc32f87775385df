//! `nilvara draft`.

use std::{io::Write, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use nilvara_api::Status;
use nilvara_client::{Client, Draft, VersionedFile};
use nilvara_config::{parse_written_amount, read_key_file};
use nilvara_types::{Operation, PublicKey, SigningPolicy, TransactionId, Transfer};

use crate::{
    client_arguments::{NodeArguments, WaitArguments, parse_validity},
    commands::cancel::PredecessorArguments,
    commands::exchange::TermsArguments,
    draft_output::print_draft,
    files::{create_versioned_file, read_versioned_file, replace_file},
    outcome::{mark_unresolved, print_status},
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
    Prepare(PrepareCommand),
    /// Prints what a draft does and who has signed it. Needs no network.
    Show {
        /// The draft file.
        file: PathBuf,
    },
    /// Adds a signature to a draft file. Needs no network.
    Sign {
        /// The draft file.
        file: PathBuf,
        /// A key of the account's signing policy.
        #[arg(long = "key", value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Sends a signed draft, and waits for its outcome. Repeating the command never settles it twice.
    #[command(
        after_help = "Exit codes: 0 final, 1 rejected or an invalid file, 3 outcome unknown (repeat the command)."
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
        common: PrepareArguments,
    },
    /// Prepares the cancellation of a pending transaction.
    Cancel {
        /// The id of the transaction to cancel.
        id: TransactionId,
        /// The sender's address.
        #[arg(long, value_name = "ADDRESS")]
        account: PublicKey,
        #[command(flatten)]
        predecessor: PredecessorArguments,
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
        #[command(flatten)]
        expiry: ExpiryArguments,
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
struct PrepareArguments {
    /// The draft file to create.
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    nodes: NodeArguments,
}

impl PrepareCommand {
    fn get_common_arguments(&self) -> &PrepareArguments {
        let (Self::Transfer { common, .. }
        | Self::SetPolicy { common, .. }
        | Self::Cancel { common, .. }
        | Self::Offer { common, .. }
        | Self::Accept { common, .. }
        | Self::Withdraw { common, .. }) = self;
        common
    }

    async fn prepare_draft(&self, client: &Client) -> Result<Draft> {
        let draft = match self {
            Self::Transfer { account, recipient, amount, asset, reference, expiry, .. } => {
                let (asset, amount) = parse_written_amount(client.genesis(), asset, amount)?;
                let transfer = Transfer { recipient: *recipient, asset, amount, reference: reference.clone() };
                client.prepare_draft(*account, vec![Operation::Transfer(transfer)], expiry.expires_in).await
            }
            Self::SetPolicy { account, signers, threshold, expiry, .. } => {
                let operation = Operation::SetPolicy(SigningPolicy::new(*threshold, signers.clone())?);
                client.prepare_draft(*account, vec![operation], expiry.expires_in).await
            }
            Self::Cancel { id, account, predecessor, .. } => {
                predecessor.configure_client(client.clone()).prepare_cancellation(*account, id).await
            }
            Self::Offer { account, terms, .. } => {
                client.prepare_offer(*account, terms.to_request(client.genesis())?).await
            }
            Self::Accept { offer_file, .. } => client.prepare_acceptance(&read_versioned_file(offer_file)?).await,
            Self::Withdraw { offer_file, expiry, .. } => {
                client.prepare_withdrawal(&read_versioned_file(offer_file)?, expiry.expires_in).await
            }
        };
        Ok(draft?)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    match command {
        Command::Prepare(command) => {
            let PrepareArguments { output_file, nodes } = command.get_common_arguments();
            let draft = command.prepare_draft(&nodes.connect_client().await?).await?;
            create_versioned_file(output_file, &draft)?;
            print_draft(output, &draft)
        }
        Command::Show { file } => print_draft(output, &read_versioned_file(&file)?),
        Command::Sign { file, key_file } => {
            let mut draft: Draft = read_versioned_file(&file)?;
            draft.add_signature(&read_key_file(&key_file)?)?;
            replace_file(&file, |mut replacement| Ok(replacement.write_all(draft.to_json().as_bytes())?))
                .with_context(|| format!("cannot replace {}", file.display()))?;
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

fn merge_files(paths: &[PathBuf]) -> Result<Draft> {
    let mut draft: Draft = read_versioned_file(&paths[0])?;
    for path in &paths[1..] {
        draft.merge_signatures(read_versioned_file(path)?).with_context(|| path.display().to_string())?;
    }
    Ok(draft)
}

async fn submit_draft(output: Output, draft: &Draft, wait: &WaitArguments, nodes: &NodeArguments) -> Result<()> {
    let transaction = draft.to_transaction()?;
    let settle_transaction = async {
        let client = nodes.connect_client().await?;
        let (actual, expected) = (*client.network_id(), draft.genesis().compute_network_id());
        ensure!(actual == expected, "the node serves network {actual}, but the draft is for {expected}");
        eprintln!("Sending transaction {}", transaction.id());
        let status =
            client.settle_transactions(std::slice::from_ref(&transaction), wait.to_options(), |_| {}).await?.remove(0);
        Ok((client.find_paying_row(&transaction, &status).await?, status))
    };
    // Anyone with a copy of the draft may have submitted it too.
    let (row_id, status) = settle_transaction.await.map_err(mark_unresolved)?;
    print_status(output, &status);
    if let Some(id) = row_id {
        return Err(mark_unresolved(nilvara_client::Error::ReferenceReuse(id).into()));
    }
    ensure!(status.status == Status::Final, "the draft's transaction is {}", status.describe_state());
    Ok(())
}
