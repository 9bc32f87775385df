//! The currency of a payment: one that the genesis defines, or one that an account issues.

use std::{borrow::Cow, fmt, io, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Amount, AssetId, Currency, Genesis, NATIVE_ASSET, ParseError, PublicKey, decoding::convert_error};

/// The same for every issued currency, so that its name alone determines what an amount means.
pub const ISSUED_DECIMALS: u8 = 6;
const MAX_CODE_BYTES: usize = 12;
/// Precedes an encoded [`IssuedCurrency`]. No genesis defines an asset with this index.
pub const ISSUED_ASSET_TAG: AssetId = AssetId::MAX;

/// A currency under the name of its issuer. Its text form is `CODE:ADDRESS`.
///
/// A payment from the issuer creates units, and a payment to the issuer destroys them.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, SerializeDisplay, DeserializeFromStr,
)]
pub struct IssuedCurrency {
    /// Padded with zeros.
    code: [u8; MAX_CODE_BYTES],
    issuer: PublicKey,
}

impl IssuedCurrency {
    /// `code` may have any letter case.
    pub fn new(code: &str, issuer: PublicKey) -> Result<Self, ParseError> {
        let is_valid = code.len() <= MAX_CODE_BYTES
            && code.starts_with(|character: char| character.is_ascii_alphabetic())
            && code.bytes().all(|byte| byte.is_ascii_alphanumeric());
        if !is_valid {
            let expected = format!("1 to {MAX_CODE_BYTES} ASCII letters or digits, starting with a letter");
            return Err(ParseError::new("currency code", format!("{code:?}, expected {expected}")));
        }
        let code = std::array::from_fn(|index| code.as_bytes().get(index).map_or(0, u8::to_ascii_uppercase));
        Ok(Self { code, issuer })
    }

    pub fn code(&self) -> &str {
        str::from_utf8(&self.code).expect("a code is ASCII").trim_end_matches('\0')
    }

    pub fn issuer(&self) -> &PublicKey {
        &self.issuer
    }

    /// Returns the definition whose `code` is the full name.
    pub fn to_currency(&self) -> Currency {
        Currency { code: self.to_string(), decimals: ISSUED_DECIMALS }
    }
}

impl fmt::Display for IssuedCurrency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.code(), self.issuer)
    }
}

impl FromStr for IssuedCurrency {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let create_error = || ParseError::new("issued currency", format!("{text:?}, expected CODE:ISSUER_ADDRESS"));
        let (code, issuer) = text.split_once(':').ok_or_else(create_error)?;
        Self::new(code, issuer.parse()?)
    }
}

impl BorshDeserialize for IssuedCurrency {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (code, issuer): ([u8; MAX_CODE_BYTES], _) = BorshDeserialize::deserialize_reader(reader)?;
        if code.iter().any(u8::is_ascii_lowercase) {
            return Err(convert_error(ParseError::new("currency code", "an encoded code has no lowercase letters")));
        }
        Self::new(String::from_utf8_lossy(&code).trim_end_matches('\0'), issuer).map_err(convert_error)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Asset {
    Genesis(AssetId),
    Issued(Arc<IssuedCurrency>),
}

impl Asset {
    pub const NATIVE: Self = Self::Genesis(NATIVE_ASSET);

    /// Returns whether `account` is the issuer, which has no balance in this asset.
    pub fn is_issued_by(&self, account: &PublicKey) -> bool {
        matches!(self, Self::Issued(currency) if currency.issuer == *account)
    }
}

impl From<AssetId> for Asset {
    fn from(id: AssetId) -> Self {
        Self::Genesis(id)
    }
}

impl From<IssuedCurrency> for Asset {
    fn from(currency: IssuedCurrency) -> Self {
        Self::Issued(currency.into())
    }
}

impl BorshSerialize for Asset {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Genesis(id) => id.serialize(writer),
            Self::Issued(currency) => (ISSUED_ASSET_TAG, currency).serialize(writer),
        }
    }
}

impl BorshDeserialize for Asset {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match AssetId::deserialize_reader(reader)? {
            ISSUED_ASSET_TAG => IssuedCurrency::deserialize_reader(reader).map(Self::from),
            id => Ok(id.into()),
        }
    }
}

impl Genesis {
    /// Returns `None` for an index that this genesis does not define.
    pub fn find_currency(&self, asset: &Asset) -> Option<Cow<'_, Currency>> {
        match asset {
            Asset::Genesis(id) => self.currencies.get(usize::from(*id)).map(Cow::Borrowed),
            Asset::Issued(currency) => Some(Cow::Owned(currency.to_currency())),
        }
    }

    /// Like [`Self::find_currency`], for an `asset` that [`Self::parse_asset`] has returned.
    pub fn get_currency(&self, asset: &Asset) -> Cow<'_, Currency> {
        self.find_currency(asset).expect("the genesis defines the asset")
    }

    /// Parses a code of this genesis or `CODE:ADDRESS`, in any letter case. A bare code never names an issued currency.
    pub fn parse_asset(&self, name: &str) -> Result<Asset, ParseError> {
        if name.contains(':') {
            return name.parse::<IssuedCurrency>().map(Asset::from);
        }
        self.find_asset(name).map(Asset::from).ok_or_else(|| {
            let codes: Vec<_> = self.currencies.iter().map(|currency| currency.code.as_str()).collect();
            ParseError::new(
                "currency",
                format!("{name:?}, expected one of {:.200}, or CODE:ISSUER_ADDRESS", codes.join(", ")),
            )
        })
    }

    /// Converts a currency name and a decimal in major units, such as `12.50`, into an asset and minor units.
    pub fn parse_amount(&self, name: &str, amount: &str) -> Result<(Asset, Amount), ParseError> {
        let asset = self.parse_asset(name)?;
        let amount = self.get_currency(&asset).parse_amount(amount)?;
        Ok((asset, amount))
    }
}
