//! The site's certificates, and the library contexts that serve them.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, bail, ensure};
use arc_swap::ArcSwap;
use openssl::{
    asn1::Asn1Time,
    error::ErrorStack,
    nid::Nid,
    pkey::{Id, PKey, Private},
    ssl::{
        AlpnError, ClientHelloResponse, ExtensionContext, Ssl, SslContext, SslContextBuilder,
        SslMethod, SslMode, SslOptions, SslRef, SslSessionCacheMode, SslVersion,
    },
    x509::{X509, X509VerifyResult},
};
use serde::{Deserialize, Serialize};
use splitkey_link::{
    digest::MANIFEST_ALPN,
    frame::{HostExpiry, get_matching_names},
    read_pem,
};
use splitkey_record::MacAlgorithm;
use zeroize::Zeroizing;

use super::{
    CertificateFiles, Mode, TlsConfig,
    client_hello::{
        ClientOffer, GROUP_LIST, HTTP_PROTOCOLS, HostKey, PASSTHROUGH_CIPHER_LIST,
        iterate_protocols, list_split_suites,
    },
    ffi,
    rustls_handshake::{self, RustlsHandshake},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyType {
    Ecdsa,
    Rsa,
}

/// The public facts of a loaded certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificateSummary {
    pub path: PathBuf,
    pub host_names: Vec<String>,
    pub key_type: KeyType,
    /// The expiry of the leaf or of its issuer, whichever is earlier.
    pub expires_at: SystemTime,
}

/// The certificates that new handshakes use. A connection keeps those that it started with.
#[derive(Clone)]
pub struct SiteCertificates(Arc<ArcSwap<Acceptor>>);

impl SiteCertificates {
    pub fn load(config: &TlsConfig) -> anyhow::Result<Self> {
        let acceptor = Acceptor::load(config)?;
        Ok(Self(Arc::new(ArcSwap::from_pointee(acceptor))))
    }

    /// Replaces all certificates, or none if any of them fails to load or is outside its validity period.
    /// One of [`Self::list_warnings`] passes if it is in use already, so that it blocks no renewal.
    pub fn reload(&self, config: &TlsConfig) -> anyhow::Result<()> {
        Self::check_validity(config)?;
        let acceptor = Acceptor::load(config)?;
        self.check_new_intermediates(&acceptor)?;
        self.0.store(Arc::new(acceptor));
        Ok(())
    }

    /// Fails if `config` adds a certificate of [`Self::list_warnings`] to those in use.
    pub fn check_replacement(&self, config: &TlsConfig) -> anyhow::Result<()> {
        self.check_new_intermediates(&Acceptor::load(config)?)
    }

    fn check_new_intermediates(&self, acceptor: &Acceptor) -> anyhow::Result<()> {
        let current = self.0.load();
        for (certificate, path) in &acceptor.upper_certificates {
            if (current.upper_certificates.iter()).all(|(other, _)| other != certificate) {
                check_dates(
                    certificate,
                    &format!("an intermediate in certificate_chain {path:?}"),
                )?;
            }
        }
        Ok(())
    }

    /// Fails if clients would reject the dates of a certificate, so that it replaces no working one.
    pub fn check_validity(config: &TlsConfig) -> anyhow::Result<()> {
        for files in &config.certificates {
            let (chain, path) = (
                Certificate::load(files, config)?.chain,
                &files.certificate_chain,
            );
            check_dates(&chain[0], &format!("certificate_chain {path:?}"))?;
            if let Some(issuer) = find_issuer(&chain) {
                check_dates(issuer, &format!("the issuer in certificate_chain {path:?}"))?;
            }
        }
        Ok(())
    }

    /// Describes the invalid dates above a leaf's issuer. Whether a client needs such a certificate
    /// depends on its roots, since it may be a cross-certificate of one.
    pub fn list_warnings(&self) -> Vec<anyhow::Error> {
        let find_problem = |(certificate, path): &(X509, PathBuf)| {
            check_dates(
                certificate,
                &format!("an intermediate in certificate_chain {path:?}"),
            )
            .err()
        };
        self.0
            .load()
            .upper_certificates
            .iter()
            .filter_map(find_problem)
            .collect()
    }

    pub fn describe(&self) -> Vec<CertificateSummary> {
        self.0.load().summaries.clone()
    }

    /// Returns which hosts had only expired certificates at the last selection.
    pub fn get_host_expiry(&self) -> HostExpiry {
        self.0.load().host_expiry.clone()
    }

    /// Selects each host's certificates again if one has expired, or a corrected clock makes it valid.
    pub fn update_selection(&self) -> anyhow::Result<()> {
        let current = self.0.load_full();
        if count_expired(&current.certificates, SystemTime::now()) != current.expired_count {
            let acceptor =
                Acceptor::build(current.certificates.clone(), current.hosts.preferred_mac)?;
            // A concurrent reload wins.
            self.0.compare_and_swap(&current, Arc::new(acceptor));
        }
        Ok(())
    }

    /// Returns `None` unless `input` is a ClientHello that rustls answers.
    pub(super) fn start_rustls_handshake(&self, input: &[u8]) -> Option<Box<RustlsHandshake>> {
        let (offer, acceptor) = (ClientOffer::from_record(input)?, self.0.load());
        let host = acceptor.hosts.select_host(&offer);
        let config = host.rustls_config.as_ref().filter(|_| {
            offer.select_mode(&host.keys) == Mode::Split
                && offer.select_split_key_type(&host.keys, acceptor.hosts.preferred_mac)
                    == Some(KeyType::Ecdsa)
        })?;
        RustlsHandshake::start(config, input)
    }

    pub(super) fn create_ssl(&self) -> Result<Ssl, ErrorStack> {
        Ssl::new(&self.0.load().context)
    }
}

struct Certificate {
    chain: Vec<X509>,
    private_key: PKey<Private>,
    uses_vectorized_ecdsa: bool,
    summary: CertificateSummary,
}

impl Certificate {
    fn load(files: &CertificateFiles, config: &TlsConfig) -> anyhow::Result<Self> {
        let (chain_path, key_path) = (&files.certificate_chain, &files.private_key);
        let pem = read_pem(chain_path).context("certificate_chain")?;
        let chain = X509::stack_from_pem(pem.as_bytes())
            .with_context(|| format!("certificate_chain {chain_path:?} is not valid PEM"))?;
        let Some(leaf) = chain.first() else {
            bail!("certificate_chain {chain_path:?} contains no PEM certificate");
        };
        let pem = read_pem(key_path)
            .map(Zeroizing::new)
            .context("private_key")?;
        // The empty passphrase keeps the library from prompting on the terminal.
        let private_key = PKey::private_key_from_pem_passphrase(pem.as_bytes(), b"")
            .with_context(|| format!("private_key {key_path:?} is not an unencrypted PEM key"))?;
        ensure!(
            leaf.public_key()?.public_eq(&private_key),
            "private_key {key_path:?} does not match the first certificate in {chain_path:?}"
        );
        let key_type = match private_key.id() {
            Id::EC => KeyType::Ecdsa,
            Id::RSA => KeyType::Rsa,
            _ => bail!("private_key {key_path:?} is neither an ECDSA nor an RSA key"),
        };
        let host_names = (leaf.subject_alt_names().iter().flatten())
            .filter_map(|name| Some(name.dnsname()?.to_ascii_lowercase()))
            .collect();
        let mut expiry_seconds = i64::MAX;
        for certificate in std::iter::once(leaf).chain(find_issuer(&chain)) {
            let expiry = Asn1Time::from_unix(0)?.diff(certificate.not_after())?;
            expiry_seconds =
                expiry_seconds.min(i64::from(expiry.days) * 86_400 + i64::from(expiry.secs));
        }
        let summary = CertificateSummary {
            path: chain_path.clone(),
            host_names,
            key_type,
            expires_at: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds.max(0) as u64),
        };
        Ok(Self {
            chain,
            private_key,
            uses_vectorized_ecdsa: config.vectorized_ecdsa,
            summary,
        })
    }
}

fn count_expired(certificates: &[Certificate], now: SystemTime) -> usize {
    (certificates.iter())
        .filter(|certificate| certificate.summary.expires_at <= now)
        .count()
}

fn check_dates(certificate: &X509, subject: &str) -> anyhow::Result<()> {
    let now = Asn1Time::days_from_now(0)?;
    let (start, end) = (certificate.not_before(), certificate.not_after());
    ensure!(end > now, "{subject} expired at {end}; renew or remove it");
    ensure!(start <= now, "{subject} is not valid until {start}");
    Ok(())
}

/// Skips the leaf, and roots, of which clients use their own copy.
fn iterate_intermediates(chain: &[X509]) -> impl Iterator<Item = &X509> {
    (chain[1..].iter())
        .filter(|certificate| certificate.issued(certificate) != X509VerifyResult::OK)
}

/// Returns the intermediate that every client needs: of the leaf's issuers, the last to expire.
fn find_issuer(chain: &[X509]) -> Option<&X509> {
    iterate_intermediates(chain)
        .filter(|certificate| certificate.issued(&chain[0]) == X509VerifyResult::OK)
        .reduce(|best, other| {
            if other.not_after() > best.not_after() {
                other
            } else {
                best
            }
        })
}

/// A context with at most one certificate of each key type.
struct Host {
    context: SslContext,
    /// For the ECDSA certificate, if rustls supports its curve.
    rustls_config: Option<Arc<rustls::ServerConfig>>,
    keys: Vec<HostKey>,
    is_expired: bool,
}

impl Host {
    /// Builds the host `host_name`. `None` selects the certificates without a DNS name.
    /// It gets expired certificates only if it has no other.
    fn build(
        certificates: &[Certificate],
        host_name: Option<&String>,
        preferred_mac: MacAlgorithm,
        now: SystemTime,
    ) -> anyhow::Result<Self> {
        let mut candidates: Vec<_> = match host_name {
            Some(host_name) => get_matching_names(host_name)
                .flat_map(|name| {
                    (certificates.iter())
                        .filter(move |other| other.summary.host_names.contains(&name))
                })
                .collect(),
            None => (certificates.iter())
                .filter(|other| other.summary.host_names.is_empty())
                .collect(),
        };
        let is_valid = |certificate: &&Certificate| certificate.summary.expires_at > now;
        let is_expired = !candidates.iter().any(is_valid);
        if !is_expired {
            candidates.retain(is_valid);
        }
        let mut builder = create_context_builder(preferred_mac)?;
        let (mut keys, mut rustls_config) = (Vec::new(), None);
        for key_type in [KeyType::Ecdsa, KeyType::Rsa] {
            let certificate = (candidates.iter()).find(|other| other.summary.key_type == key_type);
            let Some(certificate) = certificate else {
                continue;
            };
            (builder.set_certificate(&certificate.chain[0])).with_context(|| {
                format!(
                    "cannot use certificate_chain {:?}",
                    certificate.summary.path
                )
            })?;
            builder.set_private_key(&certificate.private_key)?;
            for intermediate in &certificate.chain[1..] {
                ffi::add_chain_certificate(&mut builder, intermediate)?;
            }
            if key_type == KeyType::Ecdsa {
                let chain = certificate
                    .chain
                    .iter()
                    .map(|link| link.to_der().map(Into::into));
                let chain = chain.collect::<Result<_, _>>()?;
                rustls_config = rustls_handshake::build_config(
                    chain,
                    &certificate.private_key,
                    certificate.uses_vectorized_ecdsa,
                    preferred_mac,
                )
                .ok();
            }
            let curve = certificate
                .private_key
                .ec_key()
                .ok()
                .and_then(|key| key.group().curve_name());
            let group = curve.map(|curve| match curve {
                Nid::X9_62_PRIME256V1 => [0, 23],
                Nid::SECP384R1 => [0, 24],
                Nid::SECP521R1 => [0, 25],
                // Reserved, so no client offers it.
                _ => [0, 0],
            });
            keys.push(HostKey { key_type, group });
        }
        Ok(Self {
            context: builder.build(),
            rustls_config,
            keys,
            is_expired,
        })
    }
}

struct Hosts {
    by_name: HashMap<String, Host>,
    default_host: Host,
    preferred_mac: MacAlgorithm,
}

impl Hosts {
    fn select_host(&self, offer: &ClientOffer) -> &Host {
        let find_host =
            |name: String| get_matching_names(&name).find_map(|name| self.by_name.get(&name));
        (offer.get_host_name().and_then(find_host)).unwrap_or(&self.default_host)
    }
}

/// The context in which every handshake of OpenSSL starts, and which moves it to its host's context.
struct Acceptor {
    context: SslContext,
    hosts: Arc<Hosts>,
    host_expiry: HostExpiry,
    certificates: Arc<[Certificate]>,
    /// How many of `certificates` had expired when `hosts` was built.
    expired_count: usize,
    summaries: Vec<CertificateSummary>,
    /// The intermediates other than the leaves' issuers, each with its file.
    upper_certificates: Vec<(X509, PathBuf)>,
}

impl Acceptor {
    fn load(config: &TlsConfig) -> anyhow::Result<Self> {
        let certificates = (config
            .certificates
            .iter()
            .map(|files| Certificate::load(files, config)))
        .collect::<anyhow::Result<Vec<_>>>()
        .context("invalid tls.certificates")?;
        let preferred_mac = if config.prefer_sha1 {
            MacAlgorithm::Sha1
        } else {
            MacAlgorithm::Sha256
        };
        Self::build(certificates.into(), preferred_mac)
    }

    fn build(
        certificates: Arc<[Certificate]>,
        preferred_mac: MacAlgorithm,
    ) -> anyhow::Result<Self> {
        let now = SystemTime::now();
        let summaries: Vec<_> = (certificates.iter())
            .map(|certificate| certificate.summary.clone())
            .collect();
        let first_summary = summaries.first().context("tls.certificates is empty")?;
        let default_host = Host::build(
            &certificates,
            first_summary.host_names.first(),
            preferred_mac,
            now,
        )?;
        let mut by_name = HashMap::new();
        for name in summaries.iter().flat_map(|summary| &summary.host_names) {
            by_name.insert(
                name.clone(),
                Host::build(&certificates, Some(name), preferred_mac, now)?,
            );
        }
        let mut upper_certificates = Vec::new();
        for Certificate { chain, summary, .. } in &*certificates {
            let others =
                iterate_intermediates(chain).filter(|other| Some(*other) != find_issuer(chain));
            upper_certificates.extend(others.map(|other| (other.clone(), summary.path.clone())));
        }
        let mut builder = create_context_builder(preferred_mac)?;
        let entries = (by_name.iter()).map(|(name, host)| (name.clone(), host.is_expired));
        let host_expiry = HostExpiry::new(entries.collect(), default_host.is_expired);
        let hosts = Arc::new(Hosts {
            by_name,
            default_host,
            preferred_mac,
        });
        let callback_hosts = hosts.clone();
        builder.set_client_hello_callback(move |ssl, _alert| {
            configure_handshake(ssl, &callback_hosts).map(|()| ClientHelloResponse::SUCCESS)
        });
        Ok(Self {
            context: builder.build(),
            hosts,
            host_expiry,
            expired_count: count_expired(&certificates, now),
            certificates,
            summaries,
            upper_certificates,
        })
    }
}

fn configure_handshake(ssl: &mut SslRef, hosts: &Hosts) -> Result<(), ErrorStack> {
    let offer = ClientOffer {
        cipher_suites: ssl.client_hello_ciphers().unwrap_or_default(),
        server_name: ffi::get_extension(ssl, ffi::SERVER_NAME),
        alpn: ffi::get_extension(ssl, ffi::ALPN),
        supported_versions: ffi::get_extension(ssl, ffi::SUPPORTED_VERSIONS),
        supported_groups: ffi::get_extension(ssl, ffi::SUPPORTED_GROUPS),
        signature_algorithms: ffi::get_extension(ssl, ffi::SIGNATURE_ALGORITHMS),
        key_share: ffi::get_extension(ssl, ffi::KEY_SHARE),
        has_padding: ffi::get_extension(ssl, ffi::PADDING).is_some(),
        has_encrypt_then_mac: ffi::get_extension(ssl, ffi::ENCRYPT_THEN_MAC).is_some(),
    };
    let host = hosts.select_host(&offer);
    let mode = offer.select_mode(&host.keys);
    let needs_rsa = mode == Mode::Split && offer.rejects_ecdsa_with_cbc();
    ssl.set_ssl_context(&host.context)?;
    if needs_rsa {
        let suites =
            list_split_suites(hosts.preferred_mac).filter(|suite| suite.key_type == KeyType::Rsa);
        ssl.set_cipher_list(&Vec::from_iter(suites.map(|suite| suite.openssl_name)).join(":"))?;
    }
    match mode {
        // With TLS 1.2 as its highest version, the library sends no downgrade sentinel.
        Mode::Split => ssl.set_max_proto_version(Some(SslVersion::TLS1_2)),
        Mode::Digest => ssl.set_min_proto_version(Some(SslVersion::TLS1_3)),
        Mode::Passthrough => Ok(()),
    }
}

fn create_context_builder(preferred_mac: MacAlgorithm) -> Result<SslContextBuilder, ErrorStack> {
    const NO_ENCRYPT_THEN_MAC: SslOptions = SslOptions::from_bits_retain(1 << 19);
    let mut builder = SslContextBuilder::new(SslMethod::tls_server())?;
    builder.set_options(
        SslOptions::NO_RENEGOTIATION
            | SslOptions::NO_COMPRESSION
            | SslOptions::NO_TICKET
            | SslOptions::CIPHER_SERVER_PREFERENCE
            | NO_ENCRYPT_THEN_MAC,
    );
    builder.set_mode(SslMode::RELEASE_BUFFERS | SslMode::NO_AUTO_CHAIN);
    builder.set_session_cache_mode(SslSessionCacheMode::OFF);
    builder.set_num_tickets(0)?;
    builder.set_min_proto_version(Some(SslVersion::TLS1_2))?;
    let split_names = list_split_suites(preferred_mac).map(|suite| suite.openssl_name);
    builder
        .set_cipher_list(&Vec::from_iter(split_names.chain([PASSTHROUGH_CIPHER_LIST])).join(":"))?;
    builder.set_groups_list(GROUP_LIST)?;
    ffi::enable_automatic_dh_group(&mut builder);
    builder.set_ciphersuites(
        "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256",
    )?;
    // The ClientHello callback sees only registered extensions. The call fails if the library has this one built in.
    let _ = builder.add_custom_ext(
        ffi::PADDING as u16,
        ExtensionContext::CLIENT_HELLO,
        |_, _, _| Ok(None::<&[u8]>),
        |_, _, _, _| Ok(()),
    );
    builder.set_alpn_select_callback(|_, offered| {
        std::iter::once(MANIFEST_ALPN.as_bytes())
            .chain(HTTP_PROTOCOLS)
            .find(|name| iterate_protocols(offered).any(|offered_name| offered_name == *name))
            .ok_or(AlpnError::ALERT_FATAL)
    });
    Ok(builder)
}
