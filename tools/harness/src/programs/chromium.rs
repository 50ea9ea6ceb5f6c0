//! Renders a page or saves a file with headless Chromium.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use super::create_isolated_command;
use crate::RunCommand;

/// The sandbox cannot start as root. The resolver rule keeps the browser's own update and account
/// requests off the network.
const LAUNCH_SCRIPT: &str = "exec chromium --headless --no-sandbox --user-data-dir=\"$HOME/profile\" \
    --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1'";

fn install_ca(ca_certificate: &Path, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory.join(".pki/nssdb"))?;
    create_isolated_command("certutil", directory)
        .args([
            "-d",
            "sql:.pki/nssdb",
            "-A",
            "-t",
            "C,,",
            "-n",
            "site",
            "-i",
        ])
        .arg(ca_certificate)
        .run_checked()
        .map(drop)
}

/// Returns the document at `url` as HTML, after its scripts and their requests have finished.
pub fn render_page(url: &str, ca_certificate: &Path, directory: &Path) -> Result<String> {
    install_ca(ca_certificate, directory)?;
    let script = format!("{LAUNCH_SCRIPT} --virtual-time-budget=10000 --dump-dom \"$0\"");
    create_isolated_command("sh", directory)
        .args(["-c", &script, url])
        .run_checked()
}

/// Returns whether the download completed, and the message that said so.
pub fn download_file(url: &str, ca_certificate: &Path, directory: &Path) -> Result<(bool, String)> {
    install_ca(ca_certificate, directory)?;
    // The DevTools protocol uses descriptors 3 and 4.
    let script = format!("{LAUNCH_SCRIPT} --remote-debugging-pipe 3<&0 4>&1 >chromium.txt 2>&1");
    let mut browser = create_isolated_command("sh", directory)
        .args(["-c", &script])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let (input, output) = browser
        .stdin
        .take()
        .zip(browser.stdout.take())
        .context("no pipes to Chromium")?;
    let result = drive_download(input, output, url, directory);
    // Chromium exits when its pipes close.
    browser.wait()?;
    result.with_context(|| fs::read_to_string(directory.join("chromium.txt")).unwrap_or_default())
}

fn drive_download(
    mut input: impl Write,
    output: impl Read,
    url: &str,
    directory: &Path,
) -> Result<(bool, String)> {
    let mut send_command = |command: Value| input.write_all(format!("{command}\0").as_bytes());
    send_command(json!({"id": 1, "method": "Browser.setDownloadBehavior",
        "params": {"behavior": "allow", "downloadPath": directory, "eventsEnabled": true}}))?;
    for message in BufReader::new(output).split(0) {
        let message: Value = serde_json::from_slice(&message?)?;
        ensure!(
            message["error"].is_null(),
            "a DevTools command failed: {message}"
        );
        let (result, state) = (&message["result"], &message["params"]["state"]);
        match message["id"].as_u64() {
            Some(1) => send_command(json!({"id": 2, "method": "Target.createTarget",
                "params": {"url": "about:blank"}}))?,
            Some(2) => send_command(json!({"id": 3, "method": "Target.attachToTarget",
                "params": {"targetId": result["targetId"], "flatten": true}}))?,
            Some(3) => send_command(json!({"id": 4, "method": "Page.navigate",
                "sessionId": result["sessionId"], "params": {"url": url}}))?,
            Some(4) if result["isDownload"] != true => return Ok((false, message.to_string())),
            None if message["method"] == "Browser.downloadProgress" && state != "inProgress" => {
                return Ok((state == "completed", message.to_string()));
            }
            _ => {}
        }
    }
    bail!("Chromium exited before the download ended")
}
