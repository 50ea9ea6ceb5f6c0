//! Lists of changed paths, and the parser of plain ones.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use splitkey_catalog::state::{CatalogPath, Escaped};

use super::skipped::is_temporary_name;

/// The paths that a publish compares instead of its whole directory. A path that is both written and
/// removed is published if the directory has it, so the lists of several transfers can be concatenated.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChangeList {
    pub(super) prefix: CatalogPath,
    /// The published directory's absolute paths, with which a line may start.
    roots: Vec<CatalogPath>,
    pub(super) written: BTreeSet<CatalogPath>,
    pub(super) removed: BTreeSet<CatalogPath>,
    /// Like `written`, but the source may lack them.
    pub(super) implied: BTreeSet<CatalogPath>,
    /// For each directory, the names that are in `written` or `implied`, or lead to one of their paths.
    names: BTreeMap<CatalogPath, BTreeSet<Box<[u8]>>>,
}

pub(super) fn refuse_byte_order_mark(content: &[u8]) -> Result<()> {
    ensure!(
        !matches!(content, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]),
        "line 1: the file is in UTF-16; save it as UTF-8"
    );
    Ok(())
}

pub(super) fn is_comment(line: &[u8]) -> bool {
    line == b"#" || line.starts_with(b"# ")
}

/// Iterates over the lines that are not blank, with their numbers.
pub(super) fn iter_text_lines(content: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
    let separator = if content.contains(&b'\n') {
        b'\n'
    } else {
        b'\r'
    };
    let lines = content.split(move |byte| *byte == separator).map(|line| {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        line.strip_suffix(b"\r").unwrap_or(line)
    });
    (lines.zip(1..)).filter(|(line, _)| !line.trim_ascii().is_empty())
}

/// Splits a list whose paths end with NUL. Text in UTF-16, and text in which a power loss has left zeros, have that
/// byte too, but their parts are not the paths that were meant.
fn split_at_nul(content: &[u8]) -> Result<Vec<(&[u8], usize)>> {
    let records = content.strip_suffix(b"\0\n").unwrap_or(content);
    let records = records.strip_suffix(b"\0").unwrap_or(records);
    let is_terminated = records.len() < content.len();
    let mut records = Vec::from_iter(records.split(|byte| *byte == 0).zip(1..));
    // `find -printf '%P\0'` starts with the empty path.
    records.retain(|(record, number)| *number > 1 || !record.is_empty());
    let has_zeros_at = |parity| {
        (content.iter().enumerate()).all(|(index, byte)| *byte != 0 || index % 2 == parity)
    };
    let could_be_utf16 = content.len().is_multiple_of(2) && (has_zeros_at(0) || has_zeros_at(1));
    for (index, (record, number)) in records.iter().enumerate() {
        ensure!(
            !(could_be_utf16 && record.len() == 1 && records.len() > 1),
            "line {number}: the file seems to be in UTF-16; save it as UTF-8, or write \"./{}\"",
            Escaped(record)
        );
        let is_text = !is_terminated && index + 1 == records.len() && record.contains(&b'\n');
        ensure!(
            !record.is_empty() && !is_text,
            "line {number}: the file has NUL bytes that end no path; it is damaged, or not in UTF-8"
        );
    }
    Ok(records)
}

/// Calls `handle_line` for each path. Paths end with NUL if `content` has one.
fn visit_lines(content: &[u8], mut handle_line: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
    refuse_byte_order_mark(content)?;
    let lines = match content.contains(&0) {
        true => split_at_nul(content)?,
        false => Vec::from_iter(iter_text_lines(content).filter(|(line, _)| !is_comment(line))),
    };
    (lines.into_iter())
        .try_for_each(|(line, number)| handle_line(line).with_context(|| format!("line {number}")))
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

    pub(super) fn parse_path(&self, line: &[u8]) -> Result<CatalogPath> {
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

    /// Returns whether a scan can find `path`.
    fn insert_names(&mut self, mut path: CatalogPath) -> bool {
        let relative_path = self.prefix.strip_from(path.as_bytes()).unwrap_or_default();
        if path == self.prefix || (relative_path.split(|byte| *byte == b'/')).any(is_temporary_name)
        {
            return false;
        }
        while let Some((parent, name)) = path.split_last().filter(|_| path != self.prefix)
            && (self.names.entry(parent.clone()).or_default()).insert(name.into())
        {
            path = parent;
        }
        true
    }

    pub(super) fn insert_written_path(&mut self, path: CatalogPath) {
        if self.insert_names(path.clone()) {
            self.written.insert(path);
        }
    }

    /// Adds `path` unless the list removes it.
    pub(super) fn insert_implied_path(&mut self, path: CatalogPath) {
        if !self.is_removed(&path) && self.insert_names(path.clone()) {
            self.implied.insert(path);
        }
    }

    pub(super) fn add_removed_path(&mut self, line: &[u8]) -> Result<()> {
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
        (self.written.union(&self.implied))
            .filter_map(|path| self.prefix.strip_from(path.as_bytes()))
    }

    /// Tells whether the list withdraws `path` even if the source has it.
    pub(super) fn is_withheld(&self, path: &CatalogPath) -> bool {
        self.is_removed(path) && !self.written.contains(path) && !self.names.contains_key(path)
    }

    pub(super) fn is_removed(&self, path: &CatalogPath) -> bool {
        !self.removed.is_empty()
            && (self.removed.contains(path)
                || (path.iter_ancestors()).any(|parent| self.removed.contains(&parent)))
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
            "\0a b\0d/#e",
            "a b\nd/#e\nd/.~tmp~/f\n.splitkey-aB3xyz\n",
            "a b\0d/#e\0\n",
        ] {
            let mut list = create_list();
            list.add_written_paths(content.as_bytes()).unwrap();
            assert_eq!(format_paths(&list.written), ["/p/a b", "/p/d/#e"]);
            assert!(list.iter_names(&list.prefix).eq([&b"a b"[..], b"d"]));
        }
    }

    #[test]
    fn ambiguous_lines_are_refused_with_their_number() {
        type Parser = fn(&mut ChangeList, &[u8]) -> Result<()>;
        let cases: [(Parser, &[u8], &str); 10] = [
            (ChangeList::add_written_paths, b"a\n../b", "line 2"),
            (ChangeList::add_written_paths, b"\xff\xfea\0", "UTF-16"),
            (ChangeList::add_removed_paths, b"./", "whole directory"),
            (ChangeList::add_removed_paths, b"a \n", "white space"),
            (ChangeList::add_removed_paths, b"o\0l\0d\0", "UTF-16"),
            (ChangeList::add_removed_paths, b"\0o\0l\0\n", "UTF-16"),
            (ChangeList::add_removed_paths, b"o\0\x2d\x4e", "UTF-16"),
            (
                ChangeList::add_removed_paths,
                b"o\0\0\0l\0\0\0",
                "not in UTF-8",
            ),
            (ChangeList::add_removed_paths, b"old\n\0\0\0", "damaged"),
            (ChangeList::add_removed_paths, b"old\n\0new\n", "damaged"),
        ];
        for (parse, content, expected) in cases {
            let message = format!("{:#}", parse(&mut create_list(), content).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
