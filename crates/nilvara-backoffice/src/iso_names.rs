//! Translates between the accounts and currency codes of ISO 20022 and the ledger's addresses and assets.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use nilvara_config::{TableFormat, TableRow};
use nilvara_iso20022::AccountId;
use nilvara_types::{Asset, Genesis, PublicKey};

#[derive(Clone, Debug, Default)]
pub struct IsoNames {
    /// By the result of [`parse_account_id`].
    addresses: HashMap<AccountId, PublicKey>,
    /// The first one that is listed for each address.
    account_ids: HashMap<PublicKey, AccountId>,
    assets: BTreeMap<String, Asset>,
}

impl IsoNames {
    /// `accounts_file` has the columns `account` and `address`. Each of `currencies` is `CODE=ASSET`.
    pub fn read(accounts_file: Option<&Path>, currencies: &[String], genesis: &Genesis) -> Result<Self> {
        let mut names = Self::default();
        if let Some(path) = accounts_file {
            let (required_columns, aliases) = (&["account", "address"], &[("account", "iban")]);
            let format = TableFormat { required_columns, aliases, ..TableFormat::default() };
            format.read_file(path, |row| names.add_account(row))?;
        }
        for text in currencies {
            let (code, asset) = text.split_once('=').filter(|(code, _)| is_currency_code(code)).with_context(|| {
                format!(
                    "--currency is {text:?}, expected three capital letters and an asset, as in USD=USD:ISSUER_ADDRESS"
                )
            })?;
            let asset = genesis.parse_asset(asset).context("invalid --currency")?;
            ensure!(
                !names.assets.values().any(|other| *other == asset)
                    && names.assets.insert(code.into(), asset).is_none(),
                "--currency {text} repeats a code or an asset"
            );
        }
        Ok(names)
    }

    fn add_account(&mut self, row: &TableRow) -> Result<(), String> {
        let (id, address) = (parse_account_id(row.get_text("account")), row.parse_address("address")?);
        if row.get_text("account").is_empty() {
            return Err("account is empty".into());
        }
        if *self.addresses.entry(id.clone()).or_insert(address) != address {
            return Err(format!("an earlier row has another address for account {id}"));
        }
        self.account_ids.entry(address).or_insert(id);
        Ok(())
    }

    pub(crate) fn find_address(&self, id: &AccountId) -> Option<PublicKey> {
        self.addresses.get(&parse_account_id(&id.to_string())).copied()
    }

    pub(crate) fn find_account_id(&self, address: &PublicKey) -> Option<&AccountId> {
        self.account_ids.get(address)
    }

    /// Anyone can issue a currency with any code, so only an explicit entry names an issued one.
    pub(crate) fn find_asset(&self, genesis: &Genesis, code: &str) -> Option<Asset> {
        self.assets.get(code).cloned().or_else(|| genesis.find_asset(code).map(Asset::from))
    }

    /// Returns the code for which [`Self::find_asset`] returns `asset`.
    pub(crate) fn find_currency_code(&self, genesis: &Genesis, asset: &Asset) -> Option<String> {
        let listed_code = self.assets.iter().find(|(_, other)| *other == asset).map(|(code, _)| code.clone());
        let code = || genesis.get_currency(asset).code.to_ascii_uppercase();
        listed_code.or_else(|| Some(code()).filter(|code| is_currency_code(code) && !self.assets.contains_key(code)))
    }
}

fn is_currency_code(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// An IBAN may have spaces and any letter case. Other text is `ID` or `AGENT/ID`.
fn parse_account_id(text: &str) -> AccountId {
    let iban = text.replace(char::is_whitespace, "").to_ascii_uppercase();
    let has_iban_form = matches!(iban.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', rest @ ..]
        if (11..=30).contains(&rest.len()) && rest.iter().all(u8::is_ascii_alphanumeric));
    match text.split_once('/') {
        _ if has_iban_form => AccountId::Iban(iban),
        Some((agent, id)) if !id.is_empty() => AccountId::Other { agent: Some(agent.into()), id: id.into() },
        _ => AccountId::Other { agent: None, id: text.into() },
    }
}
