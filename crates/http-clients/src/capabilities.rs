//! What a client does with a response, as far as that decides which response is safe.

bitflags::bitflags! {
    /// A client without any of these follows RFC 9110, checks `Content-Length`, and verifies no content.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Capabilities: u32 {
        /// It accepts a body that is shorter than its `Content-Length`, but not an incomplete chunked one.
        const NEEDS_CHUNKED_BODY = 1;
        /// Beside `Transfer-Encoding`, it passes `Content-Length` on to its program. RFC 9112, section 6.2,
        /// forbids both, and nginx and Node.js reject them, so no proxy's request may have this.
        const ACCEPTS_BOTH_LENGTH_FIELDS = 1 << 1;
        /// It accepts an incomplete chunk unless `Content-Range` states the length, even in a 200.
        const NEEDS_CONTENT_RANGE = 1 << 2;
        /// It leaves the last chunk of a body with `Content-Range` unread, and takes it for the next response.
        const LEAVES_LAST_CHUNK = 1 << 3;
        /// It saves an entity tag as soon as that arrives, so the head of its first download must have none.
        const SAVES_ETAG_EARLY = 1 << 4;
        /// No trailer reaches it.
        const LOSES_TRAILERS = 1 << 5;

        /// It checks what it assembles from ranges against a checksum from elsewhere.
        const VERIFIES_RANGES = 1 << 6;
        /// Despite `VERIFIES_RANGES`, it may have no checksum for a file that it resumes with `bytes=N-`.
        const RESUMES_WITHOUT_CHECKSUM = 1 << 7;
        /// It checks the assembled file against the `Digest` of its first response, even if it asked for none.
        const VERIFIES_DIGEST = 1 << 8;
        /// It assembles a file from segments, so even a range at the file's start may be a retry.
        const DOWNLOADS_SEGMENTS = 1 << 9;
        /// Its segments can leave a gap, which it takes for content or fills from a later version.
        const LEAVES_GAPS = 1 << 10;
        /// It repeats a refused segment without limit, and stops only if its first range is refused.
        const PROBES_WITH_RANGE = 1 << 11;
        /// It repeats a refused segment without limit, and requests none if `HEAD` gives no length.
        const PROBES_WITH_HEAD = 1 << 12;
        /// It uses ranges only if `Accept-Ranges` offers them, and fails if one is then refused.
        const RELIES_ON_ACCEPT_RANGES = 1 << 13;
        /// It exits with 0 after a 412.
        const NEEDS_404_REFUSAL = 1 << 14;
        /// It keeps its partial file after a 412, and so fails at every run.
        const NEEDS_416_REFUSAL = 1 << 15;
        /// Its retry loses the offset at a redirect, and writes the target after or beside the partial file.
        const LOSES_OFFSET_AT_REDIRECT = 1 << 16;

        /// Its `If-Modified-Since` may be the time of a download, even of a cut one, and it discards a 200
        /// with an earlier `Last-Modified`.
        const DISCARDS_OLDER_RESPONSE = 1 << 17;
        /// Its `If-Modified-Since` may be a partial file's time. After a 200 it compares the size.
        const COMPARES_SIZE = 1 << 18;
        /// It follows the links of a page after a 200 or a 416, but not after a 304.
        const FOLLOWS_LINKS = 1 << 19;
        /// It keeps its index in place of an older one, whatever the status.
        const KEEPS_NEWER_INDEX = 1 << 20;
        /// It may be a shared cache, whose conditions describe its own entry and whose `Range` is its client's.
        const IS_SHARED_CACHE = 1 << 21;
        /// No shared cache has replaced its conditions.
        const SENDS_OWN_CONDITIONS = 1 << 22;
        /// Its `If-Modified-Since`, if any, describes the copy that its `Range` continues.
        const DATES_RESUMED_COPY = 1 << 23;
        /// It revalidates ranges of its own private cache.
        const REVALIDATES_OWN_RANGES = 1 << 24;

        /// It does not repeat a request if a reused connection closes without a response.
        const FAILS_AFTER_CLOSE = 1 << 25;
        /// It stops pipelining for its whole run if a server closes a connection early.
        const NEEDS_PERSISTENT_CONNECTION = 1 << 26;
        /// It fails a complete response if it reads an EOF without close_notify before it has processed it.
        const FAILS_AT_EARLY_EOF = 1 << 27;
        /// It repeats a request whose response is cut only at another mirror.
        const FAILS_AFTER_CUT = 1 << 28;
        /// It fails a complete response without `Connection: close` if it reads the end of the connection,
        /// even with close_notify, before its caller has consumed the body.
        const NEEDS_ANNOUNCED_CLOSE = 1 << 31;

        /// It joins a file's header or trailer with no other range, or verifies the result.
        const READS_FILE_ENDS = 1 << 29;
    }
}

impl Capabilities {
    /// What site settings may set or clear. The others describe the request's route or its connection.
    pub const CONFIGURABLE: Self = Self::NEEDS_CHUNKED_BODY
        .union(Self::ACCEPTS_BOTH_LENGTH_FIELDS)
        .union(Self::SAVES_ETAG_EARLY)
        .union(Self::VERIFIES_RANGES)
        .union(Self::RESUMES_WITHOUT_CHECKSUM)
        .union(Self::READS_FILE_ENDS)
        .union(Self::DOWNLOADS_SEGMENTS)
        .union(Self::RELIES_ON_ACCEPT_RANGES)
        .union(Self::NEEDS_404_REFUSAL)
        .union(Self::LOSES_OFFSET_AT_REDIRECT)
        .union(Self::DISCARDS_OLDER_RESPONSE)
        .union(Self::COMPARES_SIZE)
        .union(Self::FOLLOWS_LINKS);
}
