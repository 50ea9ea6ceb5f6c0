//! The immutable inputs that all simulations share: content, catalog states and credentials.

use std::{collections::HashMap, fs, net::Ipv4Addr, path::Path, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use openssl::ssl::SslContext;
use splitkey_catalog::{
    Catalog, Command, FreshState, admin,
    state::{self, CatalogPath, Change, PublicationId},
};
use splitkey_harness::{Content, Mode, TIMEOUT};
use splitkey_link::{
    Authority, Credentials, Endpoint, NodeListener, PeerIdentity, Role, digest::TokenSigner, rpc,
};
use splitkey_origin::{
    access_log::AccessLog,
    admission::{Admission, AdmissionConfig},
    relay::{Dependencies, Sha256Cache},
};
use splitkey_store::{BlobRef, BlobStore};
use splitkey_tagging::{Tagging, TaggingConfig};
use splitkey_tls::{CertificateFiles, SiteCertificates, TlsConfig};
use tempfile::TempDir;

/// File `/N` has size `FILE_SIZES[N]`. The last one exceeds the initial lookahead.
pub const FILE_SIZES: [usize; 7] = [0, 1, 4096, 16_384, 70_001, 600_000, 6_000_003];
pub const VERSION_COUNT: usize = 4;

pub struct Site {
    /// Indexed by version.
    pub states: Vec<Arc<FreshState>>,
    /// The last version, after the edge has been revoked.
    pub revoked_state: Arc<FreshState>,
    /// Indexed by version and file.
    pub blobs: Vec<Vec<BlobRef>>,
    pub contents: HashMap<BlobRef, Bytes>,
    pub edge_identity: PeerIdentity,
    /// Indexed by [`Mode`].
    pub client_contexts: Vec<SslContext>,
    certificates: SiteCertificates,
    tagging_config: TaggingConfig,
    store: BlobStore,
    _directory: TempDir,
}

impl Site {
    pub fn create(tagging_config: TaggingConfig, file_sizes: &[usize]) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let store = BlobStore::open(directory.path().join("blobs"))?;
        let mut contents = HashMap::new();
        let mut blobs = vec![Vec::new(); VERSION_COUNT];
        for (version, blobs) in blobs.iter_mut().enumerate() {
            for (file_index, &size) in file_sizes.iter().enumerate() {
                let content =
                    Content::new(&file_index.to_string(), version as u32).generate_bytes(0, size);
                let blob = store.insert(&content)?;
                contents.insert(blob, content.into());
                blobs.push(blob);
            }
        }

        // RSA signatures have a constant length, so byte counts depend on the seed alone.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256)?;
        let certificate = rcgen::CertificateParams::new(["localhost".into()])?.self_signed(&key)?;
        let files = CertificateFiles {
            certificate_chain: directory.path().join("site.pem"),
            private_key: directory.path().join("site.key"),
        };
        fs::write(&files.certificate_chain, certificate.pem())?;
        fs::write(&files.private_key, key.serialize_pem())?;
        let client_contexts = Mode::ALL.map(|mode| {
            Ok(mode
                .create_context_builder(&files.certificate_chain)?
                .build())
        });

        let authority = Authority::generate()?;
        let create_credentials =
            |role| authority.issue_parsed_credentials(role, "node", TIMEOUT * 10);
        let mut states =
            publish_versions(&blobs, create_credentials(Role::Origin)?, directory.path())?;
        Ok(Self {
            revoked_state: states.remove(VERSION_COUNT),
            states,
            blobs,
            contents,
            edge_identity: create_credentials(Role::Edge)?.identity(),
            client_contexts: client_contexts.into_iter().collect::<Result<_>>()?,
            certificates: SiteCertificates::load(&TlsConfig {
                certificates: vec![files],
                ..TlsConfig::default()
            })?,
            tagging_config,
            store,
            _directory: directory,
        })
    }

    /// Returns the state of a new origin process, without threads.
    pub fn create_dependencies(&self, admission: &AdmissionConfig) -> Result<Dependencies> {
        let tagging = TaggingConfig {
            memory_cache_size: "8 MiB".parse().map_err(anyhow::Error::msg)?,
            ..self.tagging_config.clone()
        };
        Ok(Dependencies {
            origin_name: "origin".into(),
            edge_distances: Default::default(),
            sent_blobs: Default::default(),
            sha256_cache: Sha256Cache::new(self.store.clone()).0,
            certificates: self.certificates.clone(),
            http: Default::default(),
            admission: Admission::new(admission),
            evidence: Default::default(),
            client_controls: Default::default(),
            access_log: AccessLog::open(&Default::default())?,
            store: self.store.clone(),
            tagging: Tagging::new(&tagging, self.store.clone()),
            token_signer: Arc::new(TokenSigner::generate()),
        })
    }
}

/// Only a read barrier creates a `FreshState`, so a real catalog of one origin commits each version
/// and then the revocation.
#[tokio::main(flavor = "current_thread")]
async fn publish_versions(
    blobs: &[Vec<BlobRef>],
    credentials: Credentials,
    directory: &Path,
) -> Result<Vec<Arc<FreshState>>> {
    let listener = NodeListener::bind((Ipv4Addr::LOCALHOST, 0).into(), credentials.clone())?;
    let origins = vec![Endpoint {
        name: "node".into(),
        address: listener.local_addr()?.to_string(),
    }];
    let directory = directory.join("catalog");
    let catalog = Catalog::start(
        Default::default(),
        origins[0].clone(),
        origins.clone(),
        &directory,
        credentials.clone(),
    )?;
    tokio::spawn(listener.serve(catalog.router(), |_| false, {
        let catalog = catalog.clone();
        move |_, peer: splitkey_link::PeerIdentity, stream| {
            drop(catalog.serve_connection(peer.name, stream))
        }
    }));
    admin::bootstrap(&rpc::Client::new(credentials), &origins, TIMEOUT).await?;
    let mut states = Vec::new();
    for blobs in blobs {
        let id = PublicationId {
            base_generation: catalog.read_barrier().await?.generation(),
            nonce: 0,
        };
        let time = 1_800_000_000;
        let changes = blobs.iter().enumerate().map(|(file_index, blob)| {
            Ok(Change::Put(
                CatalogPath::parse(file_index.to_string())?,
                state::Content::File(*blob).into(),
            ))
        });
        let changes = changes.collect::<Result<_>>()?;
        catalog.propose(Command::Begin { id, time }).await??;
        catalog
            .propose(Command::Stage {
                id,
                batch_index: 0,
                changes,
            })
            .await??;
        let durability_epoch = catalog.read_barrier().await?.get_durability_epoch();
        catalog
            .propose(Command::Commit {
                id,
                batch_count: 1,
                durability_epoch,
                time,
                description: String::new(),
            })
            .await??;
        states.push(Arc::new(catalog.read_barrier().await?));
    }
    catalog
        .propose(Command::Revoke {
            edge: "node".into(),
        })
        .await??;
    states.push(Arc::new(catalog.read_barrier().await?));
    Ok(states)
}
