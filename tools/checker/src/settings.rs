//! Checks that responses follow the settings in real-time order, and that a moved redirect makes no
//! client keep or extend a copy of other content.

use std::collections::HashMap;

use crate::history::{Body, Event, Exchange, RedirectedRequest, Request, Response};
use crate::model::Model;
use crate::ordering::Timeline;
use crate::{Guarantee, Report};

fn get_answer(exchange: &Exchange) -> Option<&Response> {
    exchange
        .response
        .as_ref()
        .filter(|_| !exchange.is_refused())
}

pub fn check_settings(history: &[Event], model: &Model, report: &mut Report) {
    let (mut possible, mut observed) = (Timeline::default(), Timeline::default());
    let (mut targets, mut exchanges, mut redirected_requests) =
        (HashMap::new(), Vec::new(), Vec::new());
    let mut first_move_time = u64::MAX;
    for event in history {
        match event {
            Event::SettingsWrite(write) => {
                if (targets.values()).any(|target| *target != write.redirect_target) {
                    first_move_time = first_move_time.min(write.time.start);
                }
                targets.insert(write.version, write.redirect_target.as_str());
                possible.record_generation(write.time.start, write.version);
                if write.is_confirmed {
                    observed.record_generation(write.time.end + 1, write.version);
                }
                let outcome = if write.is_confirmed {
                    "confirmed"
                } else {
                    "unknown"
                };
                report.add_count(format!("writes {outcome}: settings"), 1);
            }
            // Only clients of an edge see every header field.
            Event::Exchange(exchange) if exchange.edge.is_some() => exchanges.push(&**exchange),
            Event::RedirectedRequest(request) => {
                exchanges.extend([&request.redirect].into_iter().chain(&request.target));
                redirected_requests.push(request);
            }
            _ => {}
        }
    }

    exchanges.sort_by_key(|exchange| exchange.request_time);
    for exchange in exchanges.into_iter() {
        let Some(response) = get_answer(exchange) else {
            continue;
        };
        let version = response.settings_version.unwrap_or(0);
        let expected = observed.get_generation(exchange.request_time)
            ..=possible.get_generation(response.head_time);
        if expected.contains(&version) {
            observed.record_generation(response.head_time + 1, version);
        } else {
            let description = format!("expected settings in {expected:?}: {exchange:?}");
            report.add_violation(Guarantee::Settings, description);
        }
    }
    for request in redirected_requests {
        match check_redirect(request, &targets, model, first_move_time) {
            Ok(None) => {}
            Ok(Some(status)) => {
                report.add_count(format!("responses after a redirect: {status}"), 1)
            }
            Err(rule) => report.add_violation(Guarantee::Redirects, format!("{rule}: {request:?}")),
        }
    }
}

/// Returns the final status, or the violated rule. `targets` is by version of the
/// settings, and no publish changes one.
fn check_redirect(
    request: &RedirectedRequest,
    targets: &HashMap<u64, &str>,
    model: &Model,
    first_move_time: u64,
) -> Result<Option<u16>, &'static str> {
    let Some(redirect) = get_answer(&request.redirect) else {
        return Ok(None);
    };
    let Request {
        ranges, condition, ..
    } = &request.redirect.request;
    let is_guarded = |response: &Response| {
        !ranges.is_empty() && condition.is_none() && first_move_time < response.head_time
    };
    if redirect.status == 412 && is_guarded(redirect) {
        return Ok(Some(412));
    }
    let location =
        (redirect.location.as_ref()).and_then(|url| url.split('?').next()?.strip_prefix('/'));
    let path = (redirect
        .settings_version
        .and_then(|version| targets.get(&version)))
    .filter(|path| redirect.status == 302 && location == Some(path))
    .ok_or("expected a 302 to the target of its settings")?;
    let Some(response) = request.target.as_ref().and_then(get_answer) else {
        return Ok(None);
    };
    let file = model
        .get_file(path, u64::MAX)
        .ok_or("the target was not published")?;
    let is_file = response.etag.as_ref() == Some(&file.hash)
        && [Body::Unidentified, Body::Version(file.version)].contains(&response.body);
    let has_other_copy = (request.copy.as_ref()).is_some_and(|(etag, _)| *etag != file.hash);
    match response.status {
        206 | 304 if has_other_copy => Err("the client extends or keeps a copy of other content"),
        200 | 206 | 304 if is_file => Ok(Some(response.status)),
        412 if is_guarded(response) => Ok(Some(412)),
        _ => Err("expected the target's content"),
    }
}
