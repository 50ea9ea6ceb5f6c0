//! One module per subcommand, each with `Arguments` and `run`.

mod bootstrap;
mod completions;
mod origins;
mod recover;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the cluster, once, from running origins with empty disks
    Bootstrap(bootstrap::Arguments),
    /// List, add and remove origins
    Origins(origins::Arguments),
    /// Restart a cluster that waits for origins or disks that are lost for good
    Recover(recover::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bootstrap(arguments) => bootstrap::run(arguments).await,
            Self::Origins(arguments) => origins::run(arguments).await,
            Self::Recover(arguments) => recover::run(arguments).await,
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
