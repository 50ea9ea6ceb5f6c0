//! Checks the layout of the status page in a browser.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::Browser;

const LAYOUT_SCRIPT: &str = "{
    const faults = [];
    if (document.documentElement.scrollWidth > innerWidth) faults.push('the page scrolls horizontally');
    for (const figure of document.querySelectorAll('figure')) {
        const listBoxes = (selector) => [...figure.querySelectorAll(selector)].map((node) => node.getBoundingClientRect());
        const [plot] = listBoxes('svg'), ticks = listBoxes('.x-axis span');
        const overlaps = (boxes) => boxes.some((box, index) => box.right > boxes[index + 1]?.left);
        if (plot.width < 220 || plot.height < 120 || ticks.length < 4 || overlaps(ticks)
            || overlaps(listBoxes('figcaption > *')) || figure.scrollWidth > figure.clientWidth)
            faults.push(figure.innerText);
    }
    faults
}";

/// Opens `url`, checks its layout at a desktop's and then a phone's size, and returns its text. If
/// `SPLITKEY_SCREENSHOT_DIRECTORY` is set, saves `STATE_NAME-WIDTH.png` there.
pub fn check_status_page(browser: &mut Browser, url: &str, state_name: &str) -> Result<String> {
    browser.open_page(url)?;
    for (width, height) in [(1280, 800), (360, 740)] {
        let metrics =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        browser.call_method("Emulation.setScrollbarsHidden", json!({"hidden": true}))?;
        browser.call_method("Emulation.setDeviceMetricsOverride", metrics)?;
        if let Some(directory) = std::env::var_os("SPLITKEY_SCREENSHOT_DIRECTORY") {
            let image = browser.call_method(
                "Page.captureScreenshot",
                json!({"captureBeyondViewport": true}),
            )?;
            let content =
                openssl::base64::decode_block(image["data"].as_str().context("no screenshot")?)?;
            fs::write(
                Path::new(&directory).join(format!("{state_name}-{width}.png")),
                content,
            )?;
        }
        let faults = browser.evaluate_script(LAYOUT_SCRIPT)?;
        ensure!(
            faults == json!([]),
            "layout of {state_name} at width {width}: {faults}"
        );
    }
    let text = browser.evaluate_script("document.body.innerText")?;
    Ok(text.as_str().context("the page has no text")?.into())
}
