//! `splitkey settings`.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use splitkey_admin_api::settings::{GetSettings, SetSettings};
use splitkey_catalog::admin::SETTINGS_SUBJECT;
use splitkey_http::Settings;

use crate::admin::{Admin, AdminArguments};

/// The TOML parser skips it, but it is not white space.
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The TOML file that replaces the settings. Without it, the current settings are printed
    file: Option<PathBuf>,
}

/// A failed `splitkey settings >FILE` leaves an empty file, and no history has the old text.
pub(super) fn read_replacement_file(file: &Path, subject: &str) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(file)?;
    ensure!(
        !text.trim_start_matches(BYTE_ORDER_MARK).trim().is_empty(),
        "the file is empty; to remove all {subject}, give a file that has only a # comment"
    );
    Ok(text)
}

pub async fn run(Arguments { admin, file }: Arguments) -> anyhow::Result<()> {
    let read_settings = |file: &PathBuf| -> anyhow::Result<String> {
        let text = read_replacement_file(file, "settings")?;
        Settings::parse(&text)?;
        Ok(text)
    };
    let new_text = (file.as_ref())
        .map(|file| read_settings(file).with_context(|| file.display().to_string()))
        .transpose()?;
    let admin = Admin::load(&admin.config).await?;
    if let Some(text) = &new_text {
        let change = admin.begin_change().await?;
        change
            .submit_or_cancel::<SetSettings>(SETTINGS_SUBJECT, text)
            .await?;
        print_outcome!("Replaced the settings. Every later response uses them.");
    } else {
        let text = admin.query(|| GetSettings, &()).await?;
        std::io::stdout().write_all(text.as_bytes())?;
        std::io::stdout().flush()?;
    }
    Ok(())
}
