//! The checker accepts correct histories, and names the guarantee that each defect violates.

use splitkey_checker::Guarantee::{self, *};
use splitkey_checker::check_history;
use splitkey_checker::history::*;

const SIZE: u64 = 100;
const EDGE: &str = "192.0.2.1:443";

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
        cache_control: Some("no-cache, max-age=0, must-revalidate".into()),
        content_length: Some(SIZE),
        received_bytes: SIZE,
        body: Body::Version(version),
        ..Response::default()
    };
    let mut exchange = Exchange {
        client: ClientKind::SplitSha256,
        edge: EDGE.parse().ok(),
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
fn cache_control_without_revalidation_is_invalid() {
    let read = create_edited_read(250, 2, |_, response| {
        response.cache_control = Some("no-cache, max-age=0".into())
    });
    assert_violations([read], &[Validators]);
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
            exchange.request.ranges.push(10..30);
            response.content_range = Some("bytes 10-29/100".into());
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

#[test]
fn multipart_and_unsatisfiable_ranges_are_checked() {
    let create_multipart = |part_ranges: &[&str], is_cut: bool| {
        [create_edited_read(50, 1, |exchange, response| {
            exchange.request.ranges = vec![50..60, 0..10];
            exchange.failure = is_cut.then(|| Failure::Network("reset".into()));
            response.status = 206;
            response.part_ranges = part_ranges
                .iter()
                .map(|range| format!("bytes {range}/100"))
                .collect();
        })]
    };
    assert_violations(create_multipart(&["50-59", "0-9"], false), &[]);
    assert_violations(create_multipart(&["50-59"], true), &[]);
    assert_violations(create_multipart(&["50-59"], false), &[Integrity]);
    assert_violations(create_multipart(&["0-9", "50-59"], false), &[Integrity]);

    let create_unsatisfiable = |time, size| {
        [create_edited_read(time, 1, |exchange, response| {
            exchange.request.ranges.push(200..210);
            (response.status, response.body) = (416, Body::Unidentified);
            response.content_range = Some(format!("bytes */{size}"));
        })]
    };
    assert_violations(create_unsatisfiable(50, SIZE), &[]);
    assert_violations(create_unsatisfiable(50, SIZE + 1), &[Integrity]);
    // From version 2 on, the resume guard answers 412.
    assert_violations(create_unsatisfiable(250, SIZE), &[Freshness]);
}

#[test]
fn resume_guard_refuses_every_range() {
    let create_range_read = |start: u64, status| {
        [create_edited_read(250, 2, |exchange, response| {
            exchange.request.ranges.push(start..start + 10);
            (response.status, response.content_length) = (status, Some(10));
            response.content_range = Some(format!("bytes {start}-{}/{SIZE}", start + 9));
            response.received_bytes = 10;
        })]
    };
    assert_violations(create_range_read(0, 206), &[Integrity]);
    assert_violations(create_range_read(0, 412), &[]);
    assert_violations(create_range_read(1, 206), &[Integrity]);
    assert_violations(create_range_read(1, 412), &[]);
    let create_mixed_read = |start, status| {
        let [read] = create_range_read(start, status);
        [Event::PreviousRelease, read]
    };
    assert_violations(create_mixed_read(0, 206), &[]);
    assert_violations(create_mixed_read(0, 412), &[]);
    assert_violations(create_mixed_read(1, 206), &[Integrity]);
}

#[test]
fn date_may_be_withheld_only_just_after_an_hour_of_dates_and_then_matches_none() {
    let create_history = |last_generation: u64, time, matches_date: bool| {
        let writes = (3..=last_generation).flat_map(|generation| {
            let (time, outcome) = (1000 + generation, WriteOutcome::Confirmed(generation));
            [
                create_plan(generation, Some(generation as u32)),
                create_write(time..time, generation, outcome),
            ]
        });
        let read = create_edited_read(time, last_generation as u32, |exchange, response| {
            response.last_modified = None;
            exchange.request.condition = Some(Condition::IfModifiedSince(2));
            if matches_date {
                (response.status, response.body) = (304, Body::Unidentified);
            }
        });
        writes.chain([create_read(250, 2), read])
    };
    assert_violations(create_history(3600, 5000, false), &[]);
    assert_violations(create_history(3599, 5000, false), &[Validators]);
    assert_violations(create_history(3600, 11_000_000, false), &[Validators]);
    assert_violations(create_history(3600, 5000, true), &[Validators]);
}

#[test]
fn date_is_withheld_only_from_a_path_that_changes_faster_than_the_clock() {
    const LAST_GENERATION: u64 = 4000;
    let create_history = |interval: u64, path: &'static str| {
        let writes = (3..=LAST_GENERATION).flat_map(|generation| {
            let (time, mut plan) = (
                1000 + generation * interval,
                create_plan(generation, Some(generation as u32)),
            );
            if let Event::Plan { changes, .. } = &mut plan {
                changes.remove("pool/b");
            }
            let outcome = WriteOutcome::Confirmed(generation);
            [plan, create_write(time..time, generation, outcome)]
        });
        let version = if path == "pool/a" { LAST_GENERATION } else { 2 };
        let time = 2000 + LAST_GENERATION * interval;
        let read = create_edited_read(time, version as u32, |exchange, response| {
            (exchange.request.path, response.last_modified) = (path.into(), None);
        });
        Vec::from_iter(writes.chain([read]))
    };
    assert_violations(create_history(50_000, "pool/a"), &[]);
    assert_violations(create_history(50_000, "pool/b"), &[Validators]);
    assert_violations(create_history(1_000_000, "pool/a"), &[Validators]);
}

#[test]
fn restored_path_keeps_its_date() {
    let create_history = |date| {
        [
            create_read(250, 2),
            create_plan(3, None),
            create_write(300..310, 3, WriteOutcome::Confirmed(3)),
            create_plan(4, Some(2)),
            create_write(320..330, 4, WriteOutcome::Confirmed(4)),
            create_edited_read(350, 2, |_, response| response.last_modified = Some(date)),
        ]
    };
    assert_violations(create_history(2), &[]);
    assert_violations(create_history(3), &[Validators]);
}

#[test]
fn immutable_path_is_cacheable_and_never_replaced() {
    let prefix = Event::ImmutablePrefix("pool/".into());
    let cacheable = create_edited_read(50, 1, |_, response| {
        response.cache_control = Some("public, max-age=31536000, immutable".into())
    });
    assert_violations([prefix.clone(), cacheable.clone()], &[]);
    assert_violations([cacheable], &[Validators]);
    assert_violations([prefix, create_read(50, 1)], &[Validators]);
    for (outcome, expected) in [
        (WriteOutcome::Rejected, &[][..]),
        (WriteOutcome::Confirmed(3), &[Immutability]),
    ] {
        let Event::Write(write) = create_write(300..310, 3, outcome) else {
            unreachable!()
        };
        assert_violations([Event::ForbiddenWrite(write)], expected);
    }
}

#[test]
fn omitted_path_stays_for_its_period() {
    let create_history = |time| {
        vec![
            create_plan(3, None),
            Event::Expiry {
                generation: 3,
                period: 100..400,
            },
            create_edited_read(time, 2, |_, response| response.status = 404),
        ]
    };
    assert_violations(create_history(410), &[]);
    assert_violations(create_history(390), &[Freshness]);
    for (faults, expected) in [
        (vec![(300..350, "origin-1")], &[Freshness][..]),
        (
            vec![(300..350, "origin-1"), (320..380, "origin-2")],
            &[Freshness],
        ),
        (
            vec![(300..350, "origin-1"), (400..450, "origin-2")],
            &[Freshness],
        ),
    ] {
        let mut history = create_history(390);
        history.extend(faults.into_iter().map(|(time, node)| Event::Fault {
            time,
            kind: "SkewOriginClock".into(),
            nodes: vec![node.into()],
        }));
        assert_violations(history, expected);
    }
}

#[test]
fn foreign_generation_changes_no_planned_path() {
    let create_history = |event| {
        [
            create_plan(3, Some(3)),
            create_write(300..310, 3, WriteOutcome::Unknown),
            Event::ForeignGeneration(3),
            Event::ForeignGeneration(4),
            Event::Status {
                time: 320..321,
                generation: 4,
            },
            event,
        ]
    };
    assert_violations(create_history(create_read(330, 2)), &[]);
    assert_violations(create_history(create_read(330, 1)), &[Freshness]);
    assert_violations(create_history(create_read(330, 3)), &[Integrity]);
    let confirmation = create_write(300..310, 3, WriteOutcome::Confirmed(3));
    assert_violations(create_history(confirmation), &[Durability]);
}

#[test]
fn revoked_edge_resumable_session_and_malformed_refusal_are_detected() {
    let revocation = Event::Revocation {
        time: 60,
        edge: EDGE.parse().unwrap(),
    };
    let create_refusal = |retry_after| {
        create_edited_read(70, 1, |_, response| {
            (response.status, response.retry_after) = (503, retry_after)
        })
    };
    assert_violations(
        [
            revocation.clone(),
            create_read(50, 1),
            create_refusal(Some(5)),
        ],
        &[],
    );
    assert_violations([revocation, create_read(70, 1)], &[Revocation]);
    assert_violations([create_refusal(None)], &[Refusals]);
    assert_violations([create_refusal(Some(181))], &[Refusals]);
    for (reason, expected) in [("uplink", &[Refusals][..]), ("tag_work", &[])] {
        let refusal = create_edited_read(70, 1, |_, response| {
            (response.status, response.retry_after) = (503, Some(6));
            response.refusal_message = Some(format!("The request was refused ({reason})."));
        });
        assert_violations([refusal], expected);
    }
    let resumable = create_edited_read(50, 1, |_, response| response.is_session_resumable = true);
    assert_violations([resumable], &[FreshSessions]);
}

#[test]
fn full_disk_may_cut_no_response() {
    for (kind, expected) in [("KillEdge", &[][..]), ("FullEdgeDisk", &[Continuity])] {
        let fault = Event::Fault {
            time: 40..60,
            kind: kind.into(),
            nodes: Vec::new(),
        };
        let cut_read = create_edited_read(50, 1, |exchange, _| {
            exchange.failure = Some(Failure::Network("reset".into()))
        });
        assert_violations([fault, cut_read], expected);
    }
}

#[test]
fn restart_of_healthy_nodes_may_fail_no_request() {
    let create_refusal = |reason: &str| {
        create_edited_read(50, 1, |_, response| {
            (response.status, response.retry_after) = (503, Some(1));
            response.refusal_message = Some(format!("The request was refused ({reason})."));
        })
    };
    let create_failure = |connection, has_response: bool| {
        let Event::Exchange(mut exchange) = create_read(50, 1) else {
            unreachable!()
        };
        exchange.connection = connection;
        exchange.response = exchange.response.filter(|_| has_response);
        exchange.failure = Some(Failure::Network("reset".into()));
        Event::Exchange(exchange)
    };
    for (exchange, expected) in [
        (create_refusal("no_quorum"), &[Continuity][..]),
        (create_refusal("uplink"), &[]),
        (
            create_failure(ConnectionState::Pipelined, true),
            &[Continuity],
        ),
        (create_failure(ConnectionState::New, false), &[Continuity]),
        (create_failure(ConnectionState::Open, false), &[]),
    ] {
        let create_restarts = |start_time| Event::HealthyRestarts { start_time };
        assert_violations([exchange.clone(), create_restarts(40)], expected);
        assert_violations([exchange.clone(), create_restarts(60)], &[]);
        assert_violations([create_restarts(40), exchange], &[]);
    }
}

/// Version 1 of the settings is confirmed in 210..220, and version 2 in 300..400.
fn create_settings_writes() -> impl Iterator<Item = Event> {
    [(210..220, 1), (300..400, 2)]
        .into_iter()
        .map(|(time, version)| {
            Event::SettingsWrite(SettingsWrite {
                time,
                version,
                redirect_target: "pool/a".into(),
                is_confirmed: true,
            })
        })
}

#[test]
fn settings_never_go_back() {
    for (reads, expected) in [
        ([(310, 1), (320, 2)], &[][..]),
        ([(310, 2), (320, 1)], &[Settings]),
        ([(310, 1), (410, 1)], &[Settings]),
        ([(250, 2), (410, 2)], &[Settings]),
    ] {
        let reads = reads.map(|(time, version)| {
            create_edited_read(time, 2, |_, response| {
                response.settings_version = Some(version)
            })
        });
        assert_violations(create_settings_writes().chain(reads), expected);
    }
}

#[test]
fn redirect_resumes_and_validates_only_a_copy_of_its_target() {
    let create_exchange = |status, location: &str| {
        let Event::Exchange(exchange) = create_edited_read(500, 2, |_, response| {
            (response.status, response.settings_version) = (status, Some(2));
            response.location = Some(location.into());
        }) else {
            unreachable!()
        };
        *exchange
    };
    for (location, etag, status, expected) in [
        ("/pool/a?query", "hash-2", 206, &[][..]),
        ("/pool/a", "other", 200, &[]),
        ("/pool/a", "other", 206, &[Redirects]),
        ("/pool/a", "other", 304, &[Redirects]),
        ("/pool/b", "hash-2", 200, &[Redirects]),
    ] {
        let request = RedirectedRequest {
            copy: Some((etag.into(), 250)),
            redirect: create_exchange(302, location),
            target: Some(create_exchange(status, "")),
        };
        assert_violations(
            create_settings_writes().chain([Event::RedirectedRequest(request.into())]),
            expected,
        );
    }
}

#[test]
fn only_a_moved_redirect_refuses_a_range() {
    let create_exchange = |status, condition: &Option<Condition>| {
        let Event::Exchange(exchange) = create_edited_read(500, 2, |exchange, response| {
            exchange.request.ranges.push(10..30);
            exchange.request.condition = condition.clone();
            (response.status, response.settings_version) = (status, Some(2));
            response.location = Some("/pool/a".into());
        }) else {
            unreachable!()
        };
        *exchange
    };
    for (move_time, condition, expected) in [
        (450, None, &[][..]),
        (550, None, &[Redirects]),
        (450, Some(Condition::IfRangeDate(2)), &[Redirects]),
    ] {
        for (status, target_status) in [(412, None), (302, Some(412))] {
            let request = RedirectedRequest {
                copy: None,
                redirect: create_exchange(status, &condition),
                target: target_status.map(|status| create_exchange(status, &condition)),
            };
            let write = SettingsWrite {
                time: move_time..600,
                version: 3,
                redirect_target: "pool/b".into(),
                is_confirmed: true,
            };
            let events = [
                Event::SettingsWrite(write),
                Event::RedirectedRequest(request.into()),
            ];
            assert_violations(create_settings_writes().chain(events), expected);
        }
    }
}

#[test]
fn long_download_must_outlive_its_origin() {
    for (size, expected) in [(SIZE, &[][..]), (2 * SIZE, &[Takeover])] {
        let Event::Exchange(exchange) = create_read(500, 2) else {
            unreachable!()
        };
        assert_violations([Event::TakeoverDownload { size, exchange }], expected);
    }
}
