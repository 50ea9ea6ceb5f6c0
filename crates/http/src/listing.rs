//! Directory listings in the layout of nginx's `autoindex`, which lftp and wget parse.
//!
//! A listing is rendered twice, a slice at a time: once to measure it and once to send it. It
//! therefore needs constant memory and never blocks a worker, whatever the directory's size.

use std::borrow::Cow;

use percent_encoding::percent_encode;
use splitkey_catalog::state::{Listing, ListingEntry};

use super::{conditions::to_http_date, target::URL_ESCAPES};

/// As long as the name column is wide.
const SPACES: &str = "                                                            ";
const SIZE_COLUMN_WIDTH: usize = 14;

#[derive(Clone)]
enum Cursor {
    Start,
    After(Vec<u8>),
    End,
}

/// A slice that unwinds from the catalog changes nothing.
#[derive(Clone)]
pub struct ListingBody {
    root: String,
    path: Vec<u8>,
    listing: Listing,
    cursor: Cursor,
    length: u64,
    is_measured: bool,
    /// Framing that follows the last slice and is not part of `length`.
    pub(super) suffix: String,
}

impl ListingBody {
    /// A slice ends with the first entry that reaches this length.
    pub const SLICE_LENGTH: usize = 60 * 1024;
    /// A slice also ends, and may be empty, once its entries took this many steps to resolve.
    const SLICE_STEP_COUNT: usize = 32 * 1024;

    pub(super) fn new(root: &str, path: Vec<u8>, listing: Listing) -> Self {
        Self {
            root: root.into(),
            path,
            listing,
            cursor: Cursor::Start,
            length: 0,
            is_measured: false,
            suffix: String::new(),
        }
    }

    pub fn measure_slice(&mut self) {
        self.length += self.render_slice().len() as u64;
        if self.is_finished() {
            self.cursor = Cursor::Start;
            self.is_measured = true;
        }
    }

    pub fn is_measured(&self) -> bool {
        self.is_measured
    }

    /// Listings with equal keys have equal lengths.
    pub fn get_cache_key(&self) -> (Vec<u8>, u64) {
        let revision = self.listing.revision.to_le_bytes();
        (
            [&revision, self.root.as_bytes(), b"\0", &self.path].concat(),
            self.listing.last_modified,
        )
    }

    /// Ends the measurement with the `length` of a listing that has the same cache key.
    pub fn set_length(&mut self, length: u64) {
        (self.cursor, self.length, self.is_measured) = (Cursor::Start, length, true);
    }

    /// Returns the length that has been measured so far.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.cursor, Cursor::End)
    }

    pub fn render_slice(&mut self) -> Vec<u8> {
        let mut slice = String::with_capacity(
            (self.listing.get_entry_count() * 160).min(Self::SLICE_LENGTH) + 512,
        );
        self.cursor = self.write_slice(&mut slice);
        slice.into()
    }

    fn write_slice(&self, output: &mut String) -> Cursor {
        let previous_name = match &self.cursor {
            Cursor::Start => {
                output.push_str(&self.format_heading());
                None
            }
            Cursor::After(name) => Some(&name[..]),
            Cursor::End => return Cursor::End,
        };
        // Most entries share the date of one publish.
        let mut date = (None, String::new());
        let mut step_count = 0;
        for child in self.listing.iter_after(previous_name) {
            if let Some(entry) = child.get_entry() {
                if date.0 != Some(entry.last_modified) {
                    date = (Some(entry.last_modified), format_date(entry.last_modified));
                }
                write_entry(&entry, &date.1, output);
            }
            step_count += child.step_count;
            if output.len() >= Self::SLICE_LENGTH || step_count >= Self::SLICE_STEP_COUNT {
                return Cursor::After(child.get_name().to_vec());
            }
        }
        output.push_str("</pre><hr></body>\n</html>\n");
        output.push_str(&self.suffix);
        Cursor::End
    }

    fn format_heading(&self) -> String {
        let path = to_visible_text(&self.path);
        let path = html_escape::encode_quoted_attribute(&path);
        let parent_link = if self.path == b"/" {
            ""
        } else {
            "<a href=\"../\">../</a>"
        };
        // Without isolation, a name in a right-to-left script would reorder the date after it.
        format!(
            "<!DOCTYPE html>\n<html>\n<head><meta charset=\"utf-8\">\
             <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\
             <style>a{{unicode-bidi:isolate}}pre{{overflow-x:auto}}h1{{overflow-wrap:anywhere}}</style>\
             <title>Index of {path}</title></head>\n\
             <body>\n<h1>Index of {path}</h1><hr><pre>{parent_link}\n"
        )
    }
}

/// Writes control characters, line separators and bidirectional controls as escapes such as `\n` and
/// `\u{202e}`, because they would split or reorder a row.
fn to_visible_text(name: &[u8]) -> Cow<'_, str> {
    let needs_escape = |character: char| {
        character.is_control()
            || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let name = String::from_utf8_lossy(name);
    if !name.contains(needs_escape) {
        return name;
    }
    let mut text = String::new();
    for character in name.chars() {
        if needs_escape(character) {
            text.extend(character.escape_default());
        } else {
            text.push(character);
        }
    }
    text.into()
}

/// Avoids `write!`, whose padding is written a character at a time.
fn write_entry(entry: &ListingEntry, date: &str, output: &mut String) {
    let suffix = if entry.size.is_some() { "" } else { "/" };
    let name = to_visible_text(entry.name);
    let name_padding = SPACES
        .get(name.chars().count() + suffix.len()..)
        .unwrap_or_default();
    let mut digits = itoa::Buffer::new();
    let size = entry.size.map_or("-", |size| digits.format(size));
    let size_padding = &SPACES[..SIZE_COLUMN_WIDTH.saturating_sub(size.len())];
    output.push_str("<a href=\"");
    output.extend(percent_encode(entry.name, URL_ESCAPES));
    output.extend([suffix, "\">"]);
    html_escape::encode_quoted_attribute_to_string(&name, output);
    output.extend([suffix, "</a>", name_padding, date, size_padding, size, "\n"]);
}

fn format_date(unix_seconds: u64) -> String {
    // An HTTP date has the fixed layout "Sun, 06 Nov 1994 08:49:37 GMT".
    let date = to_http_date(unix_seconds).to_string();
    format!(" {}-{}-{} ", &date[5..7], &date[8..11], &date[12..22])
}
