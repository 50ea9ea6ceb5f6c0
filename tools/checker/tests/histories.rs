//! The checker accepts correct histories, and names the guarantee that each defect violates.

use splitkey_checker::Guarantee::{self, *};
use splitkey_checker::check_history;
use splitkey_checker::history::*;

const SIZE: u64 = 100;

/// Plans `version` of the files `a` and `b`, or their removal.
fn create_plan(generation: u64, version: Option<u32>) -> Event {
    let file = version.map(|version| FileVersion {
        version,
        size: SIZE,
        hash: format!("hash-{version}"),
    });
    Event::Plan {
        generation,
        changes: ["pool/a", "pool/b"]
            .map(|path| (path.into(), file.clone()))
            .into(),
    }
}

fn create_write(time: std::ops::Range<u64>, generation: u64, outcome: WriteOutcome) -> Event {
    Event::Write(Write {
        time,
        subcommand: "publish".into(),
        generation,
        outcome,
        stderr: String::new(),
    })
}

/// A complete 200 with `version` of `pool/a`, after `edit` has changed it.
fn create_edited_read(
    time: u64,
    version: u32,
    edit: impl FnOnce(&mut Exchange, &mut Response),
) -> Event {
    let mut response = Response {
        head_time: time + 1,
        status: 200,
        etag: Some(format!("hash-{version}")),
        last_modified: Some(version.into()),
        cache_control: Some("no-cache".into()),
        content_length: Some(SIZE),
        content_range: None,
        received_bytes: SIZE,
        body: Body::Version(version),
    };
    let mut exchange = Exchange {
        client: ClientKind::SplitSha256,
        connection: ConnectionState::New,
        request_time: time,
        request: Request {
            path: "pool/a".into(),
            ..Request::default()
        },
        response: None,
        failure: None,
    };
    edit(&mut exchange, &mut response);
    exchange.response = Some(response);
    Event::Exchange(exchange.into())
}

fn create_read(time: u64, version: u32) -> Event {
    create_edited_read(time, version, |_, _| {})
}

/// Adds `events` to a history in which version 1 is published in 10..20 and version 2 in 100..200.
#[track_caller]
fn assert_violations(events: impl IntoIterator<Item = Event>, expected: &[Guarantee]) {
    let mut history = vec![
        create_plan(1, Some(1)),
        create_write(10..20, 1, WriteOutcome::Confirmed(1)),
        create_plan(2, Some(2)),
        create_write(100..200, 2, WriteOutcome::Confirmed(2)),
        Event::Recovery { time: 900..901 },
    ];
    history.extend(events);
    let report = check_history(&history);
    assert!(report.violations.keys().eq(expected), "{report}");
}

#[test]
fn reads_during_a_publish_switch_once_for_all_paths() {
    assert_violations(
        [
            create_read(50, 1),
            create_read(110, 1),
            create_read(120, 2),
            create_read(210, 2),
        ],
        &[],
    );
    let read_other_path = create_edited_read(130, 1, |exchange, _| {
        exchange.request.path = "pool/b".into()
    });
    assert_violations([create_read(120, 2), read_other_path], &[Atomicity]);
    assert_violations([create_read(50, 2)], &[Integrity]);
}

#[test]
fn every_kind_of_response_is_stale_without_a_read_barrier() {
    let edits: [fn(&mut Exchange, &mut Response); 4] = [
        |_, _| {},
        |exchange, response| (exchange.request.is_head, response.body) = (true, Body::Unidentified),
        |exchange, response| {
            exchange.request.condition = Some(Condition::IfNoneMatch("hash-1".into()));
            (response.status, response.body) = (304, Body::Unidentified);
        },
        |exchange, response| {
            (exchange.request.range, response.content_range) =
                (Some(10..30), Some("bytes 10-29/100".into()));
            (
                response.status,
                response.content_length,
                response.received_bytes,
            ) = (206, Some(20), 20);
        },
    ];
    for edit in edits {
        assert_violations([create_edited_read(200, 1, edit)], &[]);
        assert_violations([create_edited_read(201, 1, edit)], &[Freshness]);
    }
    // The resume guard forbids this range without a validator.
    assert_violations([create_edited_read(201, 2, edits[3])], &[Integrity]);
    assert_violations(
        [create_edited_read(30, 1, |_, response| {
            response.status = 404
        })],
        &[Freshness],
    );

    for (time, expected) in [(250, &[][..]), (350, &[Freshness])] {
        let listing = create_edited_read(time, 2, |exchange, response| {
            exchange.request.path = "pool/".into();
            response.body = Body::Listing([("a".into(), SIZE), ("b".into(), SIZE)].into());
        });
        let removal = create_write(300..310, 3, WriteOutcome::Confirmed(3));
        assert_violations([create_plan(3, None), removal, listing], expected);
    }
}

#[test]
fn unknown_outcome_may_commit_late_but_undoes_nothing() {
    let unknown = [
        create_plan(3, Some(3)),
        create_write(300..310, 3, WriteOutcome::Unknown),
    ];
    assert_violations(
        [&unknown[..], &[create_read(320, 2), create_read(330, 3)]].concat(),
        &[],
    );
    let later = [
        create_plan(4, Some(4)),
        create_write(400..410, 4, WriteOutcome::Confirmed(4)),
        create_read(420, 3),
    ];
    assert_violations([&unknown[..], &later].concat(), &[Freshness]);
    let rejected = create_write(300..310, 3, WriteOutcome::Rejected);
    assert_violations(
        [
            create_plan(3, Some(3)),
            rejected,
            Event::Status {
                time: 320..321,
                generation: 3,
            },
        ],
        &[Durability],
    );
}

#[test]
fn lost_publish_is_detected() {
    assert_violations(
        [Event::Status {
            time: 300..301,
            generation: 1,
        }],
        &[Durability],
    );
    assert_violations(
        [create_write(300..310, 3, WriteOutcome::Confirmed(2))],
        &[Durability],
    );
    assert_violations(
        [create_write(100..200, 2, WriteOutcome::Confirmed(2))],
        &[Durability],
    );
    let hashes = [("pool/a".into(), "hash-2".into())].into();
    assert_violations(
        [Event::Export {
            generation: 2,
            hashes,
        }],
        &[Durability],
    );
}

#[test]
fn reused_sequence_number_or_session_is_detected() {
    let failure = Some(Failure::Verification("bad record mac".into()));
    assert_violations(
        [create_edited_read(50, 1, |exchange, _| {
            exchange.failure = failure
        })],
        &[SequenceNumbers],
    );
    let create_session = |server_random: &str, server_key_share: &str| {
        Event::Session(Session {
            client: ClientKind::SplitSha1,
            cipher: "ECDHE-ECDSA-AES128-SHA".into(),
            server_random: server_random.into(),
            server_key_share: server_key_share.into(),
        })
    };
    assert_violations(
        [create_session("01", "02"), create_session("03", "04")],
        &[],
    );
    assert_violations(
        [create_session("01", "02"), create_session("01", "04")],
        &[FreshSessions],
    );
    assert_violations(
        [create_session("01", "02"), create_session("03", "02")],
        &[FreshSessions],
    );
}

#[test]
fn wrong_bytes_lengths_and_validators_are_detected() {
    let assert_edit_violates = |guarantee, edit: fn(&mut Response)| {
        assert_violations(
            [
                create_read(50, 1),
                create_edited_read(250, 2, |_, response| edit(response)),
            ],
            &[guarantee],
        );
    };
    assert_edit_violates(Integrity, |response| response.body = Body::Mismatch(9));
    assert_edit_violates(Integrity, |response| response.body = Body::Version(1));
    assert_edit_violates(Integrity, |response| response.etag = Some("hash-1".into()));
    assert_edit_violates(Integrity, |response| response.status = 500);
    assert_edit_violates(Completion, |response| response.received_bytes -= 1);
    assert_edit_violates(Validators, |response| response.last_modified = Some(1));
    assert_edit_violates(Validators, |response| response.cache_control = None);
    let rollback = create_write(300..310, 3, WriteOutcome::Confirmed(3));
    assert_violations(
        [
            create_read(50, 1),
            create_plan(3, Some(1)),
            rollback,
            create_read(320, 1),
        ],
        &[Validators],
    );
}

#[test]
fn origin_overload_and_missing_recovery_are_detected() {
    assert_violations(
        [Event::Offload {
            origin_bytes: 49,
            delivered_bytes: 1000,
        }],
        &[],
    );
    assert_violations(
        [Event::Offload {
            origin_bytes: 50,
            delivered_bytes: 1000,
        }],
        &[Offload],
    );
    let create_sample = |time, sent_bytes| {
        Event::OriginSample(OriginSample {
            time: time..time + 1,
            origin_index: 0,
            sent_bytes,
            response_count: 0,
            uplink_bytes_per_second: 1000,
        })
    };
    assert_violations([create_sample(0, 0), create_sample(900_000, 1000)], &[]);
    assert_violations(
        [create_sample(0, 0), create_sample(900_000, 1001)],
        &[Offload],
    );
    assert!(check_history(&[]).violations.contains_key(&Recovery));
}
