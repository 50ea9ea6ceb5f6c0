//! One module per subcommand, each with `Arguments` and `run`.

mod completions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
