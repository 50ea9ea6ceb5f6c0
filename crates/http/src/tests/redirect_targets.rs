//! Clients that follow a redirect first, and apply their copy only to its target.

use super::{settings::apply_settings, *};

const RESUME: &str = "Range: bytes=5-";

fn create_releases() -> CatalogState {
    let mut state = create_state();
    publish_with_date(
        &mut state,
        &["v1/d/f", "old/d/f"],
        &CONTENT[..9],
        Some(2000),
    );
    publish_with_date(&mut state, &["v2/d/f"], CONTENT, Some(1000));
    state
}

fn get_date(state: &CatalogState, target: &str) -> httpdate::HttpDate {
    let reply = send(state, "GET", target, &[]);
    reply.get_field("Last-Modified").unwrap().parse().unwrap()
}

fn set_locations(state: &mut CatalogState, locations: &str) {
    apply_settings(state, &format!("location = [{locations}]"));
}

#[test]
fn target_inherits_the_guard_and_the_date_of_a_moved_redirect() {
    const PREFIX: &str = "{ prefix = '/latest', redirect = '/vN' }";
    const EXACT: &str = "{ path = '/latest/', redirect = '/vN/' }";
    const CHAIN: &str =
        "{ path = '/latest', redirect = '/stable/' }, { prefix = '/stable', redirect = '/vN' }";
    const OTHER_HOST: &str = "{ host = 'other', prefix = '/', redirect = 'https://h/vN' }";
    for (first, second) in [
        (PREFIX, PREFIX),
        (EXACT, EXACT),
        (EXACT, PREFIX),
        (PREFIX, EXACT),
        (CHAIN, CHAIN),
        (PREFIX, CHAIN),
        (OTHER_HOST, OTHER_HOST),
        ("{ path = '/latest/', redirect = 'https://a.test/' }", EXACT),
        ("", "{ prefix = '/old', redirect = '/vN' }"),
        ("", "{ path = '/old/', redirect = '/vN/' }"),
    ] {
        let mut state = create_releases();
        set_locations(&mut state, &first.replace('N', "1"));
        let old_date = get_date(&state, "/v1/d/f");
        set_locations(&mut state, &second.replace('N', "2"));
        let statuses = ["/v1/d/f", "/v2/d/f"].map(|url| send(&state, "GET", url, &[RESUME]).status);
        let former_status = if first.contains('N') { 412 } else { 206 };
        assert_eq!(statuses, [former_status, 412], "{first} to {second}");
        assert!(
            get_date(&state, "/v2/d/f") > old_date,
            "{first} to {second}"
        );
        assert_eq!(get_date(&state, "/v1/d/f"), old_date);
    }
}

#[test]
fn redirects_that_never_moved_leave_their_targets_unchanged() {
    let join_locations = |count, template: &str| -> String {
        (0..count)
            .map(|index: u32| template.replace('N', &index.to_string()))
            .collect()
    };
    for locations in [
        join_locations(20, "{ prefix = '/alias-N', redirect = '/' },"),
        join_locations(2000, "{ path = '/page-N/', redirect = '/' },"),
        join_locations(
            50,
            "{ host = 'name-N', prefix = '/', redirect = 'https://h' },",
        ),
        "{ path = '/', redirect = 'https://a.test/' }".into(),
        "{ path = '/', redirect = '/v2/' }".into(),
    ] {
        let mut state = create_releases();
        let expected_head = send(&state, "GET", "/v2/d/f", &[RESUME]).head;
        set_locations(&mut state, &locations);
        let head = send(&state, "GET", "/v2/d/f", &[RESUME]).head;
        assert_eq!(head, expected_head, "{locations:.80}");
    }
}

#[test]
fn former_target_keeps_the_date_that_it_has_inherited() {
    for template in [
        "{ prefix = '/latest', redirect = '/vN' }",
        "{ path = '/latest/', redirect = '/vN/' }",
        "{ prefix = '/old', redirect = '/stable' }, { prefix = '/stable', redirect = '/vN' }",
    ] {
        let mut state = create_releases();
        let mut dates = std::collections::BTreeMap::new();
        for number in [1, 2, 1].into_iter().chain(3..40).chain([2]) {
            let (text, url) = (number.to_string(), format!("/v{number}/d/f"));
            if number > 2 {
                publish_with_date(&mut state, &[&url[1..]], text.as_bytes(), Some(1000));
            }
            set_locations(&mut state, &template.replace('N', &text));
            let date = get_date(&state, &url);
            assert!(
                dates.values().all(|earlier| *earlier < date),
                "{template}: {url}"
            );
            dates.insert(url, date);
            for (url, expected) in &dates {
                assert_eq!(
                    get_date(&state, url),
                    *expected,
                    "{template}: {url} at {number}"
                );
            }
        }
    }
}

#[test]
fn thousands_of_directories_that_redirect_home_guard_only_their_own_names() {
    let mut state = create_releases();
    let paths = Vec::from_iter((0..2000).map(|index| format!("{index}/index.html")));
    publish(
        &mut state,
        &Vec::from_iter(paths.iter().map(String::as_str)),
        b"page",
    );
    publish(&mut state, &["1999/v1/d/f"], b"other");
    let format_location = |index| format!("{{ path = '/{index}/', redirect = '/' }},");
    set_locations(
        &mut state,
        &String::from_iter((0..2000).map(format_location)),
    );
    let statuses = ["/v1/d/f", "/v2/d/f"].map(|url| send(&state, "GET", url, &[RESUME]).status);
    assert_eq!(statuses, [412, 206]);
}

#[test]
fn content_that_replaces_a_former_target_has_a_later_date() {
    let mut state = create_releases();
    set_locations(&mut state, "{ prefix = '/old', redirect = '/v2' }");
    let inherited_date = get_date(&state, "/v2/d/f");
    set_locations(&mut state, "");
    publish_with_date(&mut state, &["v2/d/f"], &CONTENT[..8], Some(3000));
    assert!(get_date(&state, "/v2/d/f") > inherited_date);
}

#[test]
fn redirect_without_the_guard_passes_on_only_its_date() {
    let mut state = create_releases();
    set_locations(
        &mut state,
        "{ prefix = '/old', redirect = '/v2', resume_guard = '0s' }",
    );
    assert_eq!(send(&state, "GET", "/v2/d/f", &[RESUME]).status, 206);
    assert!(get_date(&state, "/v2/d/f") > to_http_date(PUBLISH_TIME));
}

#[test]
fn new_root_keeps_the_guard_of_a_redirect_that_left_the_site() {
    let mut state = create_releases();
    let location = "location = [{ path = '/latest', redirect = 'https://a.test/vN/d/f' }]";
    apply_settings(&mut state, &location.replace('N', "0"));
    apply_settings(
        &mut state,
        &format!("roots.'a.test' = '/'\n{}", location.replace('N', "2")),
    );
    for (host, target) in [("h", "/latest"), ("a.test", "/v2/d/f")] {
        assert_eq!(
            send_to_host(&state, host, "GET", target, &[RESUME]).status,
            412
        );
    }
}

#[test]
fn redirect_to_another_server_refuses_conditions_of_an_earlier_copy() {
    let mut state = create_releases();
    let old_copy = format!("If-Modified-Since: {}", get_date(&state, "/old/d/f"));
    for (guard, expected_status) in [("1y", 412), ("0s", 301)] {
        let location = "{ prefix = '/old', redirect = 'https://a.test', resume_guard = 'GUARD' }";
        set_locations(&mut state, &location.replace("GUARD", guard));
        let new_copy = format!(
            "If-Modified-Since: {}",
            to_http_date(state.get_settings_date())
        );
        let get_status = |target, fields: &[&str]| send(&state, "GET", target, fields).status;
        assert_eq!(get_status("/old/d/f", &[&old_copy]), expected_status);
        assert_eq!(get_status("/old/d/f?version=a", &[]), expected_status);
        assert_eq!(get_status("/old/d/f", &[&new_copy]), 301);
        assert_eq!(
            get_status("/old/d/f", &[&old_copy, "If-None-Match: \"a\""]),
            301
        );
        assert_eq!(get_status("/old/d/new", &[&old_copy]), 301);
    }
}

#[test]
fn redirect_to_a_directory_checks_the_version_and_passes_it_on() {
    let mut state = create_releases();
    publish(&mut state, &["v2/index.html"], CONTENT);
    set_locations(&mut state, "{ prefix = '/latest', redirect = '/v2' }");
    for (target, destination) in [("/v2", "/v2/"), ("/latest/", "/v2/"), ("/v2/d", "/v2/d/")] {
        let reply = send(&state, "GET", destination, &[]);
        let etag = reply.get_field("ETag").unwrap().trim_matches('"');
        let reply = send(&state, "GET", &format!("{target}?version={etag}"), &[]);
        assert_eq!(
            reply.get_field("Location").unwrap(),
            format!("{destination}?version={etag}")
        );
        assert_eq!(
            send(&state, "GET", &format!("{target}?version=a"), &[]).status,
            412
        );
    }
}
