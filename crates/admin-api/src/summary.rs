//! The verdict, the grouped problems and the notes at the top of `splitkey status` and the status page.

use crate::{
    format::{MAX_LISTED_NAME_COUNT, format_count, format_names, format_relative_time},
    problems::{Problem, ProblemKind, Severity},
    status::{OriginStatus, SiteStatus},
};

const MAX_LINES_PER_GROUP: usize = 4;

/// The problems of one kind and severity.
pub struct ProblemGroup<'a> {
    pub kind: ProblemKind,
    pub severity: Severity,
    pub lines: Vec<ProblemLine<'a>>,
    pub impact: &'static str,
    pub action: &'static str,
}

pub struct ProblemLine<'a> {
    /// Names, each list with the region of its edges. A region that is itself the subject has no names.
    pub subjects: Vec<(String, Option<&'a str>)>,
    pub omitted_count: usize,
    pub message: &'a str,
}

impl<'a> ProblemLine<'a> {
    fn new(problems: &[&'a Problem], message: &'a str) -> Self {
        let listed = &problems[..problems.len().min(MAX_LISTED_NAME_COUNT)];
        let list_subjects = |problems: &[&'a Problem]| {
            let names = (problems.iter())
                .filter(|problem| problem.kind != ProblemKind::RegionDown)
                .map(|problem| problem.subject.as_str());
            (
                Vec::from_iter(names).join(", "),
                problems[0].region.as_deref(),
            )
        };
        let regions = listed.chunk_by(|first, second| first.region == second.region);
        Self {
            subjects: regions.map(list_subjects).collect(),
            omitted_count: problems.len() - listed.len(),
            message,
        }
    }
}

impl SiteStatus {
    pub fn get_verdict(&self) -> String {
        match self.severity {
            Severity::Unknown => "No origin answers, so the site's state is unknown".into(),
            Severity::Outage => "Clients cannot download".into(),
            Severity::Degraded => "Some downloads fail".into(),
            Severity::Warning if self.has_problem(ProblemKind::PublishingBlocked) => {
                "Clients can download, but publishing is blocked".into()
            }
            Severity::Warning if self.has_problem(ProblemKind::NoRedundancy) => {
                "Clients can download, but one more failure would stop the site".into()
            }
            Severity::Warning => {
                let count = format_count(self.problems.len() as u64, "warning");
                format!("Clients can download, with {count}")
            }
            Severity::Ok => "Clients can download".into(),
        }
    }

    /// With `region`, leaves out the problems of other regions, unless they set the verdict of a
    /// site that fails downloads.
    pub fn group_problems(&self, region: Option<&str>) -> Vec<ProblemGroup<'_>> {
        let problems = Vec::from_iter(self.problems.iter().filter(|problem| {
            (region.zip(problem.region.as_deref())).is_none_or(|(shown, own)| shown == own)
                || (problem.severity == self.severity && self.severity < Severity::Warning)
        }));
        let mut groups = Vec::new();
        for mut rest in problems.chunk_by(|first, second| {
            (first.severity, first.kind) == (second.severity, second.kind)
        }) {
            let (first, mut lines) = (rest[0], Vec::new());
            let runs = rest.chunk_by(|first, second| first.message == second.message);
            for run in runs.take(MAX_LINES_PER_GROUP) {
                lines.push(ProblemLine::new(run, &run[0].message));
                rest = &rest[run.len()..];
            }
            if !rest.is_empty() {
                lines.push(ProblemLine::new(rest, "the same kind of problem"));
            }
            groups.push(ProblemGroup {
                kind: first.kind,
                severity: first.severity,
                lines,
                impact: first.impact,
                action: first.action,
            });
        }
        groups
    }

    /// Returns the facts that are not problems, each with its label.
    pub fn list_notes(&self) -> Vec<(&'static str, String)> {
        let mut notes = Vec::new();
        if let Some(identity) = &self.identity {
            notes.push(("Identity", identity.to_string()));
        }
        if let Some(latest) = &self.latest_generation {
            let text = format!(
                "{}, {}, by {}: {}",
                latest.generation,
                format_relative_time(latest.published_at, self.time),
                latest.author.as_deref().unwrap_or("an unknown author"),
                latest.description
            );
            notes.push(("Latest generation", text));
        }
        if !self.held_prefixes.is_empty() {
            let prefixes = format_names(self.held_prefixes.iter().map(String::as_str));
            let text = format!("{prefixes}; publishes may change nothing there");
            notes.push(("Held prefixes", text));
        }
        notes.extend(self.list_roster_notes());
        let single_nodes = match (self.origins.len(), self.edges.len()) {
            (1, 1) => Some("origin or edge"),
            (1, _) => Some("origin"),
            (_, 1) => Some("edge"),
            _ => None,
        };
        if let Some(role) = single_nodes.filter(|_| self.cluster.is_some()) {
            let text = format!("none; the site stops if its only {role} fails");
            notes.push(("Redundancy", text));
        }
        if let Some(names) =
            self.format_origins(|origin| origin.is_reachable() && origin.recent_requests.is_none())
        {
            let text =
                format!("refusals and missing files on {names}, for lack of a health report");
            notes.push(("Not checked", text));
        }
        notes
    }

    /// Says what `history` lacks of the origins that do not answer.
    pub fn list_history_notices(&self) -> Vec<String> {
        let notices = [
            (true, "The charts include what was last copied from"),
            (false, "The charts lack the traffic of"),
        ];
        let format_notice = |(has_history, text)| {
            let names = self.format_origins(|origin| {
                !origin.is_reachable() && origin.has_history == has_history
            })?;
            Some(format!("{text} {names}, which cannot be reached."))
        };
        notices.into_iter().filter_map(format_notice).collect()
    }

    fn format_origins(&self, condition: impl Fn(&OriginStatus) -> bool) -> Option<String> {
        let origins = self.origins.iter().filter(|origin| condition(origin));
        let names = Vec::from_iter(origins.map(|origin| origin.endpoint.name.as_str()));
        (!names.is_empty()).then(|| format_names(names.into_iter()))
    }
}
