//! Whether `splitkey status` and the status page answer "can clients download?".

use std::{
    fs,
    path::PathBuf,
    process::Command,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use serde_json::{Value, json};
use splitkey::{admin::AdminConfig, config::load_config};
use splitkey_admin_api::history::GetRateHistory;
use splitkey_harness::{
    Cluster, ClusterOptions, Direction, Mode, Node, Proxy, RunCommand,
    programs::{Browser, check_status_page},
    wait_until,
};
use splitkey_link::{Credentials, rpc};

use crate::assert_contains;

fn wait_for_problems(cluster: &Cluster, expected_kinds: &[&str]) -> Result<Value> {
    cluster.wait_for_status(&format!("the problems are {expected_kinds:?}"), |status| {
        status["problems"].as_array().is_some_and(|problems| {
            let mut kinds =
                Vec::from_iter(problems.iter().flat_map(|problem| problem["kind"].as_str()));
            kinds.dedup();
            kinds == expected_kinds
        })
    })
}

/// Returns the path of the only large blob that `origin` stores.
fn wait_for_image(origin: &Node) -> Result<PathBuf> {
    let (mut command, mut output) = (Command::new("find"), String::new());
    command.arg(origin.data_directory.join("blobs"));
    command.args(["-path", "*/blobs/??/*", "-size", "+4M"]);
    wait_until("the origin has the image", || {
        output = command.run_checked().unwrap_or_default();
        !output.is_empty()
    })?;
    Ok(output.trim().into())
}

fn get_page_url(cluster: &Cluster, query: &str) -> String {
    format!("http://{}/{query}", cluster.origins[0].metrics_address)
}

/// Asserts that both the command and the page show `expected_texts`, and no raw connection error.
fn assert_shown(cluster: &Cluster, state_name: &str, expected_texts: &[&str]) -> Result<Browser> {
    let output = cluster.create_admin_command("status").run_unchecked()?;
    println!("{}", output.stdout);
    let mut browser = Browser::start(&cluster.create_directory()?)?;
    let page = check_status_page(&mut browser, &get_page_url(cluster, ""), state_name)?;
    for text in [output.stdout, page] {
        assert_contains(&text, expected_texts);
        assert!(!text.contains("os error"), "{text}");
    }
    Ok(browser)
}

#[test]
fn expired_certificates_are_an_outage() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    for name in ["ecdsa", "rsa"] {
        let path = cluster.state_directory.join("site").join(name);
        let mut parameters = rcgen::CertificateParams::new([cluster.hostname.clone()])?;
        parameters.not_after = (SystemTime::now() - Duration::from_hours(3)).into();
        let key = rcgen::KeyPair::from_pem(&fs::read_to_string(path.with_extension("key"))?)?;
        fs::write(
            path.with_extension("pem"),
            parameters.self_signed(&key)?.pem(),
        )?;
    }
    cluster.origins[0].kill()?;
    cluster.origins[0].start()?;
    assert_eq!(
        wait_for_problems(&cluster, &["certificate_expired"])?["severity"],
        "outage"
    );
    assert!(!cluster.origins[0].is_ready());
    let texts = [
        "Clients cannot download",
        "RSA certificate for localhost expired",
        "3 h ago",
        "splitkey reload",
    ];
    assert_shown(&cluster, "expired-certificate", &texts).map(drop)
}

#[test]
fn file_that_every_origin_lacks_is_named_until_it_is_published_again() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_files(&[("/index", "content")])?;
    cluster.publish_seeded_file("/image", 1, 8 << 20)?;
    let paths: Vec<_> = cluster
        .origins
        .iter()
        .map(wait_for_image)
        .collect::<Result<_>>()?;
    paths.iter().try_for_each(fs::remove_file)?;
    // Only one origin gets a request.
    assert_eq!(cluster.get(0, "/image")?.status, 503);
    let status = wait_for_problems(&cluster, &["lost_files", "refusals"])?;
    assert_eq!(status["lost_files"]["paths"], json!(["/image"]));
    let texts = [
        "Some downloads fail",
        "every reachable origin lacks 1 file: /image",
    ];
    assert_shown(&cluster, "lost-file", &texts)?;
    cluster.publish_seeded_file("/image", 1, 8 << 20)?;
    cluster
        .wait_for_status("no file is lost", |status| {
            status["lost_files"]["blob_count"] == 0
        })
        .map(drop)
}

#[test]
fn refusals_have_a_ratio_and_a_reason() -> Result<()> {
    let options = ClusterOptions::new(1, 1)
        .with_origin_setting("admission.passthrough_burst=\"4 MiB\"")
        .with_origin_setting("admission.passthrough_base_rate=\"1 KiB\"");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/package", 1, 1_400_000)?;
    for index in 0..60 {
        let response = cluster.connect(0, Mode::Tls13)?.get("/package", &[])?;
        assert_eq!(response.status, if index == 0 { 200 } else { 503 });
    }
    let status = cluster.wait_for_status("every refusal is counted", |status| {
        let counts = &status["recent_requests"];
        counts["refused_requests"] == 59
            && counts["refusals_by_reason"] == json!({"passthrough": 59})
            && status["edges"][0]["recent_refusals"]["by_origins"] == 59
    })?;
    assert_eq!(status["refusals"], 59);
    let texts = [
        "Clients cannot download",
        "refused in the last minute (passthrough: 59)",
        "admission.passthrough_percent",
    ];
    assert_shown(&cluster, "refusals", &texts).map(drop)
}

#[test]
fn high_origin_share_is_a_problem() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, 16 << 20)?;
    // An edge's deliveries count from its first sample.
    cluster.wait_for_status("the edge is sampled", |status| {
        let mut points = status["history"].as_array().into_iter().flatten();
        points.any(|point| point["up_edge_count"] != 0.0)
    })?;
    for _ in 0..4 {
        assert_eq!(
            cluster.connect(0, Mode::Tls13)?.get("/image", &[])?.status,
            200
        );
    }
    wait_for_problems(&cluster, &["origin_share"])?;
    assert_shown(
        &cluster,
        "origin-share",
        &["with 1 warning", "site: origins sent "],
    )
    .map(drop)
}

#[test]
fn dead_region_outlasts_restarts_of_the_origins_until_it_is_revoked() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 4).with_regions(2))?;
    wait_until("every origin knows every edge", || {
        (cluster.read_metrics())
            .is_ok_and(|metrics| metrics.sum(r#"splitkey_origin_edges{state="up"}"#) == 12.0)
    })?;
    cluster.edges[2..].iter().try_for_each(Node::kill)?;
    let read_down_time = || {
        let status = wait_for_problems(&cluster, &["region_down", "down"])?;
        let edges = status["edges"].as_array().unwrap();
        assert_eq!(edges.len(), 4);
        anyhow::Ok(
            edges
                .iter()
                .flat_map(|edge| edge["down_since"].as_str())
                .min()
                .unwrap()
                .to_owned(),
        )
    };
    read_down_time()?;
    let restart_time = cluster.get_status()?["time"].as_str().unwrap().to_owned();

    // With empty disks, the origins can only learn of the edges from each other.
    for origin in &cluster.origins {
        origin.terminate()?;
        fs::remove_dir_all(&origin.data_directory)?;
        origin.restart()?;
        wait_until("the origin knows of the region", || {
            (origin.read_metrics())
                .is_ok_and(|metrics| metrics.sum("splitkey_origin_down_regions") == 1.0)
        })?;
    }
    assert!(read_down_time()? < restart_time);
    cluster.origins.iter().try_for_each(Node::kill)?;
    cluster.origins.iter().try_for_each(Node::start)?;
    assert!(read_down_time()? < restart_time);

    let texts = [
        "Some downloads fail",
        "region-1: no edge up since 20",
        "edge-3 (region-1): down since 20",
    ];
    let mut browser = assert_shown(&cluster, "dead-region", &texts)?;
    let link = browser.evaluate_script("document.querySelector('#DownWarning a').href")?;
    let page = check_status_page(&mut browser, link.as_str().unwrap(), "dead-region-page")?;
    assert_contains(&page, &["Region region-1", "edge-2", "down for "]);

    for name in ["edge-2", "edge-3"] {
        cluster
            .create_admin_command("revoke")
            .arg(name)
            .run_checked()?;
    }
    wait_for_problems(&cluster, &[]).map(drop)
}

#[test]
fn origin_failures_are_explained_on_every_page() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 2).with_regions(2))?;
    cluster.publish_files(&[("/index", "content")])?;
    wait_for_problems(&cluster, &[])?;
    cluster.origins[2].kill()?;
    wait_for_problems(&cluster, &["no_redundancy", "origin_failed"])?;
    let texts = [
        "Clients can download, but one more failure would stop the site",
        "cannot lose any of origin-0, origin-1",
        "origin-2: cannot be reached",
    ];
    assert_shown(&cluster, "no-redundancy", &texts)?;

    cluster.origins[1].kill()?;
    let texts = [
        "Clients cannot download",
        "1 of 3 can be reached",
        "publishing is stopped",
        "splitkey origins list",
    ];
    let mut browser = assert_shown(&cluster, "no-quorum", &texts)?;
    let url = get_page_url(&cluster, "?region=region-0");
    assert_contains(
        &check_status_page(&mut browser, &url, "no-quorum-region")?,
        &texts,
    );
    Ok(())
}

#[test]
fn latest_generation_has_its_time_author_and_kind() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let start_time = cluster.get_status()?["time"].as_str().unwrap()[..19].to_owned();
    cluster.publish_files(&[("/debian/a", "first"), ("/debian/b", "second")])?;
    assert_eq!(
        cluster.get_status()?["latest_generation"]["kind"],
        "publish"
    );
    for arguments in [
        "remove debian/a",
        "rollback 1",
        "takedown debian/b",
        "hold debian",
    ] {
        cluster.create_admin_command(arguments).run_checked()?;
        let status = cluster.get_status()?;
        let latest = &status["latest_generation"];
        assert_eq!(latest["kind"].as_str(), arguments.split(' ').next());
        assert_eq!(latest["generation"], status["generation"]);
        assert!(latest["published_at"].as_str() >= Some(&start_time));
    }
    let status = wait_for_problems(&cluster, &[])?;
    assert_eq!(status["origins"][0]["demand_ratio"], 0.0);
    let texts = [
        "Clients can download",
        "Latest generation: 5, 20",
        "by admin: hold /debian",
        "Held prefixes: /debian",
    ];
    assert_shown(&cluster, "healthy", &texts).map(drop)
}

fn wait_for_catch_up(cluster: &Cluster) -> Result<Value> {
    cluster.wait_for_status("the catch-up has begun", |status| {
        status["origins"][2]["catch_up"]["missing_bytes"] == 8 << 20
            && status["origins"][2]["error"].is_null()
    })
}

/// Also returns the proxies between origin-2, whose disk was wiped, and the other origins.
fn start_stalled_catch_up() -> Result<(Cluster, Vec<Proxy>)> {
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_seeded_file("/image", 1, 8 << 20)?;
    let origin = &cluster.origins[2];
    origin.kill()?;
    fs::remove_dir_all(&origin.data_directory)?;
    // Transfers from the other origins stall, so the catch-up lasts.
    let (mut endpoints, mut proxies) = (origin.read_config()?["origins"].clone(), Vec::new());
    for index in 0..2 {
        let address = &mut endpoints[index]["address"];
        let proxy = Proxy::start(address.as_str().unwrap().parse()?)?;
        proxy.hold_new_connections_after(Some(1 << 20));
        *address = proxy.address.to_string().into();
        proxies.push(proxy);
    }
    origin.set_config("origins", endpoints)?;
    origin.start()?;
    wait_for_catch_up(&cluster)?;
    Ok((cluster, proxies))
}

#[test]
fn catch_up_does_not_end_while_the_other_origins_are_unreachable() -> Result<()> {
    let (cluster, proxies) = start_stalled_catch_up()?;
    for proxy in &proxies {
        proxy.cut_new_connections_after(Some(1));
        proxy.cut_connections();
    }
    std::thread::sleep(std::time::Duration::from_secs(5));
    for proxy in &proxies {
        proxy.set_blocked(Direction::ToClient, true);
        proxy.cut_new_connections_after(None);
        proxy.hold_new_connections_after(Some(1 << 20));
        proxy.cut_connections();
        proxy.set_blocked(Direction::ToClient, false);
    }
    wait_for_catch_up(&cluster).map(drop)
}

#[test]
fn catch_up_shows_what_is_left() -> Result<()> {
    let (cluster, proxies) = start_stalled_catch_up()?;
    assert_shown(
        &cluster,
        "catch-up",
        &["origin-2: is catching up: 0% copied; 8.0 MiB in 1 file left"],
    )?;
    for proxy in &proxies {
        proxy.hold_new_connections_after(None);
        proxy.cut_connections();
    }
    let status = wait_for_problems(&cluster, &[])?;
    assert_eq!(status["origins"][2]["catch_up"], Value::Null);
    Ok(())
}

#[test]
fn history_keeps_the_traffic_of_a_dead_origin() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_seeded_file("/image", 1, 64 << 20)?;
    // One origin counts the only cut response.
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    client.read_head()?;
    drop(client);
    let has_cut = |status: &Value| {
        let mut points = status["history"].as_array().into_iter().flatten();
        points.any(|point| point["cut_responses_per_second"] != 0.0)
    };
    cluster.wait_for_status("the history has the cut", has_cut)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let config: AdminConfig = load_config(&cluster.admin_config)?;
    let client =
        runtime.block_on(async { Credentials::load(&config.credentials).map(rpc::Client::new) })?;
    wait_until("origin-0 has copied the history", || {
        runtime
            .block_on(client.invoke(GetRateHistory, &config.origins[0], &()))
            .is_ok_and(|history| {
                let lists = Vec::from_iter(
                    cluster
                        .origins
                        .iter()
                        .map(|origin| history.list_points(&origin.name)),
                );
                !lists.iter().any(Vec::is_empty)
                    && lists
                        .concat()
                        .iter()
                        .any(|point| point.cut_responses_per_second > 0.0)
            })
    })?;
    cluster.origins[1..].iter().try_for_each(Node::kill)?;
    cluster.origins[0].terminate()?;
    cluster.origins[0].start()?;
    cluster.wait_for_status("the saved history has the cut", has_cut)?;
    let mut browser = Browser::start(&cluster.create_directory()?)?;
    let page = check_status_page(&mut browser, &get_page_url(&cluster, ""), "history")?;
    assert!(!page.contains("down since"), "{page}");
    assert_contains(
        &page,
        &["The charts include what was last copied from origin-1, origin-2"],
    );
    Ok(())
}

#[test]
fn refresh_keeps_scrolling_and_focus_and_reports_its_failure() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(1, 3).with_regions(3))?;
    wait_for_problems(&cluster, &[])?;
    let mut browser = assert_shown(&cluster, "single-origin", &["if its only origin fails"])?;
    browser.evaluate_script(
        "const table = document.querySelector('#regions .table');
        const link = document.querySelector('#Region-region-2 a');
        link.focus();
        table.scrollIntoView({block: 'center'});
        table.scrollLeft = 120;
        const readTime = () => document.querySelector('time').innerText, firstTime = readTime();
        const readTop = () => table.getBoundingClientRect().top, firstTop = readTop();",
    )?;
    let state_script = "[Math.abs(readTop() - firstTop) < 2, table.scrollLeft, document.activeElement == link, scrollY > 1000]";
    let expected = json!([true, 120, true, true]);
    assert_eq!(browser.evaluate_script(state_script)?, expected);

    // This adds problems above the table, and moves the focused row to its top.
    cluster.edges[2].kill()?;
    let is_updated = "readTime() != firstTime && table.querySelector('a') == link && document.title.startsWith('Some downloads fail')";
    wait_until("the page has refreshed itself", || {
        browser.evaluate_script(is_updated).unwrap() == true
    })?;
    assert_eq!(browser.evaluate_script(state_script)?, expected);

    let refresh_script =
        "refreshPage().then(() => document.body.innerText.includes('Out of date'))";
    cluster.origins[0].kill()?;
    assert_eq!(browser.evaluate_script(refresh_script)?, true);
    cluster.origins[0].restart()?;
    assert_eq!(browser.evaluate_script(refresh_script)?, false);
    Ok(())
}
