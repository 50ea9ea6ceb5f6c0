//! Starts an origin's modules and connects them.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::Context;
use splitkey_catalog::{Catalog, ConsensusConfig};
use splitkey_link::{
    Credentials, Endpoint, Listeners, NodeListener, Protocol, Role, digest::TokenSigner, rpc,
};
use splitkey_replication::{BucketStore, Replicator};
use splitkey_store::{BlobStore, create_private_directory};
use splitkey_tagging::Tagging;
use splitkey_tls::SiteCertificates;
use tokio_util::sync::CancellationToken;

use crate::{
    access_log::AccessLog,
    admission::Admission,
    config::OriginConfig,
    descriptor_exchange::DescriptorExchange,
    evidence::{Evidence, Ledger},
    fill,
    fleet::Fleet,
    lease::LeaseFile,
    operations::{self, Archive, Reporter, Revocations},
    relay::{self, Relay},
    restart_intent,
    saved_pins::SavedPins,
    successor::{self, Successor},
    traffic::{self, ClientControls},
};

/// A running origin. It serves until the process exits.
pub struct OriginNode {
    pub status_page: axum::Router,
    certificates: SiteCertificates,
    access_log: AccessLog,
    catalog: Catalog,
    relay: Relay,
    tagging: Tagging,
    admission: Admission,
    revocations: Revocations,
    descriptor_exchange: DescriptorExchange,
    lease_file: Arc<LeaseFile>,
    ledger: Arc<Ledger>,
    archive: Arc<Archive>,
    store: BlobStore,
    saved_pins: Arc<SavedPins>,
    replicator: Replicator,
    sent_blobs: fill::SentBlobs,
    usage_exchange: Arc<traffic::UsageExchange>,
    /// A successor that could not be given the pins must delete no blob while this process runs.
    has_transferred_pins: AtomicBool,
    drain_signal: CancellationToken,
    restart_deadline: restart_intent::RestartDeadline,
}

fn open_files<'a>(
    config: &'a OriginConfig,
    name: &str,
) -> anyhow::Result<(&'a Endpoint, SiteCertificates, AccessLog)> {
    let endpoint =
        (config.origins.iter().find(|origin| origin.name == name)).with_context(|| {
            format!("key `origins`: no entry has the name in this origin's certificate, {name:?}")
        })?;
    let certificates = SiteCertificates::load(&config.tls).context("key `tls.certificates`")?;
    let access_log = AccessLog::open(&config.access_log)?;
    Ok((endpoint, certificates, access_log))
}

impl OriginNode {
    /// Checks what [`Self::start`] needs, apart from its port and its data directory.
    pub fn check_files(config: &OriginConfig, credentials: &Credentials) -> anyhow::Result<()> {
        config.store.open_bucket()?;
        open_files(config, &credentials.identity().name).map(drop)
    }

    /// Must be called on the control runtime.
    pub fn start(
        config: &OriginConfig,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self> {
        let name = credentials.identity().name.to_string();
        let (endpoint, certificates, access_log) = open_files(config, &name)?;
        let listener = listeners
            .bind(config.link_address)
            .context("key `link_address`")?;
        let mut listener = NodeListener::new(listener, credentials.clone());

        // Another origin can replace a blob, but only a majority of others the catalog.
        let catalog_directory = config.data_directory.join("catalog");
        let blob_directory = config.data_directory.join("blobs");
        for (directory, min_origin_count) in [(&blob_directory, 2), (&catalog_directory, 3)] {
            create_private_directory(directory).context("key `data_directory`")?;
            // A predecessor still reads there.
            if config.origins.len() >= min_origin_count && !config.consensus.has_predecessor {
                match splitkey_store::move_damaged_entries(directory) {
                    Ok(None) => {}
                    Ok(Some(path)) => {
                        tracing::error!("{path:?} has damaged inodes; check the file system")
                    }
                    Err(error) => {
                        tracing::error!("cannot move damaged inodes out of {directory:?}: {error}")
                    }
                }
            }
        }
        if let Err(error) = splitkey_store::restore_repaired_blobs(&blob_directory) {
            tracing::error!("cannot move repaired files back to {blob_directory:?}: {error}");
        }
        let store = BlobStore::open(blob_directory).context("key `data_directory`")?;
        let bucket = BucketStore::open(
            &config.store,
            &config.data_directory,
            config.region.clone(),
            config.publishing.min_free_space,
        )?;
        let tagging = Tagging::start(&config.tagging, store.clone(), config.workers.get())?;
        let admission = Admission::new(&config.admission);
        let descriptor_exchange = DescriptorExchange {
            uplink: admission.create_peer_uplink(),
            table: tagging.get_descriptors().clone(),
            credentials: credentials.clone(),
            endpoint: endpoint.clone(),
        };
        let lease_file = LeaseFile::open(
            &config.data_directory,
            store.clone(),
            descriptor_exchange.table.clone(),
            config.publishing.minimum_retention,
        );
        let saved_pins =
            SavedPins::open(&config.data_directory, store.clone(), config.drain_timeout);
        let catalog = Catalog::start(
            ConsensusConfig {
                region: config.region.clone(),
                ..config.consensus.clone()
            },
            endpoint.clone(),
            config.origins.clone(),
            &catalog_directory,
            credentials.clone(),
        )?;
        let replicator = Replicator::start(
            config.publishing.clone(),
            name.clone(),
            credentials,
            store.clone(),
            bucket,
            catalog.clone(),
        );
        replicator.set_uplink(admission.create_peer_uplink());
        let token_signer = Arc::new(TokenSigner::generate());
        let fleet = Fleet::start(
            catalog.clone(),
            token_signer.clone(),
            rpc::Client::new(credentials.clone()),
        );
        splitkey_link::spawn_periodic(fleet.clone().drain_excluded_edges(admission.clone()));
        let (sha256_cache, hashing) = relay::Sha256Cache::new(store.clone());
        splitkey_link::spawn_supervised(hashing);
        let evidence = Evidence::default();
        let ledger = Ledger::open(&config.data_directory, evidence.clone());
        let sent_blobs = fill::SentBlobs::open(&config.data_directory);
        let client_controls = ClientControls::default();
        let edge_distances = fill::EdgeDistances::default();
        let dependencies = relay::Dependencies {
            origin_name: name.as_str().into(),
            edge_distances: edge_distances.clone(),
            client_controls: client_controls.clone(),
            sent_blobs: sent_blobs.clone(),
            evidence: evidence.clone(),
            sha256_cache,
            certificates: certificates.clone(),
            http: config.http.clone(),
            admission: admission.clone(),
            access_log: access_log.clone(),
            store: store.clone(),
            tagging: tagging.clone(),
            token_signer,
        };
        let tag_demand = admission.tag_demand.clone();
        let load_config =
            relay::LoadConfig::new(config, tag_demand.clone(), catalog.clone(), name.clone());
        splitkey_link::spawn_periodic(
            (replicator.clone())
                .watch_catch_up(move |is_catching_up| tag_demand.set_catching_up(is_catching_up)),
        );
        splitkey_link::spawn_periodic(watch_certificate_expiry(certificates.clone()));
        let disk_delay = load_config.disk_delay.clone();
        let relay = relay::start(
            dependencies,
            catalog.clone(),
            credentials,
            config.workers.get(),
            load_config,
            config.input_interval,
        )?;

        let table_routes = crate::table_versions::create_routes(
            catalog.clone(),
            client_controls.clone(),
            admission.clone(),
            evidence.clone(),
        );
        let archive = Archive::open(&config.data_directory);
        let reporter = Reporter {
            name: name.clone(),
            client: rpc::Client::new(credentials.clone()),
            replicator: replicator.clone(),
            archive: archive.clone(),
            evidence,
            catalog: catalog.clone(),
            fleet: fleet.clone(),
            admission: admission.clone(),
            certificates: certificates.clone(),
        };
        let prefetch = {
            let (client, store, fleet) = (
                rpc::Client::new(credentials.clone()),
                store.clone(),
                fleet.clone(),
            );
            async move |blobs, timeout| {
                fill::prefetch(&client, &store, fleet.get_edges(), blobs, timeout).await
            }
        };
        let edge_routes = fleet.create_routes(admission.clone()).merge(fill::router(
            store.clone(),
            admission.clone(),
            &catalog,
            sent_blobs.clone(),
            edge_distances,
        ));
        let usage_exchange = traffic::UsageExchange::start(
            &client_controls,
            rpc::Client::new(credentials.clone()),
            catalog.clone(),
        );
        let drain_signal = CancellationToken::new();
        let restart_deadline = restart_intent::RestartDeadline::default();
        let has_caught_up = Arc::<AtomicBool>::default();
        let admin_routes = operations::create_routes(catalog.clone(), replicator.clone()).merge(
            splitkey_replication::create_routes(replicator.clone(), prefetch),
        );
        let routes = operations::require_revocation_list(
            edge_routes
                .merge(client_controls.start(&catalog, admission.clone()))
                .merge(usage_exchange.create_routes()),
            &[Role::Edge, Role::Admin],
            catalog.clone(),
            has_caught_up.clone(),
        )
        .merge(catalog.router())
        .merge(table_routes)
        .merge(crate::replacement_notices::start(
            &catalog,
            credentials,
            admission.clone(),
        ))
        .merge(descriptor_exchange.start(&catalog))
        .merge(sent_blobs.start_exchange(
            name.clone(),
            config.region.clone(),
            rpc::Client::new(credentials.clone()),
            catalog.subscribe_cluster(),
        ))
        .merge(restart_intent::create_routes(
            catalog.clone(),
            drain_signal.clone(),
            restart_deadline.clone(),
        ))
        .merge(reporter.start()?)
        .merge(operations::start_storage_reports(
            config,
            &catalog,
            store.clone(),
            disk_delay,
        )?)
        .merge(access_log.statistics.start(&catalog))
        .merge(admission.accept_predecessors(name.clone()))
        .merge(successor::create_routes(
            name.clone(),
            catalog.clone(),
            saved_pins.clone(),
        ))
        .merge(operations::create_renewal_routes(config, catalog.clone())?)
        .merge(operations::require_revocation_list(
            (admin_routes.merge(traffic::create_admin_routes(&catalog, &replicator))).merge(
                operations::create_removal_routes(name.clone(), &catalog, relay.clone()),
            ),
            &[Role::Admin, Role::Publisher],
            catalog.clone(),
            has_caught_up.clone(),
        ));
        let revocations =
            Revocations::start(&config.data_directory, credentials.clone(), &catalog)?;
        let (peer_revocations, stream_revocations) = (revocations.clone(), revocations.clone());
        let (stream_relay, stream_catalog) = (relay.clone(), catalog.clone());
        let site_catalog = catalog.clone();
        listener.set_digest_source(Box::new(move || site_catalog.compute_site_digest()));
        splitkey_link::spawn_supervised(listener.serve(
            routes,
            move |peer| peer_revocations.is_revoked(peer),
            move |protocol, peer, stream| {
                match protocol {
                    Protocol::Relay => stream_relay.accept_link(peer, stream),
                    Protocol::Consensus => {
                        let task = stream_catalog.serve_connection(peer.name.clone(), stream);
                        stream_revocations.watch_connection(peer, task)
                    }
                    // The listener serves HTTP itself.
                    Protocol::Http | Protocol::Batch | Protocol::Fill => {}
                }
            },
        ));
        splitkey_link::spawn_periodic(saved_pins.clone().expire_pins(catalog.subscribe()));
        Ok(Self {
            status_page: operations::create_page_router(
                rpc::Client::new(credentials.clone()),
                config.origins.clone(),
                catalog.subscribe_cluster(),
            ),
            certificates,
            access_log,
            catalog,
            relay,
            tagging,
            admission,
            revocations,
            descriptor_exchange,
            lease_file,
            ledger,
            archive,
            store,
            saved_pins,
            replicator,
            sent_blobs,
            usage_exchange,
            has_transferred_pins: AtomicBool::new(false),
            drain_signal,
            restart_deadline,
        })
    }

    /// Succeeds if the origin serves and has regained its vote, so that another may restart.
    pub async fn check_ready(&self) -> anyhow::Result<()> {
        let now = std::time::SystemTime::now();
        anyhow::ensure!(
            (self.certificates.describe().iter()).any(|certificate| certificate.expires_at > now),
            "every certificate in `tls.certificates` has expired"
        );
        self.replicator.check_disk()?;
        Ok(self.catalog.check_ready().await?)
    }

    pub fn list_members(&self) -> Vec<Endpoint> {
        let members = self.catalog.subscribe_cluster().borrow().members.clone();
        Vec::from_iter(members.into_iter().map(|member| member.endpoint))
    }

    pub fn check_capacity(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.admission.is_full(),
            "every edge has used its share of `admission.max_connections` or `admission.connection_memory`"
        );
        Ok(())
    }

    /// Replaces the site's certificates. On an error the current ones stay in use.
    pub fn reload_certificates(&self, config: &OriginConfig) -> anyhow::Result<()> {
        self.certificates
            .reload(&config.tls)
            .context("key `tls.certificates`")
    }

    /// See [`Catalog::update_addresses`].
    pub fn update_addresses(&self, config: &OriginConfig) {
        self.catalog.update_addresses(config.origins.clone());
    }

    pub fn check_successor_certificates(&self, config: &OriginConfig) -> anyhow::Result<()> {
        (self.certificates.check_replacement(&config.tls)).context("key `tls.certificates`")
    }

    /// See [`Replicator::check_store_replacement`].
    pub async fn check_successor_store(&self, config: &OriginConfig) -> anyhow::Result<()> {
        (self.replicator.check_store_replacement(&config.store).await)
            .context("restart refused: the running process reads the site's bucket, but the new `store` table does not")
    }

    /// Lets the other origins restart.
    pub fn withdraw_restart_intent(&self) {
        *self.restart_deadline.lock() = None;
    }

    pub fn reopen_access_log(&self) -> anyhow::Result<()> {
        self.access_log.reopen()
    }

    /// Refuses new connections and returns when the responses in progress have finished.
    pub async fn drain(&self) {
        self.drain_signal.cancel();
        // After a handover, the successor has started by now and holds a removal lock of its own.
        if self.has_transferred_pins.load(Relaxed)
            && let Err(error) = self.store.release_removal_lock()
        {
            tracing::warn!("cannot let the successor delete blobs: {error}");
        }
        self.relay.drain().await;
        self.usage_exchange.flush_reports().await;
    }

    /// Sends new connections to the other origins, and answers the requests that are on their way.
    /// A sole origin would keep getting new ones, so it answers them through its successor.
    pub async fn prepare_hand_over(&self) {
        if !self.is_sole_origin() {
            self.relay.wait_for_requests().await;
        }
    }

    fn is_sole_origin(&self) -> bool {
        self.catalog.subscribe_cluster().borrow().members.len() <= 1
    }

    /// Undoes [`Self::prepare_hand_over`].
    pub fn cancel_hand_over(&self) {
        self.relay.cancel_request_wait();
    }

    /// Ends this incarnation and frees the data directory for a successor. Responses in progress
    /// continue, since they need only their blobs and their keys.
    pub async fn hand_over(&self) {
        // A download that moves to another origin may still be filled from this one.
        self.saved_pins.add_current_pins();
        let successor = self.is_sole_origin().then(|| Successor {
            client: rpc::Client::new(self.descriptor_exchange.credentials.clone()),
            endpoint: self.descriptor_exchange.endpoint.clone(),
        });
        self.relay.announce_successor(successor.as_ref());
        tokio::time::sleep(relay::DRAIN_NOTICE_PERIOD).await;
        self.leave_quorum().await;
        self.catalog.stop().await;
        let tagging = self.tagging.clone();
        tokio::task::spawn_blocking(move || {
            tagging.get_cache().shrink_capacity();
            splitkey_allocator::release_free_memory();
        });
        splitkey_link::spawn_supervised(self.revocations.clone().follow_successors());
        self.descriptor_exchange.add_successor();
        self.usage_exchange.add_successor();
        splitkey_link::spawn_supervised(self.admission.clone().report_to_successors(
            self.descriptor_exchange.credentials.clone(),
            self.descriptor_exchange.endpoint.clone(),
        ));
        let save_result = (self.saved_pins.write_file())
            .inspect_err(|error| tracing::warn!("cannot save the pins: {error}"));
        self.has_transferred_pins
            .store(save_result.is_ok(), Relaxed);
        if let Some(successor) = successor {
            let reported_blobs = self.saved_pins.list_blobs();
            splitkey_link::spawn_supervised(
                successor.report_pins(self.store.clone(), reported_blobs),
            );
        }
        self.sent_blobs.close_file().await;
        if let Err(error) = self.replicator.hand_over().await {
            tracing::error!("cannot hand over the blob store: {error}");
        }
    }

    /// Transfers this origin's leadership and vote, and saves its leases and byte counts. Responses
    /// cannot start afterwards.
    pub async fn leave_quorum(&self) {
        self.catalog.drain().await;
        self.lease_file.clone().close().await;
        self.ledger.clone().save_counts().await;
        self.archive.clone().save_file(true).await;
    }
}

async fn watch_certificate_expiry(certificates: SiteCertificates) {
    loop {
        if let Err(error) = certificates.update_selection() {
            tracing::warn!("cannot select the site's certificates: {error:#}");
        }
        splitkey_link::wait_for_tick(std::time::Duration::from_secs(1)).await;
    }
}
