//! Problems of single origins.

use std::time::Duration;

use bytesize::ByteSize;
use splitkey_link::slow_origins::is_slow_disk;

use super::{Problem, ProblemKind, Severity};
use crate::{
    format::{format_count, format_duration, format_progress, format_relative_time},
    health::CatchUpProgress,
    status::{OriginStatus, SiteStatus},
    storage::describe_low_space,
};

pub const CERTIFICATE_WARNING_TIME: Duration = Duration::from_hours(14 * 24);

pub(super) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    let are_all_expired = (status.origins.iter())
        .flat_map(|origin| &origin.certificates)
        .all(|certificate| certificate.expires_at <= status.time);
    let has_no_usable_disk =
        (status.origins.iter()).all(|origin| origin.error.is_some() || origin.disk_fault.is_some());
    let mut problems = Vec::new();
    for origin in &status.origins {
        let name = &origin.endpoint.name;
        let fault = find_fault(origin, status);
        problems.extend(fault.map(|(kind, message)| {
            let affects_clients = kind == ProblemKind::DiskFault && has_no_usable_disk;
            Problem::new(kind, name, message).with_severity_if(affects_clients, Severity::Degraded)
        }));
        problems.extend(origin.answer_delay_seconds.map(|seconds| {
            let message = format!("answers the other origins {:.0} ms late", seconds * 1e3);
            Problem::new(ProblemKind::SlowMember, name, message)
        }));
        let slowness = describe_avoidance(origin).or_else(|| describe_slow_disk(origin, status));
        problems.extend(slowness.map(|text| Problem::new(ProblemKind::SlowOrigin, name, text)));
        let low_space = describe_low_space(&origin.disks);
        problems.extend(low_space.map(|text| Problem::new(ProblemKind::LowDiskSpace, name, text)));
        for certificate in &origin.certificates {
            let (kind, verb) = match certificate.expires_at {
                time if time <= status.time => (ProblemKind::CertificateExpired, "expired"),
                time if time < status.time + CERTIFICATE_WARNING_TIME => {
                    (ProblemKind::CertificateExpires, "expires")
                }
                _ => continue,
            };
            let message = format!(
                "the {} certificate for {} {verb} {}",
                format!("{:?}", certificate.key_type).to_uppercase(),
                certificate.host_names.join(", "),
                format_relative_time(certificate.expires_at, status.time)
            );
            let problem = Problem::new(kind, name, message);
            problems.push(problem.with_severity_if(are_all_expired, Severity::Outage));
        }
    }
    problems
}

fn describe_avoidance(origin: &OriginStatus) -> Option<String> {
    let avoidance = origin.avoidance.as_ref()?;
    let symptom = match avoidance.has_slow_disk {
        true => "a read from its disk takes",
        false => "its links often stall, for",
    };
    Some(format!(
        "is avoided by {}: {symptom} {:.0} ms",
        format_count(avoidance.edge_count as u64, "edge"),
        avoidance.delay_seconds * 1e3
    ))
}

/// Needs no edge, because only those with connections at `origin` have a verdict on it.
fn describe_slow_disk(origin: &OriginStatus, status: &SiteStatus) -> Option<String> {
    let get_delay =
        |origin: &OriginStatus| Duration::try_from_secs_f64(origin.disk_delay_seconds?).ok();
    let others = (status.origins.iter()).filter(|other| other.endpoint != origin.endpoint);
    let mut delays = Vec::from_iter(others.filter_map(get_delay));
    delays.sort();
    let (delay, median_delay) = (get_delay(origin)?, delays[delays.len().checked_sub(1)? / 2]);
    is_slow_disk(delay, median_delay)
        .then(|| format!("takes {} ms for a read from its disk", delay.as_millis()))
}

fn find_fault(origin: &OriginStatus, status: &SiteStatus) -> Option<(ProblemKind, String)> {
    let lost_count = status.lost_files.blob_count as u64;
    let unrepaired_count = origin.unrepaired_blobs.unwrap_or(0) as u64;
    match (&origin.error, &origin.catch_up) {
        (Some(cause), _) if origin.is_reachable() => {
            Some((ProblemKind::OriginFailed, format!("has no quorum: {cause}")))
        }
        // A socket's error adds nothing, unlike the rejection of a credential.
        (Some(cause), _) if cause.contains("(os error ") => {
            Some((ProblemKind::OriginFailed, "cannot be reached".into()))
        }
        (Some(cause), _) => Some((
            ProblemKind::OriginFailed,
            format!("cannot be reached: {cause}"),
        )),
        _ if origin.disk_fault.is_some() => {
            Some((ProblemKind::DiskFault, origin.disk_fault.clone()?))
        }
        // Blobs that every origin lacks are a problem of the site.
        (_, Some(progress)) if lost_count == 0 || progress.missing_blobs > lost_count => {
            Some((ProblemKind::CatchingUp, describe_catch_up(progress)))
        }
        _ => (unrepaired_count > lost_count).then(|| {
            let count = format_count(unrepaired_count, "file");
            let message = format!("has failed to copy {count} from the other origins");
            (ProblemKind::MissingBlobs, message)
        }),
    }
}

fn describe_catch_up(progress: &CatchUpProgress) -> String {
    if progress.missing_blobs == 0 {
        return "is comparing its disk with the catalog".into();
    }
    let estimate = (progress.remaining_seconds.map(Duration::from_secs))
        .map(|duration| format!(", about {}", format_duration(duration)));
    format!(
        "is catching up: {} copied; {} in {} left{}",
        format_progress(progress),
        ByteSize(progress.missing_bytes),
        format_count(progress.missing_blobs, "file"),
        estimate.unwrap_or_default()
    )
}
