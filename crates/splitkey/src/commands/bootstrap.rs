use std::time::Duration;

use crate::admin::{Admin, AdminArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// How long to wait for every origin to start and become ready
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Admin { rpc, origins, .. } = Admin::load(&arguments.admin.config).await?;
    match splitkey_catalog::admin::bootstrap(&rpc, &origins, arguments.timeout).await? {
        true => print_outcome!("Created the cluster."),
        false => print_outcome!("The cluster already exists; nothing was changed."),
    }
    Ok(())
}
