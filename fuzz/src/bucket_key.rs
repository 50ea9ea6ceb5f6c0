//! A bucket's URL that parses prints as itself, its keys fit S3's limit, and only they are taken for its parts.
//! The numbers of a metadata object survive being written again.

use splitkey_bucket::{BucketUrl, parse_numbers};
use splitkey_catalog::state::{Namespace, ObjectId, ObjectName};
use splitkey_link::ClusterId;

const MAX_KEY_LENGTH: usize = 1024;
const NAMESPACE: Namespace = Namespace {
    cluster_id: ClusterId(u64::MAX),
    cluster_epoch: u64::MAX,
};
const EPOCH: u32 = 7;

fn format_key(url: &BucketUrl, (nonce, part_index): (u64, u64)) -> String {
    let name = ObjectName {
        namespace: NAMESPACE,
        id: ObjectId {
            epoch: EPOCH,
            nonce,
        },
    };
    url.format_part_key(name, part_index).to_string()
}

/// An input is a URL, a line feed, and a key of a listing.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let prefixes = ["", "a b/ü%2F/", &"p".repeat(900)];
    let seeds = prefixes.map(|prefix| {
        let url = format!("s3://mirror/{prefix}");
        format!("{url}\n{}", format_key(&url.parse().unwrap(), (0xabc, 10))).into_bytes()
    });
    Vec::from_iter(seeds.into_iter().chain([b"5 7\n".to_vec()]))
}

pub fn check_input(input: &[u8]) {
    if let Some(numbers @ [first, second]) = parse_numbers(input) {
        assert_eq!(
            parse_numbers(format!("{first} {second}\n").as_bytes()),
            Some(numbers)
        );
    }
    let text = String::from_utf8_lossy(input);
    let (url, listed_key) = text.split_once('\n').unwrap_or((&text, ""));
    let Ok(url) = url.parse::<BucketUrl>() else {
        return;
    };
    assert_eq!(url.to_string().parse::<BucketUrl>().unwrap(), url);
    let longest_key = format_key(&url, (u64::MAX, u64::MAX));
    assert!(longest_key.len() <= MAX_KEY_LENGTH && longest_key.starts_with(url.prefix.as_ref()));
    let parse_key = |key| url.parse_part_key(NAMESPACE, EPOCH, key);
    assert_eq!(parse_key(&longest_key), Some((u64::MAX, u64::MAX)));
    if let Some(part) = parse_key(listed_key) {
        assert_eq!(format_key(&url, part), listed_key);
    }
}
