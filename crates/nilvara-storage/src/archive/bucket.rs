//! Blocking access to a directory or an S3-compatible store, with a timeout on every operation.

use std::{
    error::Error,
    fmt, io,
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};

use crossbeam_channel::{Receiver, select};
use futures::{StreamExt, TryStreamExt};
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig,
    aws::{AmazonS3Builder, AwsCredential},
    client::{HttpClient, HttpConnector},
    local::LocalFileSystem,
    path::{Path as ObjectPath, PathPart},
    prefix::PrefixStore,
};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::{runtime::Runtime, sync::Semaphore, task::AbortHandle, time::timeout};

use crate::is_data_loss;

/// An operation may take its timeout, plus its bytes at this rate.
const MIN_BYTES_PER_SECOND: f64 = 64e3;
const MAX_LISTED_OBJECT_COUNT: usize = 100_000;
/// Per directory. A call on a mount that hangs keeps its thread, of which all buckets share 512.
const MAX_FILE_CALL_COUNT: usize = 32;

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
        let mut causes = std::iter::successors(error.source(), |cause| (*cause).source());
        match error {
            object_store::Error::NotFound { .. } => Self::Missing,
            _ if causes.any(|cause| cause.downcast_ref().is_some_and(is_data_loss)) => Self::from_mismatch(&error),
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

fn open_s3_store(location: &S3Location) -> Result<impl ObjectStore + use<>, Box<dyn Error + Send + Sync>> {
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

/// How a configured path or prefix maps to a location.
#[derive(Clone, Copy, PartialEq)]
enum Naming {
    Current,
    /// Release 1e56fed8 removed `..` without following links, and percent-encoded S3 prefixes.
    Earlier,
}

/// Touches only the directories before a `..`, because the last one may be on a mount that hangs.
fn resolve_path(path: &Path, naming: Naming) -> io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        if component != Component::ParentDir {
            resolved.push(component);
            continue;
        }
        if naming == Naming::Current && resolved.is_symlink() {
            resolved = resolved.canonicalize()?;
        }
        resolved.pop();
    }
    Ok(resolved)
}

fn build_prefix(
    location: &BucketLocation,
    subdirectory: &str,
    naming: Naming,
) -> Result<ObjectPath, Box<dyn Error + Send + Sync>> {
    Ok(match location {
        BucketLocation::Directory(path) => {
            ObjectPath::from_absolute_path(resolve_path(&path.join(subdirectory), naming)?)?
        }
        BucketLocation::S3(s3) => {
            let parse_part =
                |part| PathPart::parse(part).ok().filter(|_| naming == Naming::Current).unwrap_or(part.into());
            s3.prefix.split('/').chain(subdirectory.split('/')).map(parse_part).collect()
        }
    })
}

/// The objects below one prefix.
#[derive(Clone)]
struct Objects {
    prefix: ObjectPath,
    store: Arc<dyn ObjectStore>,
    /// Only for a directory, whose calls cannot be cancelled.
    call_permits: Option<Arc<Semaphore>>,
}

impl Objects {
    /// A call in a directory outlives the returned future, and keeps its permit.
    async fn run_call<T: Send + 'static>(
        &self,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> BucketResult<T> {
        let Some(permits) = self.call_permits.clone() else { return Ok(call.await?) };
        let permit = permits.acquire_owned().await;
        let task = RUNTIME.spawn(async move { (call.await, permit).0 });
        Ok(task.await.map_err(|error| BucketError::Failed(error.to_string()))??)
    }

    async fn read_length(self, name: ObjectPath) -> BucketResult<u64> {
        let store = self.store.clone();
        self.run_call(async move { Ok(store.head(&name).await?.size) }).await
    }

    async fn read_range(self, name: ObjectPath, range: Range<u64>, duration: Duration) -> BucketResult<Vec<u8>> {
        let (store, length) = (self.store.clone(), range.end - range.start);
        let convert_timeout = |_| BucketError::Timeout(duration);
        let request =
            self.run_call(async move { store.get_opts(&name, GetOptions::new().with_range(Some(range))).await });
        let mut chunks = timeout(duration, request).await.map_err(convert_timeout)??.into_stream();
        let mut bytes = Vec::new();
        while bytes.len() as u64 <= length {
            let read_chunk = self.run_call(async move { Ok((chunks.try_next().await?, chunks)) });
            let (Some(chunk), rest) = timeout(duration, read_chunk).await.map_err(convert_timeout)?? else { break };
            bytes.extend_from_slice(&chunk);
            chunks = rest;
        }
        match bytes.len() as u64 {
            found if found == length => Ok(bytes),
            found => Err(BucketError::Mismatch(format!("a read has returned {found} bytes, expected {length}"))),
        }
    }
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
    objects: Objects,
    /// Where reads continue if `objects` lacks a name.
    fallback: Option<Objects>,
    close_signal: Receiver<()>,
}

impl Bucket {
    /// Sends no request. All names are relative to `subdirectory`.
    pub fn open(location: &BucketLocation, subdirectory: &str, timeout: Duration) -> Result<Self, String> {
        Self::open_with_naming(location, subdirectory, timeout, Naming::Current)
    }

    fn open_with_naming(
        location: &BucketLocation,
        subdirectory: &str,
        timeout: Duration,
        naming: Naming,
    ) -> Result<Self, String> {
        let open_objects = || -> Result<Objects, Box<dyn Error + Send + Sync>> {
            let prefix = build_prefix(location, subdirectory, naming)?;
            let (store, call_permits): (Arc<dyn ObjectStore>, _) = match location {
                BucketLocation::Directory(_) => (
                    Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix.clone())),
                    Some(Semaphore::new(MAX_FILE_CALL_COUNT).into()),
                ),
                BucketLocation::S3(s3) => (Arc::new(PrefixStore::new(open_s3_store(s3)?, prefix.clone())), None),
            };
            Ok(Objects { prefix, store, call_permits })
        };
        let objects = open_objects().map_err(|error| format!("cannot use the archive {location:?}: {error}"))?;
        let (location, close_signal) = (location.clone().into(), crossbeam_channel::never());
        Ok(Self { location, timeout, objects, fallback: None, close_signal })
    }

    /// Returns the bucket that release 1e56fed8 has used for the arguments of [`Self::open`], if that is another one.
    pub fn open_earlier(&self, subdirectory: &str) -> Result<Option<Self>, String> {
        let prefix = build_prefix(&self.location, subdirectory, Naming::Earlier).ok();
        let open_bucket = |_| Self::open_with_naming(&self.location, subdirectory, self.timeout, Naming::Earlier);
        prefix.filter(|prefix| *prefix != self.objects.prefix).map(open_bucket).transpose()
    }

    /// Returns the directory without its leading slash, or the S3 prefix.
    pub fn get_prefix(&self) -> &str {
        self.objects.prefix.as_ref()
    }

    /// Returns a handle whose reads of a missing object continue in `fallback`.
    pub fn with_fallback(&self, fallback: Option<&Self>) -> Self {
        Self { fallback: fallback.map(|bucket| bucket.objects.clone()), ..self.clone() }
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

    fn start_reading<T: Send + 'static, F: Future<Output = BucketResult<T>> + Send>(
        &self,
        byte_count: u64,
        read: impl Fn(Objects) -> F + Send + 'static,
    ) -> Operation<T> {
        let (objects, fallback) = (self.objects.clone(), self.fallback.clone());
        self.start_operation(byte_count, async move {
            let first_read = read(objects);
            match (first_read.await, fallback) {
                (Err(BucketError::Missing), Some(fallback)) => {
                    let second_read = read(fallback);
                    second_read.await
                }
                (result, _) => result,
            }
        })
    }

    fn run_call<T: Send + 'static>(
        &self,
        byte_count: u64,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> BucketResult<T> {
        let objects = self.objects.clone();
        self.start_operation(byte_count, async move { objects.run_call(call).await }).wait_for_result()
    }

    /// Returns once the object is durable. Replaces an existing one atomically. A store that refuses this may already have
    /// `bytes`, from another node or from an upload whose response was lost.
    pub fn write_object(&self, name: &str, bytes: Vec<u8>) -> BucketResult<()> {
        let (store, path, payload) = (self.objects.store.clone(), name.into(), PutPayload::from(bytes));
        let (length, uploaded) = (payload.content_length() as u64, payload.clone());
        let result = self.run_call(length, async move { store.put(&path, uploaded).await.map(drop) });
        // A file can have the bytes although its fsync has failed.
        if matches!((&result, &*self.location), (Err(BucketError::Failed(_)), BucketLocation::S3(_))) {
            let bucket = self.with_fallback(None);
            let has_content = |found: Vec<u8>| payload.iter().flatten().eq(&found);
            if bucket.read_length(name).is_ok_and(|found| found == length)
                && bucket.start_read(name, 0..length).wait_for_result().is_ok_and(has_content)
            {
                return Ok(());
            }
        }
        result
    }

    pub fn remove_object(&self, name: &str) -> BucketResult<()> {
        let (store, name) = (self.objects.store.clone(), name.into());
        self.run_call(0, async move { store.delete(&name).await })
    }

    pub fn read_length(&self, name: &str) -> BucketResult<u64> {
        let name = ObjectPath::from(name);
        self.start_reading(0, move |objects| objects.read_length(name.clone())).wait_for_result()
    }

    /// Yields exactly the bytes of `range`. Also fails if the transfer pauses for the timeout.
    pub fn start_read(&self, name: &str, range: Range<u64>) -> Operation<Vec<u8>> {
        let (name, duration) = (ObjectPath::from(name), self.timeout);
        self.start_reading(range.end - range.start, move |objects| {
            objects.read_range(name.clone(), range.clone(), duration)
        })
    }

    /// Returns the names and lengths of the objects in `directory`.
    pub fn list_objects(&self, directory: &str) -> BucketResult<Vec<(String, u64)>> {
        let (store, directory) = (self.objects.store.clone(), directory.into());
        self.run_call(0, async move {
            let objects = store.list(Some(&directory)).take(MAX_LISTED_OBJECT_COUNT);
            objects.map_ok(|object| (object.location.to_string(), object.size)).try_collect().await
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        io::{BufRead, BufReader, Read, Write},
        net::TcpListener,
        thread,
    };

    use super::*;

    #[test]
    fn an_s3_prefix_keeps_its_characters() {
        let (endpoint, region, bucket, prefix) = Default::default();
        let location = S3Location { endpoint, region, bucket, prefix, credentials: None };
        let location = BucketLocation::S3(S3Location { prefix: "~a//Zürich/".into(), ..location });
        let prefixes =
            [Naming::Current, Naming::Earlier].map(|naming| build_prefix(&location, "v1/b", naming).unwrap());
        assert_eq!(prefixes[0].as_ref(), "~a/Zürich/v1/b");
        assert_eq!(prefixes[1], ObjectPath::from("~a//Zürich//v1/b"));
    }

    #[test]
    fn a_directory_keeps_its_characters() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("~a Zürich%41#1?\\[");
        let bucket = Bucket::open(&BucketLocation::Directory(path.clone()), "v1", Duration::from_secs(100)).unwrap();
        bucket.write_object("a/b", vec![7]).unwrap();
        assert_eq!(fs::read(path.join("v1/a/b")).unwrap(), [7]);
        assert_eq!(bucket.list_objects("a").unwrap(), [("a/b".into(), 1)]);
    }

    #[test]
    fn an_equal_object_in_a_write_once_bucket_counts_as_written() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        // Refuses every upload, and has the content `abc` under every name.
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten().map(BufReader::new) {
                let head =
                    Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
                let (status, body) = match head[0].split(' ').next() {
                    Some("PUT") => stream.read_exact(&mut [0; 3]).map(|()| (403, "abc")).unwrap(),
                    Some("HEAD") => (200, ""),
                    _ => (206, "abc"),
                };
                let headers = "Content-Length: 3\r\nContent-Range: bytes 0-2/3\r\nConnection: close";
                write!(stream.get_mut(), "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}").unwrap();
            }
        });
        let location =
            S3Location { endpoint, region: "a".into(), bucket: "b".into(), prefix: "".into(), credentials: None };
        let bucket = Bucket::open(&BucketLocation::S3(location), "v1", Duration::from_secs(100)).unwrap();
        assert_eq!(["abc", "abd"].map(|content| bucket.write_object("a", content.into()).is_ok()), [true, false]);
    }

    #[test]
    fn an_unreadable_sector_is_damage() {
        let is_damage = |errno: rustix::io::Errno| {
            let source = Box::new(io::Error::from(errno));
            BucketError::from(object_store::Error::Generic { store: "", source }).is_damage()
        };
        assert_eq!([rustix::io::Errno::IO, rustix::io::Errno::MFILE].map(is_damage), [true, false]);
    }

    #[test]
    fn a_directory_that_hangs_does_not_take_the_threads_of_other_buckets() {
        let directory = tempfile::tempdir().unwrap();
        let location = BucketLocation::Directory(directory.path().into());
        // Opening a FIFO without a writer blocks.
        let fifo_path = directory.path().join("fifo");
        rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
        let hanging = Bucket::open(&location, "", Duration::from_millis(1)).unwrap();
        thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    (0..150).for_each(|_| assert!(hanging.start_read("fifo", 0..1).wait_for_result().is_err()))
                });
            }
        });
        let result = Bucket::open(&location, "", Duration::from_secs(30)).unwrap().write_object("other", vec![1]);
        drop(fs::File::options().read(true).write(true).open(fifo_path));
        result.unwrap();
    }
}
