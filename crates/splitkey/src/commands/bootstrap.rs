use std::time::Duration;

use splitkey_catalog::admin::{SiteHistory, replace_site};

use crate::{
    admin::{Admin, AdminArguments, AdminConfig},
    config::load_config,
    enrollment::record_bootstrapped_site,
    first_bootstrap::bootstrap_cluster,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// How long to wait for every origin to start, and then to become ready
    #[arg(long, default_value = "30s", value_parser = crate::config::parse_duration)]
    timeout: Duration,
    /// No earlier cluster has served this site, so files keep their dates and can be resumed
    #[arg(long)]
    first: bool,
    /// Make edges and DNS servers leave the earlier cluster for this one
    #[arg(long)]
    replace_site: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let admin = Admin::load_for_any_cluster(&arguments.admin.config).await?;
    // No file can show that this is the first: another administrator may have run an earlier one.
    let history = match arguments.first {
        true => SiteHistory::None,
        false => SiteHistory::Lost,
    };
    let is_new = bootstrap_cluster(&admin, history, arguments.timeout).await?;
    match (is_new, history) {
        (true, SiteHistory::None) => print_outcome!("Created the cluster."),
        (true, SiteHistory::Lost) => print_outcome!(
            "Created the cluster. An earlier one may have served this site, so files get new dates \
             and the resume guard covers every path.\nIf none has, empty the origins' data \
             directories and run `splitkey bootstrap --first --replace-site`."
        ),
        (false, _) => print_outcome!("The cluster already exists; nothing was changed."),
    }
    // An existing cluster may be the one that was replaced, or may not have recorded the loss.
    if is_new && arguments.replace_site {
        let identity = replace_site(&admin.rpc, &admin.origins, 0).await?;
        print_outcome!("The site is now {identity}.");
    } else if arguments.replace_site || (is_new && !arguments.first) {
        print_outcome!(
            "Edges and DNS servers that follow another cluster refuse this one until you run \
             `splitkey recover --accept-data-loss --replace-site`."
        );
    }
    let config: AdminConfig = load_config(&arguments.admin.config)?;
    if let Err(error) = record_bootstrapped_site(&admin, &config.credentials).await {
        tracing::warn!(
            "commands refuse this cluster, and `enroll` will not name this cluster to new nodes: {error:#}"
        );
    }
    Ok(())
}
