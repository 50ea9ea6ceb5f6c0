//! Maps the executable's code and constants with huge pages.
//!
//! A lightly loaded node runs through hundreds of code pages after each sleep, and misses the TLB
//! for each. Huge pages save about a tenth of its CPU time (journal/request-path.md).

use std::{fs, io, ops::Range};

/// The build script of the binary aligns its segments to this size.
const HUGE_PAGE_SIZE: usize = 2 << 20;
/// `libc` has this constant only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Returns the mapping that contains `address`, from the text of `/proc/self/maps`.
fn find_mapping(maps: &str, address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    (maps.lines().filter_map(parse_range)).find(|range| range.contains(&address))
}

/// Reads both segments into the page cache, which all processes of this executable share. Fails,
/// without harm, where the kernel or the file system has no huge pages for files.
pub fn map_code_with_huge_pages() -> io::Result<()> {
    const MAPS_PATH: &str = "/proc/self/maps";
    let maps = fs::read_to_string(MAPS_PATH)?;
    // Each handshake reads the elliptic curves' tables, which are beside the string constants.
    for address in [find_mapping as *const u8, MAPS_PATH.as_ptr()] {
        find_mapping(&maps, address.addr()).map_or(Ok(()), collapse_pages)?;
    }
    Ok(())
}

#[allow(unsafe_code)]
fn collapse_pages(mapping: Range<usize>) -> io::Result<()> {
    let start = mapping.start.next_multiple_of(HUGE_PAGE_SIZE);
    let length = mapping.end.saturating_sub(start) / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE;
    // SAFETY: the range is mapped, and this advice changes neither its content nor its protection.
    match unsafe { libc::madvise(start as *mut libc::c_void, length, MADV_COLLAPSE) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapping_of_an_address_is_found() {
        let maps = "1000-3000 r--p 00000000 fe:00 7 /opt/split-key\n\
                    3000-a000 r-xp 00002000 fe:00 7 /opt/split-key (deleted)\n";
        assert_eq!(find_mapping(maps, 0x3000), Some(0x3000..0xa000));
        assert_eq!(find_mapping(maps, 0xa000), None);
    }
}
