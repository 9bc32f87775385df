//! Rust SDK: signs locally, settles through any of several nodes, and verifies receipts offline.
//!
//! ```no_run
//! use nilvara_client::{Client, WaitOptions, Wallet, api::PaymentState, types::{PublicKey, SecretKey}};
//!
//! # async fn pay_invoice(key: SecretKey, recipient: PublicKey) -> Result<(), nilvara_client::Error> {
//! let client = Client::connect(["http://127.0.0.1:7420"]).await?;
//! let wallet = Wallet::new(client.clone(), key);
//! let transfer = client.create_transfer(recipient, "USD", "1250.00", "invoice 7")?;
//! let outcome = wallet.send_transfer_once(transfer, "order-7", WaitOptions::default()).await?;
//! assert_eq!(outcome.status, PaymentState::Final);
//! # Ok(())
//! # }
//! ```

mod account_key;
mod cancellation;
mod client;
mod clock;
mod currency;
mod decision;
mod draft;
mod endpoint;
mod error;
mod exchange;
mod failover;
mod follower;
mod freshness;
mod history;
mod instruction;
mod lane;
mod last_final_block;
mod long_lived;
mod lookup;
mod node_client;
mod observations;
mod paid_rows;
mod payment_group;
mod payment_outcome;
mod payment_queue;
mod pending;
mod plain_offer;
mod receipt;
mod rollback_check;
mod settlement;
mod signer;
mod state_file;
mod stored_transaction;
mod stored_transfer;
mod tls;
mod versioned_file;
mod wallet;

pub use account_key::*;
pub use cancellation::*;
pub use client::*;
pub use clock::get_clock_ms;
pub use currency::*;
pub use decision::*;
pub use draft::*;
pub use endpoint::*;
pub use error::*;
pub use exchange::*;
pub use failover::compute_hedge_delay;
pub use follower::*;
pub use freshness::HeightAnswer;
pub use instruction::*;
pub use lane::MAX_GAP_LENGTH;
pub use last_final_block::*;
pub use nilvara_api as api;
pub use nilvara_types as types;
pub use node_client::*;
pub use paid_rows::{compute_lock_name, compute_row_id, list_retired_lanes};
pub use payment_outcome::*;
pub use payment_queue::*;
pub use plain_offer::*;
pub use receipt::*;
pub use settlement::*;
pub use state_file::get_default_state_directory;
pub use stored_transaction::*;
pub use stored_transfer::*;
pub use versioned_file::*;
pub use wallet::*;
