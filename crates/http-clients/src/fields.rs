//! The names of a request's fields, classified once.

use httparse::Header;

use self::Name::*;
use super::WGET_FIELD;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Name {
    Accept,
    AcceptEncoding,
    Authorization,
    CacheControl,
    Connection,
    Host,
    IfModifiedSince,
    IfNoneMatch,
    IfRange,
    Range,
    SecFetchMode,
    UserAgent,
    WantDigest,
    WgetReport,
    /// A field that only an intermediary adds.
    Intermediary,
    Other,
}

impl Name {
    fn classify(text: &str) -> Self {
        let candidates: &[(&str, Self)] = match text.len() {
            3 => &[("via", Intermediary)],
            4 => &[("host", Host)],
            5 => &[("range", Range)],
            6 => &[("accept", Accept)],
            8 => &[("if-range", IfRange), ("cdn-loop", Intermediary)],
            9 => &[("forwarded", Intermediary), ("x-real-ip", Intermediary)],
            10 => &[("user-agent", UserAgent), ("connection", Connection)],
            11 => &[("want-digest", WantDigest)],
            13 => &[
                ("if-none-match", IfNoneMatch),
                ("cache-control", CacheControl),
                ("authorization", Authorization),
                (WGET_FIELD, WgetReport),
            ],
            14 => &[("sec-fetch-mode", SecFetchMode)],
            15 => &[
                ("accept-encoding", AcceptEncoding),
                ("x-forwarded-for", Intermediary),
            ],
            16 => &[("x-forwarded-host", Intermediary)],
            17 => &[
                ("if-modified-since", IfModifiedSince),
                ("x-forwarded-proto", Intermediary),
            ],
            20 => &[("surrogate-capability", Intermediary)],
            _ => &[],
        };
        (candidates.iter())
            .find(|(candidate, _)| {
                // No token character but a capital becomes a letter or a hyphen by this bit.
                (text.bytes().zip(candidate.bytes())).all(|(byte, lower)| byte | 0x20 == lower)
            })
            .map_or(Other, |(_, name)| *name)
    }
}

/// Later fields are ignored. An origin refuses a request with more.
const MAX_FIELD_COUNT: usize = 128;

pub(super) struct Fields<'a> {
    pub headers: &'a [Header<'a>],
    names: [Name; MAX_FIELD_COUNT],
    /// The index of the first field of each name.
    first_indexes: [Option<u8>; Other as usize + 1],
}

impl<'a> Fields<'a> {
    pub fn new(headers: &'a [Header<'a>]) -> Self {
        let mut fields = Self {
            headers: &headers[..headers.len().min(MAX_FIELD_COUNT)],
            names: [Other; _],
            first_indexes: [None; _],
        };
        for (index, header) in fields.headers.iter().enumerate() {
            let name = Name::classify(header.name);
            fields.names[index] = name;
            fields.first_indexes[name as usize].get_or_insert(index as u8);
        }
        fields
    }

    pub fn get_names(&self) -> &[Name] {
        &self.names[..self.headers.len()]
    }

    pub fn get_index(&self, name: Name) -> Option<u8> {
        self.first_indexes[name as usize]
    }

    pub fn contains(&self, name: Name) -> bool {
        self.get_index(name).is_some()
    }

    /// The value of an absent field is empty.
    pub fn get_value(&self, name: Name) -> &'a [u8] {
        (self.get_index(name)).map_or(&[], |index| self.headers[usize::from(index)].value)
    }

    pub fn starts_with_host(&self) -> bool {
        self.get_index(Host) == Some(0)
    }

    /// wget's options replace the values of these fields but not their order. A proxy moves or removes
    /// `Connection`, or puts a field before it. The position of `Host` depends on wget's release.
    pub fn has_wget_order(&self) -> bool {
        let names = (self.get_names().iter())
            .skip(self.get_index(Accept).map_or(usize::MAX, usize::from))
            .filter(|name| !matches!(name, Host | Authorization));
        names.take(3).eq(&[Accept, AcceptEncoding, Connection])
    }

    /// wget puts the `Range` of a retry before `Accept`, and can send `If-Range` only after it, with `--header`.
    pub fn excludes_wget_retry(&self) -> bool {
        let accept_index = self.get_index(Accept);
        self.get_index(Range) > accept_index
            || (self.contains(IfRange) && self.get_index(IfRange) < accept_index)
    }

    /// squid appends these to its client's fields, even if it is configured not to name itself.
    pub fn has_squid_order(&self) -> bool {
        matches!(
            self.get_names(),
            [_, .., Host, CacheControl, Connection]
                | [_, .., Host, Authorization, CacheControl, Connection]
        )
    }
}

/// Whether only an intermediary adds a field with this `name`.
pub fn is_intermediary_field(name: &str) -> bool {
    Name::classify(name) == Intermediary
}

/// Recognizes the check of a copy by `wget -N`, whatever the values of its fields.
pub(super) fn has_wget_revalidation_order(names: impl Iterator<Item = Name>) -> bool {
    let mut names = names
        .filter(|name| !matches!(name, Host | Range))
        .skip_while(|name| !matches!(name, IfModifiedSince | UserAgent))
        .peekable();
    let has_condition = names.next_if_eq(&IfModifiedSince).is_some();
    // `--user-agent=` omits the field.
    names.next_if_eq(&UserAgent);
    has_condition && names.take(3).eq([Accept, AcceptEncoding, Connection])
}
