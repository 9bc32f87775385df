//! The part of RFC 7512 that selects one key. Errors quote no value, because a malformed URI can contain a PIN.

use std::{collections::HashSet, path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, bail, ensure};
use nilvara_types::PublicKey;
use percent_encoding::percent_decode_str;

const SCHEME: &str = "pkcs11:";

/// Such as `pkcs11:token=broker;object=payments?module-path=/usr/lib/libhsm.so&pin-source=file:/etc/pin`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyUri {
    pub(crate) token_label: Option<String>,
    pub(crate) manufacturer: Option<String>,
    pub(crate) model: Option<String>,
    pub(crate) serial: Option<String>,
    pub(crate) slot_id: Option<u64>,
    pub(crate) object_label: Option<Vec<u8>>,
    pub(crate) object_id: Option<Vec<u8>>,
    pub(crate) module_path: PathBuf,
    pub(crate) pin_file: Option<PathBuf>,
    /// The account that the key signs for, if that is not its public key.
    pub(crate) account: Option<PublicKey>,
}

impl KeyUri {
    pub fn has_scheme(text: &str) -> bool {
        text.get(..SCHEME.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(SCHEME))
    }

    fn set_attribute(&mut self, is_query: bool, name: &str, value: Vec<u8>) -> Result<()> {
        let decode_text = || String::from_utf8(value.clone()).with_context(|| format!("{name} is not UTF-8"));
        match (is_query, name) {
            (false, "token") => self.token_label = Some(decode_text()?),
            (false, "manufacturer") => self.manufacturer = Some(decode_text()?),
            (false, "model") => self.model = Some(decode_text()?),
            (false, "serial") => self.serial = Some(decode_text()?),
            (false, "slot-id") => self.slot_id = Some(decode_text()?.parse().context("slot-id is not a number")?),
            (false, "object") => self.object_label = Some(value),
            (false, "id") => self.object_id = Some(value),
            (false, "type") => ensure!(value == b"private" || value == b"public", "type must be private or public"),
            (true, "module-path") => self.module_path = decode_text()?.into(),
            (true, "pin-source") => {
                let source = decode_text()?;
                let path = ["file://", "file:"].iter().find_map(|prefix| source.strip_prefix(prefix));
                self.pin_file = Some(path.unwrap_or(&source).into());
            }
            (true, "account") => self.account = Some(decode_text()?.parse().context("account is invalid")?),
            _ => bail!(
                "unsupported attribute; expected token, manufacturer, model, serial, slot-id, object, id or type, separated \
                 by `;`, and after `?` module-path, pin-source or account, separated by `&`"
            ),
        }
        Ok(())
    }
}

impl FromStr for KeyUri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(Self::has_scheme(text), "the scheme is not {SCHEME}");
        ensure!(
            !text.to_ascii_lowercase().contains("pin-value"),
            "pin-value is refused, because other users can read a command's arguments; use pin-source=file:PATH"
        );
        let (path, query) = text[SCHEME.len()..].split_once('?').unwrap_or((&text[SCHEME.len()..], ""));
        let attributes = path.split(';').map(|text| (false, text)).chain(query.split('&').map(|text| (true, text)));
        let (mut uri, mut names) = (Self::default(), HashSet::new());
        for (number, (is_query, attribute)) in (1..).zip(attributes.filter(|(_, text)| !text.is_empty())) {
            let (name, value) = attribute.split_once('=').with_context(|| format!("attribute {number} has no `=`"))?;
            uri.set_attribute(is_query, name, percent_decode_str(value).collect())
                .with_context(|| format!("attribute {number}"))?;
            ensure!(names.insert(name), "{name} is repeated");
        }
        ensure!(uri.module_path.is_absolute(), "expected ?module-path= with the absolute path of the token's library");
        Ok(uri)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attributes_are_percent_decoded() {
        let uri: KeyUri =
            "PKCS11:token=my%20token;id=%00%ff;slot-id=7;type=private?module-path=/m.so&pin-source=file:///a%26b"
                .parse()
                .unwrap();
        let expected = KeyUri {
            token_label: Some("my token".into()),
            object_id: Some(vec![0, 255]),
            slot_id: Some(7),
            module_path: "/m.so".into(),
            pin_file: Some("/a&b".into()),
            ..KeyUri::default()
        };
        assert_eq!(uri, expected);
    }

    #[test]
    fn errors_name_the_cause_and_quote_no_value() {
        for (text, expected) in [
            ("pkcs11:?module-path=/m.so&pin-value=987654", "pin-value is refused"),
            ("pkcs11:token=a&PIN-VALUE=987654?module-path=/m.so", "pin-value is refused"),
            ("pkcs11:?module-path=/m.so&pin=987654", "attribute 2: unsupported"),
            ("pkcs11:987654?module-path=/m.so", "attribute 1 has no `=`"),
            ("pkcs11:module-path=/m.so", "attribute 1: unsupported"),
            ("pkcs11:token=a;token=987654?module-path=/m.so", "token is repeated"),
            ("pkcs11:type=cert?module-path=/m.so", "type must be"),
            ("pkcs11:?module-path=/m.so&account=987654", "account is invalid"),
            ("pkcs11:token=a?module-path=m.so", "absolute path"),
            ("pkcs1é", "scheme"),
        ] {
            let message = format!("{:#}", text.parse::<KeyUri>().unwrap_err());
            assert!(message.contains(expected) && !message.contains("987654"), "{text}: {message}");
        }
    }
}
