//! Changes of a URL's content other than a publish of its path.

use httpdate::HttpDate;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_catalog::state::ExtensionCommand;

use super::{settings::apply_settings, *};

/// Follows redirects with the same `fields`, as clients do.
fn follow_redirects(state: &CatalogState, target: &str, fields: &[&str]) -> Reply {
    let mut reply = send(state, "GET", target, fields);
    for _ in 0..5 {
        let Some(location) = reply.get_field("Location") else {
            break;
        };
        reply = send(state, "GET", location, fields);
    }
    reply
}

fn find_final_url(state: &CatalogState, target: &str) -> String {
    let reply = send(state, "GET", target, &[]);
    (reply.get_field("Location")).map_or(target.into(), |location| find_final_url(state, location))
}

#[test]
fn no_sequence_of_settings_and_publishes_validates_other_content() {
    const DIRECTORIES: [&str; 4] = ["", "/a", "/b", "/a/b"];
    let mut change_count = 0;
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut state = create_state();
        let mut copies: Vec<(&str, Reply)> = Vec::new();
        for _ in 0..12 {
            let [first, second, third] =
                [(); 3].map(|()| DIRECTORIES[random.random_range(..4usize)]);
            let content = &CONTENT[..random.random_range(10..13)];
            let redirect = format!("{{ path = '/a/f', redirect = '{first}/f' }}");
            let text = match random.random_range(0..10) {
                0 => format!("roots.h = '{first}/'"),
                1 => format!("location = [{redirect}]"),
                2 => format!(
                    "location = [{redirect}, {{ prefix = '/b', redirect = 'https://h{second}/' }}]"
                ),
                3 => format!("roots.h = '{second}/'\nlocation = [{redirect}]"),
                4 => format!("location = [{{ prefix = '{first}/', index = 'f' }}]"),
                5 => format!(
                    "location = [{{ pattern = '{first}/*f', headers.Content-Encoding = 'br' }}]"
                ),
                _ => String::new(),
            };
            if text.is_empty() {
                let paths = [format!("{second}/f"), format!("{third}/f")];
                publish_with_date(
                    &mut state,
                    &paths,
                    content,
                    Some(random.random_range(1000..1004)),
                );
            } else {
                apply_settings(&mut state, &text);
                let mut snapshot = Vec::new();
                state.write_snapshot(&mut snapshot).unwrap();
                if seed % 2 == 0 {
                    state = CatalogState::read_snapshot(&snapshot[..]).unwrap();
                }
            }
            for target in ["/f", "/a/f", "/b/f", "/", "/b/"] {
                let current = follow_redirects(&state, target, &[]);
                if current.status != 200 {
                    continue;
                }
                for (_, copy) in copies.iter().filter(|(url, _)| *url == target) {
                    let [old, new] = [copy, &current]
                        .map(|reply| (&reply.body, reply.get_field("Content-Encoding")));
                    if old != new {
                        check_copy_is_invalid(&state, target, copy, seed);
                        check_copy_is_invalid(&state, &find_final_url(&state, target), copy, seed);
                        change_count += 1;
                    }
                }
                let dated = follow_redirects(&state, target, &["User-Agent: rclone/1"]);
                copies.extend([(target, current), (target, dated)]);
            }
        }
    }
    assert!(change_count > 1000, "{change_count}");
}

fn check_copy_is_invalid(state: &CatalogState, target: &str, copy: &Reply, seed: u64) {
    let [etag, date] = ["ETag", "Last-Modified"].map(|name| copy.get_field(name).unwrap());
    let context = format!("seed {seed}, {target}, {}", state.get_site_settings());
    for (fields, expected_status) in [
        ("Range: bytes=5-".into(), 412),
        (format!("Range: bytes=5-|If-Unmodified-Since: {date}"), 412),
        (format!("Range: bytes=5-|If-Range: {date}"), 200),
        (format!("Range: bytes=5-|If-Range: {etag}"), 200),
        (format!("If-None-Match: {etag}"), 200),
    ] {
        let reply = follow_redirects(state, target, &Vec::from_iter(fields.split('|')));
        assert_eq!(reply.status, expected_status, "{context}: {fields}");
    }
    let versioned_target = format!("{target}?version={}", etag.trim_matches('"'));
    let reply = follow_redirects(state, &versioned_target, &["Range: bytes=5-"]);
    assert_eq!(reply.status, 412, "{context}");
    let reply = follow_redirects(state, target, &[&format!("If-Modified-Since: {date}")]);
    let new_date: HttpDate = (reply.get_field("Last-Modified").expect(&context).parse()).unwrap();
    assert!(
        reply.status == 200 && new_date > date.parse().unwrap(),
        "{context}"
    );
}

fn create_releases() -> CatalogState {
    let mut state = create_state();
    publish(&mut state, &["v1/same", "v2/same", "v2/changed"], CONTENT);
    publish(&mut state, &["v1/changed"], &CONTENT[..9]);
    state
}

#[test]
fn urls_with_unchanged_content_keep_their_dates_and_resume() {
    for (template, prefix) in [
        ("roots.h = '/VERSION'", ""),
        (
            "location = [{ prefix = '/latest', redirect = '/VERSION' }]",
            "/latest",
        ),
    ] {
        let mut state = create_releases();
        let [same, changed] = ["same", "changed"].map(|name| format!("{prefix}/{name}"));
        apply_settings(&mut state, &template.replace("VERSION", "v1"));
        let expected_head = follow_redirects(&state, &same, &[]).head;
        let text = template.replace("VERSION", "v2");
        apply_settings(&mut state, &text);
        let fields = ["User-Agent: rclone/1"];
        assert_eq!(follow_redirects(&state, &same, &fields).head, expected_head);
        assert_eq!(
            follow_redirects(&state, &same, &["Range: bytes=5-"]).status,
            206
        );

        let copy = follow_redirects(&state, &changed, &fields);
        apply_settings(&mut state, &format!("{text}\nroots.other = '/pool'"));
        for name in ["Last-Modified", "ETag"] {
            let condition = format!("If-Range: {}", copy.get_field(name).unwrap());
            assert_eq!(
                follow_redirects(&state, &changed, &["Range: bytes=5-", &condition]).status,
                206
            );
        }
        let target = format!(
            "{changed}?version={}",
            copy.get_field("ETag").unwrap().trim_matches('"')
        );
        assert_eq!(
            follow_redirects(&state, &target, &["Range: bytes=5-"]).status,
            206
        );
    }
}

#[test]
fn moved_redirect_to_another_server_is_guarded() {
    const OLD_DATE: &str = "If-Range: Tue, 14 Nov 2023 00:00:00 GMT";
    let mut state = create_state();
    for index in 0..100 {
        let url = format!("https://other.test/{index}");
        apply_settings(
            &mut state,
            &format!("location = [{{ path = '/latest', redirect = '{url}' }}]"),
        );
        let statuses = ["A: b", OLD_DATE, "User-Agent: aria2/1", "If-Range: \"tag\""]
            .map(|field| send(&state, "GET", "/latest", &["Range: bytes=5-", field]).status);
        assert_eq!(
            statuses,
            if index == 0 {
                [301; 4]
            } else {
                [412, 412, 412, 301]
            }
        );
        assert_eq!(
            send(&state, "GET", "/latest", &[]).get_field("Location"),
            Some(&*url)
        );
    }
}

#[test]
fn settings_from_the_second_format_guard_every_url_after_later_updates() {
    let mut state = create_state();
    let command = ExtensionCommand::SetSiteSettings {
        text: "# none".into(),
        roots: [].into(),
    };
    state.apply(Command::Extension(command)).unwrap();
    for text in ["# first", "# second", "# third"] {
        assert_eq!(
            send(&state, "GET", "/file", &["Range: bytes=5-"]).status,
            412
        );
        apply_settings(&mut state, text);
    }
}

#[test]
fn roots_and_redirects_from_the_second_format_are_part_of_the_history() {
    const TEXT: &str = "roots.h = '/v2'\nlocation = [{ path = '/latest', redirect = '/changed' }]";
    let mut state = create_releases();
    publish(&mut state, &["v2/other"], &CONTENT[..8]);
    for root in ["/v1", "/v2"] {
        let command = ExtensionCommand::SetSiteSettings {
            text: TEXT.replace("/v2", root).into(),
            roots: [("h".into(), root.into())].into(),
        };
        state.apply(Command::Extension(command)).unwrap();
    }
    let copy = send(&state, "GET", "/changed", &[]);
    let condition = format!(
        "If-Modified-Since: {}",
        copy.get_field("Last-Modified").unwrap()
    );
    for _ in 0..2 {
        let statuses = ["Range: bytes=5-", &condition]
            .map(|field| send(&state, "GET", "/changed", &[field]).status);
        assert_eq!(statuses, [412, 200]);
        apply_settings(&mut state, &TEXT.replace("/changed", "/other"));
    }
    check_copy_is_invalid(&state, "/latest", &copy, 0);
}

fn get_date(state: &CatalogState, target: &str) -> HttpDate {
    let reply = send(state, "GET", target, &[]);
    reply.get_field("Last-Modified").unwrap().parse().unwrap()
}

fn get_resumption_status(state: &CatalogState, target: &str) -> u16 {
    send(state, "GET", target, &["Range: bytes=5-"]).status
}

fn encode_snapshot(state: &CatalogState) -> Vec<u8> {
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

fn raise_format(state: &mut CatalogState, format: FormatVersion) {
    state.apply(Command::RaiseFormat(format)).unwrap();
}

fn apply_undated_settings(state: &mut CatalogState, text: &str) {
    let command = ExtensionCommand::SetSiteSettings {
        text: text.into(),
        roots: [].into(),
    };
    state.apply(Command::Extension(command)).unwrap();
}

#[test]
fn hidden_path_counts_only_once_the_url_has_led_to_it() {
    let mut state = CatalogState::new();
    apply_settings(&mut state, "roots.h = '/v1'");
    publish_with_date(&mut state, &["v1/f", "v2/f"], CONTENT, Some(1000));
    for (length, text) in [(9, "roots.h = '/v1'"), (10, "roots.h = '/v2'")] {
        publish(&mut state, &["f"], &CONTENT[..length]);
        apply_settings(&mut state, text);
        state = CatalogState::read_snapshot(&encode_snapshot(&state)[..]).unwrap();
        assert_eq!(get_date(&state, "/f"), conditions::to_http_date(1000));
        assert_eq!(get_resumption_status(&state, "/f"), 206);
    }
    // The former root has had other content only since the URL left it.
    publish(&mut state, &["v1/new"], &CONTENT[..9]);
    publish(&mut state, &["v2/new"], CONTENT);
    assert_eq!(get_resumption_status(&state, "/new"), 206);

    apply_settings(&mut state, "# no root");
    let copy = send(&state, "GET", "/f", &[]);
    apply_settings(&mut state, "roots.h = '/v2'");
    check_copy_is_invalid(&state, "/f", &copy, 0);
    publish(&mut state, &["f"], &CONTENT[..11]);
    check_copy_is_invalid(&state, "/f", &copy, 0);
}

#[test]
fn migration_keeps_the_date_that_a_hidden_path_has_given_a_url() {
    let mut state = CatalogState::default();
    raise_format(&mut state, FormatVersion::SIXTH);
    apply_settings(&mut state, "roots.h = '/v1'");
    publish(&mut state, &["f"], &CONTENT[..9]);
    publish_with_date(&mut state, &["v1/f"], CONTENT, Some(1000));
    let get_dates = |state: &CatalogState| ["/f", "/"].map(|target| get_date(state, target));
    let expected_dates = get_dates(&state);
    assert!(expected_dates[0] > conditions::to_http_date(1000));
    raise_format(&mut state, FormatVersion::LATEST);
    assert_eq!(get_dates(&state), expected_dates);
    publish(&mut state, &["f"], &CONTENT[..8]);
    assert_eq!(get_date(&state, "/f"), expected_dates[0]);
}

/// In catalog format 2, `/latest/f` and `/v1/f` have one date and different contents.
fn create_releases_with_one_date() -> CatalogState {
    let mut state = CatalogState::default();
    publish_with_date(&mut state, &["latest/f"], CONTENT, Some(1000));
    publish_with_date(&mut state, &["v1/f"], &CONTENT[..9], Some(1000));
    state
}

const LATEST_REDIRECT: &str = "location = [{ prefix = '/latest', redirect = '/v1' }]";

#[test]
fn migration_retires_every_date_of_a_site_with_undated_settings() {
    let mut state = create_releases_with_one_date();
    apply_undated_settings(&mut state, LATEST_REDIRECT);
    let copy = follow_redirects(&state, "/latest/f", &[]);
    apply_undated_settings(&mut state, "# no redirect");
    raise_format(&mut state, FormatVersion::LATEST);
    state = CatalogState::read_snapshot(&encode_snapshot(&state)[..]).unwrap();
    check_copy_is_invalid(&state, "/latest/f", &copy, 0);

    let copy = send(&state, "GET", "/latest/f", &[]);
    let condition = format!("If-Modified-Since: {}", get_date(&state, "/latest/f"));
    assert_eq!(send(&state, "GET", "/latest/f", &[&condition]).status, 304);
    publish_with_date(&mut state, &["latest/f"], &CONTENT[..8], Some(2000));
    check_copy_is_invalid(&state, "/latest/f", &copy, 0);

    let text = "location = [{ prefix = '/gone', redirect = 'https://other.test/' }]";
    apply_settings(&mut state, text);
    assert_eq!(get_resumption_status(&state, "/gone/f"), 412);
}

/// The argument of journal/bugs/w12-undated-settings.md, and the remedy of docs/upgrading.md.
#[test]
fn redirect_that_format_3_has_forgotten_is_guarded_once_it_is_applied_again() {
    let mut state = create_releases_with_one_date();
    let mut state_without_redirect = state.clone();
    apply_undated_settings(&mut state, LATEST_REDIRECT);
    let copy = follow_redirects(&state, "/latest/f", &[]);
    apply_undated_settings(&mut state, "# no redirect");
    for state in [&mut state, &mut state_without_redirect] {
        apply_settings(state, "# in format 3");
    }
    assert_eq!(
        encode_snapshot(&state),
        encode_snapshot(&state_without_redirect)
    );
    raise_format(&mut state, FormatVersion::LATEST);
    apply_settings(&mut state, LATEST_REDIRECT);
    apply_settings(&mut state, "# no redirect");
    check_copy_is_invalid(&state, "/latest/f", &copy, 0);
}

/// Unlike in `create_state`, the settings can precede every path, and the migration.
#[test]
fn paths_published_while_hidden_never_validate_other_content() {
    const DIRECTORIES: [&str; 3] = ["", "/a", "/b"];
    let mut change_count = 0;
    for seed in 0..1500 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut copies) = (CatalogState::default(), Vec::<(&str, Reply)>::new());
        raise_format(&mut state, FormatVersion::SIXTH);
        for step in 0..14 {
            if step == seed % 4 {
                raise_format(&mut state, FormatVersion::LATEST);
            }
            let directory = DIRECTORIES[random.random_range(..3usize)];
            match random.random_range(0..8) {
                0 => apply_settings(&mut state, "# none"),
                1 | 2 => apply_settings(&mut state, &format!("roots.h = '{directory}/'")),
                3 => apply_settings(
                    &mut state,
                    &format!(
                        "location = [{{ path = '/f', redirect = '/b/f' }}, {{ prefix = '/a', redirect = '{directory}/' }}]"
                    ),
                ),
                _ => {
                    let content = &CONTENT[..random.random_range(10..12)];
                    let modified = Some(random.random_range(1000..1004));
                    publish_with_date(&mut state, &[format!("{directory}/f")], content, modified);
                }
            }
            for target in ["/f", "/a/f"] {
                let current = follow_redirects(&state, target, &[]);
                if current.status != 200 {
                    continue;
                }
                for (_, copy) in (copies.iter())
                    .filter(|(url, copy)| *url == target && copy.body != current.body)
                {
                    check_copy_is_invalid(&state, target, copy, seed);
                    change_count += 1;
                }
                copies.push((target, current));
            }
        }
    }
    assert!(change_count > 1000, "{change_count}");
}

#[test]
fn date_that_a_redirect_has_passed_on_is_not_reused_under_a_root() {
    let mut state = CatalogState::new();
    publish(&mut state, &["a/f"], &CONTENT[..9]);
    publish_with_date(&mut state, &["b/f"], CONTENT, Some(1000));
    apply_settings(
        &mut state,
        "location = [{ path = '/f', redirect = '/b/f' }, { prefix = '/a', redirect = '/b' }]",
    );
    let copy = follow_redirects(&state, "/f", &[]);
    apply_settings(&mut state, "roots.h = '/b'");
    publish_with_date(&mut state, &["b/f"], &CONTENT[..8], Some(2000));
    check_copy_is_invalid(&state, "/f", &copy, 0);
}
