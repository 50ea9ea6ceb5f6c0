use std::time::Duration;

use splitkey_catalog::admin::SiteHistory;

use crate::{
    admin::{Admin, AdminArguments},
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
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let admin = Admin::load(&arguments.admin.config).await?;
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
             directories and run `splitkey bootstrap --first`."
        ),
        (false, _) => print_outcome!("The cluster already exists; nothing was changed."),
    }
    Ok(())
}
