//! The entries of the source that are not published.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::Path};

use splitkey_catalog::state::CatalogPath;

use super::{PatternSet, source::SourceDirectory};

const MAX_REPORTED_COUNT: usize = 100;

/// Access files of web servers, version control data, and credentials of common tools. Other names
/// with a leading dot are published, because archives need `.well-known`, `.treeinfo` and `.disk`.
const SECRET_NAMES: [&str; 24] = [
    ".aws",
    ".bash_history",
    ".bzr",
    ".env",
    ".git",
    ".git-credentials",
    ".gnupg",
    ".hg",
    ".htaccess",
    ".htdigest",
    ".htgroup",
    ".htpasswd",
    ".kube",
    ".netrc",
    ".npmrc",
    ".pgpass",
    ".pypirc",
    ".ssh",
    ".svn",
    "id_dsa",
    "id_ecdsa",
    "id_ed25519",
    "id_rsa",
    "rsyncd.secrets",
];

/// A name with a leading dot also matches with a suffix, as in `.env.local` or `.htpasswd-old`.
fn is_secret_name(name: &[u8]) -> bool {
    SECRET_NAMES
        .iter()
        .any(|secret| match name.strip_prefix(secret.as_bytes()) {
            Some([b'.' | b'~', ..]) => secret.starts_with('.'),
            Some([b'-' | b'_', ..]) => secret.starts_with(".ht"),
            suffix => suffix == Some(&[]),
        })
}

/// Tells whether `name` is that of an unfinished transfer: the directory of `rsync --delay-updates`, or
/// the partial file of `splitkey get` or `splitkey export`.
pub(super) fn is_temporary_name(name: &[u8]) -> bool {
    name == b".~tmp~"
        || name.strip_prefix(b".splitkey-").is_some_and(|suffix| {
            suffix.len() == 6 && suffix.iter().all(u8::is_ascii_alphanumeric) && suffix != b"export"
        })
}

/// `path` is relative to the command's prefix. Its parents are not tested.
pub(super) fn is_secret(path: &[u8], is_directory: bool, included_secrets: &PatternSet) -> bool {
    let name = path.rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    is_secret_name(name) && !included_secrets.is_match(path, is_directory)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SkipReason {
    /// Other users may not read it.
    Private,
    /// A private directory in which the publisher sees nothing, as in an unused mount point.
    PrivateAndEmpty,
    /// It has the name of a well-known secret.
    Secret {
        is_excluded: bool,
    },
    Excluded,
    /// A special file, or a symlink to no published directory.
    Unsupported {
        is_symlink: bool,
    },
}

impl SkipReason {
    pub fn classify_private(disk_path: &Path, is_directory: bool) -> Self {
        let has_entries = || {
            let mut entries = disk_path.read_dir().into_iter().flatten().flatten();
            entries.any(|entry| entry.file_name() != "lost+found")
        };
        match !is_directory || has_entries() {
            true => Self::Private,
            false => Self::PrivateAndEmpty,
        }
    }

    /// Tells whether any publish withdraws such a path at once if the site has it.
    pub fn is_confidential(self) -> bool {
        !matches!(self, Self::Excluded | Self::Unsupported { .. })
    }
}

/// Prints a warning for each of the first `paths`, and returns their count.
pub(super) fn report_paths<'a>(
    paths: impl Iterator<Item = &'a CatalogPath> + Clone,
    describe_path: impl Fn(&CatalogPath) -> String,
) -> usize {
    for path in paths.clone().take(MAX_REPORTED_COUNT) {
        print_diagnostic!("warning: {}", describe_path(path));
    }
    paths.count()
}

pub(super) fn report_skipped_paths(directories: &[SourceDirectory]) {
    for directory in directories {
        for (path, reason) in &directory.skipped_children {
            let cause = match reason {
                SkipReason::Unsupported { is_symlink: true } => {
                    "the symlink leaves the published directory; see --symlink-to"
                }
                SkipReason::Unsupported { .. } => "not a regular file, directory or symlink",
                _ => continue,
            };
            let (_, name) = path.split_last().unwrap_or_default();
            let disk_path = directory.disk_path.join(OsStr::from_bytes(name));
            print_diagnostic!("warning: skipped {disk_path:?}: {cause}");
        }
    }
    let kinds = [
        (
            &[SkipReason::Private, SkipReason::PrivateAndEmpty][..],
            "other users may not read it",
            "modes; --include-private",
        ),
        (
            &[SkipReason::Secret { is_excluded: false }],
            "it has the name of a well-known secret",
            "names; --include-secret PATTERN",
        ),
    ];
    for (reasons, cause, remedy) in kinds {
        let skipped = directories
            .iter()
            .flat_map(|directory| &directory.skipped_children);
        let paths = skipped.filter_map(|(path, reason)| reasons.contains(reason).then_some(path));
        let count = report_paths(paths, |path| format!("skipped {path}: {cause}"));
        if count > 0 {
            print_diagnostic!(
                "warning: {count} paths were skipped because of their {remedy} publishes them, and \
                 --exclude hides this warning"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variants_of_access_files_are_secret() {
        for (name, is_expected_secret) in [
            (".htpasswd-old", true),
            (".htpasswd_admin", true),
            ("id_dsa", true),
            ("id_dsa.pub", false),
            (".git_archival.txt", false),
        ] {
            assert_eq!(
                is_secret_name(name.as_bytes()),
                is_expected_secret,
                "{name}"
            );
        }
    }
}
