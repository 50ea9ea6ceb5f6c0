use splitkey_catalog::admin::{RecoveryOverride, recover, replace_site};

use crate::admin::{Admin, AdminArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Origins that are lost for good. They must be stopped, not just unreachable
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    without: Vec<String>,
    /// Proceed although half or more of the voters' disks are lost or old, and confirmed publishes may be gone; on a running cluster, record such a loss
    #[arg(long)]
    accept_data_loss: bool,
    /// Make edges and DNS servers leave another cluster for this one
    #[arg(long, requires = "accept_data_loss")]
    replace_site: bool,
    /// The other cluster's epoch, as `status` prints it; needed only if its clock was ahead
    #[arg(long, value_name = "EPOCH", requires = "replace_site", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    after_epoch: Option<u64>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Admin { rpc, origins, .. } = Admin::load_preferring_site(&arguments.admin.config).await?;
    let options = RecoveryOverride {
        lost_origins: arguments.without.into_iter().collect(),
        accept_data_loss: arguments.accept_data_loss,
    };
    let recovered = recover(&rpc, &origins, &options).await?;
    print_outcome!(
        "Recovered generation {} from the log of {}.\n\
         Some files may have only one copy until the origins report ready on /ready; keep every disk until then.",
        recovered.generation,
        recovered.coordinator
    );
    if arguments.replace_site {
        let after_epoch = arguments.after_epoch.unwrap_or_default();
        let identity = replace_site(&rpc, &origins, after_epoch).await?;
        print_outcome!("The site is now {identity}.");
    }
    Ok(())
}
