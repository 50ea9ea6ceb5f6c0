//! Translates a location's glob into a regular expression over characters.

use std::sync::LazyLock;

use globset::GlobBuilder;
use regex::bytes::{Captures, Regex};

/// globset's expression matches bytes, so its `?` and its classes take a part of a character. This
/// removes its flag `(?-u)`, and decodes the `\xNN` in which it writes non-ASCII characters.
pub(super) fn translate_pattern(pattern: &str) -> anyhow::Result<String> {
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
