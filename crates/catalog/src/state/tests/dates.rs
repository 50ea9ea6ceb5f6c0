//! `Last-Modified` in catalog format 2.

use super::*;

impl CatalogState {
    fn get_date(&self, path: &str) -> u64 {
        self.get_file(path).unwrap().last_modified
    }
}

#[test]
fn file_takes_its_modification_time_where_that_is_safe() {
    let mut state = CatalogState::new();
    let future = format!("future=1~{}", NOW + 1);
    state.publish_below(
        "",
        &format!("a=1~100 b=1~100 c=1~100 d=1~100 link->a {future}"),
    );
    assert_eq!(
        ["a", "link", "future"].map(|path| state.get_date(path)),
        [100, 100, NOW]
    );
    assert_eq!(
        state.get_file("link").unwrap().sha256,
        Some(hash_content("1").hash.0)
    );

    state.publish_below("", "a=2~200 b=2~100 -c -d");
    state.publish_below("", "a=2~300 b=3~150 c=1~50 d=2~100");
    let dates = ["a", "link", "b", "c", "d"].map(|path| state.get_date(path));
    assert_eq!(dates, [200, 200, NOW + 1, 100, NOW]);
}

#[test]
fn moved_symlink_changes_only_the_dates_of_changed_files() {
    let mut state = CatalogState::new();
    state.publish_below(
        "",
        "v1/same=1~100 v1/newer=1~100 v1/older=1~100 v1/d/up->../same latest->v1 alias->latest",
    );
    state.publish_below(
        "",
        "v2/same=1~170 v2/newer=2~200 v2/older=2~50 v2/added=2~60 v2/d/up->../same",
    );
    state.publish_below("", "latest->v2");
    let moved_at = state.get_latest_date();
    for prefix in ["latest", "alias"] {
        let names = ["same", "d/up", "newer", "older", "added"];
        let dates = names.map(|name| state.get_date(&format!("{prefix}/{name}")));
        assert_eq!(dates, [100, 100, 200, moved_at, 60], "{prefix}");
    }
    let Resolution::Directory(listing) = state.resolve("latest") else {
        panic!("latest is a directory");
    };
    assert_eq!(
        listing
            .iter_after(Some(b"older"))
            .find_map(|child| Some(child.get_entry()?.last_modified)),
        Some(100)
    );

    state.publish_below("", "v2/newer=3~300");
    assert_eq!(
        ["latest/same", "latest/newer"].map(|path| state.get_date(path)),
        [100, 300]
    );
    state.publish_below("", "latest/ latest/same=1~999");
    assert_eq!(state.get_date("latest/same"), 100);
}

#[test]
fn dates_of_the_first_format_stay_until_the_content_changes() {
    let mut state = build_state_in(
        FormatVersion::FIRST,
        &["v1/a=1 v1/b=1 v1/c=1", "latest->v1 -v1/c"],
    );
    assert_eq!(state.encode_snapshot()[0], 1);
    state.publish_below("", "v1/a=1~100 v2/a=1~100 v2/b=2~100 v1/c=2~100");
    state.publish_below("", "latest->v2");
    let dates = ["v1/a", "latest/a", "latest/b", "v1/c"].map(|path| state.get_date(path));
    assert_eq!(dates, [NOW, NOW + 1, NOW + 3, NOW + 2]);
}

#[test]
fn no_date_is_reused_after_a_loss_of_history() {
    let mut state = build_state(&["kept=1"]);
    let open = state.stage_below("a", "a/x=1");
    state
        .apply(Command::RecordHistoryLoss { time: NOW })
        .unwrap();
    assert!(state.apply(state.build_commit(open)).is_err());
    state.publish_below("", "new=1~100");
    for path in ["kept", "new"] {
        assert!(state.get_date(path) > NOW + MAX_DATE_LEAD && state.has_held_other_content(path));
    }
}

#[test]
fn draft_of_the_first_format_commits_after_the_listing_dates_advance() {
    let mut state = build_state_in(FormatVersion::FIRST, &["a/x=1"]);
    let id = state
        .stage_at([Change::Remove(parse_path("a/x"))].into(), NOW)
        .unwrap();
    for command in [
        Command::RaiseFormat(FormatVersion::SIXTH),
        state.build_commit(id),
    ] {
        let (mut replica, previous_date) =
            (state.reload_snapshot(), state.get_response("a").unwrap().1);
        state.apply(command.clone()).unwrap();
        replica.apply(command).unwrap();
        assert!(state.get_response("a").unwrap().1 > previous_date);
        assert_eq!(state.encode_snapshot(), replica.encode_snapshot());
    }
}

/// Returns a prefix, and changes below it with modification times around the clock's.
pub(super) fn generate_scoped_changes(random: &mut StdRng) -> (&'static str, Arc<[Change]>) {
    let prefix = *["", "a", "b", "c", "a/a", "a/b"].choose(random).unwrap();
    let changes = [0, 1, 2].map(|_| generate_changes(random)).concat();
    let changes = (changes.into_iter())
        .filter(|change| {
            change
                .get_path()
                .is_some_and(|path| parse_path(prefix).contains(path))
        })
        .map(|change| match change {
            Change::Put(path, entry) => {
                let modified = Some(NOW - 20 + random.random_range(0..60));
                Change::PutFile(
                    path,
                    entry,
                    FileAttributes {
                        modified,
                        sha256: None,
                    },
                )
            }
            other => other,
        });
    (prefix, changes.collect())
}

/// Interleaves publications to several prefixes, with symlinks between them, after some in format 1.
/// A replica restarts from a snapshot before each commit. From seed 300, the format rises to 3 midway,
/// and commits have too few steps for some symlinks. From seed 600, it rises to 5, from 700 to 6, and from 800 to 7.
/// From seed 1400, the site has settings of format 2, so the migration advances every date.
#[test]
fn concurrent_publications_never_reuse_a_date() {
    let request_paths = list_request_paths();
    let mut concurrent_count = 0;
    for seed in 0..1600 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut open_ids) = (build_state_in(FormatVersion::FIRST, &[""]), Vec::new());
        let mut responses: HashMap<&str, Vec<(String, u64)>> = HashMap::new();
        for step in 0..80 {
            if seed >= 1400 && step == 8 {
                let command = ExtensionCommand::SetSiteSettings {
                    text: "# none".into(),
                    roots: [].into(),
                };
                state.apply(Command::Extension(command)).unwrap();
            }
            if seed >= 600 && step == if seed < 1400 { 8 } else { 30 } {
                let format = FormatVersion(5 + u64::from(seed >= 700) + u64::from(seed >= 800));
                (state.apply(Command::RaiseFormat(format))).unwrap();
            }
            let time = NOW + random.random_range(0..30);
            let (prefix, changes) = generate_scoped_changes(&mut random);
            open_ids.extend(match step < seed % 8 {
                true => state.stage_at(generate_changes(&mut random), time),
                false => state.stage_scoped(Some(prefix), changes, time),
            });
            if open_ids.is_empty() || random.random_bool(0.1) {
                continue;
            }
            let id = open_ids.swap_remove(random.random_range(0..open_ids.len()));
            let mut replica = CatalogState::read_snapshot(&state.encode_snapshot()[..]).unwrap();
            let limits = (seed >= 300 && step > 8 + seed % 16).then(|| CommitLimits {
                max_symlink_step_count: random.random_range(0..100),
                ..CommitLimits::default()
            });
            let [outcome, replica_outcome] =
                [&mut state, &mut replica].map(|state| match &limits {
                    Some(limits) => state.commit_with_limits(id, limits),
                    None => state.apply(state.build_commit(id)),
                });
            assert_eq!(replica_outcome, outcome, "seed {seed}");
            assert_eq!(
                state.encode_snapshot(),
                replica.encode_snapshot(),
                "seed {seed}"
            );
            concurrent_count += usize::from(outcome.is_ok_and(|new| new > id.base_generation + 1));

            for path in &request_paths {
                let response = state.get_response(path);
                assert_eq!(response, replica.get_response(path), "seed {seed}, {path}");
                check_response(&replica, path, response, &mut responses, seed);
            }
        }
    }
    assert!(concurrent_count > 500, "{concurrent_count}");
}

/// Moves symlinks among snapshots with few distinct contents, and edits the snapshots.
#[test]
fn unchanged_content_keeps_its_date_behind_moving_symlinks() {
    let request_paths = ["latest", "stable", "alias", "v0", "v1"]
        .map(|directory| ["a", "b", "d/a", "link"].map(|name| format!("{directory}/{name}")));
    let mut kept_count = 0;
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut responses) = (CatalogState::new(), HashMap::new());
        state.publish_below("", "alias->latest v0/link->a v1/link->a v2/link->b");
        for _ in 0..150 {
            let [snapshot, content] = [3, 2].map(|count| random.random_range(0..count));
            let name = ["a", "b", "d/a"].choose(&mut random).unwrap();
            let symlink = ["latest", "stable"].choose(&mut random).unwrap();
            let modified = NOW - random.random_range(0..100);
            let before = state.clone();
            state.publish_below(
                "",
                &match random.random_range(0..10) {
                    0..4 => format!("v{snapshot}/{name}={content}~{modified}"),
                    4 => format!("-v{snapshot}/{name}"),
                    5 => format!("{symlink}/ {symlink}/{name}={content}~{modified}"),
                    _ => format!("{symlink}->v{snapshot}"),
                },
            );
            for path in request_paths.as_flattened() {
                check_response(&state, path, state.get_response(path), &mut responses, seed);
                if let Some((old, new)) = before.get_file(path).zip(state.get_file(path))
                    && old.blob == new.blob
                {
                    assert_eq!(old.last_modified, new.last_modified, "seed {seed}, {path}");
                    kept_count += usize::from(old.changed_at != new.changed_at);
                }
            }
        }
    }
    assert!(kept_count > 1000, "{kept_count}");
}
