//! Rust SDK: signs locally, settles through any of several nodes, and verifies receipts offline.
//!
//! ```no_run
//! use nilvara_client::{Client, WaitOptions, Wallet, api::Status, types::{PublicKey, SecretKey}};
//!
//! # async fn pay_invoice(key: SecretKey, recipient: PublicKey) -> Result<(), nilvara_client::Error> {
//! let client = Client::connect(["http://127.0.0.1:7420"]).await?;
//! let wallet = Wallet::open(client.clone(), key, 0).await?;
//! let transfer = client.create_transfer(recipient, "USD", "1250.00", "invoice 7")?;
//! let outcome = wallet.send_transfer(transfer, WaitOptions::default()).await?;
//! assert_eq!(outcome.status, Status::Final);
//! # Ok(())
//! # }
//! ```

mod cancellation;
mod client;
mod currency;
mod draft;
mod endpoint;
mod error;
mod exchange;
mod failover;
mod follower;
mod history;
mod journal_markers;
mod lane_index;
mod last_final_block;
mod lookup;
mod node_client;
mod payment;
mod payment_group;
mod payment_journal;
mod payment_key;
mod payment_outcome;
mod payment_queue;
mod receipt;
mod returned_payments;
mod rival_payments;
mod settlement;
mod shared_lane;
mod signer;
mod tls;
mod versioned_file;
mod wallet;

pub use cancellation::*;
pub use client::*;
pub use currency::*;
pub use draft::*;
pub use endpoint::*;
pub use error::*;
pub use exchange::*;
pub use follower::*;
pub use last_final_block::*;
pub use nilvara_api as api;
pub use nilvara_types as types;
pub use node_client::*;
pub use payment::*;
pub use payment_group::get_clock_ms;
pub use payment_journal::*;
pub use payment_key::*;
pub use payment_outcome::*;
pub use payment_queue::*;
pub use receipt::*;
pub use settlement::*;
pub use versioned_file::*;
pub use wallet::*;
