//! Parses lists of changed paths: plain ones, and the output of `rsync --itemize-changes`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use anyhow::{Context, Result, bail, ensure};
use regex::bytes::{Captures, Regex};
use splitkey_catalog::state::{CatalogPath, Escaped};

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("(?s-u){pattern}")).expect("the pattern is valid")
}

/// What `--log-file` puts before each line.
static LOG_PREFIX: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^\d{4}/\d\d/\d\d \d\d:\d\d:\d\d \[\d+\] "));
/// The kind of update, the file's type, nine attributes and the path.
static ITEM: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"^([<>ch.])([fdLDS])([ .+?a-zA-Z]{9}) (.+)$"));
static OCTAL_ESCAPE: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\\#([0-3][0-7]{2})"));
/// What `--verbose`, `--stats` and `--log-file` add to a run without errors.
static RSYNC_MESSAGE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r"^((sending|receiving|building) (incremental )?file list|done$|created directory |sent .* bytes",
        r"|total size is |Number of |Total |(Literal|Matched) data: |File list |skipping non-regular file ",
        r"|cannot delete non-empty directory: )"
    ))
});

/// The paths that a publish compares instead of its whole directory. A path that is both written and
/// removed is published if the directory has it, so the lists of several transfers can be concatenated.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChangeList {
    pub(super) prefix: CatalogPath,
    /// The published directory's absolute paths, with which a line may start.
    roots: Vec<CatalogPath>,
    pub(super) written: BTreeSet<CatalogPath>,
    pub(super) removed: BTreeSet<CatalogPath>,
    /// The part of `written` that rsync has listed as new, which it does before the transfer.
    pub(super) created: BTreeSet<CatalogPath>,
    /// The part of `written` whose permissions rsync has changed.
    pub(super) directories_with_new_mode: BTreeSet<CatalogPath>,
    /// The part of `written` that existed before rsync changed its content or its permissions.
    pub(super) updated_files: BTreeSet<CatalogPath>,
    /// Whether a later transfer has written one of `updated_files` again.
    has_rewritten_file: bool,
    /// For each directory, the names that are in `written` or lead to one of its paths.
    names: BTreeMap<CatalogPath, BTreeSet<Box<[u8]>>>,
}

/// Calls `handle_line` for each line that is not blank. Lines end with NUL if `content` has one.
fn visit_lines(content: &[u8], mut handle_line: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    ensure!(
        !matches!(content, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]),
        "line 1: the file is in UTF-16; save it as UTF-8"
    );
    let separator = [0, b'\n', b'\r']
        .into_iter()
        .find(|byte| content.contains(byte));
    let separator = separator.unwrap_or(b'\n');
    let mut lines = content.split(|byte| *byte == separator).zip(1..).peekable();
    while let Some((mut line, number)) = lines.next() {
        if separator != 0 {
            line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
            line = line.strip_suffix(b"\r").unwrap_or(line);
            if line.trim_ascii().is_empty() || line == b"#" || line.starts_with(b"# ") {
                continue;
            }
        } else if line.is_empty() || (line == b"\n" && lines.peek().is_none()) {
            continue;
        }
        handle_line(line).with_context(|| format!("line {number}"))?;
    }
    Ok(())
}

/// Removes the ` -> TARGET` of a symlink or the ` => TARGET` of a hard link.
fn remove_link_target(text: &[u8], is_symlink: bool, is_hard_link: bool) -> Result<&[u8]> {
    let mut offsets = text.windows(4).enumerate().filter_map(|(offset, window)| {
        ((is_symlink && window == b" -> ") || (is_hard_link && window == b" => ")).then_some(offset)
    });
    let end = offsets.next().unwrap_or(text.len());
    ensure!(
        offsets.next().is_none(),
        "cannot tell the link's name from its target in \"{}\"; use --files-from",
        Escaped(text)
    );
    Ok(&text[..end])
}

fn decode_escapes(path: &[u8]) -> Vec<u8> {
    let decode_digits =
        |digits: &Captures| [(digits[1].iter()).fold(0, |byte, digit| byte * 8 + (digit - b'0'))];
    OCTAL_ESCAPE.replace_all(path, decode_digits).into_owned()
}

impl ChangeList {
    /// Listed paths are relative to the directory that has the absolute paths `roots`, and that is
    /// published at `prefix`.
    pub fn new<'a>(prefix: &CatalogPath, roots: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self {
            prefix: prefix.clone(),
            roots: roots.into_iter().flat_map(CatalogPath::parse).collect(),
            ..Self::default()
        }
    }

    pub fn add_written_paths(&mut self, content: &[u8]) -> Result<()> {
        visit_lines(content, |line| self.add_written_path(line))
    }

    pub fn add_removed_paths(&mut self, content: &[u8]) -> Result<()> {
        let has_nul = content.contains(&0);
        visit_lines(content, |line| {
            // An absent path is only a warning, so a stray space would leave the file public.
            ensure!(
                has_nul || line.trim_ascii() == line,
                "\"{}\" starts or ends with white space; delete that, or end each path with NUL",
                Escaped(line)
            );
            self.add_removed_path(line)
        })
    }

    /// Refuses any line that it does not know, since that may report a change or a failed transfer.
    pub fn add_itemized_changes(&mut self, content: &[u8]) -> Result<()> {
        visit_lines(content, |line| {
            let line = &line[LOG_PREFIX.find(line).map_or(0, |prefix| prefix.end())..];
            if let Some(path) = line.strip_prefix(b"*deleting   ") {
                self.add_removed_path(&decode_escapes(path))
            } else if let Some(item) = ITEM.captures(line) {
                let path = remove_link_target(&item[4], &item[2] == b"L", &item[1] == b"h")?;
                let path = self.parse_path(&decode_escapes(path))?;
                let (is_new, has_new_mode) = (item[3].contains(&b'+'), item[3].contains(&b'p'));
                self.has_rewritten_file |= &item[1] != b"." && self.updated_files.contains(&path);
                match (&item[1], &item[2]) {
                    (b".", b"d") if has_new_mode => {
                        self.directories_with_new_mode.insert(path.clone())
                    }
                    (b".", b"f") if has_new_mode => self.updated_files.insert(path.clone()),
                    (b"<" | b">", b"f") if !is_new => self.updated_files.insert(path.clone()),
                    _ => false,
                };
                self.created.extend(is_new.then(|| path.clone()));
                self.insert_written_path(path);
                Ok(())
            } else if line.is_empty() || RSYNC_MESSAGE.is_match(line) {
                Ok(())
            } else {
                bail!(
                    "\"{}\" is no itemized change; run rsync with --itemize-changes and --no-motd, \
                     and without --progress",
                    Escaped(line)
                )
            }
        })
    }

    fn parse_path(&self, line: &[u8]) -> Result<CatalogPath> {
        let path = CatalogPath::parse(line)?;
        let is_absolute = line.starts_with(b"/") || line.starts_with(b"s3://");
        let below_root = (self.roots.iter().filter(|_| is_absolute))
            .find_map(|root| root.strip_from(path.as_bytes()));
        Ok(self.prefix.join(below_root.unwrap_or(path.as_bytes()))?)
    }

    fn add_written_path(&mut self, line: &[u8]) -> Result<()> {
        self.insert_written_path(self.parse_path(line)?);
        Ok(())
    }

    pub(super) fn insert_written_path(&mut self, mut path: CatalogPath) {
        if path != self.prefix {
            self.written.insert(path.clone());
        }
        while let Some((parent, name)) = path.split_last().filter(|_| path != self.prefix)
            && (self.names.entry(parent.clone()).or_default()).insert(name.into())
        {
            path = parent;
        }
    }

    fn add_removed_path(&mut self, line: &[u8]) -> Result<()> {
        let path = self.parse_path(line)?;
        ensure!(
            path != self.prefix,
            "\"{}\" is the whole directory; use `splitkey remove` if that is intended",
            Escaped(line)
        );
        self.removed.insert(path);
        Ok(())
    }

    /// Returns the names in `directory` that the publish reads.
    pub(super) fn iter_names(&self, directory: &CatalogPath) -> impl Iterator<Item = &[u8]> {
        (self.names.get(directory).into_iter().flatten()).map(|name| &name[..])
    }

    pub(super) fn iter_relative_written_paths(&self) -> impl Iterator<Item = &[u8]> {
        (self.written.iter()).filter_map(|path| self.prefix.strip_from(path.as_bytes()))
    }

    /// Tells whether `path` is written, or leads to a written path.
    pub(super) fn is_written(&self, path: &CatalogPath) -> bool {
        self.written.contains(path) || self.names.contains_key(path)
    }

    /// Tells whether a path of `updated_files` may no longer have the inode that was updated.
    pub(super) fn has_unknown_inode(&self) -> bool {
        self.has_rewritten_file || self.updated_files.iter().any(|path| self.is_removed(path))
    }

    pub(super) fn is_removed(&self, path: &CatalogPath) -> bool {
        self.removed.contains(path)
            || (path.iter_ancestors()).any(|parent| self.removed.contains(&parent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list() -> ChangeList {
        ChangeList::new(&CatalogPath::parse("p").unwrap(), [&b"/srv/mirror/"[..]])
    }

    fn format_paths(paths: &BTreeSet<CatalogPath>) -> Vec<String> {
        paths.iter().map(CatalogPath::to_string).collect()
    }

    #[test]
    fn saved_variants_give_the_same_list() {
        for content in [
            "a b\nd/#e\n",
            "a b\rd/#e\r",
            "\u{feff}a b\r\n\r\n# comment\r\nd/#e",
            "./a b\n.\n/d//#e\na b\n",
            "/srv/mirror/a b\n/srv/mirror\n/srv/mirror/d/#e\n",
            "a b\0d/#e\0",
            "a b\0d/#e\0\n",
        ] {
            let mut list = create_list();
            list.add_written_paths(content.as_bytes()).unwrap();
            assert_eq!(format_paths(&list.written), ["/p/a b", "/p/d/#e"]);
            assert!(list.iter_names(&list.prefix).eq([&b"a b"[..], b"d"]));
        }
    }

    #[test]
    fn itemized_changes_name_paths_without_link_targets() {
        let mut list = create_list();
        let output = "receiving incremental file list\n*deleting   old/\n.d..t...... ./\n\
            >f+++++++++ a -> b\ncL+++++++++ link -> a => b\nhf+++++++++ copy => a -> b\n\
            2027/01/02 03:04:05 [67] >f.st...... new\\#012line\\#134#012\ncd+++++++++  d/\n\n\
            sent 1,024 bytes  received 35 bytes  2.00 bytes/sec\ntotal size is 9  speedup is 0.01\n";
        list.add_itemized_changes(output.as_bytes()).unwrap();
        assert_eq!(format_paths(&list.removed), ["/p/old"]);
        assert_eq!(
            format_paths(&list.written),
            [
                "/p/ d",
                "/p/a -> b",
                "/p/copy",
                "/p/link",
                "/p/new\\nline\\\\#012"
            ]
        );
    }

    #[test]
    fn inode_is_unknown_after_an_updated_file_is_replaced_or_removed() {
        for (later_line, expected) in [
            (">f.st...... d/b", false),
            ("*deleting   d/b", false),
            (".f..t...... d/a", false),
            (">f.st...... d/a", true),
            ("hf......... d/a => c", true),
            ("cL+++++++++ d/a -> c", true),
            ("*deleting   d/a", true),
            ("*deleting   d/", true),
        ] {
            let mut list = create_list();
            let output = format!(".f...p..... d/a\n{later_line}\n");
            list.add_itemized_changes(output.as_bytes()).unwrap();
            assert_eq!(list.has_unknown_inode(), expected, "{later_line}");
        }
    }

    #[test]
    fn ambiguous_lines_are_refused_with_their_number() {
        type Parser = fn(&mut ChangeList, &[u8]) -> Result<()>;
        let cases: [(Parser, &[u8], &str); 7] = [
            (ChangeList::add_written_paths, b"a\n../b", "line 2"),
            (ChangeList::add_written_paths, b"\xff\xfea\0", "UTF-16"),
            (ChangeList::add_removed_paths, b"./", "whole directory"),
            (ChangeList::add_removed_paths, b"a \n", "white space"),
            (
                ChangeList::add_itemized_changes,
                b"pool/a.deb",
                "no itemized",
            ),
            (
                ChangeList::add_itemized_changes,
                b"rsync error: 23",
                "no itemized",
            ),
            (
                ChangeList::add_itemized_changes,
                b"cL+++++++++ a -> b -> c",
                "cannot tell",
            ),
        ];
        for (parse, content, expected) in cases {
            let message = format!("{:#}", parse(&mut create_list(), content).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
