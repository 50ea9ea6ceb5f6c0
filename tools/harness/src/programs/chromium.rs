//! Renders a page, saves a file or drives a tab with headless Chromium.

use std::collections::VecDeque;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::create_isolated_command;
use crate::{RunCommand, wait_until};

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
    let mut browser = Browser::start(directory)?;
    let behavior = json!({"behavior": "allow", "downloadPath": directory, "eventsEnabled": true});
    browser
        .exchange_message(json!({"method": "Browser.setDownloadBehavior", "params": behavior}))?;
    let result = browser.call_method("Page.navigate", json!({"url": url}))?;
    if result["isDownload"] != true {
        return Ok((false, result.to_string()));
    }
    loop {
        let event = match browser.events.pop_front() {
            Some(event) => event,
            None => browser.read_message()?,
        };
        let state = &event["params"]["state"];
        if event["method"] == "Browser.downloadProgress" && state != "inProgress" {
            return Ok((state == "completed", event.to_string()));
        }
    }
}

/// One tab, driven through the DevTools protocol.
pub struct Browser {
    process: Child,
    output: BufReader<ChildStdout>,
    log_path: PathBuf,
    session_id: Value,
    /// Those that arrived while a command ran.
    events: VecDeque<Value>,
}

impl Browser {
    pub fn start(directory: &Path) -> Result<Self> {
        // The DevTools protocol uses descriptors 3 and 4.
        let script =
            format!("{LAUNCH_SCRIPT} --remote-debugging-pipe 3<&0 4>&1 >chromium.txt 2>&1");
        let mut process = create_isolated_command("sh", directory)
            .args(["-c", &script])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let mut browser = Self {
            output: BufReader::new(process.stdout.take().context("no pipe from Chromium")?),
            process,
            log_path: directory.join("chromium.txt"),
            session_id: Value::Null,
            events: VecDeque::new(),
        };
        let target = browser.exchange_message(json!({"method": "Target.createTarget",
            "params": {"url": "about:blank"}}))?;
        let mut session = browser.exchange_message(json!({"method": "Target.attachToTarget",
            "params": {"targetId": target["targetId"], "flatten": true}}))?;
        browser.session_id = session["sessionId"].take();
        Ok(browser)
    }

    /// Returns once the document at `url` has loaded.
    pub fn open_page(&mut self, url: &str) -> Result<()> {
        self.evaluate_script("window.isPreviousDocument = true")?;
        let result = self.call_method("Page.navigate", json!({"url": url}))?;
        ensure!(result["errorText"].is_null(), "cannot open {url}: {result}");
        wait_until("the page has loaded", || {
            self.evaluate_script("!window.isPreviousDocument && document.readyState == 'complete'")
                .is_ok_and(|is_loaded| is_loaded == true)
        })
    }

    /// Returns the value of `script`, or of the promise that it returns.
    pub fn evaluate_script(&mut self, script: &str) -> Result<Value> {
        let parameters = json!({"expression": script, "awaitPromise": true, "returnByValue": true});
        let mut result = self.call_method("Runtime.evaluate", parameters)?;
        ensure!(
            result["exceptionDetails"].is_null(),
            "{script} failed: {result}"
        );
        Ok(result["result"]["value"].take())
    }

    /// Calls a DevTools method of the tab, and returns its result.
    pub fn call_method(&mut self, method: &str, parameters: Value) -> Result<Value> {
        self.exchange_message(
            json!({"method": method, "params": parameters, "sessionId": self.session_id}),
        )
    }

    fn exchange_message(&mut self, mut command: Value) -> Result<Value> {
        command["id"] = 1.into();
        let input = self.process.stdin.as_mut().context("no pipe to Chromium")?;
        input.write_all(format!("{command}\0").as_bytes())?;
        loop {
            let mut message = self.read_message()?;
            ensure!(message["error"].is_null(), "{command} failed: {message}");
            if message["id"] == 1 {
                return Ok(message["result"].take());
            }
            self.events.push_back(message);
        }
    }

    fn read_message(&mut self) -> Result<Value> {
        let message = (&mut self.output).split(0).next().with_context(|| {
            let log = fs::read_to_string(&self.log_path).unwrap_or_default();
            format!("Chromium has exited: {log}")
        })?;
        Ok(serde_json::from_slice(&message?)?)
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // This closes Chromium's input, on which it exits.
        let _ = self.process.wait();
    }
}
