//! `splitkey rotate-ca`. It changes only the files beside the admin configuration. Each step must
//! reach every node before the next, and may be repeated.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use splitkey_link::{Authority, PeerIdentity, Role, read_pem};

use crate::{
    enrollment::PreviousEnrollment,
    files::{PUBLIC_MODE, SECRET_MODE, write_file_durably},
    issuance::{
        CA_CERTIFICATE_FILE, CA_PRIVATE_KEY_FILE, get_site_directory, list_credentials,
        load_authority,
    },
    renewal::{has_private_key, replace_first_certificate},
};

/// The new CA's key, from `trust` until `reissue`.
const NEXT_KEY_FILE: &str = "cluster-ca.next.key";

#[derive(clap::Args)]
pub struct Arguments {
    /// The admin.toml that `init` wrote, beside the cluster CA's key and the nodes' directories
    #[arg(long, value_name = "FILE", env = "SPLITKEY_CONFIG")]
    config: PathBuf,
    #[arg(value_enum)]
    step: Step,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Create the new CA, and trust both
    Trust,
    /// Issue every credential again, from the new CA
    Reissue,
    /// Trust only the new CA
    Finish,
}

struct Site<'a> {
    config_file: &'a Path,
    directory: &'a Path,
    credentials: Vec<(PathBuf, PeerIdentity)>,
}

pub fn run(Arguments { config, step }: Arguments) -> anyhow::Result<()> {
    let site = Site {
        config_file: &config,
        directory: get_site_directory(&config),
        credentials: list_credentials(&config),
    };
    let instructions = match step {
        Step::Trust => site.trust_new_authority()?,
        Step::Reissue => site.reissue_credentials()?,
        Step::Finish => site.drop_old_authority()?,
    };
    print_outcome!(
        "Changed the files of {} credentials:",
        site.credentials.len()
    );
    for (path, identity) in &site.credentials {
        print_outcome!("  {}  {}", identity.name, path.display());
    }
    print_outcome!("{instructions}");
    Ok(())
}

impl Site<'_> {
    fn trust_new_authority(&self) -> anyhow::Result<&'static str> {
        let current = load_authority(self.directory)?;
        let next_key_path = self.directory.join(NEXT_KEY_FILE);
        let next = match self.load_next_authority() {
            Ok(next) => next,
            Err(_) => {
                ensure!(
                    current.certificate_pem() == current.get_own_certificate_pem(),
                    "the previous rotation still needs `splitkey rotate-ca finish`"
                );
                Authority::generate()?
            }
        };
        write_file_durably(&next_key_path, next.private_key_pem(), SECRET_MODE)?;
        self.write_trusted_certificates(&[&current, &next])?;
        Ok(
            "Copy cluster-ca.pem to each of these nodes and reload it. Then run `splitkey rotate-ca reissue`.",
        )
    }

    fn reissue_credentials(&self) -> anyhow::Result<&'static str> {
        let next = (self.load_next_authority()).context("run `splitkey rotate-ca trust` first")?;
        // A damaged record must fail the step before it changes a file.
        let mut credentials = self.credentials.clone();
        for (_, identity) in &mut credentials {
            let previous =
                PreviousEnrollment::load(self.config_file, identity.role, &identity.name)?;
            if let Some(record) = previous.find_record() {
                identity.grant = record.grant.clone();
                (identity.not_before, identity.not_after) = (record.not_before, record.not_after);
            }
        }
        for (path, identity) in credentials {
            reissue_credential(&next, &path, identity)?;
        }
        for path in self.list_files(CA_PRIVATE_KEY_FILE) {
            write_file_durably(&path, next.private_key_pem(), SECRET_MODE)?;
        }
        std::fs::remove_file(self.directory.join(NEXT_KEY_FILE))?;
        Ok(
            "Copy the .pem and .key files to each of these nodes and reload it. A credential that is not \
            listed needs a new `splitkey enroll`. Then run `splitkey rotate-ca finish`.",
        )
    }

    fn drop_old_authority(&self) -> anyhow::Result<&'static str> {
        ensure!(
            !self.directory.join(NEXT_KEY_FILE).exists(),
            "run `splitkey rotate-ca reissue` first"
        );
        self.write_trusted_certificates(&[&load_authority(self.directory)?])?;
        Ok("Copy cluster-ca.pem to each of these nodes and reload it.")
    }

    fn load_next_authority(&self) -> anyhow::Result<Authority> {
        Authority::from_pem(
            &read_pem(&self.directory.join(CA_CERTIFICATE_FILE))?,
            &read_pem(&self.directory.join(NEXT_KEY_FILE))?,
        )
    }

    fn write_trusted_certificates(&self, authorities: &[&Authority]) -> anyhow::Result<()> {
        let text = String::from_iter(authorities.iter().map(|ca| ca.get_own_certificate_pem()));
        (self.list_files(CA_CERTIFICATE_FILE).iter())
            .try_for_each(|path| write_file_durably(path, &text, PUBLIC_MODE))
    }

    /// Returns the existing files called `name`, in the site's directory and beside its credentials.
    fn list_files(&self, name: &str) -> BTreeSet<PathBuf> {
        let paths = (self.credentials.iter()).map(|(path, _)| path.with_file_name(name));
        let paths = paths.chain([self.directory.join(name)]);
        paths.filter(|path| path.exists()).collect()
    }
}

/// Replaces the certificate at `path`. Its key is in the same file, in the `.key` file beside it, or in both.
/// A copy of the certificate in the `.key` file is replaced too.
fn reissue_credential(
    authority: &Authority,
    path: &Path,
    mut identity: PeerIdentity,
) -> anyhow::Result<()> {
    let old_text = read_pem(path)?;
    let is_combined = has_private_key(&old_text);
    let key_path = path.with_extension("key");
    let old_key_text = (key_path.exists().then(|| read_pem(&key_path))).transpose()?;
    let mut new_key = None;
    // Digest clients expect the key that an edge's open links began with.
    if identity.role != Role::Edge {
        let (private_key, public_key) = Authority::generate_node_key()?;
        (new_key, identity.public_key) = (Some(private_key), public_key);
    }
    let certificate = authority.reissue_certificate(&identity)?;
    let write_combined_file = |path: &Path, old_text: &str| {
        let text = match &new_key {
            Some(private_key) => format!("{certificate}{private_key}"),
            None => replace_first_certificate(old_text, &certificate)
                .with_context(|| format!("{} holds no PEM certificate", path.display()))?,
        };
        write_file_durably(path, text, SECRET_MODE)
    };
    match (&old_key_text, &new_key) {
        (Some(text), _) if text.contains("-----BEGIN CERTIFICATE-----") => {
            write_combined_file(&key_path, text)?
        }
        (_, Some(private_key)) if !is_combined || old_key_text.is_some() => {
            write_file_durably(&key_path, private_key, SECRET_MODE)?
        }
        _ => {}
    }
    match is_combined {
        true => write_combined_file(path, &old_text),
        false => write_file_durably(path, &certificate, PUBLIC_MODE),
    }
}
