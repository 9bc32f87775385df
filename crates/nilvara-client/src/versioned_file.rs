//! The JSON files that brokers hand to each other: receipts, checkpoints and offers.

use nilvara_types::ParseError;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

pub trait VersionedFile: Serialize + DeserializeOwned {
    const NAME: &str;
    const VERSION: u32;
    /// The versions from `VERSION` to this one differ only in optional fields.
    const LAST_VERSION: u32 = Self::VERSION;
    const MAX_BYTES: usize;

    fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("the file has a JSON form") + "\n"
    }

    /// Accepts any whitespace and field order, but no added field and no other spelling of a value. A reader of the
    /// text therefore sees exactly what is verified.
    fn from_json(bytes: &[u8]) -> Result<Self, ParseError> {
        let create_error = |cause: String| ParseError::new(Self::NAME, format!("{cause:.400}"));
        if bytes.len() > Self::MAX_BYTES {
            return Err(create_error(format!("the file exceeds the limit of {} bytes", Self::MAX_BYTES)));
        }
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let value: Value = serde_json::from_slice(bytes).map_err(|error| create_error(error.to_string()))?;
        let mut versions = Self::VERSION..=Self::LAST_VERSION;
        let expected: Vec<_> = versions.clone().map(|version| version.to_string()).collect();
        if !versions.any(|version| value["version"] == version) {
            return Err(create_error(format!("version is {}, expected {}", value["version"], expected.join(" or "))));
        }
        // Parsing the text again detects duplicate fields, of which `value` has kept only the last.
        let file: Self = serde_json::from_slice(bytes).map_err(|error| create_error(error.to_string()))?;
        if serde_json::to_value(&file).ok() != Some(value) {
            return Err(create_error("it has an unknown field, or a value that is not in canonical form".into()));
        }
        Ok(file)
    }
}
