//! The settings of an archive.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

/// Either `directory`, or `url` with the other fields. For the node's own archive, the standard `AWS_` environment variables
/// replace missing fields.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    pub directory: Option<PathBuf>,
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`.
    pub url: Option<String>,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key: Option<String>,
}

impl fmt::Debug for ArchiveConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ArchiveConfig")
            .field("directory", &self.directory)
            .field("url", &self.url)
            .finish_non_exhaustive()
    }
}

impl ArchiveConfig {
    pub(crate) fn resolve_directory(&mut self, base_directory: &Path) {
        self.directory = self.directory.as_ref().map(|directory| base_directory.join(directory));
    }
}
