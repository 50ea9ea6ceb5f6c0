//! The one reader of text files with a network on each line, as editors, spreadsheets and public
//! block lists write them.

use std::{fs::File, io::Read, net::IpAddr, path::Path};

use anyhow::{Context, bail, ensure};
use ipnet::{IpNet, Ipv4Net};

const MAX_FILE_LENGTH: u64 = 256 << 20;
/// Of the file's text that an error quotes.
const MAX_QUOTED_LENGTH: usize = 80;

/// A line that has a network.
pub struct Row<'a> {
    pub network: IpNet,
    network_index: usize,
    cells: &'a [&'a str],
    heading: &'a [&'a str],
}

impl Row<'_> {
    /// Returns the cell below the heading `name`. Without that heading, returns the first text after
    /// the network.
    pub fn get_value(&self, name: &str) -> Option<&str> {
        let is_named = |cell: &&str| cell.eq_ignore_ascii_case(name);
        let value = match self.heading.iter().position(is_named) {
            Some(index) => self.cells.get(index),
            None => (self.cells[self.network_index + 1..].iter()).find(|cell| !cell.is_empty()),
        };
        value.copied().filter(|value| !value.is_empty())
    }
}

pub fn read_list_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    (File::open(path)?.take(MAX_FILE_LENGTH + 1)).read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= MAX_FILE_LENGTH,
        "the file exceeds {} MiB",
        MAX_FILE_LENGTH >> 20
    );
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into())
}

/// Accepts a network without host bits, or an address. An IPv4-mapped one becomes IPv4, as clients do.
pub fn parse_network(text: &str) -> anyhow::Result<IpNet> {
    let network = (text.parse::<IpNet>().ok())
        .or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from))
        .with_context(|| format!("{} is not a network such as 192.0.2.0/24", quote_text(text)))?;
    ensure!(
        network == network.trunc(),
        "{network} has host bits set: write {} or {}",
        network.trunc(),
        network.addr()
    );
    Ok(match (network, network.addr().to_canonical()) {
        (IpNet::V6(_), IpAddr::V4(address)) => {
            Ipv4Net::new(address, network.prefix_len() - 96)?.into()
        }
        _ => network,
    })
}

/// Passes each line that has a network to `visit_row`. Titles and a heading may precede the first.
/// Any other line is an error, so that no mistyped network is skipped. Every error names its line.
pub fn visit_rows(
    text: &str,
    mut visit_row: impl FnMut(&Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut cells, mut heading) = (Vec::new(), Vec::new());
    // Until a network follows, the first line without one is an error.
    let (mut has_row, mut title_error) = (false, None);
    for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
        let format_location = || format!("line {}", index + 1);
        split_cells(line, &mut cells);
        let Some(first_cell) = cells.iter().find(|cell| !cell.is_empty()) else {
            continue;
        };
        if let Some(network_index) = cells.iter().position(|cell| resembles_network(cell)) {
            has_row = true;
            parse_row(&cells, network_index, &heading)
                .and_then(|row| visit_row(&row))
                .with_context(format_location)?;
        } else if !has_row {
            title_error = title_error.or_else(|| {
                parse_network(first_cell)
                    .with_context(format_location)
                    .err()
            });
            heading = match cells[..] {
                [title] => title.split_whitespace().collect(),
                _ => cells.clone(),
            };
        } else if cells != heading {
            bail!(
                "{}: {} is not a network such as 192.0.2.0/24; start a comment with #",
                format_location(),
                quote_text(first_cell)
            );
        }
    }
    title_error.filter(|_| !has_row).map_or(Ok(()), Err)
}

fn parse_row<'a>(
    cells: &'a [&'a str],
    network_index: usize,
    heading: &'a [&'a str],
) -> anyhow::Result<Row<'a>> {
    let network = parse_network(cells[network_index])?;
    ensure!(
        !(cells.get(network_index + 1))
            .is_some_and(|cell| cell.starts_with('/') && !cell.starts_with("//")),
        "the prefix length must follow {} without a space",
        network.addr()
    );
    if let Some(other) =
        (cells[network_index + 1..].iter()).find(|cell| parse_network(cell).is_ok())
    {
        bail!(
            "{other} follows {network}; write one network per line, and a range or a netmask as a prefix length"
        );
    }
    Ok(Row {
        network,
        network_index,
        cells,
        heading,
    })
}

/// Commas, semicolons and tabs separate cells, and so do spaces from a network on.
fn split_cells<'a>(line: &'a str, cells: &mut Vec<&'a str>) {
    let is_padding =
        |character: char| character.is_whitespace() || "\"'\u{feff}".contains(character);
    cells.clear();
    // Spamhaus's lists start a comment with a semicolon.
    let start = line.trim_start_matches(is_padding);
    if start.starts_with("; ") || start.starts_with("//") {
        return;
    }
    let (mut is_quoted, mut is_comment) = (false, false);
    let is_separator = |character: char| {
        is_quoted ^= character == '"';
        !is_quoted && ",;\t".contains(character)
    };
    for cell in line.split(is_separator) {
        let mut cell = cell.trim_matches(is_padding);
        if let Some((content, _)) = cell.split_once('#') {
            (cell, is_comment) = (content, true);
        }
        let mut words = (cell.split(is_padding).filter(|word| !word.is_empty())).peekable();
        match words.peek() {
            Some(word) if resembles_network(word) => cells.extend(words),
            _ => cells.push(cell.trim_matches(is_padding)),
        }
        if is_comment {
            break;
        }
    }
}

/// Whether `word` is a network or a mistyped one, rather than a name, a number, a date or a time.
fn resembles_network(word: &str) -> bool {
    let (address, length) = word.split_once('/').unwrap_or((word, ""));
    let has_length = length.starts_with(|character: char| character.is_ascii_digit());
    let count_bytes = |separator| address.bytes().filter(|byte| *byte == separator).count();
    let is_ipv4 = address.starts_with(|character: char| character.is_ascii_digit())
        && count_bytes(b'.') >= if has_length { 1 } else { 3 };
    let is_ipv6 = address.contains("::") || count_bytes(b':') >= if has_length { 1 } else { 4 };
    (is_ipv4 || is_ipv6) && !word.contains(char::is_whitespace)
}

fn quote_text(text: &str) -> String {
    format!("{:?}", &text[..text.floor_char_boundary(MAX_QUOTED_LENGTH)])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_rows(text: &str) -> Result<Vec<String>, String> {
        let mut rows = Vec::new();
        let result = visit_rows(text, |row| {
            rows.push(format!(
                "{} {}",
                row.network,
                row.get_value("region").unwrap_or("-")
            ));
            Ok(())
        });
        result.map(|()| rows).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn saved_and_typed_forms_equal_the_clean_list() {
        for text in [
            "192.0.2.0/24 east\n2001:db8::1 west",
            "\u{feff}# offices\r\n\"192.0.2.0/24\",\"east\"\r\n,,\r\n\t2001:DB8::1/128;west; # lab\r",
            "Offices, as of 01.02.2027 12:30:00\n\nnetwork,region\n192.0.2.0/24,east\nnetwork,region\n2001:db8::1,west",
            "ID;Owner;Region;CIDR\n1;\"A; B\";east;192.0.2.0/24\n2;;west;2001:db8::1",
            "network  since       region\n192.0.2.0/24  2027-01-01  east\n2001:db8::1\u{a0}2027-01-02 west",
            "; DROP list of 10.0.0.1\n::ffff:192.0.2.0/120 ; east\n// 10.0.0.0/8\n2001:db8::1\t\twest\tnote",
        ] {
            let expected = ["192.0.2.0/24 east", "2001:db8::1/128 west"];
            assert_eq!(parse_rows(text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn no_mistyped_network_is_skipped_or_guessed() {
        for (text, expected) in [
            (
                "192.0.2.O/24\n::1",
                "line 1: \"192.0.2.O/24\" is not a network",
            ),
            ("192.0.2/24\n::1", "line 1: \"192.0.2/24\" is not a network"),
            ("192.0.2.*\n::1", "line 1: \"192.0.2.*\" is not a network"),
            (
                "::1\r\nexample.org",
                "line 2: \"example.org\" is not a network",
            ),
            ("\n<html>\n<body>", "line 2: \"<html>\" is not a network"),
            ("192.0.2.1/24", "line 1: 192.0.2.1/24 has host bits set"),
            (
                "192.0.2.1 - 192.0.2.9",
                "line 1: 192.0.2.9 follows 192.0.2.1/32",
            ),
            ("192.0.2.0,255.255.255.0", "line 1: 255.255.255.0 follows"),
            ("192.0.2.0 /24", "line 1: the prefix length"),
        ] {
            let message = parse_rows(text).unwrap_err();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
