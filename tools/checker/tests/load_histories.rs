//! The rules for the load generator's histories, each on a correct and a defective history.

use splitkey_checker::Guarantee::{self, *};
use splitkey_checker::Report;
use splitkey_checker::load::*;

const SECOND: u64 = 1_000_000;
const VICTIM_EDGE: &str = "192.0.2.1:443";

/// A complete download of 100 bytes on a new session. It is requested at `time`.
fn create_entry(time: u64, version: u32) -> HistoryEntry {
    HistoryEntry {
        download_id: time,
        attempt: 0,
        address: VICTIM_EDGE.parse().unwrap(),
        mode: Mode::Sha1,
        session: Some(Session {
            cipher: "ECDHE-ECDSA-AES128-SHA".into(),
            client_random: [0; 32],
            server_random: std::array::from_fn(|index| time.to_le_bytes()[index % 8]),
        }),
        request_index: 0,
        path: "/a".into(),
        offset: 0,
        if_range: None,
        if_none_match: None,
        status: Some(200),
        etag: Some(format!("tag-{version}")),
        content_length: Some(100),
        content_range: None,
        version: Some(version),
        verified_bytes: 100,
        outcome: Outcome::Complete,
        error: None,
        start_time: time,
        request_time: Some(time),
        head_time: Some(time + 1),
        body_time: Some(time + 2),
        end_time: time + 3,
        stall: None,
    }
}

/// A download of version 1 that is cut after 40 bytes, and resumed at once, at `retry_time`.
fn create_resumed_download(time: u64, retry_time: u64) -> [HistoryEntry; 2] {
    let first = HistoryEntry {
        verified_bytes: 40,
        outcome: Outcome::Failed,
        end_time: retry_time,
        ..create_entry(time, 1)
    };
    let retry = HistoryEntry {
        download_id: first.download_id,
        attempt: 1,
        offset: 40,
        if_range: first.etag.clone(),
        status: Some(206),
        content_length: Some(60),
        content_range: Some("bytes 40-99/100".into()),
        verified_bytes: 60,
        ..create_entry(retry_time, 1)
    };
    [first, retry]
}

/// Version 1 is published in second 0, and version 2 in seconds 100 to 110.
fn check_machines(histories: &[&[HistoryEntry]], kill_time: Option<u64>) -> Report {
    let summaries = histories.iter().map(|history| {
        let mut summarizer = Summarizer::new(vec![VICTIM_EDGE.parse().unwrap()]);
        history.iter().for_each(|entry| summarizer.add_entry(entry));
        let json = serde_json::to_string(&summarizer.into_summary()).unwrap();
        serde_json::from_str(&json).unwrap()
    });
    let publishes = [(1, 0, 0), (2, 100, 110)].map(|(version, start, end)| Publish {
        version,
        start_time: start * SECOND,
        confirmation_time: end * SECOND,
    });
    merge_summaries(&Vec::from_iter(summaries), &publishes, kill_time)
}

#[track_caller]
fn assert_violations(histories: &[&[HistoryEntry]], expected: &[Guarantee]) {
    let report = check_machines(histories, None);
    assert!(report.violations.keys().eq(expected), "{report}");
}

#[test]
fn each_defect_of_a_resumed_download_is_detected() {
    let assert_edit_violates =
        |expected: &[Guarantee], edit: fn(&mut HistoryEntry, &mut HistoryEntry)| {
            let [mut first, mut retry] = create_resumed_download(10, 20);
            edit(&mut first, &mut retry);
            assert_violations(&[&[first, retry]], expected);
        };
    assert_edit_violates(&[], |_, _| {});
    assert_edit_violates(&[Integrity], |first, _| first.verified_bytes = 39);
    assert_edit_violates(&[Integrity], |first, _| first.content_length = Some(101));
    assert_edit_violates(&[Integrity], |first, _| first.status = Some(404));
    assert_edit_violates(&[Integrity], |_, retry| retry.version = Some(2));
    assert_edit_violates(&[Integrity], |_, retry| retry.content_range = None);
    assert_edit_violates(&[Integrity], |_, retry| {
        retry.if_range = Some("other".into())
    });
    assert_edit_violates(&[Integrity], |_, retry| {
        (retry.outcome, retry.verified_bytes) = (Outcome::Wrong, 10)
    });
    assert_edit_violates(&[Integrity, Validators], |_, retry| {
        (retry.if_range, retry.etag) = (None, Some("other".into()))
    });
    assert_edit_violates(&[Validators], |first, _| first.etag = None);
    assert_edit_violates(&[Completion], |_, retry| retry.verified_bytes = 59);
    assert_edit_violates(&[Completion], |_, retry| retry.status = None);
    assert_edit_violates(&[Completion], |_, retry| retry.attempt = 2);
    assert_edit_violates(&[Completion], |first, _| first.content_length = None);
    assert_edit_violates(&[FreshSessions], |_, retry| retry.request_index = 1);
    assert_edit_violates(&[FreshSessions], |_, retry| retry.mode = Mode::Tls13);
    assert_edit_violates(&[FreshSessions], |first, retry| {
        retry.session = first.session.clone()
    });
    assert_edit_violates(&[SequenceNumbers], |first, _| {
        first.error = Some("read: bad record mac".into())
    });
}

#[test]
fn sessions_and_versions_are_compared_across_machines() {
    let read = |second, version| [create_entry(second * SECOND, version)];
    assert_violations(&[&read(104, 1), &read(105, 2)], &[]);
    assert_violations(&[&read(5, 1), &read(5, 1)], &[FreshSessions]);
    assert_violations(&[&read(106, 1), &read(105, 2)], &[Atomicity]);
    assert_violations(&[&read(111, 1)], &[Freshness]);
    assert_violations(&[&read(99, 2)], &[Integrity]);
    assert_violations(&[&read(111, 3)], &[Integrity]);
    assert_violations(&[&[]], &[Completion]);

    let revalidation = HistoryEntry {
        if_none_match: Some("tag-1".into()),
        status: Some(304),
        content_length: None,
        version: None,
        verified_bytes: 0,
        ..create_entry(111 * SECOND, 1)
    };
    assert_violations(&[&[create_entry(5, 1), revalidation]], &[Freshness]);

    // Only the clocks of different machines may disagree.
    let [new, old] =
        [(0, 2), (10, 1)].map(|(time, version)| create_entry(105 * SECOND + time, version));
    assert_violations(&[&[new.clone(), old.clone()]], &[Atomicity]);
    assert_violations(&[&[new], &[old]], &[]);
}

#[test]
fn resumption_is_timed_from_the_kill_to_the_first_body_bytes() {
    let mut late_body = create_resumed_download(3, 22 * SECOND);
    late_body[1].body_time = Some(26 * SECOND);
    let [mut never_noticed, _] = create_resumed_download(5, 55 * SECOND);
    never_noticed.outcome = Outcome::Unfinished;
    let history = [
        // Cut before the kill, so it is not a victim.
        &create_resumed_download(1, 10 * SECOND)[..],
        &create_resumed_download(2, 21 * SECOND),
        &late_body,
        &create_resumed_download(4, 50 * SECOND),
        &[never_noticed],
    ];
    let report = check_machines(&[&history.concat()], Some(20 * SECOND));
    for (name, expected) in [
        ("responses in progress at the kill", 4),
        ("ended within 5 s of the kill", 2),
        (
            "delivered bytes again within 5 s of the kill, parts per million",
            250_000,
        ),
        ("never resumed", 1),
        ("ms from the kill to new bytes, p50", 6000),
    ] {
        assert_eq!(
            report.counts[&format!("victims: {name}")],
            expected,
            "{report}"
        );
    }
}
