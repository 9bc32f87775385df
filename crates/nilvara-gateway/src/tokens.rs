//! Bearer tokens and their restrictions. None of them needs state, so each holds exactly on any number of gateways.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use nilvara_types::{Amount, Asset, Genesis, PaymentId, PublicKey};
use ring::digest::{SHA256, digest};

use crate::error::{ErrorCode, Result, create_malformed_error};

const MIN_PUBLIC_TOKEN_LENGTH: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scope {
    Pay,
    Cancel,
    Decide,
    Trade,
    Read,
    Metrics,
}

/// A field that is `None` restricts nothing.
#[derive(Debug, Default)]
pub struct Token {
    scopes: Option<Vec<Scope>>,
    max_amounts: Option<HashMap<Asset, Amount>>,
    recipients: Option<HashSet<PublicKey>>,
    key_prefix: Option<String>,
}

/// By SHA-256, so that the duration of a look-up reveals nothing about a token.
pub struct TokenTable(HashMap<[u8; 32], Arc<Token>>);

impl TokenTable {
    pub fn read(path: &Path, genesis: &Genesis, is_public: bool) -> anyhow::Result<Self> {
        let read_table = || Self::parse(&fs::read_to_string(path)?, genesis, is_public);
        read_table().with_context(|| format!("cannot use the token file {}", path.display()))
    }

    /// No error quotes a word that could be a token.
    fn parse(text: &str, genesis: &Genesis, is_public: bool) -> anyhow::Result<Self> {
        let mut tokens = HashMap::<_, Arc<Token>>::new();
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let mut words = line.split_whitespace();
            let Some(secret) = words.next().filter(|word| !word.starts_with('#')) else { continue };
            let add_token = || {
                let (hash, token) = (parse_secret(secret, is_public)?, Token::parse(words, genesis)?);
                ensure!(tokens.insert(hash, token.into()).is_none(), "an earlier line has the same token");
                Ok(())
            };
            add_token().with_context(|| format!("line {line_number}"))?;
        }
        ensure!(!tokens.is_empty(), "it has no token");
        let prefixes = Vec::from_iter(BTreeSet::from_iter(tokens.values().flat_map(|token| &token.key_prefix)));
        if let Some(pair) = prefixes.windows(2).find(|pair| pair[1].starts_with(pair[0])) {
            bail!("key_prefix {} also permits the keys of key_prefix {}", pair[0], pair[1]);
        }
        Ok(Self(tokens))
    }

    pub fn find_token(&self, secret: &str) -> Option<Arc<Token>> {
        self.0.get(&hash_secret(secret)).cloned()
    }
}

fn hash_secret(secret: &str) -> [u8; 32] {
    digest(&SHA256, secret.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn parse_secret(secret: &str, is_public: bool) -> anyhow::Result<[u8; 32]> {
    if let Some(hash) = secret.strip_prefix("sha256:") {
        return hex::decode_to_array(hash).context("expected 64 hexadecimal digits after sha256:");
    }
    // A restriction on a line of its own would otherwise become a token that allows everything.
    let is_bearer_syntax = |byte: u8| byte.is_ascii_graphic() && byte != b'=';
    ensure!(
        secret.trim_end_matches('=').bytes().all(is_bearer_syntax),
        "the line must start with a token: printable ASCII, with = only at its end"
    );
    ensure!(
        !is_public || secret.len() >= MIN_PUBLIC_TOKEN_LENGTH,
        "the token has {} characters, expected at least {MIN_PUBLIC_TOKEN_LENGTH} if --listen is not a loopback address",
        secret.len()
    );
    Ok(hash_secret(secret))
}

impl Token {
    fn parse<'a>(restrictions: impl Iterator<Item = &'a str>, genesis: &Genesis) -> anyhow::Result<Self> {
        let parse_scope = |name| Scope::from_str(name, false).ok().with_context(|| format!("unknown scope {name:?}"));
        let parse_limit = |limit: &str| {
            let (name, amount) = limit.rsplit_once(':').context("expected max_amount=ASSET:MINOR_UNITS")?;
            anyhow::Ok((genesis.parse_asset(name)?, amount.parse().context("max_amount must be in minor units")?))
        };
        let mut token = Self::default();
        for restriction in restrictions {
            let (name, value) = restriction.split_once('=').unwrap_or_default();
            let items = value.split(',');
            let is_repeated = match name {
                _ if value.is_empty() => bail!("expected NAME=VALUE after the token"),
                "scopes" => token.scopes.replace(items.map(parse_scope).collect::<anyhow::Result<_>>()?).is_some(),
                "max_amount" => {
                    let limits: HashMap<_, _> = items.clone().map(parse_limit).collect::<anyhow::Result<_>>()?;
                    ensure!(limits.len() == items.count(), "max_amount names an asset twice");
                    token.max_amounts.replace(limits).is_some()
                }
                "recipients" => {
                    token.recipients.replace(items.map(str::parse).collect::<std::result::Result<_, _>>()?).is_some()
                }
                "key_prefix" => token.key_prefix.replace(value.into()).is_some(),
                _ => bail!("unknown restriction, expected scopes, max_amount, recipients or key_prefix"),
            };
            ensure!(!is_repeated, "{name} occurs twice");
        }
        Ok(token)
    }

    /// Fails unless the token has one of `scopes`.
    pub fn check_scope(&self, scopes: &[Scope]) -> Result<()> {
        if self.scopes.as_ref().is_some_and(|granted| !scopes.iter().any(|scope| granted.contains(scope))) {
            let message = format!("the token lacks the scope {:?}", scopes[0]).to_lowercase();
            return Err(ErrorCode::Forbidden.with_message(message));
        }
        Ok(())
    }

    /// The prefix is required and never added, because a change of the token would otherwise change the id and pay again.
    pub fn derive_payment_id(&self, idempotency_key: &str) -> Result<PaymentId> {
        let id = PaymentId::from_idempotency_key(idempotency_key).map_err(create_malformed_error)?;
        match self.key_prefix.as_ref().filter(|prefix| !idempotency_key.starts_with(*prefix)) {
            Some(prefix) => {
                Err(ErrorCode::Forbidden.with_message(format!("the token's idempotency keys must start with {prefix}")))
            }
            None => Ok(id),
        }
    }

    /// A decision names a payment only by its id, which shows neither its key nor its terms.
    pub fn check_own_decision(&self) -> Result<()> {
        if self.key_prefix.is_some() || self.max_amounts.is_some() || self.recipients.is_some() {
            let message = "a token with key_prefix, max_amount or recipients cannot decide the account's own payments";
            return Err(ErrorCode::Forbidden.with_message(message));
        }
        Ok(())
    }

    pub fn check_debit(&self, recipient: &PublicKey, asset: &Asset, amount: Amount) -> Result<()> {
        let limit = self.max_amounts.as_ref().map_or(Amount::MAX, |limits| limits.get(asset).copied().unwrap_or(0));
        let message = if amount > limit {
            format!("amount is {amount}, above the token's max_amount of {limit} for this asset")
        } else if self.recipients.as_ref().is_some_and(|recipients| !recipients.contains(recipient)) {
            format!("{recipient} is not among the token's recipients")
        } else {
            return Ok(());
        };
        Err(ErrorCode::Forbidden.with_message(message))
    }
}
