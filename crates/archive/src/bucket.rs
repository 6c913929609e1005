//! Named objects under a URL, for callers on plain threads. No error from here shows a credential.

use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStore, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};
use url::Url;

const FORMS: &str =
    "give a folder, file:///FOLDER, s3://BUCKET/PATH, gs://BUCKET/PATH or az://CONTAINER/PATH";
/// For one request, with its retries. A wrong endpoint is reported after this long at most.
const PATIENCE: Duration = Duration::from_secs(15);
/// In the names of environment variables.
const SECRET_WORDS: [&str; 4] = ["KEY", "SECRET", "TOKEN", "PASSWORD"];
/// Replacing a shorter value would garble the message, and show what the value is.
const SHORTEST_SECRET: usize = 6;

pub(crate) struct Bucket {
    url: String,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
}

/// The names directly under one.
#[derive(Default)]
pub(crate) struct Listing {
    pub folders: Vec<String>,
    pub objects: Vec<String>,
}

impl Bucket {
    /// With `may_create`, a folder is made if its parent exists. A store's settings come from the environment.
    pub fn open(url: &str, may_create: bool) -> Result<Bucket> {
        let store = if url.contains("://") || url.starts_with("file:") {
            // Until it is known to have no credentials, it is not shown.
            let parsed =
                Url::parse(url).map_err(|error| anyhow!("the URL is malformed ({error}); {FORMS}"))?;
            ensure!(
                !parsed.has_authority() || !parsed.authority().contains('@'),
                "the URL must not hold credentials; set them in the environment"
            );
            ensure!(
                parsed.query().or(parsed.fragment()).is_none(),
                "the URL must not have `?` or `#`; a store's settings come from the environment"
            );
            at_url(&parsed, may_create)
        } else {
            ensure!(!url.is_empty(), "the URL is empty; {FORMS}");
            ensure!(!url.contains(":/"), "the URL is malformed; {FORMS}");
            in_folder(url.into(), may_create)
        };
        let store = store.with_context(|| format!("cannot use {url}"))?;
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Bucket { url: url.to_owned(), store, runtime })
    }

    /// Whole and durably, or not at all. False if the name is taken.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.put(name, bytes, PutMode::Create)
    }

    /// The same, for a name that only ever gets these bytes.
    pub fn write(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.put(name, bytes, PutMode::Overwrite).map(drop)
    }

    fn put(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<bool> {
        let is_conditional = mode == PutMode::Create;
        match self.runtime.block_on(self.store.put_opts(&name.into(), bytes.into(), mode.into())) {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) if is_conditional => Ok(false),
            Err(error) => Err(discreet(error).context(format!("cannot write {name} in {self}"))),
        }
    }

    /// `None` if there is no such object.
    pub fn read(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let options = GetOptions::new().with_range(range);
        match self.runtime.block_on(async { self.store.get_opts(&name.into(), options).await?.bytes().await })
        {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(discreet(error).context(format!("cannot read {name} in {self}"))),
        }
    }

    pub fn list(&self, folder: &str) -> Result<Listing> {
        let found = self.runtime.block_on(self.store.list_with_delimiter(Some(&folder.into())));
        let found = found.map_err(discreet).with_context(|| format!("cannot list {self}"))?;
        let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
        Ok(Listing {
            folders: found.common_prefixes.iter().map(name).collect(),
            objects: found.objects.iter().map(|object| name(&object.location)).collect(),
        })
    }

    pub fn delete(&self, names: Vec<String>) -> Result<()> {
        let paths = stream::iter(names).map(|name| Ok(name.into())).boxed();
        let outcomes: Vec<_> =
            self.runtime.block_on(async { self.store.delete_stream(paths).collect().await });
        match outcomes.into_iter().filter_map(Result::err).find(|it| !matches!(it, Error::NotFound { .. })) {
            Some(error) => Err(discreet(error).context(format!("cannot delete in {self}"))),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url)
    }
}

fn at_url(url: &Url, may_create: bool) -> Result<Box<dyn ObjectStore>> {
    if url.scheme() == "file" {
        let folder = url.to_file_path().ok().context("a folder's URL has three slashes: file:///FOLDER")?;
        return in_folder(folder, may_create);
    }
    // It fails only if it has been done.
    _ = Arc::unwrap_or_clone(tenure_tls::provider()).install_default();
    let (whole, retry) = (url.as_str(), RetryConfig { retry_timeout: PATIENCE, ..RetryConfig::default() });
    let store: Result<Box<dyn ObjectStore>, Error> = match url.scheme() {
        "s3" => AmazonS3Builder::from_env().with_url(whole).with_retry(retry).build().map(boxed),
        "gs" => GoogleCloudStorageBuilder::from_env().with_url(whole).with_retry(retry).build().map(boxed),
        "az" => MicrosoftAzureBuilder::from_env().with_url(whole).with_retry(retry).build().map(boxed),
        _ => bail!(FORMS),
    };
    Ok(boxed(PrefixStore::new(store.map_err(discreet)?, Path::from_url_path(url.path())?)))
}

fn in_folder(folder: PathBuf, may_create: bool) -> Result<Box<dyn ObjectStore>> {
    if may_create
        && let Err(error) = DirBuilder::new().mode(0o700).create(&folder)
        && error.kind() != ErrorKind::AlreadyExists
    {
        return Err(error).context("cannot make that folder");
    }
    ensure!(folder.metadata()?.is_dir(), "it is not a folder");
    Ok(boxed(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true)))
}

fn boxed(store: impl ObjectStore) -> Box<dyn ObjectStore> {
    Box::new(store)
}

/// A server's refusal may quote the request's key and token.
fn discreet(error: Error) -> anyhow::Error {
    let mut text = error.to_string();
    let cause = anyhow::Error::new(error).root_cause().to_string();
    if !text.contains(&cause) {
        text = format!("{text}: {cause}");
    }
    for (name, value) in env::vars_os() {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        if SECRET_WORDS.iter().any(|word| name.contains(word)) && value.len() >= SHORTEST_SECRET {
            text = text.replace(&*value, &format!("${name}"));
        }
    }
    anyhow!(StoreFailure(text.replace(char::is_control, " ")))
}

/// The cause of an error that is the store's, or the network's, and so may pass.
#[derive(Debug)]
pub struct StoreFailure(String);

impl fmt::Display for StoreFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
