//! Blocking access to a directory or an S3-compatible store, with a timeout on every operation.

use std::{
    fmt, io,
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};

use crossbeam_channel::{Receiver, select};
use futures::{StreamExt, TryStreamExt};
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3Builder, AwsCredential},
    client::{HttpClient, HttpConnector},
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::{runtime::Runtime, task::AbortHandle, time::timeout};

/// An operation may take its timeout, plus its bytes at this rate.
const MIN_BYTES_PER_SECOND: f64 = 64e3;
const MAX_LISTED_OBJECT_COUNT: usize = 100_000;

/// Its threads inherit the priority of the first thread that uses a bucket.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("archive-io").enable_all().build();
    runtime.expect("the process can start a thread")
});

#[derive(Clone, Debug)]
pub enum BucketLocation {
    Directory(PathBuf),
    S3(S3Location),
}

#[derive(Clone)]
pub struct S3Location {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    pub prefix: String,
    /// `None` sends unsigned requests. No other source of credentials is ever asked.
    pub credentials: Option<S3Credentials>,
}

#[derive(Clone)]
pub struct S3Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

impl fmt::Debug for S3Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{} at {}", self.bucket, self.prefix, self.endpoint)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum BucketError {
    #[error("the object is missing")]
    Missing,
    #[error("the object is damaged or forged: {0}")]
    Mismatch(String),
    #[error("no answer within the timeout of {0:?}")]
    Timeout(Duration),
    #[error("{0}")]
    Failed(String),
}

impl BucketError {
    pub fn from_mismatch(cause: impl ToString) -> Self {
        Self::Mismatch(cause.to_string())
    }

    /// Returns whether the store has answered, and lacks the expected bytes.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing | Self::Mismatch(_))
    }
}

impl From<object_store::Error> for BucketError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Missing,
            _ => Self::Failed(error.to_string()),
        }
    }
}

pub type BucketResult<T> = Result<T, BucketError>;

/// Follows no redirect and uses no proxy, so that requests reach only the configured endpoint.
#[derive(Debug)]
struct DirectConnector(reqwest::Client);

impl HttpConnector for DirectConnector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

fn open_s3_store(location: &S3Location) -> Result<impl ObjectStore + use<>, Box<dyn std::error::Error + Send + Sync>> {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but the peer links already depend on it")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls_builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let tls_builder = match location.endpoint.split_once("://") {
        Some(("https", _)) => tls_builder.with_platform_verifier()?,
        Some(("http", _)) => tls_builder.with_root_certificates(rustls::RootCertStore::empty()),
        _ => return Err(format!("endpoint is {:?}, expected an http or https URL", location.endpoint).into()),
    };
    reqwest::Url::parse(&location.endpoint)?;
    let client_builder = reqwest::Client::builder().tls_backend_preconfigured(tls_builder.with_no_client_auth());
    let client = client_builder.redirect(reqwest::redirect::Policy::none()).no_proxy().build()?;
    // Without a provider the library would ask the instance metadata service, so unsigned requests get an empty one.
    let credentials = location.credentials.clone();
    let credential =
        credentials.map_or(AwsCredential { key_id: "".into(), secret_key: "".into(), token: None }, |given| {
            AwsCredential {
                key_id: given.access_key_id,
                secret_key: given.secret_access_key,
                token: given.session_token,
            }
        });
    let store = AmazonS3Builder::new()
        .with_endpoint(&location.endpoint)
        .with_region(&location.region)
        .with_bucket_name(&location.bucket)
        .with_credentials(Arc::new(object_store::StaticCredentialProvider::new(credential)))
        .with_skip_signature(location.credentials.is_none())
        .with_http_connector(DirectConnector(client))
        .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
    Ok(store.build()?)
}

/// Touches no file, because the directory may be on a mount that hangs.
fn normalize_path(path: &Path) -> io::Result<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    Ok(normalized)
}

/// A running operation. Dropping it cancels the operation.
pub struct Operation<T> {
    result: Receiver<BucketResult<T>>,
    close_signal: Receiver<()>,
    task: AbortHandle,
}

impl<T> Operation<T> {
    pub fn wait_for_result(self) -> BucketResult<T> {
        let create_error = || Err(BucketError::Failed("the store is closing".into()));
        select! {
            recv(self.result) -> result => result.unwrap_or_else(|_| create_error()),
            recv(self.close_signal) -> _ => create_error(),
        }
    }
}

impl<T> Drop for Operation<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Clone)]
pub struct Bucket {
    pub location: Arc<BucketLocation>,
    pub timeout: Duration,
    store: Arc<dyn ObjectStore>,
    close_signal: Receiver<()>,
}

impl Bucket {
    /// Sends no request. All names are relative to `subdirectory`.
    pub fn open(location: &BucketLocation, subdirectory: &str, timeout: Duration) -> Result<Self, String> {
        let open_store = || -> Result<Arc<dyn ObjectStore>, Box<dyn std::error::Error + Send + Sync>> {
            Ok(match location {
                BucketLocation::Directory(path) => {
                    let prefix =
                        object_store::path::Path::from_absolute_path(normalize_path(&path.join(subdirectory))?)?;
                    Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix))
                }
                BucketLocation::S3(s3) => {
                    Arc::new(PrefixStore::new(open_s3_store(s3)?, format!("{}/{subdirectory}", s3.prefix)))
                }
            })
        };
        let store = open_store().map_err(|error| format!("cannot use the archive {location:?}: {error}"))?;
        Ok(Self { location: location.clone().into(), timeout, store, close_signal: crossbeam_channel::never() })
    }

    /// Returns a handle whose operations fail once `close_signal` is disconnected.
    pub fn with_close_signal(&self, close_signal: Receiver<()>) -> Self {
        Self { close_signal, ..self.clone() }
    }

    fn start_operation<T: Send + 'static>(
        &self,
        byte_count: u64,
        operation: impl Future<Output = BucketResult<T>> + Send + 'static,
    ) -> Operation<T> {
        let (sender, result) = crossbeam_channel::bounded(1);
        let duration = self.timeout + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let error = BucketError::Timeout(self.timeout);
        let task =
            RUNTIME.spawn(async move { sender.send(timeout(duration, operation).await.unwrap_or(Err(error))).ok() });
        Operation { result, close_signal: self.close_signal.clone(), task: task.abort_handle() }
    }

    /// Returns once the object is durable. Replaces an existing one atomically.
    pub fn write_object(&self, name: &str, bytes: Vec<u8>) -> BucketResult<()> {
        let (store, name) = (self.store.clone(), name.into());
        let byte_count = bytes.len() as u64;
        self.start_operation(byte_count, async move { Ok(store.put(&name, bytes.into()).await.map(drop)?) })
            .wait_for_result()
    }

    pub fn remove_object(&self, name: &str) -> BucketResult<()> {
        let (store, name) = (self.store.clone(), name.into());
        self.start_operation(0, async move { Ok(store.delete(&name).await?) }).wait_for_result()
    }

    pub fn read_length(&self, name: &str) -> BucketResult<u64> {
        let (store, name) = (self.store.clone(), name.into());
        self.start_operation(0, async move { Ok(store.head(&name).await?.size) }).wait_for_result()
    }

    /// Yields exactly the bytes of `range`. Also fails if the transfer pauses for the timeout.
    pub fn start_read(&self, name: &str, range: Range<u64>) -> Operation<Vec<u8>> {
        let (store, name, duration, length) = (self.store.clone(), name.into(), self.timeout, range.end - range.start);
        self.start_operation(length, async move {
            let convert_timeout = |_| BucketError::Timeout(duration);
            let request = store.get_opts(&name, GetOptions::new().with_range(Some(range)));
            let mut chunks = timeout(duration, request).await.map_err(convert_timeout)??.into_stream();
            let mut bytes = Vec::new();
            while bytes.len() as u64 <= length
                && let Some(chunk) = timeout(duration, chunks.try_next()).await.map_err(convert_timeout)??
            {
                bytes.extend_from_slice(&chunk);
            }
            match bytes.len() as u64 {
                found if found == length => Ok(bytes),
                found => Err(BucketError::Mismatch(format!("a read has returned {found} bytes, expected {length}"))),
            }
        })
    }

    /// Returns the names and lengths of the objects in `directory`.
    pub fn list_objects(&self, directory: &str) -> BucketResult<Vec<(String, u64)>> {
        let objects = self.store.list(Some(&directory.into())).take(MAX_LISTED_OBJECT_COUNT);
        let entries = objects.map_ok(|object| (object.location.to_string(), object.size));
        self.start_operation(0, async move { Ok(entries.try_collect().await?) }).wait_for_result()
    }
}
