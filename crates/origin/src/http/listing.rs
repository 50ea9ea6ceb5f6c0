//! Directory listings in the layout of nginx's `autoindex`, which lftp and wget parse.
//!
//! A listing is rendered twice, a slice at a time: once to measure it and once to send it. It
//! therefore needs constant memory and never blocks a worker, whatever the directory's size.

use std::io::{self, Write};

use percent_encoding::percent_encode;
use splitkey_catalog::state::{Listing, ListingEntry};

use super::{conditions::to_http_date, target::URL_ESCAPES};

/// A slice ends with the first entry that reaches this length.
const SLICE_LENGTH: usize = 60 * 1024;
const NAME_COLUMN_WIDTH: usize = 60;

enum Cursor {
    Start,
    After(Vec<u8>),
    End,
}

pub struct ListingBody {
    path: Vec<u8>,
    listing: Listing,
    cursor: Cursor,
    length: u64,
    is_measured: bool,
}

impl ListingBody {
    pub(super) fn new(path: Vec<u8>, listing: Listing) -> Self {
        Self {
            path,
            listing,
            cursor: Cursor::Start,
            length: 0,
            is_measured: false,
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

    pub(super) fn get_length(&self) -> u64 {
        assert!(self.is_measured, "the listing has not been measured");
        self.length
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.cursor, Cursor::End)
    }

    pub fn render_slice(&mut self) -> Vec<u8> {
        let mut slice =
            Vec::with_capacity((self.listing.get_entry_count() * 160).min(SLICE_LENGTH) + 512);
        self.cursor = (self.write_slice(&mut slice)).expect("writing to a Vec cannot fail");
        slice
    }

    fn write_slice(&self, output: &mut Vec<u8>) -> io::Result<Cursor> {
        let previous_name = match &self.cursor {
            Cursor::Start => {
                self.write_heading(output)?;
                None
            }
            Cursor::After(name) => Some(&name[..]),
            Cursor::End => return Ok(Cursor::End),
        };
        for entry in self.listing.iter_after(previous_name) {
            write_entry(&entry, output)?;
            if output.len() >= SLICE_LENGTH {
                return Ok(Cursor::After(entry.name.to_vec()));
            }
        }
        output.write_all(b"</pre><hr></body>\n</html>\n")?;
        Ok(Cursor::End)
    }

    fn write_heading(&self, output: &mut Vec<u8>) -> io::Result<()> {
        let path = String::from_utf8_lossy(&self.path);
        let path = html_escape::encode_quoted_attribute(&path);
        writeln!(
            output,
            "<!DOCTYPE html>\n<html>\n<head><meta charset=\"utf-8\"><title>Index of {path}</title></head>\n\
             <body>\n<h1>Index of {path}</h1><hr><pre><a href=\"../\">../</a>"
        )
    }
}

fn write_entry(entry: &ListingEntry, output: &mut Vec<u8>) -> io::Result<()> {
    let suffix = if entry.size.is_some() { "" } else { "/" };
    let url = percent_encode(entry.name, URL_ESCAPES);
    let name = String::from_utf8_lossy(entry.name);
    let padding = NAME_COLUMN_WIDTH.saturating_sub(name.chars().count() + suffix.len());
    let name = html_escape::encode_quoted_attribute(&name);
    // An HTTP date has the fixed layout "Sun, 06 Nov 1994 08:49:37 GMT".
    let date = to_http_date(entry.last_modified).to_string();
    let (day, month, year, clock) = (&date[5..7], &date[8..11], &date[12..16], &date[17..22]);
    write!(
        output,
        "<a href=\"{url}{suffix}\">{name}{suffix}</a>{:padding$} {day}-{month}-{year} {clock}",
        ""
    )?;
    match entry.size {
        Some(size) => writeln!(output, " {size:>14}"),
        None => writeln!(output, " {:>14}", "-"),
    }
}
