//! How a bucket is reached: its URL, endpoint and credentials.

use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, ensure};
use object_store::{
    BackoffConfig, Certificate, ClientConfigKey, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
};
use serde::{Deserialize, Serialize};

/// S3 allows keys of 1,024 bytes, of which the names below the prefix take at most 80.
const MAX_PREFIX_LENGTH: usize = 900;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// `s3://BUCKET/PREFIX`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BucketUrl {
    pub bucket: String,
    pub prefix: object_store::path::Path,
}

impl FromStr for BucketUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let rest = (text.strip_prefix("s3://")).context("expected s3://BUCKET/PREFIX")?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        // The next message quotes the name.
        ensure!(
            !bucket.contains([':', '@']),
            "the URL must have no credentials and no port; expected s3://BUCKET/PREFIX"
        );
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        ensure!(
            (3..=255).contains(&bucket.len()) && bucket.bytes().all(is_allowed),
            "invalid bucket name {bucket:?}: expected 3 to 255 letters, digits, dots and hyphens"
        );
        ensure!(
            prefix.len() <= MAX_PREFIX_LENGTH,
            "the prefix is longer than {MAX_PREFIX_LENGTH} bytes"
        );
        Ok(Self {
            bucket: bucket.into(),
            prefix: object_store::path::Path::parse(prefix)?,
        })
    }
}

impl TryFrom<String> for BucketUrl {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl From<BucketUrl> for String {
    fn from(url: BucketUrl) -> Self {
        url.to_string()
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.prefix)
    }
}

/// Each absent value comes from the usual `AWS_` environment variable.
#[derive(Clone, Debug, Default)]
pub struct BucketAccess {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key_file: Option<PathBuf>,
    /// Allows credentials from the cloud's metadata service, a container's agent or a web identity.
    pub use_instance_credentials: bool,
    /// Trusted in addition to the system's CAs.
    pub ca_certificate: Option<PathBuf>,
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().into())
}

impl BucketAccess {
    /// Sends no request.
    pub fn create_client(&self, url: &BucketUrl) -> anyhow::Result<AmazonS3> {
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(&url.bucket);
        let secret = (self.secret_access_key_file.as_deref().map(read_text))
            .transpose()
            .context("key `store.secret_access_key_file`")?;
        for (key, value) in [
            (AmazonS3ConfigKey::S3Endpoint, &self.endpoint),
            (AmazonS3ConfigKey::Region, &self.region),
            (AmazonS3ConfigKey::AccessKeyId, &self.access_key_id),
            (AmazonS3ConfigKey::SecretAccessKey, &secret),
        ] {
            if let Some(value) = value {
                builder = builder.with_config(key, value);
            }
        }
        // Without a key, the library would send requests to the cloud's metadata address.
        ensure!(
            self.use_instance_credentials
                || (builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId)).is_some(),
            "no credentials for {url}: set `store.access_key_id` and `store.secret_access_key_file`, \
             AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or `store.use_instance_credentials`"
        );
        let endpoint = (builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
            .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
        let has_scheme = |scheme| endpoint.as_ref().is_some_and(|url| url.starts_with(scheme));
        ensure!(
            endpoint.is_none() || has_scheme("http://") || has_scheme("https://"),
            "key `store.endpoint`: expected https://HOST[:PORT] or http://HOST[:PORT]"
        );
        // The library's errors quote the endpoint, and reach logs and `status`.
        ensure!(
            endpoint.as_ref().is_none_or(|url| !url.contains('@')),
            "key `store.endpoint`: it must not contain credentials; set `store.access_key_id` and \
             `store.secret_access_key_file`"
        );
        // Each caller has a timeout of its own.
        let mut options = ClientOptions::new()
            .with_allow_http(has_scheme("http://"))
            .with_timeout_disabled()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_config(ClientConfigKey::UserAgent, "splitkey");
        if let Some(path) = &self.ca_certificate {
            let certificates = read_text(path)
                .and_then(|text| Ok(Certificate::from_pem_bundle(text.as_bytes())?))
                .context("key `store.ca_certificate`")?;
            options =
                (certificates.into_iter()).fold(options, ClientOptions::with_root_certificate);
        }
        let retry = RetryConfig {
            backoff: BackoffConfig {
                init_backoff: Duration::from_millis(25),
                max_backoff: Duration::from_secs(2),
                base: 2.0,
            },
            max_retries: 6,
            retry_timeout: Duration::from_secs(20),
        };
        Ok(builder
            .with_client_options(options)
            .with_http_connector(crate::listing::ListingCheckConnector)
            .with_retry(retry)
            .build()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_needs_a_bucket_and_a_clean_prefix() {
        let normalize = |text: &str| text.parse::<BucketUrl>().ok().map(String::from);
        assert_eq!(normalize("s3://abc").unwrap(), "s3://abc/");
        assert_eq!(normalize("s3://abc/a b/c/").unwrap(), "s3://abc/a b/c");
        for text in [
            "abc",
            "https://abc/",
            "s3://",
            "s3://a:b@abc/",
            "s3://abc/a//b",
            "s3://abc/..",
        ] {
            assert_eq!(normalize(text), None, "{text}");
        }
    }
}
