//! The paths that the publisher changes and clients request.

pub const IMAGE_PATH: &str = "image";
/// Every publish of the whole tree replaces all of these.
pub const INDEX_PATHS: [&str; 3] = ["index-0", "index-1", "index-2"];
pub const LISTING_PATH: &str = "pool/";
/// Never replaced or removed, so the resume guard does not apply to it.
pub const CONSTANT_PATH: &str = "pool/constant";
/// Added, replaced and removed at random.
pub const PACKAGE_PATHS: [&str; 4] = ["pool/a", "pool/b", "pool/c", "pool/d"];
pub const RELEASE_PATHS: [&str; 2] = ["stable/release", "testing/release"];
/// A symlink to one of [`RELEASE_PATHS`].
pub const SYMLINK_PATH: &str = "release";
/// Below an immutable prefix. It is removed and restored at random.
pub const IMMUTABLE_PATH: &str = "by-hash/index";
pub const IMMUTABLE_PREFIX: &str = "by-hash/";
/// Its files are uploaded once, so no later publish can hide the loss of one.
pub const ARCHIVE_DIRECTORY: &str = "archive";
/// Long enough for any origin to take its downloads over. It is never replaced.
pub const LONG_FILE_PATH: &str = "archive/long";
/// The settings redirect it to one of [`RELEASE_PATHS`].
pub const REDIRECTED_PATH: &str = "latest/release";

/// The paths that every client requests, apart from the image.
pub fn list_small_paths() -> Vec<&'static str> {
    [
        &INDEX_PATHS[..],
        &PACKAGE_PATHS,
        &[LISTING_PATH, CONSTANT_PATH, SYMLINK_PATH, IMMUTABLE_PATH],
    ]
    .concat()
}

/// Each version of `path` has 1 to 1.5 times this size.
pub fn get_minimum_size(path: &str) -> u64 {
    match path {
        IMAGE_PATH => 8 << 20,
        LONG_FILE_PATH => 64 << 20,
        _ if path.starts_with(LISTING_PATH) => 100 << 10,
        _ => 4 << 10,
    }
}

/// Content is seeded by the file name, which a symlink shares with its targets.
pub fn get_content_name(path: &str) -> &str {
    let path = path.split_once('?').map_or(path, |(path, _)| path);
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}
