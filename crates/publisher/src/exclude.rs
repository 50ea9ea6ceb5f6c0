//! The patterns of `--exclude` and `--include-secret`, with rsync's meaning.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt};

use anyhow::{Context, Result, bail, ensure};
use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use regex::bytes::{RegexSet, RegexSetBuilder};
use splitkey_catalog::state::Escaped;

pub struct PatternSet {
    /// One expression for each of `rules`.
    files: RegexSet,
    directories: RegexSet,
    rules: Vec<Rule>,
    /// The patterns as release 0.3.0 read them, for files and for directories.
    legacy_globs: [GlobSet; 2],
    has_empty_pattern: bool,
    literal_paths: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Match,
    /// `+ PATTERN` exempts its matches from the later patterns.
    Exemption,
}

const EMPTY_CLASS: &str = r"[^\x00-\xff]";

impl PatternSet {
    /// Follows "PATTERN MATCHING RULES" in rsync(1), with the prefixes `- ` and `+ ` and the
    /// pattern `!` that its `--exclude` accepts. Fails on a malformed wildcard, and on `{a,b}`.
    pub fn parse(patterns: &[String]) -> Result<Self> {
        let (mut files, mut directories, mut rules) = (Vec::new(), Vec::new(), Vec::new());
        let patterns = patterns
            .rsplit(|text| text == "!")
            .next()
            .unwrap_or_default();
        for text in patterns {
            let (rule, pattern) = match text.split_at_checked(2) {
                Some(("+ ", pattern)) => (Rule::Exemption, pattern),
                Some(("- ", pattern)) => (Rule::Match, pattern),
                _ => (Rule::Match, text.as_str()),
            };
            for (expressions, is_directory) in [(&mut files, false), (&mut directories, true)] {
                let expression = translate_pattern(pattern, is_directory)
                    .with_context(|| format!("pattern {text:?}"))?;
                expressions.push(expression);
            }
            rules.push(rule);
        }
        let literal_paths = (patterns.iter().zip(&rules))
            .take_while(|(_, rule)| **rule == Rule::Match)
            .filter_map(|(text, _)| parse_literal_path(text).map(String::from))
            .collect();
        Ok(Self {
            literal_paths,
            files: compile_expressions(files)?,
            directories: compile_expressions(directories)?,
            rules,
            legacy_globs: compile_legacy_globs(patterns).unwrap_or_default(),
            has_empty_pattern: patterns.iter().any(String::is_empty),
        })
    }

    /// Returns the relative paths that a pattern spells out, and below which it leaves out everything.
    pub(super) fn get_literal_paths(&self) -> &[String] {
        &self.literal_paths
    }

    fn get_expressions(&self, is_directory: bool) -> &RegexSet {
        if is_directory {
            &self.directories
        } else {
            &self.files
        }
    }

    /// Fails if `path` matched in release 0.3.0 and no pattern of `option` decides it now. An unchanged
    /// job would otherwise publish or delete it.
    pub(super) fn check_legacy_match(
        &self,
        option: &str,
        path: &[u8],
        is_directory: bool,
    ) -> Result<()> {
        ensure!(
            !self.has_empty_pattern,
            "{option} has an empty pattern, which matched every path in release 0.3.0 and matches none in \
             rsync's syntax; nothing was changed. Remove it, or check for an unset variable"
        );
        let globs = &self.legacy_globs[usize::from(is_directory)];
        ensure!(
            globs.is_empty()
                || !globs.is_match(OsStr::from_bytes(path))
                || self.get_expressions(is_directory).is_match(path),
            "{0} matched {option} in release 0.3.0, but does not in rsync's syntax, where `/**/` needs a \
             directory and a backslash escapes only in a pattern with a wildcard; nothing was changed. \
             Correct the pattern, or add {option} '+ /{0}' if the path is not meant to match",
            Escaped(path)
        );
        Ok(())
    }

    /// `path` is relative to the source directory. Its parents are not tested.
    pub fn is_match(&self, path: &[u8], is_directory: bool) -> bool {
        let patterns = self.get_expressions(is_directory);
        patterns.is_match(path)
            && (patterns.matches(path).iter().next())
                .is_some_and(|index| self.rules[index] == Rule::Match)
    }
}

/// Returns `PATH` of the patterns `/PATH`, `/PATH/`, `/PATH/*`, `/PATH/**` and `/PATH/***`.
fn parse_literal_path(text: &str) -> Option<&str> {
    let pattern = text.strip_prefix("- ").unwrap_or(text).strip_prefix('/')?;
    let path = (pattern.trim_end_matches('*').strip_suffix('/')).unwrap_or(pattern);
    let is_literal =
        |name: &str| !matches!(name, "" | ".") && !name.contains(['*', '?', '[', '\\']);
    path.split('/').all(is_literal).then_some(path)
}

/// Fails for the lists that release 0.3.0 refused.
fn compile_legacy_globs(patterns: &[String]) -> Result<[GlobSet; 2]> {
    let (mut files, mut directories) = (GlobSetBuilder::new(), GlobSetBuilder::new());
    for pattern in patterns {
        let directory_pattern = pattern.strip_suffix("/***").or(pattern.strip_suffix('/'));
        let pattern = directory_pattern.unwrap_or(pattern);
        let anchored =
            (pattern.strip_prefix('/')).map_or_else(|| format!("**/{pattern}"), String::from);
        let glob = GlobBuilder::new(&anchored)
            .literal_separator(true)
            .build()?;
        if directory_pattern.is_none() {
            files.add(glob.clone());
        }
        directories.add(glob);
    }
    Ok([files.build()?, directories.build()?])
}

fn compile_expressions(expressions: Vec<String>) -> Result<RegexSet> {
    // The defaults refuse, or are slow with, a list of some thousand patterns.
    const MAX_AUTOMATON_SIZE: usize = 256 << 20;
    Ok(RegexSetBuilder::new(expressions)
        .unicode(false)
        .dot_matches_new_line(true)
        .size_limit(MAX_AUTOMATON_SIZE)
        .dfa_size_limit(MAX_AUTOMATON_SIZE)
        .build()?)
}

/// Returns the regular expression for the relative paths of directories, or of other entries.
fn translate_pattern(pattern: &str, is_directory: bool) -> Result<String> {
    // A backslash escapes only in a pattern that has a wildcard.
    let pattern = &match pattern.contains(['*', '?', '[']) {
        true => pattern.into(),
        false => pattern.replace('\\', r"\\"),
    };
    let pattern = match pattern.strip_suffix('/') {
        Some(_) if !is_directory => return Ok(EMPTY_CLASS.into()),
        stripped => stripped.unwrap_or(pattern),
    };
    let (pattern, end) = match pattern.trim_end_matches('*').strip_suffix('/') {
        Some(directory) if is_directory && pattern.ends_with("***") && !directory.is_empty() => {
            (directory, "(?:/.*)?$")
        }
        _ => (pattern, "$"),
    };
    let (start, pattern) = match pattern.trim_start_matches('*').strip_prefix('/') {
        Some(rest) if pattern.starts_with('/') => ("^", rest),
        // Only a leading `**/` also matches no directory.
        Some(rest) if pattern.starts_with("**") => ("(?:^|/)", rest),
        _ => ("(?:^|/)", pattern),
    };
    Ok(format!("{start}{}{end}", translate_wildcards(pattern)?))
}

fn escape_byte(byte: u8) -> String {
    format!(r"\x{byte:02x}")
}

fn translate_wildcards(pattern: &str) -> Result<String> {
    let (mut expression, mut rest) = (String::new(), pattern.as_bytes());
    while let Some(&byte) = rest.split_off_first() {
        expression += &match byte {
            b'*' if rest.starts_with(b"*") => ".*".into(),
            b'*' => "[^/]*".into(),
            b'?' => "[^/]".into(),
            b'[' => translate_class(&mut rest)?,
            // A shell would have expanded it, and rsync would match it literally.
            b'{' if is_brace_list(rest) => bail!(
                "braces are not expanded; give one pattern for each alternative, or write [{{] for \
                 a literal brace"
            ),
            b'\\' => escape_byte(*rest.split_off_first().context("it ends with a backslash")?),
            _ => escape_byte(byte),
        };
    }
    Ok(expression)
}

/// `text` starts after a `{`.
fn is_brace_list(text: &[u8]) -> bool {
    (text.iter().rposition(|byte| *byte == b'}')).is_some_and(|end| text[..end].contains(&b','))
}

/// Consumes a character class from `rest`, which starts after its `[`.
fn translate_class(rest: &mut &[u8]) -> Result<String> {
    const CLASS_NAMES: [&str; 12] = [
        "alnum", "alpha", "blank", "cntrl", "digit", "graph", "lower", "print", "punct", "space",
        "upper", "xdigit",
    ];
    let is_negated = matches!(rest, [b'!' | b'^', ..]);
    *rest = &rest[usize::from(is_negated)..];
    let (mut members, mut range_start) = (String::new(), None);
    loop {
        (range_start, *rest) = match (*rest, range_start) {
            ([b']', tail @ ..], _) if !members.is_empty() => {
                *rest = tail;
                let negation = if is_negated { "^" } else { "" };
                return Ok(format!("[[{negation}{members}]&&[^/]]"));
            }
            ([b'-', b'\\', end, tail @ ..] | [b'-', end, tail @ ..], Some(start))
                if rest[1] != b']' =>
            {
                members.extend((start..=*end).map(escape_byte));
                (None, tail)
            }
            ([b'[', b':', tail @ ..], _) if find_class_name(tail).is_some() => {
                let name = String::from_utf8_lossy(find_class_name(tail).unwrap_or_default());
                if !CLASS_NAMES.contains(&&*name) {
                    bail!("[:{name}:] is not a character class");
                }
                members += &format!("[:{name}:]");
                (None, &tail[name.len() + 2..])
            }
            ([b'\\', byte, tail @ ..] | [byte, tail @ ..], _) => {
                members += &escape_byte(*byte);
                (Some(*byte), tail)
            }
            ([], _) => bail!("a character class has no closing bracket"),
        };
    }
}

/// Returns `NAME` if `text` starts with `NAME:]`.
fn find_class_name(text: &[u8]) -> Option<&[u8]> {
    text[..text.iter().position(|byte| *byte == b']')?].strip_suffix(b":")
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs, path::Path, process::Command};

    use rayon::prelude::*;

    use super::*;

    const FILES: &str = r"a/d a/b/d a/b/c/d a/b/a a/a/b ab/a b/a/b/d b/ab d x/a a.iso pool/b.iso
        pool/main/c.iso pool/internal/e private/sub/f.key private.key {a,b} a\b \a * [ ] - + ! é
        .hidden/a debug/a x/debug A 7 a]";

    /// Returns the files below `root` that rsync copies, and those that `patterns` let through.
    fn list_included_files(root: &Path, patterns: &[String]) -> [BTreeSet<String>; 2] {
        let output = Command::new("rsync")
            .args([
                "--recursive",
                "--dry-run",
                "--8-bit-output",
                "--out-format=%n",
            ])
            .args(
                patterns
                    .iter()
                    .map(|pattern| format!("--exclude={pattern}")),
            )
            .args(["source/", "destination/"])
            .current_dir(root)
            .output()
            .expect("rsync is installed");
        assert!(output.status.success(), "{patterns:?}: {output:?}");
        let copied = String::from_utf8(output.stdout).unwrap();
        let exclusions = PatternSet::parse(patterns).unwrap();
        let is_copied = |path: &&str| copied.lines().any(|line| line == *path);
        let is_included = |path: &&str| {
            !exclusions.is_match(path.as_bytes(), false)
                && (path.match_indices('/'))
                    .all(|(end, _)| !exclusions.is_match(&path.as_bytes()[..end], true))
        };
        [
            (FILES.split_whitespace().filter(is_copied).map(String::from)).collect(),
            (FILES
                .split_whitespace()
                .filter(is_included)
                .map(String::from))
            .collect(),
        ]
    }

    #[test]
    fn patterns_match_as_in_rsync() {
        let root = tempfile::tempdir().unwrap();
        for path in FILES.split_whitespace() {
            let path = root.path().join("source").join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "").unwrap();
        }
        let single_patterns = r"*.iso /*.iso /pool/**.iso /**internal** /private**.key [{]a,b} a\b \a
            \a* a\\b* \* /a/**/d a/**/d a/*/d **/a/b **/\a \a/*** debug/ debug/*** /debug/***
            debug/***/ debug/**** **/b/*** b/a b/a/ a?b a[/]b a[!x]b ? ?? é [é] [a-c] [!a-c] [^a]
            [c-a] []] [!]] [a-] [-a] [\]] [+-\]] [[] [[:upper:]] [![:alpha:]] [[:digit:]-a] [[:a]
            [a-b-d] a] [a&&b] ./a a/. a//b .*";
        let mut cases = Vec::from_iter(
            (single_patterns.split_whitespace()).map(|pattern| vec![pattern.to_string()]),
        );
        let lists = [
            "",
            "- a",
            "+ a",
            "+ d|?",
            "?|+ d",
            "+ */|+ *.iso|*",
            "a|!|d",
            "- !",
        ];
        cases.extend(lists.map(|list| Vec::from_iter(list.split('|').map(String::from))));
        let tokens = ["", "a", "/", "*", "**"];
        let generated = (0..tokens.len().pow(4)).map(|number| {
            String::from_iter(
                (0..4).map(|index| tokens[number / tokens.len().pow(index) % tokens.len()]),
            )
        });
        cases.extend(BTreeSet::from_iter(generated.map(|pattern| vec![pattern])));
        let differences = Vec::from_par_iter(cases.par_iter().filter_map(|patterns| {
            let [expected, actual] = list_included_files(root.path(), patterns);
            (expected != actual).then(|| format!("{patterns:?}: {:?}", &expected ^ &actual))
        }));
        assert!(differences.is_empty(), "{differences:#?}");
    }

    #[test]
    fn path_that_only_an_earlier_release_matched_is_refused() {
        for (list, path, is_refused) in [
            (r"a\ b", "x/a b", true),
            ("a/**/*", "a/d", true),
            ("/**/*.tmp", "a.tmp", true),
            ("a/**/*", "a/b/d", false),
            ("a/**/*", "b/d", false),
            ("a/**/*|a/*", "a/d", false),
            ("a/**/*|+ /a/d", "a/d", false),
        ] {
            let patterns = PatternSet::parse(&Vec::from_iter(list.split('|').map(String::from)));
            let result = patterns
                .unwrap()
                .check_legacy_match("--exclude", path.as_bytes(), false);
            assert_eq!(result.is_err(), is_refused, "{list} on {path}");
        }
    }

    #[test]
    fn refusal_names_an_empty_pattern() {
        let patterns = PatternSet::parse(&[String::new()]).unwrap();
        let error = patterns
            .check_legacy_match("--exclude", b"a", false)
            .unwrap_err();
        assert!(
            error.to_string().contains("--exclude has an empty pattern"),
            "{error}"
        );
    }

    #[test]
    fn literal_paths_are_anchored_and_precede_every_exemption() {
        let list = r"/x|!|/a|- /b/c/|/d/*|/e/***|f|/g*|/h/*/|/i/?|/./j|/k//|/l\m/*|/|/**|+ n|/o";
        let patterns = PatternSet::parse(&Vec::from_iter(list.split('|').map(String::from)));
        assert_eq!(
            patterns.unwrap().get_literal_paths(),
            ["a", "b/c", "d", "e"]
        );
    }

    #[test]
    fn malformed_wildcards_are_refused() {
        for pattern in ["[a", "[]", "[[:word:]]", r"*\", "/{a,b}", "*.{iso,img}"] {
            assert!(PatternSet::parse(&[pattern.into()]).is_err(), "{pattern}");
        }
    }

    #[test]
    fn thousands_of_patterns_are_accepted() {
        let patterns = (0..10_000).map(|index| format!("/pool/**/package-{index}_*.deb"));
        let exclusions = PatternSet::parse(&Vec::from_iter(patterns)).unwrap();
        assert!(exclusions.is_match(b"pool/main/package-9999_1.deb", false));
    }
}
