//! The store's options, from the configuration and the environment.

use std::sync::Arc;

use anyhow::{Context as _, Result, bail, ensure};
use nilvara_config::{ArchiveConfig, NodeConfig, read_served_accounts};
use nilvara_storage::{ArchiveOptions, BucketLocation, S3Credentials, S3Location, StoreOptions};
use nilvara_types::SecretKey;

use crate::thread_priority::lower_thread_priority;

/// Returns the value of an environment variable.
type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

pub fn build_store_options(config: &NodeConfig, previous_key: Option<&SecretKey>) -> Result<StoreOptions> {
    let (default_options, storage) = (StoreOptions::default(), &config.storage);
    let served_accounts = storage.served_accounts_file.as_deref().map(read_served_accounts).transpose()?;
    let read_variable = |name: &str| std::env::var(name).ok().filter(|value| !value.is_empty());
    Ok(StoreOptions {
        segment_bytes: storage.segment_bytes.unwrap_or(default_options.segment_bytes),
        certificate_heights: storage.certificate_heights.unwrap_or(default_options.certificate_heights),
        retained_heights: storage.retained_heights,
        min_free_bytes: storage.min_free_bytes.unwrap_or(0),
        archive: build_archive_options(config, &read_variable)?.map(Arc::new),
        served_accounts: served_accounts.map(|accounts| Arc::new(accounts.into_iter().collect())),
        previous_key: previous_key.map(SecretKey::public_key),
        initialize_thread: lower_thread_priority,
        ..default_options
    })
}

fn build_archive_options(config: &NodeConfig, environment: Environment) -> Result<Option<ArchiveOptions>> {
    let (storage, defaults) = (&config.storage, ArchiveOptions::new(&config.data_directory));
    if storage.archive.is_none() && (storage.retained_heights.is_some() || storage.min_free_bytes > Some(0)) {
        ensure!(
            storage.archive_sources.is_empty() && storage.recent_bytes.is_none(),
            "storage.archive_sources and storage.recent_bytes need storage.archive beside retained_heights or min_free_bytes"
        );
        return Ok(None);
    }
    let parse_own_location = |archive| {
        let location = parse_location(archive, environment)?;
        ensure!(
            !matches!(location, BucketLocation::S3(S3Location { credentials: None, .. })),
            "set access_key_id and secret_access_key, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        Ok(location)
    };
    // The operator's own credentials never go to another broker's endpoint.
    let sources = storage.archive_sources.iter().map(|source| parse_location(source, &|_| None));
    ensure!(
        storage.archive_timeout.is_none_or(|timeout| !timeout.is_zero()),
        "storage.archive_timeout is 0, expected more"
    );
    Ok(Some(ArchiveOptions {
        location: storage
            .archive
            .as_ref()
            .map_or(Ok(defaults.location), parse_own_location)
            .context("storage.archive")?,
        sources: sources.collect::<Result<_>>().context("storage.archive_sources")?,
        timeout: storage.archive_timeout.unwrap_or(defaults.timeout),
        recent_bytes: storage.recent_bytes.unwrap_or(defaults.recent_bytes),
        cache_bytes: storage.archive_cache_bytes.unwrap_or(defaults.cache_bytes),
    }))
}

fn parse_location(config: &ArchiveConfig, environment: Environment) -> Result<BucketLocation> {
    let ArchiveConfig { directory, url, endpoint, region, access_key_id, secret_access_key } = config.clone();
    if let Some(directory) = directory {
        let has_s3_field = [url, endpoint, region, access_key_id, secret_access_key].iter().any(Option::is_some);
        ensure!(!has_s3_field, "directory excludes all other fields");
        return Ok(BucketLocation::Directory(directory));
    }
    let url = url.context("set directory or url")?;
    let path = url.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_bucket_name =
        !bucket.is_empty() && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    ensure!(is_bucket_name, "url is {url:?}, expected s3://BUCKET or s3://BUCKET/PREFIX");
    let read_first = |names: &[&str]| names.iter().find_map(|name| environment(name));
    let (keys, session_token) = match (access_key_id, secret_access_key) {
        (None, None) => {
            ((environment("AWS_ACCESS_KEY_ID"), environment("AWS_SECRET_ACCESS_KEY")), environment("AWS_SESSION_TOKEN"))
        }
        keys => (keys, None),
    };
    let credentials = match keys {
        (Some(access_key_id), Some(secret_access_key)) => {
            Some(S3Credentials { access_key_id, secret_access_key, session_token })
        }
        (None, None) => None,
        _ => bail!("access_key_id and secret_access_key must be set together"),
    };
    let endpoint = endpoint.or_else(|| read_first(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]));
    Ok(BucketLocation::S3(S3Location {
        endpoint: endpoint.context("set endpoint, such as https://s3.REGION.amazonaws.com; there is no default")?,
        region: region.or_else(|| read_first(&["AWS_REGION", "AWS_DEFAULT_REGION"])).unwrap_or("us-east-1".into()),
        bucket: bucket.into(),
        prefix: prefix.into(),
        credentials,
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VARIABLES: [(&str, &str); 3] =
        [("AWS_ENDPOINT_URL", "http://127.0.0.1:1"), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "secret")];

    /// Builds no client, and so sends no request.
    fn parse_storage(settings: &str, variables: &[(&str, &str)]) -> Result<Option<ArchiveOptions>> {
        let config = NodeConfig { storage: toml::from_str(settings)?, ..NodeConfig::default() };
        build_archive_options(&config, &|name| {
            variables.iter().find(|entry| entry.0 == name).map(|entry| entry.1.into())
        })
    }

    #[test]
    fn the_default_is_a_directory_unless_the_operator_has_chosen_deletion() {
        assert!(matches!(parse_storage("", &VARIABLES).unwrap().unwrap().location, BucketLocation::Directory(_)));
        for settings in ["retained_heights = 9", "min_free_bytes = 9"] {
            assert!(parse_storage(settings, &[]).unwrap().is_none());
            assert!(parse_storage(&format!("{settings}\narchive.directory = 'a'"), &[]).unwrap().is_some());
        }
    }

    #[test]
    fn s3_has_no_default_endpoint_or_credentials() {
        for (settings, variables, expected) in [
            ("archive.url = 's3://a'", &VARIABLES[1..], "set endpoint"),
            ("archive.url = 's3://a'", &VARIABLES[..1], "set access_key_id"),
            ("archive.url = 's3://a'", &VARIABLES[..2], "set together"),
            ("archive.url = 'https://a'", &VARIABLES[..], "expected s3://BUCKET"),
            ("archive = { url = 's3://a', directory = 'b' }", &VARIABLES[..], "directory excludes"),
            ("archive_sources = [{ url = 's3://a' }]", &VARIABLES[..], "set endpoint"),
        ] {
            let message = format!("{:#}", parse_storage(settings, variables).unwrap_err());
            assert!(message.starts_with("storage.archive") && message.contains(expected), "{message}");
        }
    }

    #[test]
    fn only_the_own_archive_gets_the_credentials_of_the_environment() {
        let settings =
            "archive.url = 's3://a/b/c'\narchive_sources = [{ url = 's3://d', endpoint = 'http://127.0.0.1:2' }]";
        let options = parse_storage(settings, &VARIABLES).unwrap().unwrap();
        let (BucketLocation::S3(own), BucketLocation::S3(source)) = (&options.location, &options.sources[0]) else {
            panic!()
        };
        assert_eq!((&*own.bucket, &*own.prefix, &*own.endpoint), ("a", "b/c", VARIABLES[0].1));
        assert_eq!([own, source].map(|location| location.credentials.is_some()), [true, false]);
        assert!(!format!("{options:?}").contains("secret"));
    }
}
