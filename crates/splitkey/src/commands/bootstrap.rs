use std::{path::Path, time::Duration};

use splitkey_catalog::admin::SiteHistory;

use crate::{
    admin::{Admin, AdminArguments},
    first_bootstrap::FirstBootstrapMarker,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// How long to wait for every origin to start, and then to become ready
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// No earlier cluster has served this site; implied once in the directory that `init` made
    #[arg(long)]
    first: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = &arguments.admin.config;
    let admin = Admin::load(config).await?;
    let marker = FirstBootstrapMarker::new(config.parent().unwrap_or(Path::new(".")));
    let history = match arguments.first {
        true => SiteHistory::None,
        false => marker.get_site_history(),
    };
    let is_new = marker
        .bootstrap_cluster(&admin, history, arguments.timeout)
        .await?;
    match (is_new, history) {
        (true, SiteHistory::None) => print_outcome!("Created the cluster."),
        (true, SiteHistory::Lost) => print_outcome!(
            "Created the cluster. An earlier one may have served this site, so files get new dates \
             and the resume guard covers every path.\nIf none has, empty the origins' data \
             directories and run `splitkey bootstrap --first`."
        ),
        (false, _) => print_outcome!("The cluster already exists; nothing was changed."),
    }
    Ok(())
}
