//! Parses the output of `rsync --itemize-changes`.
//!
//! It proves nothing by itself: an interrupted rsync makes changes that it never prints, and the next run finds
//! nothing to do. So a list is complete only if it is one run between the marks that the manual's job writes.

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::{Result, bail, ensure};
use regex::bytes::{Captures, Regex};
use splitkey_catalog::state::{CatalogPath, Escaped};

use super::{
    ChangeList,
    change_list::{is_comment, iter_text_lines, refuse_byte_order_mark},
};

const BEGIN_MARK: &[u8] = b"# begin";
const END_MARK: &[u8] = b"# end";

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
/// What `--verbose` and `--stats` add to a run without errors.
static RSYNC_MESSAGE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r"^((sending|receiving|building) (incremental )?file list|done$|created directory |sent .* bytes",
        r"|total size is |Number of |Total |(Literal|Matched) data: |File list |skipping non-regular file ",
        r"|cannot delete non-empty directory: |ignoring unsafe symlink )"
    ))
});

#[derive(Debug, Default, PartialEq)]
pub struct ItemizedList {
    pub(super) changes: ChangeList,
    /// The written files that existed before rsync changed their content or their permissions.
    pub(super) updated_files: BTreeSet<CatalogPath>,
    pub(super) directories_with_new_mode: BTreeSet<CatalogPath>,
    /// Those of `updated_files` that a later line has deleted or replaced, so that the source hides their hard links.
    pub(super) replaced_files: BTreeSet<CatalogPath>,
    /// The paths that rsync has made hard links of other files.
    pub(super) linked_files: BTreeSet<CatalogPath>,
    /// The first reason why rsync may have changed a path that `changes` lacks.
    pub(super) doubt: Option<String>,
    /// A job that writes them declares that the directory has every path of its archive.
    pub(super) has_marks: bool,
}

/// Removes the ` -> TARGET` of a symlink or the ` => TARGET` of a hard link.
fn remove_link_target(text: &[u8], is_symlink: bool, is_hard_link: bool) -> Result<&[u8]> {
    let mut offsets = text.windows(4).enumerate().filter_map(|(offset, window)| {
        ((is_symlink && window == b" -> ") || (is_hard_link && window == b" => ")).then_some(offset)
    });
    let end = offsets.next().unwrap_or(text.len());
    ensure!(
        offsets.next().is_none(),
        "cannot tell the link's name from its target in \"{}\"",
        Escaped(text)
    );
    Ok(&text[..end])
}

fn decode_escapes(path: &[u8]) -> Vec<u8> {
    let decode_digits =
        |digits: &Captures| [(digits[1].iter()).fold(0, |byte, digit| byte * 8 + (digit - b'0'))];
    OCTAL_ESCAPE.replace_all(path, decode_digits).into_owned()
}

impl ItemizedList {
    /// Adds the paths in `content` to the empty list `changes`. It fails only if `content` is no output of rsync at
    /// all, because a job keeps a refused list, and would never publish again.
    pub fn parse(changes: ChangeList, content: &[u8]) -> Result<Self> {
        refuse_byte_order_mark(content)?;
        let mut list = Self {
            changes,
            ..Self::default()
        };
        let (mut marks, mut has_known_line, mut unknown_line) = (Vec::new(), false, None);
        if content.contains(&0) {
            list.add_doubt(|| "the list has NUL bytes".into());
        }
        for (line, number) in iter_text_lines(content) {
            // A power loss leaves zeros in place of earlier lines.
            let line = &line[line.iter().take_while(|byte| **byte == 0).count()..];
            if [BEGIN_MARK, END_MARK].contains(&line.trim_ascii_end()) {
                marks.push(line.trim_ascii_end());
            } else if line.ends_with(BEGIN_MARK) {
                // An interrupted run has ended inside a line.
                has_known_line = true;
                list.add_doubt(describe_missing_marks);
            } else if !line.is_empty() && !is_comment(line) {
                let prefix_length = LOG_PREFIX.find(line).map_or(0, |prefix| prefix.end());
                if prefix_length > 0 {
                    // Without `-i`, it has no line for a new mode.
                    list.add_doubt(|| "the list is a --log-file".into());
                } else if marks != [BEGIN_MARK] {
                    list.add_doubt(describe_missing_marks);
                }
                let is_known = list
                    .add_line(&line[prefix_length..])
                    .unwrap_or_else(|error| {
                        list.add_doubt(|| format!("line {number}: {error:#}"));
                        true
                    });
                has_known_line |= is_known || prefix_length > 0;
                if !is_known && unknown_line.is_none() {
                    let message =
                        format!("line {number}: \"{}\" is no itemized change", Escaped(line));
                    list.add_doubt(|| message.clone());
                    unknown_line = Some(message);
                }
            }
        }
        if let Some(line) = unknown_line.filter(|_| !has_known_line && marks.is_empty()) {
            bail!("{line}; run rsync with --itemize-changes and --no-motd, and without --progress");
        }
        list.has_marks = !marks.is_empty();
        if marks != [BEGIN_MARK, END_MARK] {
            list.add_doubt(describe_missing_marks);
        }
        Ok(list)
    }

    fn add_doubt(&mut self, describe_doubt: impl FnOnce() -> String) {
        self.doubt.get_or_insert_with(describe_doubt);
    }

    /// Returns whether `line` has a known form.
    fn add_line(&mut self, line: &[u8]) -> Result<bool> {
        if let Some(path) = line.strip_prefix(b"*deleting   ") {
            let path = decode_escapes(path);
            let updated = self.updated_files.get(&self.changes.parse_path(&path)?);
            self.replaced_files.extend(updated.cloned());
            self.changes.add_removed_path(&path)?;
            return Ok(true);
        }
        let Some(item) = ITEM.captures(line) else {
            return Ok(line.is_empty() || RSYNC_MESSAGE.is_match(line));
        };
        let path = remove_link_target(&item[4], &item[2] == b"L", &item[1] == b"h")?;
        let path = self.changes.parse_path(&decode_escapes(path))?;
        let (is_new, has_new_mode) = (item[3].contains(&b'+'), item[3].contains(&b'p'));
        if &item[1] != b"." && self.updated_files.contains(&path) {
            self.replaced_files.insert(path.clone());
        }
        if &item[1] == b"h" {
            self.linked_files.insert(path.clone());
        }
        if &item[2] == b"d" && has_new_mode {
            // It may have become public, and rsync does not list its content.
            self.add_doubt(|| format!("the directory {path} has a new mode"));
            self.directories_with_new_mode.insert(path.clone());
        } else if &item[2] == b"f" && (has_new_mode || (!is_new && b"<>".contains(&item[1][0]))) {
            self.updated_files.insert(path.clone());
        }
        self.changes.insert_written_path(path);
        Ok(true)
    }
}

fn describe_missing_marks() -> String {
    "the list is not one run of rsync between the lines `# begin` and `# end`".into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_list(content: &str) -> Result<ItemizedList> {
        let changes = ChangeList::new(&CatalogPath::parse("p").unwrap(), []);
        ItemizedList::parse(changes, content.as_bytes())
    }

    #[test]
    fn items_name_paths_without_link_targets() {
        let output = "# begin\nreceiving incremental file list\n*deleting   old/\n.d..t...... ./\n\
            >f+++++++++ a -> b\ncL+++++++++ link -> a => b\nhf+++++++++ copy => a -> b\n\
            >f.st...... new\\#012line\\#134#012\ncd+++++++++  d/\n>f+++++++++ .~tmp~/a\n\n\
            sent 1,024 bytes  received 35 bytes  2.00 bytes/sec\ntotal size is 9  speedup is 0.01\n# end\n";
        let list = parse_list(output).unwrap();
        let format_paths = |paths: &BTreeSet<CatalogPath>| format!("{paths:?}");
        assert_eq!(list.doubt, None);
        assert_eq!(format_paths(&list.changes.removed), "{/p/old}");
        assert_eq!(
            format_paths(&list.changes.written),
            r"{/p/ d, /p/a -> b, /p/copy, /p/link, /p/new\nline\\#012}"
        );
        assert_eq!(format_paths(&list.updated_files), r"{/p/new\nline\\#012}");
    }

    #[test]
    fn only_one_marked_run_of_known_lines_is_complete() {
        for (content, expected) in [
            ("", "not one run"),
            (">f+++++++++ a\n", "not one run"),
            ("# begin\n>f+++++++++ a\n", "not one run"),
            ("# begin\n# begin\n# end\n", "not one run"),
            ("# begin\n>f+++++++++ a# begin\n# end\n", "not one run"),
            ("# begin\n# end\n# begin\n# end\n", "not one run"),
            (">f+++++++++ a\n# begin\n# end\n", "not one run"),
            ("# begin\n# end\n>f+++++++++ a\n", "not one run"),
            ("# begin\n\0\0>f+++++++++ a\n# end\n", "NUL"),
            ("# begin\n2027/01/02 03:04:05 [6] done\n# end\n", "log-file"),
            ("# begin\nrsync error: 23\n# end\n", "line 2"),
            ("# begin\ncL+++++++++ a -> b -> c\n# end\n", "cannot tell"),
            ("# begin\n.d...p..... d/\n# end\n", "new mode"),
        ] {
            let doubt = parse_list(content).unwrap().doubt.unwrap_or_default();
            assert!(doubt.contains(expected), "{content:?}: {doubt:?}");
        }
    }

    #[test]
    fn other_file_is_refused() {
        for content in ["pool/a.deb\n", "c\0d\0+\0 \0a\0b"] {
            let message = parse_list(content).unwrap_err().to_string();
            assert!(message.starts_with("line 1"), "{message}");
        }
    }
}
