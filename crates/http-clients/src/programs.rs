//! The table of known programs.

use super::Capabilities as C;

/// `User-Agent` prefixes of programs that verify their ranges. They are the default of a configuration
/// key, which gives [`C::VERIFIES_RANGES`]. journal/resume-guard.md has the evidence for each.
pub const RANGE_VERIFYING_AGENTS: [&str; 18] = [
    "zsync",
    "dnf",
    "libdnf",
    "librepo",
    "ZYpp",
    "pacman",
    "Pamac",
    "PackageKit",
    "rpm-ostree",
    "libostree",
    "bundler/",
    "conda/",
    "cabal-install/",
    "libtorrent/",
    "qBittorrent/",
    "Deluge/",
    "Transmission/",
    "KTorrent/",
];

pub(super) const WGET: C = C::LEAVES_LAST_CHUNK
    .union(C::LOSES_OFFSET_AT_REDIRECT)
    .union(C::COMPARES_SIZE)
    .union(C::FOLLOWS_LINKS)
    .union(C::FAILS_AFTER_CLOSE);
pub(super) const WGET2: C = C::NEEDS_404_REFUSAL
    .union(C::PROBES_WITH_HEAD)
    .union(C::DOWNLOADS_SEGMENTS);
pub(super) const ARIA2: C = C::VERIFIES_DIGEST.union(C::DOWNLOADS_SEGMENTS);
pub(super) const CURL: C = C::DISCARDS_OLDER_RESPONSE;
const APT: C = C::KEEPS_NEWER_INDEX
    .union(C::NEEDS_PERSISTENT_CONNECTION)
    .union(C::FAILS_AT_EARLY_EOF);
const UNDICI: C = C::NEEDS_ANNOUNCED_CLOSE.union(C::FAILS_AFTER_CLOSE);
const AXEL: C = C::PROBES_WITH_RANGE.union(C::DOWNLOADS_SEGMENTS);
const LFTP: C = C::LEAVES_GAPS.union(C::DOWNLOADS_SEGMENTS);
const LIBALPM: C = C::RESUMES_WITHOUT_CHECKSUM
    .union(C::NEEDS_416_REFUSAL)
    .union(C::FAILS_AFTER_CUT);
const LIBREPO: C = C::RESUMES_WITHOUT_CHECKSUM;
const NONE: C = C::empty();

/// What a `User-Agent` says about the code that parses the response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Parser {
    Unknown,
    /// It checks the length, even if its fields have the exact order of a library that does not.
    Strict,
    /// It checks the length, but Python programs borrow its name, so a library's exact order wins.
    Borrowed,
    /// Like `Borrowed`. curl can have urllib's order, but always sends `Accept`.
    Curl,
    Urllib,
    /// Release 1. Release 2 is `Strict`.
    Urllib3,
    Requests,
    Pip,
    Java,
}

pub(super) struct Program {
    agent_prefix: &'static str,
    parser: Parser,
    pub capabilities: C,
}

const fn define_program(agent_prefix: &'static str, parser: Parser, capabilities: C) -> Program {
    Program {
        agent_prefix,
        parser,
        capabilities,
    }
}

/// The first row that matches applies.
#[rustfmt::skip]
static PROGRAMS: &[Program] = &[
    define_program("Debian APT",       Parser::Unknown,  APT),
    define_program("Apt-Cacher-NG/",   Parser::Borrowed, NONE),
    define_program("dnf",              Parser::Unknown,  LIBREPO),
    define_program("libdnf",           Parser::Unknown,  LIBREPO),
    define_program("librepo",          Parser::Unknown,  LIBREPO),
    define_program("ZYpp",             Parser::Unknown,  NONE),
    define_program("pacman",           Parser::Unknown,  LIBALPM),
    define_program("Pamac",            Parser::Unknown,  LIBALPM),
    define_program("curl/",            Parser::Curl,     CURL),
    define_program("Wget/2.",          Parser::Borrowed, WGET.union(WGET2)),
    define_program("Wget/",            Parser::Borrowed, WGET),
    define_program("wget2/",           Parser::Unknown,  WGET2),
    define_program("aria2/",           Parser::Borrowed, ARIA2),
    define_program("Axel",             Parser::Unknown,  AXEL),
    define_program("lftp/",            Parser::Unknown,  LFTP),
    define_program("rclone/",          Parser::Borrowed, C::DOWNLOADS_SEGMENTS),
    define_program("Microsoft BITS/",  Parser::Borrowed, C::DOWNLOADS_SEGMENTS),
    // freshclam
    define_program("ClamAV/",          Parser::Unknown,  C::READS_FILE_ENDS),
    define_program("pip/",             Parser::Pip,      C::RELIES_ON_ACCEPT_RANGES),
    define_program("uv/",              Parser::Unknown,  C::RELIES_ON_ACCEPT_RANGES),
    define_program("conda/",           Parser::Strict,   NONE),
    define_program("Python-urllib/",   Parser::Urllib,   C::FAILS_AFTER_CLOSE),
    define_program("python-urllib3/2", Parser::Strict,   C::FAILS_AFTER_CLOSE),
    define_program("python-urllib3/",  Parser::Urllib3,  C::FAILS_AFTER_CLOSE),
    define_program("python-requests/", Parser::Requests, C::FAILS_AFTER_CLOSE),
    define_program("python-httpx/",    Parser::Strict,   C::FAILS_AFTER_CLOSE),
    define_program("python-",          Parser::Unknown,  C::FAILS_AFTER_CLOSE),
    // aiohttp
    define_program("Python/",          Parser::Strict,   NONE),
    define_program("Java/",            Parser::Java,     NONE),
    define_program("npm/",             Parser::Borrowed, NONE),
    define_program("pnpm/",            Parser::Borrowed, NONE),
    define_program("yarn/",            Parser::Borrowed, NONE),
    define_program("axios/",           Parser::Borrowed, NONE),
    define_program("node",             Parser::Borrowed, UNDICI),
    define_program("undici",           Parser::Borrowed, UNDICI),
    define_program("Ruby",             Parser::Borrowed, NONE),
    define_program("bundler/",         Parser::Borrowed, NONE),
];

/// For each byte, a bit for each row of `PROGRAMS` whose prefix starts with it in lower case.
static ROWS_BY_INITIAL: [u64; 256] = {
    let (mut rows, mut index) = ([0; 256], 0);
    while index < PROGRAMS.len() {
        let initial = PROGRAMS[index].agent_prefix.as_bytes()[0].to_ascii_lowercase();
        rows[initial as usize] |= 1 << index;
        index += 1;
    }
    rows
};

impl Program {
    pub fn find(user_agent: &[u8]) -> Option<&'static Self> {
        let mut rows = ROWS_BY_INITIAL[usize::from(user_agent.first()?.to_ascii_lowercase())];
        while rows != 0 {
            let program = &PROGRAMS[rows.trailing_zeros() as usize];
            if has_agent_prefix(user_agent, program.agent_prefix) {
                return Some(program);
            }
            rows &= rows - 1;
        }
        None
    }

    /// A name in another case is another program's, which may use any library.
    pub fn get_parser(&self, user_agent: &[u8]) -> Parser {
        match user_agent.starts_with(self.agent_prefix.as_bytes()) {
            true => self.parser,
            false => Parser::Unknown,
        }
    }
}

/// Whether `user_agent` starts with `prefix`, in any case.
pub fn has_agent_prefix(user_agent: &[u8], prefix: &str) -> bool {
    (user_agent.get(..prefix.len()))
        .is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()))
}
