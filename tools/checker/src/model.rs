//! The planned tree of each generation, and the responses that docs/http.md allows from it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;

use crate::history::{
    Body, ClientKind, Condition, Event, Exchange, FileVersion, Listing, Request, Response,
};

#[derive(Default)]
pub struct Model<'a> {
    /// The generation before the first plan.
    pub initial_generation: u64,
    pub foreign_generations: BTreeSet<u64>,
    /// The time of each edge's first confirmed revocation.
    pub revocation_times: HashMap<SocketAddr, u64>,
    immutable_prefix: Option<&'a str>,
    has_previous_release: bool,
    /// For each request path, the generations that changed it.
    changes: BTreeMap<&'a str, BTreeMap<u64, Option<&'a FileVersion>>>,
    /// The first listing received with each path and entity tag, which is opaque.
    listings: HashMap<(&'a str, &'a str), &'a Listing>,
}

impl<'a> Model<'a> {
    pub fn new(history: &'a [Event]) -> Self {
        let mut model = Self::default();
        for event in history.iter().rev() {
            match *event {
                Event::Plan { generation, .. } => model.initial_generation = generation - 1,
                Event::ForeignGeneration(generation) => {
                    model.foreign_generations.extend([generation])
                }
                Event::ImmutablePrefix(ref prefix) => model.immutable_prefix = Some(prefix),
                Event::PreviousRelease => model.has_previous_release = true,
                Event::Revocation { time, edge } => model.revocation_times.extend([(edge, time)]),
                _ => {}
            }
        }
        for event in history {
            if let Event::Plan {
                generation,
                changes,
            } = event
                && !model.foreign_generations.contains(generation)
            {
                for (path, file) in changes {
                    model
                        .changes
                        .entry(path)
                        .or_default()
                        .insert(*generation, file.as_ref());
                }
            } else if let Event::Exchange(exchange) = event
                && let Some(Response {
                    etag: Some(etag),
                    body: Body::Listing(listing),
                    ..
                }) = &exchange.response
            {
                model
                    .listings
                    .entry((&exchange.request.path, etag))
                    .or_insert(listing);
            }
        }
        model
    }

    pub fn get_file(&self, path: &str, generation: u64) -> Option<&'a FileVersion> {
        *self.changes.get(path)?.range(..=generation).next_back()?.1
    }

    pub fn is_immutable(&self, path: &str) -> bool {
        self.immutable_prefix
            .is_some_and(|prefix| path.starts_with(prefix))
    }

    fn list_paths(&self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        let paths = self.changes.range(prefix..).map(|(path, _)| *path);
        paths.take_while(move |path| path.starts_with(prefix))
    }

    /// The files below `prefix`, by relative path.
    pub fn list_files(
        &self,
        prefix: &'a str,
        generation: u64,
    ) -> impl Iterator<Item = (&'a str, &'a FileVersion)> {
        self.list_paths(prefix)
            .filter_map(move |path| Some((&path[prefix.len()..], self.get_file(path, generation)?)))
    }

    /// The latest generation, up to `generation`, that changed the file or listing at `path`.
    pub fn find_last_change(&self, path: &'a str, generation: u64) -> Option<u64> {
        self.list_paths(path)
            .filter(|other_path| path.ends_with('/') || *other_path == path)
            .filter_map(|path| Some(*self.changes[path].range(..=generation).next_back()?.0))
            .max()
    }

    /// Whether `path` had one content, apart from removals, in both generations and between them.
    pub fn has_same_content(&self, path: &str, earlier: Option<u64>, later: Option<u64>) -> bool {
        let (Some(changes), Some(earlier), Some(later)) = (self.changes.get(path), earlier, later)
        else {
            return false;
        };
        let mut files = changes.range(earlier..=later).filter_map(|(_, file)| *file);
        let first_file = files.next();
        files.all(|file| Some(file) == first_file)
    }

    /// Whether an origin at `generation` may give `response` to the request of `exchange`.
    pub fn allows_response(
        &self,
        exchange: &'a Exchange,
        response: &Response,
        generation: u64,
    ) -> bool {
        let request = &exchange.request;
        if request.path.ends_with('/') {
            return self.allows_listing(exchange, response, generation);
        }
        let Some(file) = self.get_file(&request.path, generation) else {
            return response.status == 404;
        };
        let mut expected_status = evaluate_condition(request, &file.hash, response);
        // Release 0.5.0 serves a header read to any client.
        let is_exempt =
            self.has_previous_release && is_header_read(request) && response.status != 412;
        if expected_status == 206 && request.condition.is_none() && !is_exempt {
            let mut earlier_files = self.changes[request.path.as_str()].range(..=generation);
            if earlier_files
                .any(|(_, earlier_file)| earlier_file.is_some_and(|other| other != file))
            {
                expected_status = 412;
            }
        }
        if expected_status == 206 && request.ranges[0].start >= file.size {
            expected_status = 416;
        }
        let content_ranges = Vec::from_iter(
            request
                .ranges
                .iter()
                .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, file.size)),
        );
        let has_expected_extent = match (expected_status, &request.ranges[..]) {
            (416, _) => response.content_range == Some(format!("bytes */{}", file.size)),
            (206, [range]) => {
                response.content_length == Some(range.end - range.start)
                    && response.content_range.as_ref() == content_ranges.first()
            }
            (206, _) => {
                response.content_range.is_none()
                    && content_ranges.starts_with(&response.part_ranges)
                    && (exchange.failure.is_some() || content_ranges == response.part_ranges)
            }
            _ => response.content_length == Some(file.size) && response.content_range.is_none(),
        };
        let has_etag =
            exchange.client == ClientKind::DigestGet || response.etag.as_ref() == Some(&file.hash);
        response.status == expected_status
            && match expected_status {
                412 => true,
                416 => has_expected_extent,
                304 => has_etag,
                _ => {
                    has_etag
                        && has_expected_extent
                        && !matches!(response.body, Body::Version(version) if version != file.version)
                }
            }
    }

    fn allows_listing(&self, exchange: &'a Exchange, response: &Response, generation: u64) -> bool {
        let request = &exchange.request;
        let Some(etag) = &response.etag else {
            return false;
        };
        let is_current = |listing: &Listing| {
            let expected_entries = self.list_files(&request.path, generation);
            expected_entries
                .map(|(name, file)| (name, file.size))
                .eq(listing.iter().map(|(name, size)| (name.as_str(), *size)))
        };
        let tagged_listing = self.listings.get(&(request.path.as_str(), etag.as_str()));
        response.status == evaluate_condition(request, etag, response)
            && tagged_listing.is_none_or(|listing| is_current(listing))
            && !matches!(&response.body, Body::Listing(listing) if !is_current(listing))
    }
}

/// The `Last-Modified` that a response states, or implies by matching a date condition.
pub fn get_last_modified(request: &Request, response: &Response) -> Option<u64> {
    response
        .last_modified
        .or(match (&request.condition, response.status) {
            (Some(Condition::IfModifiedSince(date)), 304)
            | (Some(Condition::IfRangeDate(date)), 416) => Some(*date),
            _ => None,
        })
}

/// Whether `request` reads at most the first 32 KiB of a file. The workload
/// sends no suffix range, and at most 8 ranges.
fn is_header_read(request: &Request) -> bool {
    (request.ranges.iter()).all(|range| range.start == 0 && range.end <= 32 << 10)
}

/// The status for an existing path, apart from the resume guard. Dates are checked separately.
fn evaluate_condition(request: &Request, etag: &str, response: &Response) -> u16 {
    let last_modified = get_last_modified(request, response);
    match &request.condition {
        Some(Condition::IfMatch(tag) | Condition::VersionQuery(tag)) if tag != etag => 412,
        Some(Condition::IfNoneMatch(tag)) if tag == etag => 304,
        Some(Condition::IfModifiedSince(date)) if last_modified == Some(*date) => 304,
        Some(Condition::IfRangeTag(tag)) if tag != etag => 200,
        Some(Condition::IfRangeDate(date)) if last_modified != Some(*date) => 200,
        _ if !request.ranges.is_empty() => 206,
        _ => 200,
    }
}
