//! Named objects under a URL, for callers on plain threads. No error from here shows a credential.

mod discretion;
mod link;
#[cfg(test)]
mod tests;

use std::fmt;
use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey::Timeout, Error, GetOptions, ObjectStore, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};
use url::Url;

use self::discretion::{variables, without_quotations, without_secrets};
use self::link::{Link, PATIENCE};

const FORMS: &str =
    "give a folder, file:///FOLDER, s3://BUCKET/PATH, gs://BUCKET/PATH or az://CONTAINER/PATH";
/// The library's limit for a whole request. [`Link`] ends one that makes no progress.
const NO_TIMEOUT: &str = "1day";

pub(crate) struct Bucket {
    url: String,
    store: Box<dyn ObjectStore>,
    /// `None` for a folder.
    link: Option<Link>,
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
            ensure!(
                !["Key=", "sig=", "Signature="].iter().any(|word| url.contains(word)),
                "the URL must not hold credentials; set them in the environment"
            );
            in_folder(url.into(), may_create)
        };
        let store = store.with_context(|| format!("cannot use {url}"))?;
        Bucket::of(url, store)
    }

    fn of(url: &str, store: Box<dyn ObjectStore>) -> Result<Bucket> {
        let link = Url::parse(url).is_ok_and(|url| url.has_host() && url.scheme() != "file").then(Link::new);
        let runtime = Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Ok(Bucket { url: url.to_owned(), store, link, runtime })
    }

    /// `bytes`: how many it sends.
    fn ask<T>(&self, bytes: usize, request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
        match &self.link {
            Some(link) => self.runtime.block_on(link.ask(bytes, request)),
            None => self.runtime.block_on(request()),
        }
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
        let put = async || self.store.put_opts(&name.into(), bytes.clone().into(), mode.clone().into()).await;
        match self.ask(bytes.len(), put) {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) if is_conditional => Ok(false),
            Err(error) => Err(discreet(error).context(format!("cannot write {name} in {self}"))),
        }
    }

    /// `None` if there is no such object.
    pub fn read(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let path = &name.into();
        let read = async {
            match &self.link {
                Some(link) => link.read(&*self.store, path, range).await,
                None => self.store.get_opts(path, GetOptions::new().with_range(range)).await?.bytes().await,
            }
        };
        match self.runtime.block_on(read) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(discreet(error).context(format!("cannot read {name} in {self}"))),
        }
    }

    pub fn list(&self, folder: &str) -> Result<Listing> {
        let folder = &Path::from(folder);
        let found = self.ask(0, async || self.store.list_with_delimiter(Some(folder)).await);
        let found = found.map_err(discreet).with_context(|| format!("cannot list {self}"))?;
        // A tool that copies a bucket may make an object for each folder, which is listed as if it lay in that.
        let name = |path: &Path| Some(path.prefix_match(folder)?.next()?.as_ref().to_owned());
        Ok(Listing {
            folders: found.common_prefixes.iter().filter_map(name).collect(),
            objects: found.objects.iter().filter_map(|object| name(&object.location)).collect(),
        })
    }

    pub fn delete(&self, names: Vec<String>) -> Result<()> {
        /// So that one answer comes soon.
        const AT_ONCE: usize = 256;
        let delete = async |names: &[String]| {
            let paths = stream::iter(names.to_vec()).map(|name| Ok(name.into())).boxed();
            let outcomes: Vec<_> = self.store.delete_stream(paths).collect().await;
            let mut failures = outcomes.into_iter().filter_map(Result::err);
            failures.find(|it| !matches!(it, Error::NotFound { .. })).map_or(Ok(()), Err)
        };
        let deleted = names.chunks(AT_ONCE).try_for_each(|names| self.ask(0, async || delete(names).await));
        deleted.map_err(discreet).with_context(|| format!("cannot delete in {self}"))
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
        "s3" => {
            let builder = AmazonS3Builder::from_env().with_url(whole).with_retry(retry);
            builder.with_config(AmazonS3ConfigKey::Client(Timeout), NO_TIMEOUT).build().map(boxed)
        }
        "gs" => {
            let builder = GoogleCloudStorageBuilder::from_env().with_url(whole).with_retry(retry);
            for key in [GoogleConfigKey::ServiceAccount, GoogleConfigKey::ApplicationCredentials] {
                ensure!(
                    builder.get_config_value(&key).is_none_or(|path| !path.contains(['{', '\n'])),
                    "{} must be the path of a key file; give the key itself as GOOGLE_SERVICE_ACCOUNT_KEY",
                    key.as_ref().to_uppercase()
                );
            }
            builder.with_config(GoogleConfigKey::Client(Timeout), NO_TIMEOUT).build().map(boxed)
        }
        "az" => {
            let builder = MicrosoftAzureBuilder::from_env().with_url(whole).with_retry(retry);
            builder.with_config(AzureConfigKey::Client(Timeout), NO_TIMEOUT).build().map(boxed)
        }
        _ => bail!(FORMS),
    };
    let store = store.map_err(|error| anyhow!(without_quotations(&discreet(error).to_string())))?;
    Ok(boxed(PrefixStore::new(store, Path::from_url_path(url.path())?)))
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

fn discreet(error: Error) -> anyhow::Error {
    let mut text = error.to_string();
    let cause = anyhow::Error::new(error).root_cause().to_string();
    if !text.contains(&cause) {
        text = format!("{text}: {cause}");
    }
    anyhow!(StoreFailure(without_secrets(&text, &variables())))
}

/// The cause of an error that is the store's, or the network's, and so may pass.
#[derive(Debug)]
pub struct StoreFailure(String);

impl fmt::Display for StoreFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
