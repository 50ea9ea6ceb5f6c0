//! The one reader of text files with a network on each line, as editors, spreadsheets and public
//! block lists write them.

use std::{
    fs::File,
    io::Read,
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use anyhow::{Context, anyhow, bail, ensure};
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

    /// Returns the number in the cell after an address that has no prefix length.
    fn get_number_after_address(&self) -> Option<u64> {
        let [address, number, ..] = self.cells[self.network_index..] else {
            return None;
        };
        number.parse().ok().filter(|_| !address.contains('/'))
    }
}

/// Tells a column of prefix lengths from one of counts, in which most numbers are no valid length.
#[derive(Default)]
struct LengthColumnDetector {
    /// For the first row that would have more than one address.
    error: Option<anyhow::Error>,
    length_count: usize,
    other_count: usize,
}

impl LengthColumnDetector {
    fn add_row(&mut self, row: &Row, line_number: usize) {
        let Some(number) = row.get_number_after_address() else {
            return;
        };
        let address = row.network.addr();
        let network = (number.try_into().ok()).and_then(|length| IpNet::new(address, length).ok());
        match network.filter(|network| *network == network.trunc()) {
            None => self.other_count += 1,
            Some(network) if network != row.network => {
                self.length_count += 1;
                self.error.get_or_insert_with(|| {
                    let error = anyhow!(
                        "{number} may be a prefix length: write {network} or {}",
                        row.network
                    );
                    error.context(format!("line {line_number}"))
                });
            }
            Some(_) => {}
        }
    }

    fn check_rows(self) -> anyhow::Result<()> {
        (self.error.filter(|_| self.length_count > self.other_count)).map_or(Ok(()), Err)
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

/// Passes each line that has a network to `visit_row`. Titles and a heading without an address may precede the first.
/// Any other line is an error, so that no mistyped network is skipped. Every error names its line.
pub fn visit_rows(
    text: &str,
    mut visit_row: impl FnMut(&Row) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut cells, mut heading) = (Vec::new(), Vec::new());
    // Until a network follows, the first line without one is an error.
    let (mut has_row, mut title_error) = (false, None);
    let (mut length_detector, mut has_semicolon_heading) = (LengthColumnDetector::default(), false);
    for (index, line) in text.lines().flat_map(|line| line.split('\r')).enumerate() {
        let format_location = || format!("line {}", index + 1);
        split_cells(line, &mut cells);
        let Some(first_cell) = cells.iter().find(|cell| !cell.is_empty()) else {
            continue;
        };
        if let Some(network_index) = cells.iter().position(|cell| resembles_network(cell)) {
            has_row = true;
            parse_row(line, &cells, network_index, &heading)
                .and_then(|row| {
                    ensure!(
                        has_semicolon_heading || !(network_index == 1 && line.trim_start_matches(is_padding).starts_with(';')),
                        "the line may be a comment or have an empty first column; start a comment with #, or add a heading"
                    );
                    length_detector.add_row(&row, index + 1);
                    visit_row(&row)
                })
                .with_context(format_location)?;
        } else if let Some(address) = cells.iter().find_map(|cell| find_address(cell)) {
            bail!(
                "{}: {address} must start the line or a column; start a comment with #",
                format_location()
            );
        } else if !has_row {
            has_semicolon_heading = line.contains(';');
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
    length_detector.check_rows()?;
    title_error.filter(|_| !has_row).map_or(Ok(()), Err)
}

/// Returns the first address among other text.
fn find_address(text: &str) -> Option<IpAddr> {
    let words =
        text.split(|character: char| !(character.is_alphanumeric() || ".:".contains(character)));
    words.map(|word| word.trim_matches('.')).find_map(|word| {
        // An IPv4 address can have a label before it or a port after it.
        let find_ipv4 = || {
            word.split(':')
                .find_map(|part| part.parse::<Ipv4Addr>().ok())
        };
        let address = word
            .parse::<IpAddr>()
            .ok()
            .or_else(|| find_ipv4().map(IpAddr::V4));
        address.filter(|address| !address.is_unspecified())
    })
}

/// Whether `address` is followed in its own column by the end of a range, as in `192.0.2.10 - 20`.
fn starts_range(line: &str, address: &str) -> bool {
    let rest = line.split_once(address).unwrap_or_default().1;
    let column = rest.split([',', ';', '\t', '#']).next().unwrap_or_default();
    let mut words = column.split(is_padding).filter(|word| !word.is_empty());
    let range_end = match words.next() {
        Some("-" | "\u{2013}" | "to") => words.next(),
        word => word.and_then(|word| word.strip_prefix(['-', '\u{2013}'])),
    };
    let is_address_end = |text: &str| text.split('.').all(|part| part.parse::<u8>().is_ok());
    !address.contains('/') && range_end.is_some_and(is_address_end)
}

fn parse_row<'a>(
    line: &str,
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
    ensure!(
        !starts_range(line, cells[network_index]),
        "{} starts a range; write it as a prefix length, or one address per line",
        network.addr()
    );
    Ok(Row {
        network,
        network_index,
        cells,
        heading,
    })
}

fn is_padding(character: char) -> bool {
    character.is_whitespace() || "\"'\u{feff}".contains(character)
}

/// Commas, semicolons and tabs separate cells, and so do spaces from a network on.
fn split_cells<'a>(line: &'a str, cells: &mut Vec<&'a str>) {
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
    fn counts_remarks_and_empty_columns_are_accepted() {
        for text in [
            "192.0.2.8,30\n192.0.2.9,12",
            "Clients :: v1.2/3\n192.0.2.8 - crawler\n192.0.2.9 - - [10/Jan/2027]",
            "192.0.2.8,-33.86,151.21\n192.0.2.9\t-\t200",
            "id;address\n;192.0.2.8\n2;192.0.2.9",
        ] {
            assert_eq!(parse_rows(text).unwrap().len(), 2, "{text:?}");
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
            ("  9120 192.0.2.7\n::1", "line 1: 192.0.2.7 must start"),
            ("- 2001:db8::/32\n::1", "line 1: 2001:db8:: must start"),
            ("from ip:192.0.2.7.\n::1", "line 1: 192.0.2.7 must start"),
            ("::1,128\n192.0.2.0,24", "line 2: 24 may be a prefix length"),
            ("::,64\n::1,64\n192.0.2.0,24", "line 1: 64 may be a prefix"),
            ("192.0.2.10 - 20", "line 1: 192.0.2.10 starts a range"),
            ("192.0.2.10 -3.20", "line 1: 192.0.2.10 starts a range"),
            ("::1\n;192.0.2.0/24", "line 2: the line may be a comment"),
        ] {
            let message = parse_rows(text).unwrap_err();
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
