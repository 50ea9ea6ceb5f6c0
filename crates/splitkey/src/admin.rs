//! Configuration of the commands that call the origins' admin API.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use splitkey_catalog::admin::{cancel_request, create_request_id};
use splitkey_link::{
    CredentialFiles, Credentials, Endpoint, ExpectedCluster, Role, cluster_follower::RecordPaths,
    rpc,
};
use splitkey_publisher::{PublishError, Session};

use crate::{
    config::{ConfigFile, get_credential_paths_mut, load_config, validate_origins},
    exit_code::{UNKNOWN_PUBLISH_OUTCOME, attach_exit_code},
    renewal::{load_credentials, renew_if_due},
    site_check::{Survey, exclude_other_clusters},
};

/// How long a command retries failed requests to the origins.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// Origins to contact.
    pub origins: Vec<Endpoint>,
    /// A publisher's credential.
    pub credentials: CredentialFiles,
    /// Commands then reach only the cluster of a `restore --rehearsal`, and otherwise never.
    #[serde(default)]
    pub rehearsal: bool,
}

impl AdminConfig {
    /// Must precede the first connection of `credentials` to an origin.
    pub(crate) fn require_cluster(&self, credentials: &Credentials) {
        if self.rehearsal {
            credentials.require_cluster(ExpectedCluster::Rehearsal.into());
        }
    }
}

impl ConfigFile for AdminConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        get_credential_paths_mut(&mut self.credentials)
    }

    fn validate(&self) -> anyhow::Result<()> {
        validate_origins(&self.origins)
    }
}

/// The `--config` option, to be flattened into a subcommand's arguments.
#[derive(clap::Args)]
pub(crate) struct AdminArguments {
    /// An admin.toml: the origins, and an administrator's or a publisher's credential
    #[arg(long, value_name = "FILE", env = "SPLITKEY_CONFIG")]
    pub config: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct ConnectionOptions {
    #[command(flatten)]
    admin: AdminArguments,
    /// Give up after requests to the origins have failed for this long [default: 20s]; if given, it also ends a wait for another command's claim
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl ConnectionOptions {
    pub async fn connect(&self) -> anyhow::Result<Session> {
        Ok(self.connect_with_admin().await?.1)
    }

    pub async fn connect_with_admin(&self) -> anyhow::Result<(Admin, Session)> {
        let admin = Admin::load(&self.admin.config).await?;
        let mut session = (admin.connect_session(self.timeout.unwrap_or(DEFAULT_TIMEOUT))).await;
        session.claim_timeout = self.timeout;
        Ok((admin, session))
    }
}

/// A loaded admin configuration.
#[derive(Clone)]
pub struct Admin {
    pub origins: Vec<Endpoint>,
    pub credentials: Credentials,
    pub rpc: rpc::Client,
    /// The survey and the sessions' probes share its connections.
    probe_client: rpc::Client,
}

impl Admin {
    /// Its requests reach only the site, or only a rehearsal if the configuration says so.
    pub async fn load(config_file: &Path) -> anyhow::Result<Self> {
        let (admin, config) = Self::read_config(config_file).await?;
        if !config.rehearsal {
            Survey::start(&config.credentials, &admin.origins, &admin.probe_client)
                .attach_to_command();
        }
        renew_if_due(&config.credentials, &admin.origins, &admin.credentials).await;
        Ok(admin)
    }

    /// For a command that examines or repairs a cluster, which may lack a quorum. It uses the site if
    /// that is listed, and otherwise any cluster.
    pub(crate) async fn load_preferring_site(config_file: &Path) -> anyhow::Result<Self> {
        let (mut admin, config) = Self::read_config(config_file).await?;
        if !config.rehearsal {
            let paths = RecordPaths::beside_certificate(&config.credentials);
            exclude_other_clusters(&mut admin.origins, &paths, &admin.rpc).await;
        }
        renew_if_due(&config.credentials, &admin.origins, &admin.credentials).await;
        Ok(admin)
    }

    /// For a command that creates a cluster, or that describes every listed origin.
    pub(crate) async fn load_for_any_cluster(config_file: &Path) -> anyhow::Result<Self> {
        let (admin, config) = Self::read_config(config_file).await?;
        renew_if_due(&config.credentials, &admin.origins, &admin.credentials).await;
        Ok(admin)
    }

    async fn read_config(config_file: &Path) -> anyhow::Result<(Self, AdminConfig)> {
        let config: AdminConfig = load_config(config_file)?;
        let credentials = load_credentials(&config.credentials)
            .with_context(|| config_file.display().to_string())?;
        config.require_cluster(&credentials);
        splitkey_link::resolve_endpoints(&config.origins).await;
        let admin = Self {
            origins: config.origins.clone(),
            rpc: rpc::Client::new(credentials.clone()),
            probe_client: rpc::Client::new(credentials.clone()),
            credentials,
        };
        Ok((admin, config))
    }

    pub(crate) async fn open_session(&self) -> Session {
        self.connect_session(DEFAULT_TIMEOUT).await
    }

    async fn connect_session(&self, timeout: Duration) -> Session {
        Session::connect(self.origins.clone(), self.probe_client.clone(), timeout).await
    }

    /// Sends `request`, which changes nothing, to one origin after another.
    pub(crate) async fn query<R: rpc::Rpc>(
        &self,
        rpc: impl Fn() -> R,
        request: &R::Request,
    ) -> anyhow::Result<R::Reply> {
        let (session, rpc) = (self.open_session().await, &rpc);
        let client = &session.client;
        let attempt = |origin| async move { Ok(client.invoke(rpc(), origin, request).await?) };
        Ok(session.run_with_failover(attempt).await?)
    }

    /// Sends `request` to one origin after another, under one ID. An attempt that arrives late thus
    /// neither takes effect again nor undoes a later command.
    pub(crate) async fn submit_change<R: rpc::Rpc>(
        &self,
        request: &R::Request,
    ) -> anyhow::Result<R::Reply> {
        self.begin_change()
            .await?
            .submit_request::<R>(request)
            .await
    }

    /// Creates the ID of a change. If it is submitted after another change of the same subject, it
    /// fails, so it may depend on what is read in between.
    pub(crate) async fn begin_change(&self) -> anyhow::Result<PendingChange> {
        // The origins refuse a publisher, so it does not retry.
        let is_publisher = self.credentials.identity().role == Role::Publisher;
        let timeout = if is_publisher {
            Duration::ZERO
        } else {
            DEFAULT_TIMEOUT
        };
        let (id, session) = tokio::join!(
            create_request_id(&self.rpc, &self.origins, timeout),
            self.open_session()
        );
        let id = id.map_err(|error| match is_publisher {
            true => anyhow::anyhow!(
                "this command needs an administrator's credential: {}",
                error.root_cause()
            ),
            false => PublishError::Unavailable {
                timeout,
                failures: format!("\n  {error:#}"),
            }
            .into(),
        })?;
        Ok(PendingChange {
            session,
            origins: self.origins.clone(),
            id,
        })
    }
}

/// Whether a change has had no effect, because another one of its subject came first.
pub(crate) fn is_superseded(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(PublishError::Rpc(rpc::Error::Status { status, .. })) if *status == 409)
}

pub(crate) struct PendingChange {
    pub session: Session,
    origins: Vec<Endpoint>,
    id: rpc::RequestId,
}

impl PendingChange {
    /// Submits `request`, which changes `subject`. An attempt that has failed may still commit, so it
    /// is then cancelled.
    pub async fn submit_or_cancel<R: rpc::Rpc>(
        self,
        subject: &str,
        request: &R::Request,
    ) -> anyhow::Result<R::Reply> {
        match self.submit_request::<R>(request).await {
            Err(error)
                if matches!(error.downcast_ref(), Some(PublishError::Unavailable { .. })) =>
            {
                if (cancel_request(&self.session.client, &self.origins, self.id, subject).await)
                    .is_ok()
                {
                    return Err(error.context("nothing was changed"));
                }
                let error =
                    error.context("the outcome is unknown, and the change may still take effect");
                Err(attach_exit_code(UNKNOWN_PUBLISH_OUTCOME, error))
            }
            result => result,
        }
    }

    async fn submit_request<R: rpc::Rpc>(&self, request: &R::Request) -> anyhow::Result<R::Reply> {
        let (client, id) = (&self.session.client, Some(self.id));
        let attempt_count = &AtomicUsize::new(0);
        let attempt = |origin| async move {
            attempt_count.fetch_add(1, Relaxed);
            Ok(client.invoke_with_id::<R>(origin, id, request).await?)
        };
        match self
            .session
            .run_with_failover(attempt)
            .await
            .map_err(anyhow::Error::from)
        {
            // The catalog remembers only the last request of a subject.
            Err(error) if is_superseded(&error) && attempt_count.load(Relaxed) > 1 => {
                anyhow::bail!("an earlier attempt may have taken effect, and then {error:#}")
            }
            result => result,
        }
    }
}
