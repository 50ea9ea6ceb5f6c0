//! Dates of paths that change more than once a second.

use super::{dates::generate_scoped_changes, *};

impl CatalogState {
    /// Publishes at the Unix time `time`, and releases dates up to `lead` seconds after it.
    fn publish_at(&mut self, prefix: &str, changes: &str, time: u64, lead: u64) {
        let id = (self.stage_scoped(Some(prefix), parse_changes(changes), time)).unwrap();
        let limits = CommitLimits {
            max_date: time + lead,
            ..CommitLimits::default()
        };
        self.commit_with_limits(id, &limits).unwrap();
    }

    /// Returns the response unless its date is withheld.
    fn get_dated_response(&self, path: &str) -> Option<(String, u64)> {
        (self.get_response(path)).filter(|(_, date)| self.get_withheld_date() != Some(*date))
    }
}

#[test]
fn path_that_changes_twenty_times_a_second_stays_near_the_clock_and_dates_no_other() {
    let (mut state, mut responses) = (CatalogState::new(), HashMap::new());
    state.publish_at("", "busy/index=0 quiet/index=0", NOW - 100, 60);
    let mut dated_count = 0;
    for version in 1..=6000 {
        let time = NOW + version / 20;
        let changes = match version % 7 {
            0 => "-busy/index".into(),
            _ => format!("busy/index={}~{time}", version % 3),
        };
        state.publish_at("busy", &changes, time, 60);
        assert!(state.get_latest_date() <= time + 61);
        for path in ["", "busy", "busy/index"] {
            let response = state.get_dated_response(path);
            dated_count += usize::from(response.is_some() && path == "busy");
            check_response(&state, path, response, &mut responses, version);
        }
    }
    // One version of each second has a date.
    assert!((300..=400).contains(&dated_count), "{dated_count}");
    let time = NOW + 300;
    state.publish_at("quiet", "quiet/index=1 quiet/new=1", time, 60);
    for path in ["quiet", "quiet/index", "quiet/new"] {
        assert_eq!(state.get_dated_response(path).unwrap().1, time, "{path}");
    }
    let date = state.get_withheld_date().unwrap();
    state.apply(Command::ReleaseDate(date)).unwrap();
    assert_eq!(state.get_dated_response("").unwrap().1, date);
}

/// B15.
#[test]
fn clock_that_was_ahead_dates_only_the_directories_that_it_has_changed() {
    let mut state = CatalogState::new();
    state.publish_at("", "a/x=1 b/x=1", NOW - 100, 60);
    state.publish_at("a", "a/x=2", NOW + 1_000_000, 60);
    state.publish_at("b", "b/x=2 b/d/y=1", NOW, 60);
    for path in ["b", "b/x", "b/d", "b/d/y"] {
        assert_eq!(state.get_dated_response(path).unwrap().1, NOW, "{path}");
    }
}

#[test]
fn commit_compares_only_the_symlinks_that_lead_to_its_changes() {
    let mut state =
        build_state(&["v1/x=1 v2/x=2 v3/x=3 other/x=1 latest->v1 stable->v1 alias->v1"]);
    state.publish_below("", "latest->v2 stable->v3 alias->latest");
    for (path, expected) in [
        ("other/x", ""),
        ("v1/x", ""),
        ("v2/x", "/alias /latest"),
        ("v3", "/stable"),
    ] {
        let affected = state
            .site
            .list_symlinks_affected_by(&parse_path(path).into());
        assert_eq!(
            Vec::from_iter(affected.iter().map(ToString::to_string)).join(" "),
            expected
        );
    }
}

#[test]
fn takedown_version_increases_while_the_date_is_withheld() {
    let mut state = CatalogState::new();
    state.publish_at("a", "a/x=1", NOW, 0);
    for is_taken_down in [true, false, true] {
        let version = state.get_takedown_version();
        let change = Change::SetTakenDown(hash_content("1"), is_taken_down);
        let id = state.stage_scoped(None, [change].into(), NOW).unwrap();
        let limits = CommitLimits {
            max_date: NOW,
            ..CommitLimits::default()
        };
        state.commit_with_limits(id, &limits).unwrap();
        assert_eq!(state.get_withheld_date(), Some(NOW + 1));
        assert!(state.get_takedown_version() > version);
    }
}

/// Moves symlinks among snapshots, edits those, and replaces their files with symlinks.
fn generate_snapshot_changes(random: &mut StdRng, time: u64) -> Arc<[Change]> {
    let [snapshot, content] = [["b", "c"], ["0", "1"]].map(|names| *names.choose(random).unwrap());
    let name = ["a", "b", "c/a", "c/b"].choose(random).unwrap();
    let modified = time - random.random_range(0..4);
    parse_changes(&match random.random_range(0..20) {
        0..=11 => format!("{snapshot}/{name}={content}~{modified}"),
        12 => format!("-{snapshot}/{name}"),
        13 => format!("-{snapshot}/c"),
        14 => format!(
            "{snapshot}/{name}->{}",
            ["a", "b", "../b/a"].choose(random).unwrap()
        ),
        15 => format!("{snapshot}/c->../b"),
        16 => format!("a/ a/{name}={content}~{modified}"),
        _ => format!("a->{snapshot}"),
    })
}

/// Most commits find the latest date withheld. A replica restarts from a snapshot now and then.
#[test]
fn withheld_dates_never_validate_other_content() {
    let request_paths = list_request_paths();
    let mut withheld_count = 0;
    let seed_count = std::env::var("DATE_SEED_COUNT").map_or(300, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut open_ids, mut time) = (CatalogState::new(), Vec::new(), NOW);
        let (mut replica, mut responses) = (state.clone(), HashMap::new());
        for _ in 0..120 {
            time += u64::from(random.random_bool(0.15));
            let earlier = state.iter_generations().map(|summary| summary.generation);
            let earlier = Vec::from_iter(earlier).choose(&mut random).copied();
            let (prefix, changes) = match earlier.filter(|_| random.random_bool(0.05)) {
                Some(earlier) => ("", state.list_rollback_changes(earlier)),
                None if seed % 2 == 0 => ("", generate_snapshot_changes(&mut random, time)),
                None => generate_scoped_changes(&mut random),
            };
            let mark = changes.first().and_then(Change::get_path).cloned();
            let changes = changes
                .iter()
                .cloned()
                .chain(mark.map(Change::MarkCompared));
            open_ids.extend(state.stage_scoped(Some(prefix), changes.collect(), time));
            if let Some(date) = state
                .get_withheld_date()
                .filter(|_| random.random_bool(0.15))
            {
                state.apply(Command::ReleaseDate(date)).unwrap();
            }
            let has_replica = random.random_bool(0.03);
            if has_replica {
                replica = state.reload_snapshot();
            }
            if !open_ids.is_empty() && random.random_bool(0.9) {
                let id = open_ids.swap_remove(random.random_range(0..open_ids.len()));
                let limits = CommitLimits {
                    max_date: time + seed % 3,
                    max_symlink_step_count: if seed % 5 == 0 { 100 } else { 100_000 },
                    ..CommitLimits::default()
                };
                let outcome = state.commit_with_limits(id, &limits);
                if has_replica {
                    assert_eq!(replica.commit_with_limits(id, &limits), outcome);
                    assert!(
                        replica.encode_snapshot() == state.encode_snapshot(),
                        "{seed}"
                    );
                }
            }
            withheld_count += usize::from(state.get_withheld_date().is_some());
            for path in &request_paths {
                check_response(
                    &state,
                    path,
                    state.get_dated_response(path),
                    &mut responses,
                    seed,
                );
            }
        }
        let mut rebuilt = Site::clone(&state.site);
        rebuilt.symlink_index = Default::default();
        rebuilt.update_symlink_index(&Site::default(), &state.site.list_tracked_symlinks());
        let [keys, expected] = [&state.site, &rebuilt]
            .map(|site| Vec::from_iter(site.symlink_index.iter().map(|item| item.key().clone())));
        assert_eq!(keys, expected, "seed {seed}");
    }
    assert!(withheld_count as u64 > 30 * seed_count, "{withheld_count}");
}

/// The settings' date exceeds even a withheld one, so a removed path's epoch is the same in both drafts.
#[test]
fn draft_that_is_rebuilt_after_a_change_of_the_settings_records_the_same_epoch() {
    let mut state = CatalogState::new();
    for version in 0..5 {
        state.publish_at("", &format!("a/index={version}"), NOW, 1);
    }
    assert!(state.get_withheld_date().is_some());
    let id = (state.stage_scoped(Some("a"), parse_changes("-a/index"), NOW)).unwrap();
    let update = ExtensionCommand::UpdateSiteSettings(SettingsUpdate {
        text: "settings".into(),
        rules: UrlRules::new(),
        previous_rules: UrlRules::new(),
        time: NOW,
        max_date: u64::MAX,
    });
    state.apply(Command::Extension(update)).unwrap();
    let mut replica = state.reload_snapshot();
    for state in [&mut state, &mut replica] {
        state.apply(state.build_commit(id)).unwrap();
    }
    assert!(replica.encode_snapshot() == state.encode_snapshot());
}
