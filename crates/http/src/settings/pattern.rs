//! Translates a location's glob into a regular expression over characters.

use std::sync::LazyLock;

use globset::GlobBuilder;
use regex::bytes::{Captures, Regex};

use super::location::GLOB_CHARACTERS;

/// Fits every pattern that earlier releases have stored. They matched bytes, within 10 MiB.
const MAX_AUTOMATON_SIZE: usize = 512 << 20;

/// Each pattern has its own automaton. A path could lead one for all of them through a new state at
/// every byte.
#[derive(Clone)]
pub(super) struct Pattern {
    literal_prefix: String,
    literal_suffix: String,
    expression: regex::Regex,
}

impl Pattern {
    pub fn compile(pattern: &str) -> anyhow::Result<Self> {
        let mut literals = pattern.split(GLOB_CHARACTERS);
        Ok(Self {
            literal_prefix: literals.next().unwrap_or_default().into(),
            literal_suffix: literals.next_back().unwrap_or_default().into(),
            expression: regex::RegexBuilder::new(&translate_pattern(pattern)?)
                .size_limit(MAX_AUTOMATON_SIZE)
                .build()?,
        })
    }

    pub fn is_match(&self, path: &str) -> bool {
        path.starts_with(&self.literal_prefix)
            && path.ends_with(&self.literal_suffix)
            && self.expression.is_match(path)
    }
}

/// globset's expression matches bytes, so its `?` and its classes take a part of a character. This
/// removes its flag `(?-u)`, and decodes the `\xNN` in which it writes non-ASCII characters.
fn translate_pattern(pattern: &str) -> anyhow::Result<String> {
    static ESCAPE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\\(?:x([0-9a-f]{2})|.)").expect("the expression is valid"));
    let glob = (GlobBuilder::new(pattern).literal_separator(true))
        .empty_alternates(true)
        .build()?;
    let expression = glob.regex().replacen("(?-u)", "(?s)", 1);
    let decoded = ESCAPE.replace_all(expression.as_bytes(), |escape: &Captures| {
        let byte = escape
            .get(1)
            .and_then(|digits| hex::decode(digits.as_bytes()).ok());
        byte.unwrap_or_else(|| escape[0].into())
    });
    Ok(String::from_utf8(decoded.into())?)
}
