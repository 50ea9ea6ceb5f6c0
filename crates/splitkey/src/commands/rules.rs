//! `splitkey rules`.

use std::{io::Write, path::PathBuf};

use anyhow::Context;
use splitkey_admin_api::{
    clients::{GetRules, RULES_SUBJECT, SetRules},
    rules::Rules,
};

use super::settings::read_replacement_file;
use crate::admin::{Admin, AdminArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The TOML file that replaces the rules. Without it, the current rules are printed
    file: Option<PathBuf>,
}

pub async fn run(Arguments { admin, file }: Arguments) -> anyhow::Result<()> {
    let Some(file) = file else {
        let text = Admin::load(&admin.config)
            .await?
            .query(|| GetRules, &())
            .await?;
        std::io::stdout().write_all(text.as_bytes())?;
        return Ok(std::io::stdout().flush()?);
    };
    let format_path = || file.display().to_string();
    let text = read_replacement_file(&file, "rules").with_context(format_path)?;
    let rule_count = Rules::parse(&text).with_context(format_path)?.count_rules();
    let change = Admin::load(&admin.config).await?.begin_change().await?;
    change
        .submit_or_cancel::<SetRules>(RULES_SUBJECT, &text)
        .await?;
    print_outcome!(
        "Replaced the rules; there are now {rule_count}. Every later request is checked against them."
    );
    Ok(())
}
